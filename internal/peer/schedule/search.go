package schedule

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// enoughHolders is how many neighbours must have a slice for it to need
	// no further sources.
	enoughHolders = 10
	// stalledS without a chunk sends a want to the tracker and the seed, however
	// many say that they have it.
	stalledS = 3.0
	// In bulk a want may well be passed over for longer, while others move.
	bulkStalledS = 12.0
	// Lookups for one want come this far apart at first, and twice as far
	// each time, up to a limit.
	firstRetryS = 0.5
	lastRetryS  = 8.0
	// mostBusyS is for how long without a chunk a seed's "busy" counts as progress.
	mostBusyS = 240.0
	// maxDials bounds the dials in progress, for the sake of home routers.
	maxDials = 32
	// A connection costs as much processor time as ten batches. In bulk, a want
	// with fewHolders gets more only while dials over the last dialSpanS have
	// stayed under bulkDialsPerS.
	fewHolders    = 2
	bulkDialsPerS = 0.3
	dialSpanS     = 20.0
)

// The seed's uplink is the only way in for a new model, so it is spared whenever
// others will do.
const (
	// A chat may ask it for a slice with fewer than rareHolders copies in the
	// swarm, or for an unlikely one whose holders would leave the downlink under
	// seedBelow full.
	rareHolders = 4
	seedBelow   = 0.8
	// It may also when, after unprovenS, only strangers say that they have it.
	// Until unbelievedS the seed is told that they do, and serves others first.
	unprovenS   = 0.5
	unbelievedS = 1.0
	// An extra copy that others hold may be asked of it after extraStalledS without a chunk.
	extraStalledS = 30.0
	// A chat that is lateS behind may prefetch anything from it. The seed serves
	// that only with uplink that it has no other use for.
	lateS = 8.0
	// A likely slice may be prefetched from it while fewer than scarceCopies
	// neighbours have it, and not for seedRestS after a refusal.
	scarceCopies = 3
	seedRestS    = 1.0
)

// search is the hunt for a want's sources.
type search struct {
	supply  float64 // by the last survey, the seed apart
	holders int     // neighbours with all that is missing, the seed apart
	proven  int     // of those, the ones that have ever delivered

	began     instant
	looking   instant // since when a lookup has been out, or zero
	lookups   int     // that have ended
	retry     instant
	prospects []wire.Source // not yet connected, best first
	listed    int           // promising holders of the whole in the last answer, the seed's apart

	useSeed   bool
	seedAlone bool    // no other source is to be used
	seedBusy  instant // when a seed last said so
	firstBusy instant // when it first did
	seedAgain instant // not to be asked until then
}

func (h *search) lookupDue(now instant) bool { return h.looking == 0 && now >= h.retry }

// startLookup reports whether a lookup is due, and if so takes it to be out.
func (h *search) startLookup(now instant) bool {
	due := h.lookupDue(now)
	if due {
		h.looking = now
	}
	return due
}

// seek finds more sources for the wants that are short of them.
func (s *Scheduler) seek() {
	var lookups [unclassed][]manifest.Ref
	lookups[wire.ClassPrefetch] = s.scout()
	for _, w := range s.wants.order {
		if !w.claimed() {
			continue
		}
		h := &w.search
		h.began = cmp.Or(h.began, s.now)
		alone := s.leaveToSeed(w)
		if h.useSeed = s.SeedOnly || alone || s.needsSeed(w); h.useSeed {
			s.dialSeeds(s.inNeed(w) && h.lookupDue(s.now))
		}
		if !s.short(w) && !s.stalled(w) {
			continue
		}
		if !alone && s.mayDialFor(w) {
			s.dialProspects(w)
		}
		if h.startLookup(s.now) {
			lookups[w.class] = append(lookups[w.class], w.ref)
		}
	}
	lookups[wire.ClassPrefetch] = append(lookups[wire.ClassPrefetch], s.tapLookups()...)
	for class, refs := range lookups {
		if len(refs) > 0 {
			s.Effects.Lookup(refs, wire.Class(class))
		}
	}
}

