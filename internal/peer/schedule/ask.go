package schedule

import (
	"math"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// A source that refuses is rested for firstRestS, four times as long for
	// each further let-down, and is dropped at mostLetDowns.
	firstRestS   = 0.2
	mostLetDowns = 4
)

// ask is a standing ask for some chunks.
type ask struct {
	want   *want
	class  wire.Class // the want's, when it was made
	chunks manifest.ChunkSet
	at     instant
}

// ask asks a source for chunks that nobody has been asked for.
func (s *Scheduler) ask(n *neighbour, w *want, chunks manifest.ChunkSet) {
	if n.pipeline == 0 {
		s.wake(n)
	}
	count := chunks.Len()
	n.asks = append(n.asks, ask{w, w.class, chunks, s.now})
	n.pipeline += count
	n.ordered += uint64(count)
	s.down.pipeline += count
	s.down.fresh += count
	w.asked = w.asked.Union(chunks)
	a := wire.Ask{Ref: w.ref, Chunks: chunks, Class: w.class, Hashes: !w.opened, Common: n.seed && s.common(w)}
	n.request.Asks = append(n.request.Asks, a)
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
	taken := s.settle(n, w, chunks)
	if taken.Empty() {
		return
	}
	// Cancels are applied before asks, so an ask not yet sent must shrink.
	for i := range n.request.Asks {
		if a := &n.request.Asks[i]; a.Ref == w.ref {
			a.Chunks = a.Chunks.Minus(taken)
		}
	}
	n.request.Cancels = append(n.request.Cancels, wire.Ask{Ref: w.ref, Chunks: taken})
	s.touch(n)
}

// cancel cancels all asks for these chunks.
func (s *Scheduler) cancel(w *want, chunks manifest.ChunkSet) {
	for _, n := range s.neighbours {
		if w.asked.Intersect(chunks).Empty() {
			return
		}
		if n.pipeline > 0 {
			s.takeBack(n, w, chunks)
		}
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
	asks, cancels := n.request.Asks, n.request.Cancels
	n.request, n.touched = wire.Request{}, false
	for !n.gone && (n.owedReceipt || len(asks)+len(cancels) > 0) {
		r := &wire.Request{Received: n.read, UrgencyMs: int(1000 * s.urgencyS()), Full: s.down.full(s.now)}
		r.DownBytesPerS = int64(s.down.peak * float64(s.chunkBytes))
		if r.UpBytesPerS, _ = s.Load(); !s.plan.bulk {
			r.Batch = s.batch(n)
		}
		if r.Cancels, cancels = split(cancels, wire.MaxAsks); len(cancels) == 0 {
			r.Asks, asks = split(asks, wire.MaxAsks)
		}
		n.owedReceipt = false
		s.tellInPassing(n)
		s.Effects.Send(n.peer.ID, r)
	}
}

func split[T any](list []T, most int) (head, rest []T) {
	most = min(most, len(list))
	return list[:most], list[most:]
}

// Owes reports whether a neighbour has been asked for that many chunks more than
// it has sent. Cancelled asks count, since the chunks may have been on their way.
func (s *Scheduler) Owes(id wire.PeerID, chunks int) bool {
	n := s.byID[id]
	return n != nil && n.read+uint64(chunks) <= n.ordered
}

// Arrived reports chunks from a neighbour. They are kept if they were verified
// and stored, which they are not if nobody wants them any more.
func (s *Scheduler) Arrived(from wire.PeerID, ref manifest.Ref, chunks manifest.ChunkSet, heldMs int, kept bool) {
	w := s.wants.byRef[ref]
	if n := s.byID[from]; n != nil {
		if kept {
			s.credit(n, w, chunks.Len())
		}
		s.delivered(n, w, chunks, float64(heldMs)/1000)
		if w != nil && !w.opened && !kept { // without their hashes, they could be anything
			s.stir()
			s.letDown(n)
		}
	}
	if w != nil && kept {
		news := chunks.Intersect(w.missing()).Len()
		if s.down.load(s.now) > provenLoad {
			s.turn.fullS += s.down.takesS(news)
		}
		s.turn.got(news, w.model.chunkBytes, s.wants.awaited > 0)
		s.account(w, news)
		s.gain(w, chunks)
	}
}

// credit thinks better of a source for chunks that were verified. Others could be anything.
func (s *Scheduler) credit(n *neighbour, w *want, count int) {
	if n.pipeline > 0 {
		s.pace(n, float64(count))
	}
	n.received += uint64(count)
	n.carried(s.now, count, w == nil || copying(w.class))
	n.letDowns, n.doubted = 0, false
}

// delivered times and books chunks from a source. If nobody wants them, w is nil.
func (s *Scheduler) delivered(n *neighbour, w *want, chunks manifest.ChunkSet, heldS float64) {
	count, began := chunks.Len(), n.delivered
	if a, ok := n.askFor(w, chunks); ok {
		// They did not begin to arrive before their ask had got there and had its turn.
		served := a.at + instant(heldS)
		began = max(began, served+instant(s.surelyS(n)))
		n.tripS += (max(0, s.since(served)) - n.tripS) / 4
	}
	s.down.add(s.now, min(began, s.now), count)
	if w != nil {
		s.settle(n, w, chunks)
	}
	n.read += uint64(count)
	n.heard, n.delivered, n.owedReceipt = s.now, s.now, true
	s.touch(n)
}

// askFor returns the standing ask that these chunks answer.
func (n *neighbour) askFor(w *want, chunks manifest.ChunkSet) (ask, bool) {
	for _, a := range n.asks {
		if a.want == w && !a.chunks.Intersect(chunks).Empty() {
			return a, true
		}
	}
	return ask{}, false
}

// refused takes a source's word that some chunks will not come.
func (s *Scheduler) refused(n *neighbour, m *wire.Refuse) {
	w := s.wants.byRef[m.Ref]
	if w == nil || s.settle(n, w, m.Chunks).Empty() {
		return
	}
	s.stir()
	if n.seed {
		s.seedRefused(w, m)
		return
	}
	// One refusal by a peer that has delivered may be stale news. Of any other,
	// no claim is believed; and one that only ever refuses is dropped.
	if v := n.view(w.model); v != nil && !m.Busy {
		v.lose(m.Ref.Index)
	}
	if n.received == 0 {
		n.disbelieve()
	}
	s.letDown(n)
}

// letDown rests a source that has failed us, and drops one that is doubted or keeps doing so.
func (s *Scheduler) letDown(n *neighbour) {
	if n.read > 0 && s.now >= n.resting {
		n.resting = s.after(math.Ldexp(firstRestS, 2*min(n.letDowns, mostLetDowns-1)))
		n.letDowns++
	}
	if n.doubted || n.letDowns >= mostLetDowns {
		s.shun(n.peer.ID, uselessS)
		if len(n.queue) == 0 {
			s.hangUp(n)
		}
	}
}
