package placement

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A trial is an order given to a donor on probation, one at a time, to test it. The rest of the plan does not count on trials, so
// a donor that never finishes its trial delays nobody for long. One that needs an origin takes a place in that origin's window.
//
// A tracker sees only that the donor answers the order, and then passes audits. So a donor with no room is ordered a slice that it has.
// So is one that lacks no slice, but only if it has had a trial before, which may have brought the last that it lacked.
const (
	// costlyTrials is how many test orders for new donors one round of planning may give, if the slice must come
	// from holders that are busy with other copies.
	costlyTrials = 2
	// maxOverdueTrials is how many test orders a new donor may be late with, and still get another.
	maxOverdueTrials = 3
)

// orderTrials gives each donor on probation a slice to fetch.
func (r *round) orderTrials() {
	candidates := r.awaitingTrial(func(p *index.Peer) bool { return p.Following })
	if len(candidates) == 0 {
		return
	}
	sources := r.trialSlices(len(candidates))
	allowed := costlyTrials
	if r.Policy.Unpaced {
		allowed = len(candidates)
	}
	for _, p := range candidates {
		switch {
		case r.tryOn(p, &sources[atFreeHolders]), r.tryOn(p, &sources[atSeeds]):
		case allowed == 0:
			r.waiting = true
		case r.tryOn(p, &sources[atBusyHolders]):
			allowed--
		case r.tryOn(p, &sources[atWebServers]):
		case p.FreeBytes-p.ObsoleteBytes < r.largestBytes, p.Claims() >= sizeOf(r.x).slices:
			r.tryOnHeld(p)
		}
	}
}

// tryOnHeld orders p, a donor on probation, to keep one of its own slices.
func (r *round) tryOnHeld(p *index.Peer) {
	held := slices.DeleteFunc(slices.Collect(p.Holdings()), func(s *index.Slice) bool { return p.Task(s) != nil })
	if len(held) == 0 {
		return
	}
	task := index.Task{Donor: p, Slice: held[r.rng.IntN(len(held))], Class: wire.ClassExtra, Trial: true}
	r.x.Begin(task, r.now)
	r.orders = append(r.orders, Order{Task: task})
}

// awaitingTrial returns the donors that can be given a trial order now, among those that heed it. Their order is random,
// and gives each network the same chance however many peer ids it uses.
func (r *round) awaitingTrial(heeds func(*index.Peer) bool) []*index.Peer {
	var candidates []*index.Peer
	allSlices := sizeOf(r.x).slices
	names := make(map[netip.Prefix]int)
	for _, p := range r.x.Donors() {
		busy := slices.ContainsFunc(p.Tasks(), func(t *index.Task) bool { return !t.Overdue })
		onTrial := p.OnProbation() && p.Active() && heeds(p)
		mustWait := p.Delivered() || busy || len(p.Tasks()) > maxOverdueTrials || r.now.Sub(p.FailedAt()) < restAfterFailure
		canBeTried := p.Claims() < allSlices || r.x.Tried[p.ID]
		switch {
		case !onTrial:
		case mustWait:
			r.waiting = true
		case (p.FreeBytes > 0 || p.Claims() > 0) && canBeTried:
			candidates = append(candidates, p)
			names[p.Network]++
		}
	}
	lots := make(map[*index.Peer]float64, len(candidates))
	for _, p := range candidates {
		lots[p] = r.rng.ExpFloat64() * float64(names[p.Network])
	}
	slices.SortFunc(candidates, func(a, b *index.Peer) int { return cmp.Compare(lots[a], lots[b]) })
	return candidates
}

// These constants are the places that a trial's slice can come from, in the order of preference. Web servers come last,
// because nothing shows that one is up.
const (
	atFreeHolders = iota
	atSeeds
	atBusyHolders
	atWebServers
	trialSources
)

// trialSlices lists enough slices for n trial orders from each kind of source, those with fewest copies first.
func (r *round) trialSlices(n int) (sources [trialSources][]*index.Slice) {
	// The lists have spare entries, because a donor may hold some of the slices already.
	const spare = 256
	// Models take turns, so that one whose web server is down holds back no other.
	var byNeed [trialSources][heats * wire.Floor * 2][]*index.Slice
	for _, model := range r.rng.Perm(len(r.x.Models())) {
		m := r.x.Models()[model]
		start := r.rng.IntN(max(len(m.Slices), 1))
		for i := range m.Slices {
			s := &m.Slices[(start+i)%len(m.Slices)]
			r.largestBytes = max(r.largestBytes, s.Bytes())
			underWay := r.underWay(s) + s.Trials()
			source, ok := r.trialSource(s, underWay)
			if !ok {
				continue
			}
			lists := &byNeed[source]
			need := min(heats*(r.x.Copies(s)+underWay)+heats-1-heat(s), len(lists)-1)
			if len(lists[need]) < n+spare {
				lists[need] = append(lists[need], s)
			}
		}
	}
	for source := range sources {
		sources[source] = slices.Concat(byNeed[source][:]...)
	}
	return sources
}