// short reports whether a want could do with more sources.
func (s *Scheduler) short(w *want) bool {
	h := &w.search
	return (h.holders < enoughHolders && h.supply < s.supplyWanted(w)) || s.unproven(w)
}

// unproven reports whether a want has waited a while on sources that have never delivered.
func (s *Scheduler) unproven(w *want) bool { return w.search.proven == 0 && s.idleS(w) > unprovenS }

func (s *Scheduler) mayDialFor(w *want) bool {
	return s.inNeed(w) || !s.plan.bulk || w.search.holders < fewHolders || s.dials.rate(s.now, dialSpanS) < bulkDialsPerS
}

// idleS returns how long a claimed want has gone without a chunk.
func (s *Scheduler) idleS(w *want) float64 {
	return s.since(max(cmp.Or(w.search.began, s.now), w.gained))
}

func (s *Scheduler) stalled(w *want) bool {
	if s.plan.bulk && w.search.proven > 0 && s.since(s.down.recent.at) < stalledS {
		return s.idleS(w) > bulkStalledS
	}
	return s.idleS(w) > stalledS
}

// overdue reports whether a want has waited long enough for the sources that it has.
// An extra copy comes last at every holder, and is in no hurry.
func (s *Scheduler) overdue(w *want) bool {
	return s.stalled(w) && (w.class != wire.ClassExtra || s.idleS(w) > extraStalledS)
}

// inNeed reports whether a want is stalled with no source worth the name.
func (s *Scheduler) inNeed(w *want) bool {
	return w.claimed() && s.stalled(w) && w.search.supply < 1
}

// supplyWanted returns the rate beyond which a want needs no more sources.
// Copying is not worth many connections: it has many slices in hand at once.
func (s *Scheduler) supplyWanted(w *want) float64 {
	switch w.class {
	case wire.ClassDemand:
		return 1.5 * max(s.down.capacity(), firstCapacity)
	case wire.ClassRepair:
		return unknownRate
	case wire.ClassPrefetch:
		return unknownRate / 2
	default:
		return unknownRate / 3
	}
}

// needsSeed reports whether a claimed want may be asked of the seed.
func (s *Scheduler) needsSeed(w *want) bool {
	switch h := &w.search; {
	case s.now < h.seedAgain:
		return false
	case s.overdue(w):
		return true
	case !s.short(w):
		return false
	case h.lookups == 0: // a tracker that is this late may be dead
		return h.looking != 0 && s.since(h.looking) > firstRetryS && w.class == wire.ClassDemand
	case w.class == wire.ClassDemand && s.unproven(w):
		return true
	case w.class != wire.ClassDemand:
		return h.listed == 0
	default:
		return h.listed < rareHolders || (!w.likely && !s.plan.bulk && h.supply < seedBelow*s.down.capacity())
	}
}

// common reports whether a want would do without the seed.
func (s *Scheduler) common(w *want) bool {
	if !w.claimed() {
		return w.nearby() >= scarceCopies
	}
	h := &w.search
	return h.listed >= rareHolders && (h.proven > 0 || s.idleS(w) < unbelievedS) && !s.stalled(w)
}

func (s *Scheduler) dialSeeds(inNeed bool) {
	for _, seed := range s.seeds {
		s.dial(seed, inNeed)
	}
}

// seedRefused turns to the peers that a busy seed names.
func (s *Scheduler) seedRefused(w *want, m *wire.Refuse) {
	h := &w.search
	h.useSeed, h.seedAgain = false, s.after(firstRetryS)
	if !w.claimed() {
		s.plan.seedRests = s.after(seedRestS)
	}
	if m.Busy && h.firstBusy == 0 {
		h.firstBusy = s.now
	}
	if m.Busy && s.since(max(h.firstBusy, w.model.changed)) < mostBusyS {
		h.seedBusy = s.now
	}
	for _, p := range m.Others {
		s.hearOf(w, wire.Source{Peer: p})
	}
}

