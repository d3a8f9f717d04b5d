package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// want is a slice that this node is fetching.
type want struct {
	ref   manifest.Ref
	model *model
	all   manifest.ChunkSet
	have  manifest.ChunkSet
	asked manifest.ChunkSet // each of exactly one source, and none in have

	claims [wire.ClassExtra + 1]int // callers of Want, by class
	likely bool                     // on the model's prefetch list
	class  wire.Class               // the most urgent of those
	rank   int                      // order within the class

	opened  bool    // its chunk hashes are here
	gained  instant // when have last grew
	movedUp instant // when the claimed want just ahead of it became whole
	retried bool    // chunks were lost to a bad or vanished source
	dueS    float64 // by the last plan: a chunk that takes longer holds it up

	search search
}

func (w *want) missing() manifest.ChunkSet { return w.all.Minus(w.have) }
func (w *want) unasked() manifest.ChunkSet { return w.missing().Minus(w.asked) }

// claimed reports whether someone is waiting for the slice. Only then are
// its sources sought until it is here.
func (w *want) claimed() bool { return w.claims != [len(w.claims)]int{} }

// wantList holds the wants, most urgent first once sorted.
type wantList struct {
	order    []*want
	begun    []*want // those with some chunks
	byRef    map[manifest.Ref]*want
	awaited  int     // wants that a chat is waiting for
	ranks    int     // ranks given out
	grown    instant // when a want last joined a class
	sorted   instant
	admitted instant
	unsorted bool
}

const (
	// resortS is how often likely wants are ranked again by rarity.
	resortS = 0.5
	// A slice that commonCopies neighbours have is as common as any.
	commonCopies = 8
)

// sortWants orders claimed wants by age, and likely ones so as to finish what
// is begun and then to fetch what the fewest neighbours have.
func (s *Scheduler) sortWants() {
	l := &s.wants
	if !l.unsorted && s.since(l.sorted) < resortS {
		return
	}
	if s.since(l.admitted) >= resortS {
		l.admitted = s.now
		for _, m := range s.learned {
			s.admit(m)
		}
	}
	l.unsorted, l.sorted = false, s.now
	for _, w := range l.order {
		switch {
		case w.claimed():
		case w.have.Empty():
			w.rank = s.rarity(w.model, w.ref.Index)
		default:
			w.rank = -w.have.Len()
		}
	}
	slices.SortFunc(l.order, func(a, b *want) int {
		if a.class != b.class {
			return cmp.Compare(a.class, b.class)
		}
		return cmp.Compare(a.rank, b.rank)
	})
}

// nearby returns how many neighbours are known to have the whole slice.
func (w *want) nearby() int { return int(w.model.copies[w.ref.Index]) }

// Want starts to fetch a slice, and reports whether it is missing. If so, the
// claim lasts until the slice is Gained, or until a matching call of Unwant.
func (s *Scheduler) Want(ref manifest.Ref, class wire.Class) bool {
	w := s.wantFor(ref)
	if w != nil {
		if h := &w.search; !w.claimed() { // what scouting found is old by now
			h.lookups, h.retry, h.listed = 0, 0, 0
		}
		w.claims[class]++
		if class == wire.ClassDemand {
			w.likely, w.model.reached = w.model.listed.has(ref.Index), ref.Index
		}
		s.classify(w)
	}
	return w != nil
}

// Unwant takes back one call of Want.
func (s *Scheduler) Unwant(ref manifest.Ref, class wire.Class) {
	if w := s.wants.byRef[ref]; w != nil && w.claims[class] > 0 {
		w.claims[class]--
		s.classify(w)
	}
}

// Wanted reports whether a slice is being fetched, and whether that is for a
// caller of Want rather than on a guess.
func (s *Scheduler) Wanted(ref manifest.Ref) (wanted, claimed bool) {
	w := s.wants.byRef[ref]
	return w != nil, w != nil && w.claimed()
}

// Complete reports whether every chunk of a wanted slice has been kept.
func (s *Scheduler) Complete(ref manifest.Ref) bool {
	w := s.wants.byRef[ref]
	return w != nil && w.missing().Empty()
}

// Opened reports that a slice's chunk hashes are here, with the chunks that an
// earlier attempt left.
func (s *Scheduler) Opened(ref manifest.Ref, have manifest.ChunkSet) {
	if w := s.wants.byRef[ref]; w != nil {
		w.opened = true
		s.gain(w, have)
	}
}

