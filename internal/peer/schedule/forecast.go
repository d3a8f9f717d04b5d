package schedule

import (
	"math"
	"sort"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// The swarm's counts say how many chats have used a slice. A guess needs another number: the chance that this chat will use it,
// given that it has not so far. A short chat, or one on a rare topic, uses far less of what is popular than the counts suggest, and
// the counts may be false. So a forecast trusts them only as far as they have foretold this chat's own picks.

const (
	// maxVoters is the most chats that a slice's count is taken to rest on. Larger counts are scaled down to it.
	maxVoters = 24
	// bands is how many groups listed slices are sorted into by their popularity, for scoring.
	bands = 12
	// priorUnusedChats is added to the number of counted chats, as if that many more had used no slice at all.
	// So a slice that every one of a few chats has used is still not certain to be needed.
	priorUnusedChats = 0.1
	// unlistedShare is the share of chats that is assumed to use a slice which trackers do not list. They list those that a quarter use.
	unlistedShare = 0.125
)

// count says that asked of some chats (of) have used a slice. It is zero if the slice is not listed.
type count struct{ asked, of uint8 }

func countOf(use wire.Demand) count {
	if use.Asked <= 0 || use.Of <= 0 {
		return count{}
	}
	of := min(use.Of, maxVoters)
	asked := math.Round(float64(of) * min(1, float64(use.Asked)/float64(use.Of)))
	return count{uint8(asked), uint8(of)}
}

func (c count) share() float64 { return float64(c.asked) / float64(max(c.of, 1)) }

// band returns the group that a count is scored in. Band 0 is for slices that are not listed.
func (c count) band() int { return int(math.Ceil(c.share() * bands)) }

// score says how a first prompt has treated some slices of similar popularity.
type score struct {
	// passed counts the slices whose layers the prompt has reached, and used those of them that it used.
	passed, used float64
	// shares is the sum of the passed slices' shares of the swarm's chats.
	shares float64
}

// rate estimates how readily some stretch of a chat uses new slices, as a multiple of how readily its first prompt did.
type rate struct {
	// used counts the slices that the stretch was the first to use, and expected is how many a rate of 1 would have given.
	used, expected float64
}

// estimate returns the rate, starting from a prior one that weighs as much as some used slices.
func (r rate) estimate(prior, weight float64) float64 {
	return (r.used + weight) / (r.expected + weight/prior)
}

// forecast learns from the picks of this node's chats with one model how likely each other slice is to be used.
type forecast struct {
	*Tuning
	// layerOf returns a slice's layer, or a negative number if it belongs to none.
	layerOf func(index uint32) int
	// firstExpert is the first slice that belongs to a layer. All later ones do too.
	firstExpert uint32
	// counts holds the swarm's latest count for each slice.
	counts []count
	// used is the set of slices that the engine has asked for.
	used bitset

	// scores holds the first prompt's score for each band.
	scores [bands + 1]score
	// hazards caches hazard, by a count's two numbers. Zero means that it has not been worked out since the scores changed.
	hazards [maxVoters + 1][maxVoters + 1]float64
	// pastFirstPrompt means that the scores are final.
	pastFirstPrompt bool
	// laterPrompt is the rate of the current turn's prompt, unless that is the first. And token is that of one token of a reply.
	laterPrompt, token rate
	// tokenShare is how far through the experts the reply's current token is known to have got, from 0 to 1.
	tokenShare float64
	// unusedHazard is the sum of the hazards of all unused experts, as of the last call of review.
	unusedHazard float64
	// spreads holds, for each layer, how many of its experts the chats have used, as a multiple of the mean. The more a layer
	// spreads its tokens, the likelier its other experts are. The list is empty until the first prompt has been read.
	spreads []float64
	outlook outlook

	// ahead is the first slice of the layers that the current turn's prompt has not reached. Slices are numbered in the order of the layers.
	ahead uint32
	// replying means that the current turn's prompt has been read.
	replying bool
}

func newForecast(t *Tuning, slices int, layerOf func(uint32) int) *forecast {
	firstExpert := sort.Search(slices, func(i int) bool { return layerOf(uint32(i)) >= 0 })
	return &forecast{
		Tuning: t, layerOf: layerOf, firstExpert: uint32(firstExpert),
		counts: make([]count, slices), used: newBitset(slices), outlook: outlook{prompt: 1},
	}
}

// count takes the swarm's counts for some slices. It ignores those that the model does not have.
func (f *forecast) count(demand []wire.Demand) {
	for _, use := range demand {
		if int64(use.Index) < int64(len(f.counts)) {
			f.counts[use.Index] = countOf(use)
		}
	}
}

// expectPrompt reports that the engine's next pass through the layers will be a prompt's.
func (f *forecast) expectPrompt() {
	f.pastFirstPrompt = f.pastFirstPrompt || f.ahead > 0
	f.ahead = 0
	f.replying = false
	f.laterPrompt = rate{}
}

// use reports a slice that the engine has asked for. It returns true if the prompt has reached another layer.
func (f *forecast) use(index uint32) (advanced bool) {
	if f.used.has(index) || index < f.firstExpert {
		f.used.add(index)
		return false
	}
	advanced = !f.replying && index >= f.ahead
	if advanced {
		f.passThrough(f.layerOf(index))
	}
	f.used.add(index)
	switch {
	case f.replying:
		f.token.used++
		f.tokenShare = float64(index+1-f.firstExpert) / float64(len(f.counts)-int(f.firstExpert))
	case f.pastFirstPrompt:
		f.laterPrompt.used++
	default:
		f.scores[f.counts[index].band()].used++
		f.hazards = [maxVoters + 1][maxVoters + 1]float64{}
	}
	return advanced
}

// passThrough records that the prompt has had its chance to use the experts of all layers up to one. That must be done before
// the chat's own picks have reached the counts, which would then seem to have foretold them.
func (f *forecast) passThrough(layer int) {
	for ; int(f.ahead) < len(f.counts) && f.layerOf(f.ahead) <= layer; f.ahead++ {
		switch c := f.counts[f.ahead]; {
		case f.used.has(f.ahead) || f.ahead < f.firstExpert:
		case f.pastFirstPrompt:
			f.laterPrompt.expected += f.hazard(c)
		default:
			f.scores[c.band()].passed++
			f.scores[c.band()].shares += c.share()
		}
	}
}

// wroteToken reports that the engine has written a token. The first ends the prompt.
func (f *forecast) wroteToken() {
	f.tokenShare = 0
	if f.replying {
		f.token.expected += f.unusedHazard
		return
	}
	f.replying = true
	f.pastFirstPrompt = true
	f.ahead = uint32(len(f.counts))
}

// hazard returns how often the first prompt is expected to use a slice with some count. It skips the slice with chance e^-hazard.
func (f *forecast) hazard(c count) float64 {
	cached := &f.hazards[c.asked][c.of]
	if *cached == 0 {
		*cached = -math.Log1p(-f.promptChance(c))
	}
	return *cached
}

// promptChance returns the chance that the first prompt uses a slice with some count. Each band's score weighs as much as that
// band is likely to give such a count. So one chat's word, in a layer that only it has reached, is worth what one chat's word
// would have been worth in the layers before.
func (f *forecast) promptChance(c count) float64 {
	unlisted := f.scores[0]
	unlistedChance := (unlisted.used + unlistedShare) / (unlisted.passed + 1)
	if c.asked == 0 {
		return min(unlistedChance, 1-unlistedShare)
	}
	likelihood := func(share float64) float64 {
		return math.Pow(share, float64(c.asked)) * math.Pow(1-share, float64(c.of-c.asked))
	}
	passed := f.PriorSlices
	used := f.PriorSlices * (1 - math.Pow(1-float64(c.asked)/(float64(c.of)+priorUnusedChats), f.PromptShare))
	for band, s := range f.scores {
		share := s.shares / max(s.passed, 1)
		if band == 0 {
			share = min(unlistedChance, unlistedShare)
		}
		weight := likelihood(share) / likelihood(c.share())
		passed += weight * s.passed
		used += weight * min(s.used, s.passed)
	}
	return used / passed
}

// outlook is how many first prompts' worth of picks are still to come.
type outlook struct {
	// prompt applies to the layers that the turn's prompt has not reached, and reply to all.
	prompt, reply float64
	// horizon is for all the tokens that the user is expected to have written, in this turn and later ones.
	horizon float64
}

// review brings the outlook up to date, for a reply that is expected to have some more tokens.
func (f *forecast) review(replyTokens float64) {
	f.unusedHazard = 0
	for index := f.firstExpert; int(index) < len(f.counts); index++ {
		if !f.used.has(index) {
			f.unusedHazard += f.hazard(f.counts[index])
		}
	}
	if f.pastFirstPrompt {
		f.measureSpreads()
	}
	// The current token's picks have been counted, so its chances must be too. A token of a deep model takes many seconds.
	token := rate{used: f.token.used, expected: f.token.expected + f.tokenShare*f.unusedHazard}
	perToken := token.estimate(f.ReplyShare/f.ReplyTokens, f.PriorSlices)
	f.outlook = outlook{prompt: 1, reply: perToken * replyTokens, horizon: perToken * f.HorizonTokens}
	if f.pastFirstPrompt {
		f.outlook.prompt = f.laterPrompt.estimate(perToken*f.ReplyTokens, f.PriorSlices)
	}
}

// measureSpreads works out each layer's spread from the experts that have been used so far.
func (f *forecast) measureSpreads() {
	f.spreads = make([]float64, max(0, f.layerOf(uint32(len(f.counts)-1))+1))
	var total, layers float64
	for index := range f.used.all() {
		if index < f.firstExpert {
			continue
		}
		layer := f.layerOf(index)
		if f.spreads[layer] == 0 {
			layers++
		}
		f.spreads[layer]++
		total++
	}
	for layer, used := range f.spreads {
		f.spreads[layer] = (used + f.PriorSlices) / (total/max(layers, 1) + f.PriorSlices)
	}
}

// chances says how likely a slice is to be used.
type chances struct {
	// inTurn is the chance that the current or the coming turn uses the slice, and inReply that its reply is the first to.
	inTurn, inReply float64
	// ever is the chance that the slice is used within HorizonTokens.
	ever float64
}

// chances returns how likely a slice is to be used, by the last review.
func (f *forecast) chances(index uint32) chances {
	if f.used.has(index) {
		return chances{inTurn: 1, ever: 1}
	}
	c := f.counts[index]
	if index < f.firstExpert && c.asked == 0 {
		return chances{} // A chat reads very few pages of a lookup table.
	}
	hazard := f.hazard(c)
	if c.asked == 0 && len(f.spreads) > 0 {
		hazard *= f.spreads[f.layerOf(index)]
	}
	skippedByPrompt := 1.0
	if index >= f.ahead {
		skippedByPrompt = math.Exp(-hazard * f.outlook.prompt)
	}
	skippedByTurn := skippedByPrompt * math.Exp(-hazard*f.outlook.reply)
	return chances{
		inTurn: 1 - skippedByTurn, inReply: skippedByPrompt - skippedByTurn,
		ever: 1 - min(skippedByTurn, skippedByPrompt*math.Exp(-hazard*f.outlook.horizon)),
	}
}