// Found takes the answer to a Lookup: the sources of each slice, or nil if no
// tracker answered. Then the neighbours are asked instead.
func (s *Scheduler) Found(refs []manifest.Ref, sources [][]wire.Source) {
	for i, ref := range refs {
		w := s.wants.byRef[ref]
		if w == nil {
			continue
		}
		h := &w.search
		h.retry = s.after(min(math.Ldexp(firstRetryS, min(h.lookups, 8)), lastRetryS))
		h.looking, h.listed, s.plan.stale = 0, 0, true
		if h.lookups++; i < len(sources) {
			s.takeSources(w, sources[i])
			s.tap(w)
		}
	}
	for _, n := range s.neighbours {
		if sources == nil && !n.seed && !s.SeedOnly {
			s.Effects.Send(n.peer.ID, &wire.Watch{Refs: refs})
		}
	}
}

func (s *Scheduler) takeSources(w *want, sources []wire.Source) {
	h := &w.search
	h.prospects = nil
	for _, source := range sources {
		if s.Facts.IsSeed(source.ID) {
			s.seeds = append(slices.DeleteFunc(s.seeds, func(p wire.Peer) bool { return p.ID == source.ID }), source.Peer)
			continue
		}
		if source.Whole && s.promising(source.Peer) {
			h.listed++
		}
		s.hearOf(w, source)
	}
	slices.SortStableFunc(h.prospects, func(a, b wire.Source) int { return cmp.Compare(s.worth(b), s.worth(a)) })
}

// hearOf notes that a peer is said to have some of a want.
func (s *Scheduler) hearOf(w *want, source wire.Source) {
	if s.SeedOnly {
		return
	}
	if n := s.byID[source.ID]; n != nil {
		s.use(n, w, source)
	} else if len(w.search.prospects) < maxDials {
		w.search.prospects = append(w.search.prospects, source)
	}
}

// takeProspect removes a peer from the prospects.
func (h *search) takeProspect(id wire.PeerID) (prospect wire.Source, ok bool) {
	i := slices.IndexFunc(h.prospects, func(l wire.Source) bool { return l.ID == id })
	if i >= 0 {
		prospect = h.prospects[i]
		h.prospects = slices.Delete(h.prospects, i, i+1)
	}
	return prospect, i >= 0
}

// use makes a neighbour a source of a want.
func (s *Scheduler) use(n *neighbour, w *want, source wire.Source) {
	if !s.believes(n, w.ref) {
		return
	}
	if source.UpBytesPerS > 0 {
		n.upBytesPerS, n.promised = source.UpBytesPerS, s.promise(source.UpBytesPerS, source.Load)
	}
	n.barren = 0
	s.touch(n)
	switch v := n.viewOrNew(w.model); {
	case source.Whole:
		v.gain(w.ref.Index)
	case !v.holds.has(w.ref.Index):
		s.Effects.Send(n.peer.ID, &wire.Watch{Refs: []manifest.Ref{w.ref}})
	}
}

// worth returns the rate to hope for from a prospect. One that is still fetching
// the slice itself, or is behind a NAT, may well come to nothing.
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

// dialProspects dials a want's best prospects, until they should supply it.
func (s *Scheduler) dialProspects(w *want) {
	hope, wanted, inNeed := w.search.supply, s.supplyWanted(w), s.inNeed(w)
	if inNeed && s.overdue(w) { // the best may be dead or lying, and every lookup will name them again
		wanted = math.Inf(1)
	}
	for _, prospect := range w.search.prospects {
		if s.dialling[prospect.ID] || (hope < wanted && s.dial(prospect.Peer, inNeed)) {
			hope += s.worth(prospect)
		}
	}
}

// adopt hands a new neighbour the wants that it was a prospect for.
func (s *Scheduler) adopt(n *neighbour) {
	for _, w := range s.wants.order {
		if prospect, ok := w.search.takeProspect(n.peer.ID); ok {
			s.use(n, w, prospect)
		}
	}
}
