package schedule

import (
	"cmp"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// relayGain times what a want's sources deliver is what a neighbour must have idle to be worth asking to relay it.
	relayGain = 3
	// cutOffRelays fetch a slice at once if no holder is within reach. They trade chunks, so it comes at the sum of their uplinks.
	cutOffRelays = 3
)

// wisher is the chat's half of making supply follow demand: it tells its most idle neighbours what it is short of.
// The other half is their helper.
type wisher struct {
	*state
	download *downloader
}

// wish sends wishes every WishS, and at once when a slice first needs a relay.
func (x *wisher) wish() {
	d := x.download
	if x.SeedOnly || len(d.wants.order) == 0 {
		return
	}
	m := d.wants.order[0].model
	var needed []*want
	news := false
	for _, w := range d.wants.order {
		if w.model == m && len(needed) < wire.MaxAsks && x.needsRelay(w) {
			needed = append(needed, w)
			news = news || !w.relayRequested
			w.relayRequested = true
		}
	}
	if !news && x.now.since(m.wishedAt) < x.WishS {
		return
	}
	likely := x.likely(m)
	if len(needed)+len(likely) == 0 {
		return
	}
	m.wishedAt = x.now

	helpers := x.helpers()
	wishes := make([]wire.Wish, len(helpers))
	for _, w := range needed {
		for _, i := range x.relays(w, helpers) {
			wishes[i].Needed = append(wishes[i].Needed, w.ref.Index)
		}
	}
	for i, n := range helpers {
		wish := &wishes[i]
		wish.Model = m.id
		wish.UrgencyMs = int(1000 * d.urgencyS())
		if n.load < x.BusyLoad {
			wish.Likely = likely
		}
		if len(wish.Needed)+len(wish.Likely) > 0 {
			x.Effects.Send(n.peer.ID, wish)
		}
	}
}

// needsRelay reports whether a want has stalled, or holds a chat up while some of its holders are out of reach.
func (x *wisher) needsRelay(w *want) bool {
	switch h := &w.search; {
	case h.unreachable == 0 && x.now.since(h.referredAt) < x.StalledS:
		return false // it is waiting its turn at a seed, where a relay would only join the queue
	case w.lastResort:
		return w.class != wire.ClassExtra
	default:
		return w.awaited() && h.unreachable > 0 && w.finishS > x.download.downlinkS+x.RelayS
	}
}

// likely returns the slices that the chat awaits or is sure to need, if the swarm is not keeping its downlink full.
func (x *wisher) likely(m *model) (indexes []uint32) {
	d := x.download
	if d.wants.awaited == 0 || d.link.full() {
		return nil
	}
	for _, w := range d.wants.order {
		if w.model == m && w.awaited() && !w.relayRequested && !m.sure.has(w.ref.Index) && len(indexes) < wire.MaxAsks {
			indexes = append(indexes, w.ref.Index)
		}
	}
	for index := range members(len(m.held), m.reached, func(w int) uint64 { return m.sure[w] &^ m.held[w] }) {
		if len(indexes) == wire.MaxAsks {
			break
		}
		indexes = append(indexes, index)
	}
	return indexes
}

// helpers returns the neighbours with the most idle uplink, in order.
func (x *wisher) helpers() []*neighbour {
	helpers := slices.DeleteFunc(slices.Clone(x.neighbours), func(n *neighbour) bool { return n.isOrigin() || n.noHelp || x.now < n.backoffUntil })
	slices.SortStableFunc(helpers, func(a, b *neighbour) int { return cmp.Compare(x.idle(b), x.idle(a)) })
	return helpers[:min(len(helpers), x.Helpers)]
}

// idle returns how much of its uplink a neighbour is not using, by its own word. A full one is still better than none.
func (x *wisher) idle(n *neighbour) float64 { return x.uplinkOf(n) * (1.05 - n.load) }

// relays chooses which helpers are to relay a want. Every one more loads its holders, so there are few until it has stalled.
func (x *wisher) relays(w *want, helpers []*neighbour) (chosen []int) {
	most := 1 + int(w.idleS(x.now)/x.StalledS)
	if w.supply == 0 && w.search.unreachable > 0 {
		most += cutOffRelays - 1
	}
	lacking := x.download.link.capacity() - w.supply
	supply := w.bytes(w.missing()) / max(w.finishS, slackS)
	for i, n := range helpers {
		v := n.view(w.model)
		switch {
		case len(chosen) == most || lacking <= 0:
			return chosen
		case v != nil && v.holds.has(w.ref.Index), w.search.unreachable > 0 && n.peer.Reach != wire.ReachDialable:
		case w.lastResort || v.hasSome(w.ref.Index) || x.idle(n) > relayGain*supply:
			chosen = append(chosen, i)
			lacking = lacking - x.idle(n)
		}
	}
	return chosen
}
