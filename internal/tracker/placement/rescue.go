package placement

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Donors follow one tracker, which may be up and yet order no repair: it may be cut off from a slice's holders, or lie. So any other
// tracker orders repairs too, from donors that have nothing else to do, once it has seen them neglected for a while. It does the
// same for a new model's promised copies, and for the trials of the new donors that those need. Where the operator allows evictions, it makes room for those
// copies. It orders nothing else.
const (
	// repairAfter is how long a repair that could be ordered may go unordered, before a tracker that is not followed orders it.
	// It is what the bound on repair allows for a leader that is lost.
	repairAfter = 15 * time.Second
	// rescueAfter is the same for a new model's copies, which have no bound.
	rescueAfter = 20 * time.Second
	// rescueEvery is how often such a tracker looks, since that goes over every slice. Once it has stepped in, it looks in every round.
	rescueEvery = time.Second
)

// neglect records whether other trackers' donors are leaving repairs undone.
type neglect struct {
	// since is when the present neglect was first seen. It is zero if there is none.
	since  time.Time
	looked time.Time
	// ordered is when this tracker last stepped in.
	ordered time.Time

	// stalledSince is when the leader was last seen at work on the scarcest new slices, and scarcest says how they stood then.
	stalledSince time.Time
	scarcest     scarcity
	// untriedSince is since when some new donor that could take a missing copy has had no order.
	untriedSince time.Time
}

// A scarcity says how many slices have the fewest copies, and how many copies that is.
type scarcity struct{ slices, copies int }

// rescue returns orders for the neglected repairs.
func (p *Planner) rescue(x *index.Index, now time.Time) []Order {
	gap := now.Sub(p.neglect.looked)
	if gap < rescueEvery && now.Sub(p.neglect.ordered) >= rescueAfter {
		return nil
	}
	p.neglect.looked = now
	if gap > rescueAfter { // The tracker has not been watching.
		p.neglect.stalledSince = now
		p.neglect.untriedSince = now
	}

	r := p.newRound(x, x.Counted(), now, nil)
	r.floor = wire.Floor
	r.budget = &p.countedBudget
	r.rescuing = true
	r.enlist(func(d *index.Peer) bool {
		busy := func(t *index.Task) bool { return t.Foreign && !t.Overdue && !onlyOnWeb(t.Slice) }
		return !d.Following && !slices.ContainsFunc(d.Tasks(), busy)
	})
	switch {
	case len(r.takers.all) == 0:
	case r.keepsAll:
		for _, s := range r.short() {
			r.noteMissing(s)
		}
		r.booksRoom = r.mayStrandRoom(unreservedBytes)
	default:
		r.measureSurplus()
	}
	neglected, rescuing := r.neglected()
	switch {
	case len(neglected) == 0 && !rescuing:
		p.neglect.since = time.Time{}
	case p.neglect.since.IsZero() || gap > rescueAfter:
		p.neglect.since = now
	case now.Sub(p.neglect.since) >= repairAfter:
		r.placeAll(neglected)
	}
	r.rescueNew()
	r.rescueTrials()
	if len(r.orders) > 0 {
		p.neglect.ordered = now
	}
	return r.orders
}

// placeAll orders a copy of each of some slices, the scarcest first.
func (r *round) placeAll(queue []*index.Slice) {
	if r.booksRoom { // Otherwise each round could end on the same slices, which are booked on a busy donor.
		r.rng.Shuffle(len(queue), func(i, j int) { queue[i], queue[j] = queue[j], queue[i] })
	}
	slices.SortFunc(queue, func(a, b *index.Slice) int { return r.pool.Copies(a) - r.pool.Copies(b) })
	misses := 0
	for _, s := range queue {
		first := len(r.orders)
		if misses < maxMisses && r.pool.Incoming(s) == 0 && r.place(s, r.pool.Copies(s)) == missed {
			misses++
		}
		for i := range r.orders[first:] {
			if o := &r.orders[first+i]; o.Evict {
				o.For = s
			}
		}
	}
}

// onlyOnWeb reports whether s must come from a web server. An order for such a slice may only be waiting for a server that is down.
func onlyOnWeb(s *index.Slice) bool { return s.OnWeb() && s.Volunteers(1) == 0 }

// short lists the released slices that lack a promised copy, and that a seed or a volunteer could send.
func (r *round) short() (short []*index.Slice) {
	for _, m := range r.scope.models {
		for i := 0; i < len(m.Slices) && !m.Staged; i++ {
			if s := &m.Slices[i]; r.pool.Copies(s) < r.floor && (s.Volunteers(1) > 0 || r.x.Seeded(s)) {
				short = append(short, s)
			}
		}
	}
	return short
}

