package placement

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Donors follow one tracker, which may be up and yet order no repair: it may be cut off from a slice's holders, or lie. So any other
// tracker orders repairs too, from donors that have nothing else to do, once it has seen them neglected for a while. It orders no
// other copy, and no eviction.
const (
	// rescueAfter is how long a repair that could be ordered may go unordered, before a tracker that is not followed orders it.
	rescueAfter = 20 * time.Second
	// rescueEvery is how often such a tracker looks, since that goes over every slice.
	rescueEvery = time.Second
)

// neglect records whether other trackers' donors are leaving repairs undone.
type neglect struct {
	// since is when the present neglect was first seen. It is zero if there is none.
	since  time.Time
	looked time.Time
}

// rescue returns orders for the neglected repairs.
func (p *Planner) rescue(x *index.Index, now time.Time) []Order {
	gap := now.Sub(p.neglect.looked)
	if gap < rescueEvery {
		return nil
	}
	p.neglect.looked = now

	r := p.newRound(x, x.Counted(), now)
	r.floor = wire.Floor
	r.budget = &p.countedBudget
	r.keepsAll = true
	r.rescuing = true
	r.enlist(func(d *index.Peer) bool {
		return !d.Following && !slices.ContainsFunc(d.Tasks(), func(t *index.Task) bool { return t.Foreign && !t.Overdue })
	})
	neglected, rescuing := r.neglected()
	switch {
	case len(neglected) == 0 && !rescuing:
		p.neglect.since = time.Time{}
	case p.neglect.since.IsZero() || gap > rescueAfter:
		p.neglect.since = now
	case now.Sub(p.neglect.since) >= rescueAfter:
		misses := 0
		for _, s := range neglected {
			if misses < maxMisses && r.place(s, r.pool.Copies(s)) == missed {
				misses++
			}
		}
	}
	return r.orders
}

// neglected returns the slices that lack a copy, that nobody is fetching, and that one of the round's donors could take, the
// scarcest first. It also reports whether this tracker's earlier orders to donors that do not follow it are still under way.
func (r *round) neglected() (neglected []*index.Slice, rescuing bool) {
	ours := func(t *index.Task) bool { return !t.Foreign }
	rescuing = slices.ContainsFunc(r.x.Donors(), func(d *index.Peer) bool { return !d.Following && slices.ContainsFunc(d.Tasks(), ours) })
	if len(r.takers.all) == 0 {
		return nil, rescuing
	}
	fewest := r.floor
	for _, m := range r.x.Models() {
		for i := range m.Slices {
			s := &m.Slices[i]
			hasSource := r.pool.Copies(s) < r.floor && (s.Volunteers(1) > 0 || r.x.Seeded(s))
			if !hasSource {
				continue
			}
			fewest = min(fewest, r.pool.Copies(s)+r.pool.Incoming(s))
			// A tracker that has been restarted cannot tell which slices have lost a copy.
			mayHaveLostCopy := s.Volunteers(1) > 0 && (!s.InUse(r.now) || !r.x.Seeded(s))
			waits := r.pool.Incoming(s) == 0 && (r.lostCopy(s) || mayHaveLostCopy)
			couldTake := func(t taker) bool { return t.roomBytes-t.ObsoleteBytes >= s.Bytes() && mayHold(r.pool, t.Peer, s) }
			if waits && slices.ContainsFunc(r.takers.all, couldTake) {
				neglected = append(neglected, s)
			}
		}
	}
	// The leader may be keeping the room for needier slices.
	neglected = slices.DeleteFunc(neglected, func(s *index.Slice) bool { return !r.lostCopy(s) && r.pool.Copies(s) > fewest })
	slices.SortFunc(neglected, func(a, b *index.Slice) int { return r.pool.Copies(a) - r.pool.Copies(b) })
	return neglected, rescuing
}