// Gained reports that a slice is here, whole.
func (s *Scheduler) Gained(ref manifest.Ref) {
	if m := s.models[ref.Model]; m != nil {
		m.held.add(ref.Index)
		m.changed = s.now
	}
	if w := s.wants.byRef[ref]; w != nil {
		if next := slices.Index(s.wants.order, w) + 1; w.claimed() && next < len(s.wants.order) {
			s.wants.order[next].movedUp = s.now
		}
		s.drop(w)
	}
}

// Lost reports that a slice is not whole, and that at most these chunks are left.
func (s *Scheduler) Lost(ref manifest.Ref, left manifest.ChunkSet) {
	if m := s.models[ref.Model]; m != nil {
		m.held.remove(ref.Index)
	}
	if w := s.wants.byRef[ref]; w != nil && !w.have.Minus(left).Empty() {
		w.have, w.retried, s.plan.stale = w.have.Intersect(left), true, true
	}
}

// wantFor returns the want for ref, making it if need be, or nil if the slice
// is here or unknown.
func (s *Scheduler) wantFor(ref manifest.Ref) *want {
	if w := s.wants.byRef[ref]; w != nil {
		return w
	}
	m := s.modelOf(ref)
	if m == nil || s.Facts.Has(ref) {
		return nil
	}
	w := &want{ref: ref, model: m, all: s.allChunks(ref), class: unclassed}
	s.wants.byRef[ref] = w
	s.wants.order = append(s.wants.order, w)
	return w
}

const unclassed = wire.ClassExtra + 1

// classify puts a want in the most urgent class that it has a reason for, and
// drops it if it has none.
func (s *Scheduler) classify(w *want) {
	class := unclassed
	if i := slices.IndexFunc(w.claims[:], func(n int) bool { return n > 0 }); i >= 0 {
		class = wire.Class(i)
	}
	if w.likely {
		class = min(class, wire.ClassPrefetch)
	}
	switch class {
	case unclassed:
		s.drop(w)
	case w.class:
	default:
		s.setClass(w, class)
		s.rankLast(w)
	}
}

func (s *Scheduler) setClass(w *want, class wire.Class) {
	if w.class == wire.ClassDemand {
		s.wants.awaited--
	}
	if w.class = class; class == wire.ClassDemand {
		s.wants.awaited++
	}
}

func (s *Scheduler) rankLast(w *want) {
	s.wants.ranks++
	s.wants.grown = s.now
	w.rank, s.wants.unsorted, s.plan.stale = s.wants.ranks, true, true
}

func (s *Scheduler) drop(w *want) {
	s.cancel(w, w.asked)
	s.setClass(w, unclassed)
	delete(s.wants.byRef, w.ref)
	s.wants.order = without(s.wants.order, w)
	s.wants.begun = without(s.wants.begun, w)
	s.Effects.Forget(w.ref)
}

// gain records verified chunks, and takes back any asks for them.
func (s *Scheduler) gain(w *want, chunks manifest.ChunkSet) {
	if chunks = chunks.Intersect(w.missing()); !chunks.Empty() {
		s.cancel(w, chunks)
		if !slices.Contains(s.wants.begun, w) {
			s.wants.begun = append(s.wants.begun, w)
		}
		w.have = w.have.Union(chunks)
		w.gained, w.model.changed = s.now, s.now
	}
}

// Progress returns when a want last moved on: a chunk of it was verified, or the
// operator's seed said that it has the slice but is busy. A want that only
// waits for its turn also moves with the claimed ones ahead of it.
func (s *Scheduler) Progress(ref manifest.Ref) time.Time {
	w := s.wants.byRef[ref]
	if w == nil {
		return s.time(s.now)
	}
	latest := max(w.gained, w.search.seedBusy)
	if s.queues(w) {
		for _, ahead := range s.wants.order[:slices.Index(s.wants.order, w)+1] {
			if ahead.claimed() {
				latest = max(latest, ahead.gained, ahead.movedUp, ahead.search.seedBusy)
			}
		}
	}
	return s.time(latest)
}

// queues reports whether a want has a source that has proved itself, and is yet to ask it.
// A stranger's offer does not count, nor one that is being put to the test.
func (s *Scheduler) queues(w *want) bool {
	return w.asked.Empty() && slices.ContainsFunc(s.neighbours, func(n *neighbour) bool {
		return (n.seed || n.received > 0) && !n.offer(w).Empty()
	})
}

func (s *Scheduler) allChunks(ref manifest.Ref) manifest.ChunkSet {
	return manifest.ChunkRange(0, s.Facts.Slice(ref).Chunks())
}

func without[T comparable](list []T, item T) []T {
	if i := slices.Index(list, item); i >= 0 {
		return slices.Delete(list, i, i+1)
	}
	return list
}

func copying(class wire.Class) bool { return class == wire.ClassRepair || class == wire.ClassExtra }
