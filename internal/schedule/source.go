package schedule

import (
	"math"
	"time"

	"github.com/kestrel-commons/kestrel/internal/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// aheadS is how much work a source is given beyond its round trip. More
	// rides out its jitter; less is quicker to take back.
	aheadS = 0.3
	// unknownRate is assumed of a source that has not measured its uplink.
	unknownRate = 24.0
	// paceSpanS is how far back a source's pace is measured.
	paceSpanS = 0.6
	// paceStaleS is how long it takes for a measured pace to lose its say.
	paceStaleS = 8.0
	// maxPipeline bounds the chunks asked of one source.
	maxPipeline = 1024
)

// source is a neighbour as one to download from.
type source struct {
	asks     []ask // standing, oldest first
	pipeline int   // chunks in asks
	ordered  uint64
	received uint64

	// Its pace is paceChunks/paceS, counting only time when it had asks.
	paceChunks, paceS float64
	owing             time.Time // when its next chunk could first have come
	letDowns          int       // times since its last chunk that it failed us
	resting           time.Time // not to be asked until then

	request wire.Request // being put together
	unacked bool
}

// ask is a standing ask for some chunks.
type ask struct {
	want   *want
	chunks manifest.ChunkSet
	at     time.Time
}

// rate returns how fast a source is expected to deliver.
func (s *Scheduler) rate(n *neighbour) float64 {
	if n.paceS == 0 {
		return n.promised
	}
	pace, idleS := n.paceChunks/n.paceS, s.since(n.owing)
	if n.pipeline > 0 || idleS < 1 {
		return pace
	}
	// Its load, and ours, will have changed. Drifting back to its own word
	// earns it another try, though a smaller one after each let-down.
	trust := math.Exp(-idleS / paceStaleS)
	return trust*pace + (1-trust)*math.Ldexp(n.promised, -2*n.letDowns)
}

// promise turns a peer's word on its uplink into the rate to expect of it.
func (s *Scheduler) promise(upBytesPerS int64, load float64) float64 {
	if upBytesPerS == 0 || s.down.chunkBytes == 0 {
		return unknownRate
	}
	// A peer may lie, so nobody is expected to more than fill our downlink.
	return min(float64(upBytesPerS)/float64(s.down.chunkBytes)*(0.8-0.5*load), s.down.capacity())
}

// silenceS returns for how long a source has owed us a chunk.
func (s *Scheduler) silenceS(n *neighbour) float64 {
	if n.pipeline == 0 {
		return 0
	}
	return max(0, s.since(n.owing))
}

// etaS returns how long a source should take to deliver that many chunks of
// its pipeline. One that has been silent is expected to stay so as long again.
func (s *Scheduler) etaS(n *neighbour, chunks int) float64 {
	eta := float64(chunks)/s.rate(n) + s.silenceS(n)
	if chunks > n.pipeline {
		eta = max(eta, n.rttS+float64(chunks-n.pipeline)/s.rate(n))
	}
	return eta
}

// room returns how many more chunks a source may be asked for. Asks are made
// in batches, so that chunks come in runs.
func (s *Scheduler) room(n *neighbour) int {
	depth := min(int(s.rate(n)*(n.rttS+aheadS))+1, maxPipeline)
	if room := depth - n.pipeline; room > depth/8 && !s.now.Before(n.resting) {
		return room
	}
	return 0
}

// pace folds the time since the last delivery, and what it brought, into a
// source's pace.
func (s *Scheduler) pace(n *neighbour, chunks float64) {
	elapsedS := max(0, s.since(n.owing))
	keep := math.Exp(-elapsedS / paceSpanS)
	n.paceChunks, n.paceS = n.paceChunks*keep+chunks, n.paceS*keep+elapsedS
	n.owing = s.now
}

// ask asks a source for chunks that nobody has been asked for.
func (s *Scheduler) ask(n *neighbour, w *want, chunks manifest.ChunkSet) {
	if n.pipeline == 0 {
		// What we expect counts as a short measurement, soon outweighed.
		const weightS = 0.05
		n.paceChunks, n.paceS = s.rate(n)*weightS, weightS
		n.owing = s.after(n.rttS)
	}
	count := chunks.Len()
	n.asks = append(n.asks, ask{w, chunks, s.now})
	n.pipeline += count
	n.ordered += uint64(count)
	s.down.pipeline += count
	s.down.fresh += count
	w.asked = w.asked.Union(chunks)
	n.request.Asks = append(n.request.Asks, wire.Ask{Ref: w.ref, Chunks: chunks, Class: w.class, Hashes: !w.opened})
	s.touch(n)
}

// settle forgets that a source was asked for these chunks, and returns the ones
// that it was.
func (s *Scheduler) settle(n *neighbour, w *want, chunks manifest.ChunkSet) (settled manifest.ChunkSet) {
	kept := n.asks[:0]
	for _, a := range n.asks {
		if a.want == w {
			done := a.chunks.Intersect(chunks)
			if s.down.isFresh(a) {
				s.down.fresh -= done.Len()
			}
			settled, a.chunks = settled.Union(done), a.chunks.Minus(done)
		}
		if !a.chunks.Empty() {
			kept = append(kept, a)
		}
	}
	clear(n.asks[len(kept):])
	n.asks = kept
	n.pipeline -= settled.Len()
	s.down.pipeline -= settled.Len()
	w.asked = w.asked.Minus(settled)
	return settled
}

// takeBack cancels one source's asks for these chunks.
func (s *Scheduler) takeBack(n *neighbour, w *want, chunks manifest.ChunkSet) {
	if n.pipeline == 0 {
		return
	}
	if taken := s.settle(n, w, chunks); !taken.Empty() {
		// Cancels are applied before asks, so an ask not yet sent must shrink.
		for i := range n.request.Asks {
			if a := &n.request.Asks[i]; a.Ref == w.ref {
				a.Chunks = a.Chunks.Minus(taken)
			}
		}
		n.request.Cancels = append(n.request.Cancels, wire.Ask{Ref: w.ref, Chunks: taken})
		s.touch(n)
	}
}

// cancel cancels all asks for these chunks.
func (s *Scheduler) cancel(w *want, chunks manifest.ChunkSet) {
	for _, n := range s.neighbours {
		if w.asked.Intersect(chunks).Empty() {
			return
		}
		s.takeBack(n, w, chunks)
	}
}

func (s *Scheduler) touch(n *neighbour) {
	if !n.touched {
		n.touched = true
		s.touched = append(s.touched, n)
	}
}

// sendRequest sends what has been gathered for a source, if anything.
func (s *Scheduler) sendRequest(n *neighbour) {
	n.touched = false
	asks, cancels := n.request.Asks, n.request.Cancels
	n.request = wire.Request{}
	for !n.gone && (n.unacked || len(asks)+len(cancels) > 0) {
		r := &wire.Request{Received: n.received, UrgencyMs: int(1000 * s.urgencyS()), Full: s.down.full(s.now)}
		r.Cancels, cancels = split(cancels, wire.MaxAsks)
		if len(cancels) == 0 {
			r.Asks, asks = split(asks, wire.MaxAsks)
		}
		n.unacked = false
		s.tellInPassing(n)
		s.Effects.Send(n.peer.ID, r)
	}
}

func split[T any](list []T, most int) (head, rest []T) {
	most = min(most, len(list))
	return list[:most], list[most:]
}
