package placement

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A trial is an order given to a donor on probation, one at a time, to test it. The rest of the plan ignores trials,
// and no trial waits for another, so a donor that never finishes its trial delays nobody.
const (
	// costlyTrials is how many test orders for new donors one round of planning may give, if the slice must come
	// from the seed or from holders that are busy with other copies.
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
	cheap, costly := r.trialSlices(len(candidates))
	allowed := costlyTrials
	if r.Policy.Unpaced {
		allowed = len(candidates)
	}
	for _, p := range candidates {
		switch {
		case r.tryOn(p, &cheap):
		case allowed == 0:
			r.waiting = true
		case r.tryOn(p, &costly):
			allowed--
		}
	}
}

// awaitingTrial returns the donors that can be given a trial order now, among those that heed it. Their order is random,
// and gives each network the same chance however many peer ids it uses.
func (r *round) awaitingTrial(heeds func(*index.Peer) bool) []*index.Peer {
	var candidates []*index.Peer
	names := make(map[netip.Prefix]int)
	for _, p := range r.x.Donors() {
		busy := slices.ContainsFunc(p.Tasks(), func(t *index.Task) bool { return !t.Overdue })
		onTrial := p.OnProbation() && p.Active() && heeds(p)
		mustWait := p.Delivered() || busy || len(p.Tasks()) > maxOverdueTrials || r.now.Sub(p.FailedAt()) < restAfterFailure
		switch {
		case !onTrial:
		case mustWait:
			r.waiting = true
		case p.FreeBytes > 0 && p.Claims() < r.catalog.slices:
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

// trialSlices lists enough slices for n trial orders, those with fewest copies first. The cheap ones are held by
// volunteers that are free to send them, and the costly ones need the seed or a busy holder.
func (r *round) trialSlices(n int) (cheap, costly []*index.Slice) {
	// The lists have spare entries, because a donor may hold some of the slices already.
	const spare = 256
	// Slices that only a web server has come last, and models take turns, because nothing shows that a server is up.
	var byNeed [3][heats * wire.Floor * 2][]*index.Slice
	for _, model := range r.rng.Perm(len(r.x.Models())) {
		m := r.x.Models()[model]
		start := r.rng.IntN(max(len(m.Slices), 1))
		for i := range m.Slices {
			s := &m.Slices[(start+i)%len(m.Slices)]
			underWay := r.underWay(s) + s.Trials()
			volunteers := s.Volunteers(1 + underWay/fanOut)
			onlyOnWeb := volunteers == 0 && !r.x.OnSeed(s)
			if onlyOnWeb && !s.OnWeb() {
				continue
			}
			lists := &byNeed[0]
			// A new donor's test order must not slow down a repair by fetching from the same holders.
			beingRepaired := underWay > 0 && r.lostCopy(s)
			switch {
			case onlyOnWeb:
				lists = &byNeed[2]
			case underWay >= fanOut*volunteers || beingRepaired:
				lists = &byNeed[1]
			}
			need := min(heats*(r.x.Copies(s)+underWay)+heats-1-heat(s), len(lists)-1)
			if len(lists[need]) < n+spare {
				lists[need] = append(lists[need], s)
			}
		}
	}
	return slices.Concat(byNeed[0][:]...), slices.Concat(slices.Concat(byNeed[1][:]...), slices.Concat(byNeed[2][:]...))
}

// tryOn orders p, a new donor on probation, to fetch the first slice of a list that suits it, and takes that off the
// list.
func (r *round) tryOn(p *index.Peer, list *[]*index.Slice) bool {
	roomBytes := p.FreeBytes
	for _, t := range p.Tasks() {
		roomBytes -= t.Slice.Bytes()
	}
	mayCount := p.Enrolled() || !r.x.Enrols()
	i := slices.IndexFunc(*list, func(s *index.Slice) bool {
		mayDisplace := func() bool { return mayCount && r.mayDisplace(s, r.pool.Copies(s)+r.pool.Incoming(s)) }
		fits := s.Bytes() <= roomBytes-p.ObsoleteBytes || (s.Bytes() <= roomBytes && mayDisplace())
		return fits && !p.Holds(s) && p.Task(s) == nil
	})
	if i < 0 {
		return false
	}
	s := (*list)[i]
	(*list)[i] = (*list)[0]
	*list = (*list)[1:]

	task := index.Task{Donor: p, Slice: s, Class: wire.ClassExtra, Trial: true}
	maySpreadAtOnce := r.x.Copies(s) < wire.Floor && s.Volunteers(1) > 0 && !s.InUse(r.now)
	if maySpreadAtOnce || r.lostCopy(s) || r.rescuing {
		task.Class = wire.ClassRepair
	}
	r.x.Begin(task, r.now)
	r.orders = append(r.orders, Order{Task: task})
	return true
}