// rescueNew orders copies of the new slices that have the fewest. Most of those wait even under a good leader, since a seed sends
// only a few at a time. So they count as neglected only if none is being fetched on another tracker's order, and none gains a copy.
// The slices that only a web server has are considered last, so that a dead server hides no neglect of the others.
func (r *round) rescueNew() {
	var fresh []*index.Slice
	if len(r.takers.all) > 0 {
		fresh = slices.DeleteFunc(r.short(), r.lostCopy)
	}
	seeded := slices.ContainsFunc(fresh, r.x.OnSeed)
	passedOver := func(s *index.Slice) bool { return seeded && onlyOnWeb(s) }
	fresh = slices.DeleteFunc(fresh, passedOver)
	fewest := r.floor
	for _, s := range fresh {
		fewest = min(fewest, r.pool.Copies(s))
	}
	fresh = slices.DeleteFunc(fresh, func(s *index.Slice) bool { return r.pool.Copies(s) > fewest })
	leaderAtWork := slices.ContainsFunc(r.x.Donors(), func(d *index.Peer) bool {
		return d.Counted() && slices.ContainsFunc(d.Tasks(), func(t *index.Task) bool {
			return t.Foreign && r.pool.Copies(t.Slice) <= fewest && !passedOver(t.Slice)
		})
	})
	n := &r.neglect
	stalled := r.now.Sub(n.stalledSince) >= rescueAfter
	// Once this tracker has stepped in, the progress is its own.
	progress := n.scarcest != scarcity{len(fresh), fewest} && !stalled
	n.scarcest = scarcity{len(fresh), fewest}
	switch {
	case len(fresh) == 0 || leaderAtWork || progress:
		n.stalledSince = r.now
	case stalled:
		r.placeAll(fresh)
	}
}

// rescueTrials gives new donors a missing copy as their trial. Until they have had one, no repair can go to them.
func (r *round) rescueTrials() {
	candidates := r.awaitingTrial(func(p *index.Peer) bool {
		mayCount := p.Enrolled() || !r.x.Enrols()
		return !p.Following && mayCount && p.FreeBytes > 0
	})
	var short []*index.Slice
	if len(candidates) > 0 {
		short = r.short()
	}
	patience := rescueAfter
	if slices.ContainsFunc(short, r.lostCopy) {
		patience = repairAfter
	}
	switch {
	case len(short) == 0:
		r.neglect.untriedSince = r.now
	case r.now.Sub(r.neglect.untriedSince) >= patience:
		r.rng.Shuffle(len(short), func(i, j int) { short[i], short[j] = short[j], short[i] })
		for _, p := range candidates[:min(len(candidates), costlyTrials)] {
			if r.tryOn(p, &short) && r.neglect.since.IsZero() { // The repairs that need this donor have waited just as long.
				r.neglect.since = r.neglect.untriedSince
			}
		}
	}
}

// neglected returns the slices that lack a copy, that nobody is fetching, and that one of the round's donors could take.
// It also reports whether this tracker's earlier orders to donors that do not follow it are still under way, as a
// trial is until its audits have been passed.
func (r *round) neglected() (neglected []*index.Slice, rescuing bool) {
	ours := func(t *index.Task) bool { return !t.Foreign }
	steppedInLately := r.now.Sub(r.neglect.ordered) < rescueAfter
	rescuing = slices.ContainsFunc(r.x.Donors(), func(d *index.Peer) bool {
		awaitsAudits := steppedInLately && d.OnProbation() && d.Delivered()
		return !d.Following && (awaitsAudits || slices.ContainsFunc(d.Tasks(), ours))
	})
	if len(r.takers.all) == 0 {
		return nil, rescuing
	}
	fewest := r.floor
	for _, s := range r.short() {
		fewest = min(fewest, r.pool.Copies(s)+r.pool.Incoming(s))
		// A tracker that has been restarted cannot tell which slices have lost a copy.
		mayHaveLostCopy := s.Volunteers(1) > 0 && (!s.InUse(r.now) || !r.x.Seeded(s))
		waits := r.pool.Incoming(s) == 0 && (r.lostCopy(s) || mayHaveLostCopy)
		room := vacancy{inReserve: mayUseReserve(r.x, s, r.pool.Copies(s)), displaces: waits && r.mayDisplace(s, r.pool.Copies(s))}
		couldTake := func(t taker) bool {
			hasRoom := t.fits(s, room) || (r.surplus.maxFiles > r.floor && t.DiskBytes >= s.Bytes())
			return hasRoom && mayHold(r.pool, t.Peer, s)
		}
		if waits && slices.ContainsFunc(r.takers.all, couldTake) {
			neglected = append(neglected, s)
		}
	}
	// The leader may be keeping the room for needier slices.
	neglected = slices.DeleteFunc(neglected, func(s *index.Slice) bool { return !r.lostCopy(s) && r.pool.Copies(s) > fewest })
	return neglected, rescuing
}
