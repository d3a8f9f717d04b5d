package schedule

import (
	"maps"
	"math"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A seed is the only way in for a new model, and ranks requesters its own way.
// A chunk that has never left it goes before any that has. Among equals it
// favours those who can pass chunks on fastest, and the chat that it is already
// serving.
const (
	// repeatS is taken off a requester's score for each copy already sent.
	repeatS = 40.0
	// spreaderS is added for each doubling of its uplink, and steadyS for each
	// doubling of the rate at which its chat is being served.
	spreaderS = 12.0
	steadyS   = 6.0
	// backgroundS is taken off for copying, once that has seedRepairShare.
	backgroundS     = 100.0
	extraS          = 240.0
	seedRepairShare = 0.05
	// unaskedS is taken off for a likely slice that no chat has had to ask the seed
	// for, and commonS for one that its asker can get elsewhere. The seed may never
	// have sent either, but others have.
	unaskedS = 230.0
	commonS  = 400.0
	// receiverShare of a downlink is the most that its flights weigh in the window.
	receiverShare = 0.5
	// repeatWaitS is how long an ask for chunks already sent may queue before
	// it is sent to the peers that got them.
	repeatWaitS = 1.5
	// firstWaitS is how long any other may, before its asker needs to hear
	// that the seed is alive.
	firstWaitS = 15.0
	// rationMemoryS after it was last sent, a slice counts as new: those who
	// got it may have left.
	rationMemoryS = 120.0
)

// A volunteer also favours fast uplinks with what it has gained in the last scarceS
// and few of its neighbours have. It believes none to be over mostSpreader. It puts
// no price on repeats: it sees too little of the swarm to know that a slice is rare.
const (
	peerSpreaderS = 15.0
	scarceS       = 20.0
	mostSpreader  = 10 * unknownRate
)

// ration records what a node has lately sent of the slices that it rations.
type ration map[manifest.Ref]*issue

// issue is what has been sent of one slice.
type issue struct {
	sent     [rareHolders]manifest.ChunkSet // at least once, at least twice, ...
	to       []wire.Peer                    // the latest
	at       instant
	demanded bool // by a chat that had no other good source
}

func (s *Scheduler) rations() bool { return s.role == wire.Seed && !s.SeedOnly }

// least returns the chunks of an ask that have been sent least, and how often.
func (r ration) least(a wire.Ask) (chunks manifest.ChunkSet, times int) {
	if is := r[a.Ref]; is != nil {
		for ; times < len(is.sent); times++ {
			if chunks = a.Chunks.Minus(is.sent[times]); !chunks.Empty() {
				return chunks, times
			}
		}
	}
	return a.Chunks, times
}

// rationScore is score, at a seed.
func (s *Scheduler) rationScore(n *neighbour, a wire.Ask) float64 {
	_, times := s.ration.least(a)
	score := s.since(n.waiting) - repeatS*float64(times) + s.pioneerBonusS(n, a)
	if a.Common {
		score -= commonS
	}
	switch a.Class {
	case wire.ClassDemand:
		score += demandBonusS + n.urgencyS + steadyS*doublings(n.served.rate(s.now, gaugeSpanS))
	case wire.ClassPrefetch:
		if is := s.ration[a.Ref]; is == nil || !is.demanded {
			score -= unaskedS
		}
		if times == rareHolders { // it is common by now
			score += n.urgencyS - 2*extraS
		}
	case wire.ClassRepair:
		if !s.repairsBelow(seedRepairShare) {
			score -= backgroundS
		}
	default:
		score -= extraS
	}
	// Claims are capped by what the seed itself can send.
	return score + spreaderS*doublings(min(s.uplinkOf(n), s.up.peak))
}

// weigh returns how much of the window a flight takes. Flights to slow receivers
// are long on their way though the uplink is idle, and at full weight would
// persuade a seed that it is as slow as they are. But a pioneer needs the slack.
func (s *Scheduler) weigh(n *neighbour, chunks int) float64 {
	if !s.rations() || n.downBytesPerS == 0 || s.hasPioneer() {
		return float64(chunks)
	}
	return float64(chunks) * min(1, receiverShare*s.downlinkOf(n)*s.up.spanS()/float64(n.sent-n.acked))
}

func (s *Scheduler) recordSent(n *neighbour, a wire.Ask) {
	is := s.ration[a.Ref]
	if is == nil {
		is = &issue{}
		s.ration[a.Ref] = is
	}
	for times, again := 0, a.Chunks; times < len(is.sent); times++ {
		is.sent[times], again = is.sent[times].Union(again), is.sent[times].Intersect(again)
	}
	if is.at = s.now; !s.rations() {
		return
	}
	is.demanded = is.demanded || (a.Class == wire.ClassDemand && !a.Common)
	if !n.private && !slices.ContainsFunc(is.to, func(p wire.Peer) bool { return p.ID == n.peer.ID }) {
		is.to = append(is.to[max(0, len(is.to)+1-wire.MaxOthers):], n.peer)
	}
	n.served.add(s.now, gaugeSpanS, float64(a.Chunks.Len()))
	s.division.add(s.now, s.isPioneer(n, a), a.Chunks.Len())
}

// expireAsks turns away the asks that have queued at a seed for too long.
func (s *Scheduler) expireAsks() {
	maps.DeleteFunc(s.ration, func(_ manifest.Ref, is *issue) bool { return s.since(is.at) > rationMemoryS })
	if !s.rations() {
		return
	}
	for _, n := range s.requesters {
		n.queue = slices.DeleteFunc(n.queue, func(q queued) bool {
			waitedS := min(s.since(q.at), s.since(n.waiting))
			if waitedS < repeatWaitS {
				return false
			}
			refusal := &wire.Refuse{Ref: q.Ref, Chunks: q.Chunks, Busy: true}
			if _, times := s.ration.least(q.Ask); times > 0 {
				refusal.Others = slices.Clone(s.ration[q.Ref].to)
			} else if waitedS < firstWaitS && !q.Common {
				return false
			}
			s.Effects.Send(n.peer.ID, refusal)
			return true
		})
	}
}

// scarce reports whether this node has lately gained a slice that few of its
// neighbours have, and so stands to it somewhat as a seed does.
func (s *Scheduler) scarce(ref manifest.Ref) bool {
	m := s.models[ref.Model]
	return s.since(m.changed) < scarceS && m.copies[ref.Index] < scarceCopies
}

// scarceBonusS is what a volunteer adds to a score to spread a scarce slice.
func (s *Scheduler) scarceBonusS(n *neighbour, a wire.Ask) float64 {
	if !s.scarce(a.Ref) {
		return 0
	}
	return peerSpreaderS * doublings(min(s.uplinkOf(n), mostSpreader))
}

// doublings returns about how often a modest rate must double to reach this one.
func doublings(rate float64) float64 { return math.Log2(1 + rate/unknownRate) }
