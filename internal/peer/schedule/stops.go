package schedule

import (
	"math"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A reply stops at every layer in which it lacks an expert. Each stop costs a round trip and a wait at the sources however urgent
// the chat is, and lost time is never made up. A chat with many stops ahead must therefore be delayed less beforehand, so its
// urgency includes what they will cost. That must be known from the turn's first request on, since a newcomer to a late crowd is
// held back at once, before the engine has picked any expert.

// stopForecast estimates how often the replies of one model will stop for a missing expert.
type stopForecast struct {
	// tokens counts the tokens of all prompts and replies so far. A prompt counts from the start of its turn.
	tokens float64
	// replies counts the earlier turns that wrote a token, and repliedTokens counts all their tokens.
	replies, repliedTokens float64
	// written counts the tokens of the current reply.
	written float64
	// variety is how many experts in a layer one chat uses and another does not, by the swarm's counts.
	// It is near zero for a model whose chats all keep to the same experts.
	variety float64
}

func (f *stopForecast) beginPrompt(tokens float64) {
	if f.written > 0 {
		f.replies++
		f.repliedTokens += f.written
	}
	f.tokens += tokens
	f.written = 0
}

func (f *stopForecast) wroteToken() {
	f.written++
	f.tokens++
}

// replyTokens returns how long a reply is expected to be: the mean of this node's earlier ones, with the prior counted as one of them.
func (f *stopForecast) replyTokens(priorTokens float64) float64 {
	return (priorTokens + f.repliedTokens) / (1 + f.replies)
}

// count sets the variety from the swarm's counts. It leaves out the slices that the node holds without having used them,
// since no reply will stop for those.
func (f *stopForecast) count(m *model, demand []wire.Demand) {
	sum := 0.0
	for _, use := range demand {
		splitsChats := use.Asked > 0 && use.Asked < use.Of
		if !splitsChats || !m.contains(use.Index) {
			continue
		}
		if inReserve := m.held.has(use.Index) && !m.used.has(use.Index); !inReserve {
			asked := float64(use.Asked)
			of := float64(use.Of)
			sum += asked / of * (of - asked) / (of - 1)
		}
	}
	f.variety = sum / float64(max(m.countedLayers, 1))
}

// stopsLeft returns how many more times a reply is expected to stop in a model. A token needs a new expert less often the
// more tokens have gone before it, so a short prompt leaves more stops to its reply than a long one.
func (s *state) stopsLeft(m *model) float64 {
	f := &m.stops
	replyTokens := f.replyTokens(s.ReplyTokens)
	tokensLeft := max(replyTokens-f.written, s.ReplyTailShare*replyTokens)
	missesPerLayer := s.MissesPerVariety * f.variety * math.Log1p(tokensLeft/max(f.tokens, 1))
	layers := float64(s.Facts.Layer(m.ref(uint32(m.slices-1))) + 1)
	return layers * tokensLeft * -math.Expm1(-missesPerLayer/tokensLeft) // The misses of one token in one layer make one stop.
}

// stopCostS returns what a reply is expected to lose at each stop. A full uplink is shared equally by its connections,
// however they rank. So the larger the part of the best uplink that this node's downlink could take, the less of it a stop fills.
func (d *downloader) stopCostS() float64 {
	const maxShare = 0.5 // A downlink that could take more is filled by several sources in any case.
	fastest := d.typicalRate()
	for _, n := range d.neighbours {
		fastest = max(fastest, n.uplink)
	}
	return d.link.lossyTripS() + d.SharedStopS*min(maxShare, d.link.capacity()/fastest)
}

func (s *state) expertBytes(m *model) float64 {
	return float64(s.Facts.Slice(m.ref(uint32(m.slices - 1))).Bytes)
}