// trialSource returns where a trial would get s, which some donors are fetching already. It reports false if s is no use for one now.
func (r *round) trialSource(s *index.Slice, underWay int) (source int, ok bool) {
	volunteers := s.Volunteers(1 + underWay/fanOut)
	// A new donor's test order must not slow down a repair by fetching from the same holders.
	beingRepaired := underWay > 0 && r.lostCopy(s)
	switch {
	case s.Staged() && r.rescuing:
		return 0, false
	case volunteers == 0 && r.x.OnSeed(s):
		return atSeeds, true
	case volunteers == 0:
		return atWebServers, s.OnWeb()
	case r.holdsBack(s, r.pool.Copies(s)+underWay-fanOut):
		// A new model's first few slices must not be everybody's trial. Those copies would be no use, and would take the links
		// and disks that the rest of the model needs.
		return 0, false
	case underWay < fanOut*volunteers && !beingRepaired:
		return atFreeHolders, true
	}
	return atBusyHolders, true
}

// tryOn orders p, a new donor on probation, to fetch the first slice of a list that suits it, and takes that off the
// list.
func (r *round) tryOn(p *index.Peer, list *[]*index.Slice) bool {
	for len(*list) > 0 && !r.mayTry((*list)[0]) { // Once a window is full, this spares each further donor the search.
		*list = (*list)[1:]
	}
	roomBytes := p.FreeBytes
	for _, t := range p.Tasks() {
		roomBytes -= t.Slice.Bytes()
	}
	mayCount := p.Enrolled() || !r.x.Enrols()
	// A trial is kept like any copy, so it must not fill a tiny disk with a spare one if a missing copy needs that room.
	savesRoom := r.roomIsOwed && r.missingBytes > 0 && r.smallestMissingBytes <= roomBytes
	i := slices.IndexFunc(*list, func(s *index.Slice) bool {
		mayDisplace := func() bool { return mayCount && r.mayDisplace(s, r.pool.Copies(s)+r.pool.Incoming(s)) }
		fits := s.Bytes() <= roomBytes-p.ObsoleteBytes || (s.Bytes() <= roomBytes && mayDisplace())
		isSpare := r.pool.Copies(s)+r.pool.Incoming(s)+s.Trials() >= r.floor
		wastesRoom := savesRoom && isSpare && 2*s.Bytes() > p.DiskBytes
		return fits && !wastesRoom && lacks(p, s) && r.mayTry(s)
	})
	if i < 0 {
		return false
	}
	s := (*list)[i]
	(*list)[i] = (*list)[0]
	*list = (*list)[1:]

	task := index.Task{Donor: p, Slice: s, Class: wire.ClassExtra, Trial: true, FromSeed: s.Volunteers(1) == 0}
	if task.FromSeed {
		task.FromWeb = !r.x.OnSeed(s)
		r.window.take(r.x.Uncounted(), s, task.FromWeb)
	}
	maySpreadAtOnce := r.x.Copies(s) < wire.Floor && s.Volunteers(1) > 0 && !s.InUse(r.now)
	if urgent := maySpreadAtOnce && !s.Staged(); urgent || r.lostCopy(s) || r.rescuing {
		task.Class = wire.ClassRepair
	}
	r.x.Begin(task, r.now)
	r.orders = append(r.orders, Order{Task: task})
	return true
}

// mayTry reports whether s may be ordered as a trial now. If it needs an origin, that must have a place, and not be sending it already.
func (r *round) mayTry(s *index.Slice) bool {
	if s.Volunteers(1) > 0 {
		return true
	}
	hasPlace := r.window.hasPlace(r.x.Uncounted(), s, !r.x.OnSeed(s))
	r.waiting = r.waiting || !hasPlace
	return hasPlace && r.underWay(s) == 0 && !r.x.AwaitsTrial(s)
}
