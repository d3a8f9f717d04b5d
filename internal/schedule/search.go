package schedule

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// enoughHolders is how many neighbours must have a slice for it to need
	// no further sources.
	enoughHolders = 6
	// rareHolders is the number of copies in the swarm below which the seed
	// may be asked for a slice that others have.
	rareHolders = 4
	// stalledS without a chunk sends a want to the tracker, the seed and relays.
	stalledS = 3.0
	// Lookups for one want come this far apart at first, and twice as far
	// each time, up to a limit.
	firstRetryS = 0.5
	lastRetryS  = 8.0
	// maxDials bounds the dials in progress, for the sake of home routers.
	maxDials = 32
)

// search is the hunt for a claimed want's sources.
type search struct {
	supply  float64 // by the last survey, the seed apart
	holders int     // neighbours with all that is missing, the seed apart

	began   time.Time
	looking bool
	lookups int // answered
	retry   time.Time
	leads   []wire.Source // not yet dialled, best first
	copies  int           // whole, in the last answer, the seed's apart

	seeds     []wire.Peer
	useSeed   bool
	seedBusy  time.Time // when a seed last said so
	seedAgain time.Time // not to be asked until then
}

// seek finds more sources for the claimed wants that are short of them.
func (s *Scheduler) seek() {
	var lookups [unclassed][]manifest.Ref
	for _, w := range s.wants.order {
		if !w.claimed() {
			continue
		}
		h := &w.search
		if h.began.IsZero() {
			h.began = s.now
		}
		stalled := min(s.since(h.began), s.since(w.gained)) > stalledS
		short := h.holders < enoughHolders && h.supply < s.supplyWanted(w)
		if (short || stalled) && !h.looking && !s.now.Before(h.retry) {
			h.looking = true
			lookups[w.class] = append(lookups[w.class], w.ref)
		}
		if short || stalled {
			s.dialLeads(w, stalled)
		}
		s.considerSeed(w, short, stalled)
	}
	for class, refs := range lookups {
		if len(refs) > 0 {
			s.Effects.Lookup(refs, wire.Class(class))
		}
	}
}

// supplyWanted returns the rate beyond which a want needs no more sources.
// Copying is not worth many connections: it has many slices in hand at once.
func (s *Scheduler) supplyWanted(w *want) float64 {
	if w.class == wire.ClassDemand {
		return 1.5 * max(s.down.capacity(), firstCapacity)
	}
	return unknownRate / float64(w.class)
}

// considerSeed decides whether a want may draw on the seed. The seed's uplink
// is the only way in for a new model, so it is spared whenever others will do.
func (s *Scheduler) considerSeed(w *want, short, stalled bool) {
	h := &w.search
	rare := h.lookups > 0 && h.copies < rareHolders
	if w.class != wire.ClassDemand {
		rare = rare && h.copies == 0
	}
	h.useSeed = s.SeedOnly || ((rare && short || stalled) && !s.now.Before(h.seedAgain))
	if !h.useSeed {
		return
	}
	for _, seed := range h.seeds {
		s.dial(seed, stalled)
	}
}

// seedRefused turns to the peers that a busy seed names.
func (s *Scheduler) seedRefused(w *want, m *wire.Refuse) {
	h := &w.search
	h.useSeed, h.seedAgain = false, s.after(firstRetryS)
	if m.Busy {
		h.seedBusy = s.now
	}
	for _, p := range m.Others {
		s.lead(w, wire.Source{Peer: p})
	}
}

// Found takes the answer to a Lookup: the sources of each slice, or nil if no
// tracker answered.
func (s *Scheduler) Found(refs []manifest.Ref, sources [][]wire.Source) {
	for i, ref := range refs {
		w := s.wants.byRef[ref]
		if w == nil {
			continue
		}
		h := &w.search
		h.retry = s.after(min(math.Ldexp(firstRetryS, min(h.lookups, 8)), lastRetryS))
		h.looking, h.copies, s.replan = false, 0, true
		if h.lookups++; i >= len(sources) {
			continue
		}
		h.leads, h.seeds = nil, nil
		for _, source := range sources[i] {
			if s.Facts.IsSeed(source.ID) {
				h.seeds = append(h.seeds, source.Peer)
				continue
			}
			if source.Whole && (s.byID[source.ID] != nil || s.Facts.Reaches(source.Peer)) {
				h.copies++
			}
			s.lead(w, source)
		}
		slices.SortStableFunc(h.leads, func(a, b wire.Source) int { return cmp.Compare(s.worth(b), s.worth(a)) })
	}
}

// lead notes that a peer is said to have some of a want.
func (s *Scheduler) lead(w *want, source wire.Source) {
	if s.SeedOnly {
		return
	}
	if n := s.byID[source.ID]; n != nil {
		s.use(n, w, source)
	} else if len(w.search.leads) < maxDials {
		w.search.leads = append(w.search.leads, source)
	}
}

// use makes a neighbour a source of a want.
func (s *Scheduler) use(n *neighbour, w *want, source wire.Source) {
	if source.UpBytesPerS > 0 {
		n.promised = s.promise(source.UpBytesPerS, source.Load)
	}
	switch v := n.viewOrNew(w.model); {
	case source.Whole:
		v.holds.add(w.ref.Index)
	case !v.holds.has(w.ref.Index):
		s.Effects.Send(n.peer.ID, &wire.Watch{Refs: []manifest.Ref{w.ref}})
	}
}

// worth returns the rate to hope for from a lead. One that is still fetching
// the slice itself, or needs a punch, may well come to nothing.
func (s *Scheduler) worth(source wire.Source) float64 {
	worth := s.promise(source.UpBytesPerS, source.Load)
	if !source.Whole {
		worth /= 3
	}
	if source.Reach != wire.ReachDialable {
		worth *= 0.7
	}
	return worth
}

// dialLeads dials a want's best leads, until they should supply it.
func (s *Scheduler) dialLeads(w *want, stalled bool) {
	h := &w.search
	hope := h.supply
	h.leads = slices.DeleteFunc(h.leads, func(source wire.Source) bool {
		if n := s.byID[source.ID]; n != nil {
			s.use(n, w, source)
			s.replan = true
			return true
		}
		if s.dialling[source.ID] || (hope < s.supplyWanted(w) && s.dial(source.Peer, stalled)) {
			hope += s.worth(source)
		}
		return false
	})
}

// adopt hands a new neighbour the wants that it was a lead for.
func (s *Scheduler) adopt(n *neighbour) {
	for _, w := range s.wants.order {
		if i := slices.IndexFunc(w.search.leads, func(l wire.Source) bool { return l.ID == n.peer.ID }); i >= 0 {
			s.use(n, w, w.search.leads[i])
			w.search.leads = slices.Delete(w.search.leads, i, i+1)
		}
	}
}
