package schedule

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A seed is the only way in for a new model, so a chunk that has never left it
// goes before any that has, and those who ask for the latter are soon sent to
// the peers that got it.
const (
	// repeatS is taken off a requester's score for each copy already sent.
	repeatS = 20.0
	// repeatWaitS is how long an ask for chunks already sent may queue.
	repeatWaitS = 0.4
	// firstWaitS is how long any other may, before its asker needs to hear
	// that the seed is alive.
	firstWaitS = 15.0
	// rationMemoryS after it was last sent, a slice counts as new: those who
	// got it may have left.
	rationMemoryS = 120.0
)

// ration records what a seed has sent lately. It is empty at other nodes.
type ration map[manifest.Ref]*issue

// issue is what a seed has sent of one slice.
type issue struct {
	chunks manifest.ChunkSet
	copies float64
	to     []wire.Peer // the latest
	at     time.Time
}

func (s *Scheduler) rations() bool { return !s.SeedOnly && s.Facts.Self().Role == wire.Seed }

// prefer returns the chunks of an ask that have not been sent yet, or all of
// them if there are none.
func (r ration) prefer(a wire.Ask) manifest.ChunkSet {
	if is := r[a.Ref]; is != nil && !a.Chunks.Minus(is.chunks).Empty() {
		return a.Chunks.Minus(is.chunks)
	}
	return a.Chunks
}

// repeats returns the record of a slice if an ask is wholly for chunks that
// have been sent.
func (r ration) repeats(a wire.Ask) *issue {
	if is := r[a.Ref]; is != nil && a.Chunks.Minus(is.chunks).Empty() {
		return is
	}
	return nil
}

func (s *Scheduler) repeatPenaltyS(a wire.Ask) float64 {
	if is := s.ration.repeats(a); is != nil {
		return repeatS * max(1, is.copies)
	}
	return 0
}

func (s *Scheduler) recordSent(n *neighbour, a wire.Ask) {
	if !s.rations() {
		return
	}
	is := s.ration[a.Ref]
	if is == nil {
		is = &issue{}
		s.ration[a.Ref] = is
	}
	is.chunks, is.at = is.chunks.Union(a.Chunks), s.now
	is.copies += float64(a.Chunks.Len()) / float64(s.Facts.Slice(a.Ref).Chunks())
	if !slices.ContainsFunc(is.to, func(p wire.Peer) bool { return p.ID == n.peer.ID }) {
		is.to = append(is.to[max(0, len(is.to)+1-wire.MaxOthers):], n.peer)
	}
}

// expireAsks turns away the asks that have queued at a seed for too long.
func (s *Scheduler) expireAsks() {
	if !s.rations() {
		return
	}
	for _, n := range s.requesters {
		n.queue = slices.DeleteFunc(n.queue, func(q queued) bool {
			refusal, limitS := &wire.Refuse{Ref: q.Ref, Chunks: q.Chunks, Busy: true}, firstWaitS
			if is := s.ration.repeats(q.Ask); is != nil {
				refusal.Others, limitS = slices.Clone(is.to), repeatWaitS
			}
			expired := min(s.since(q.at), s.since(n.waiting)) > limitS
			if expired {
				s.Effects.Send(n.peer.ID, refusal)
			}
			return expired
		})
	}
	for ref, is := range s.ration {
		if s.since(is.at) > rationMemoryS {
			delete(s.ration, ref)
		}
	}
}
