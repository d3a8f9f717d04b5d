package schedule

import (
	"cmp"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// errand says why a node fetches a slice for others.
type errand uint8

const (
	noErrand  errand = iota
	relaying         // one neighbour cannot get it fast enough by itself
	spreading        // several want it, so each chunk fetched is sent on more than once
)

// helper makes supply follow demand. A chat that the swarm cannot keep busy tells
// its best idle neighbours what it wishes for, and they fetch that to pass it on.
type helper struct {
	*state
	download *downloader
	link     *uplink

	credit   float64 // bytes that it may yet fetch for others, beyond its stake
	fetched  float64 // ever, for others alone
	urgencyS float64 // of those whom it is fetching for
	wishedAt instant
	helped   instant
	votes    map[manifest.Ref]int
}

// spare returns how much of its uplink a neighbour is not using, by its own word.
func (h *helper) spare(n *neighbour) float64 { return cmp.Or(n.uplink, h.ordinary()) * (1.05 - n.load) }

// wish tells idle neighbours what this node is short of.
func (h *helper) wish(urgencyS float64) {
	d := h.download
	if h.SeedOnly || h.Helpers == 0 || len(d.wants.order) == 0 {
		return
	}
	m := d.wants.order[0].model
	var needed []*want
	fresh := false
	for _, w := range d.wants.order {
		if w.model == m && w.claimed() && len(needed) < wire.MaxAsks && h.needsRelay(w) {
			needed, fresh, w.wished = append(needed, w), fresh || !w.wished, true
		}
	}
	if !fresh && h.now.since(m.wished) < h.WishS {
		return
	}
	var likely []uint32
	if d.wants.awaited > 0 && !d.link.full() {
		for _, w := range d.wants.order {
			if w.model == m && w.awaited() && !m.sure.has(w.ref.Index) && !(h.WishAll && m.likely.has(w.ref.Index)) && !w.wished && len(likely) < wire.MaxAsks {
				likely = append(likely, w.ref.Index)
			}
		}
		for index := range members(len(m.held), m.reached, func(w int) uint64 {
			if h.WishAll {
				return m.likely[w] &^ m.held[w]
			}
			return m.sure[w] &^ m.held[w]
		}) {
			if len(likely) == wire.MaxAsks {
				break
			}
			likely = append(likely, index)
		}
	}
	if len(needed)+len(likely) == 0 {
		return
	}
	m.wished = h.now
	helpers := slices.DeleteFunc(slices.Clone(h.neighbours), func(n *neighbour) bool { return n.seed || n.letDowns > 0 || n.unhelpful })
	slices.SortStableFunc(helpers, func(a, b *neighbour) int { return cmp.Compare(h.spare(b), h.spare(a)) })
	helpers = helpers[:min(len(helpers), h.Helpers)]
	wishes := make([]wire.Wish, len(helpers))
	for _, w := range needed {
		lacking := d.link.capacity() - w.supply
		most := 1 + int(w.idleS(h.now)/h.StalledS)
		if w.supply == 0 && w.search.beyond > 0 {
			most += 2
		}
		for i, n := range helpers {
			if n.view(m) != nil && n.view(m).holds.has(w.ref.Index) || (w.search.beyond > 0 && n.peer.Reach != wire.ReachDialable) {
				continue
			}
			if w.search.beyond == 0 && !w.lastResort {
				w.handedOn = most > 0 && h.spare(n) > 3*h.uplink() && h.spare(n) > 2*h.ordinary()
				if w.handedOn {
					wishes[i].Needed = append(wishes[i].Needed, w.ref.Index)
				}
				break
			}
			if most == 0 || lacking <= 0 || (h.spare(n) < h.RelayGain*w.allSupply && !w.lastResort && !n.view(m).offer(w).Has(0)) {
				break
			}
			wishes[i].Needed = append(wishes[i].Needed, w.ref.Index)
			lacking -= h.spare(n)
			most--
		}
	}
	for i, n := range helpers {
		wish := &wishes[i]
		wish.Model, wish.UrgencyMs = m.id, int(1000*urgencyS)
		if n.load < h.HelpLoad {
			wish.Likely = likely
		}
		if len(wish.Needed)+len(wish.Likely) > 0 {
			h.Effects.Send(n.peer.ID, wish)
		}
	}
}

// needsRelay reports whether a want is held up by sources that a neighbour may do better than.
func (h *helper) needsRelay(w *want) bool {
	if w.lastResort && w.class != wire.ClassExtra {
		return true
	}
	if !w.awaited() || w.search.lookups == 0 {
		return false
	}
	if h.HandOn && w.holders() == 0 && w.search.beyond == 0 && len(h.seeds) > 0 && h.seeds[0].uplink < h.HandOnBelow*h.ordinary() {
		return true
	}
	return w.search.beyond > 0 && w.finishS > h.download.downlinkS+h.RelayS
}

func (h *helper) wished(n *neighbour, wish *wire.Wish) {
	m := h.model(wish.Model)
	if m == nil || h.role == wire.Seed || h.NoHelp {
		return
	}
	v := n.viewOrNew(m)
	v.wish, v.wishedAt, h.wishedAt = wish, h.now, h.now
	if len(wish.Needed) > 0 {
		h.helped = 0
	}
}

func (h *helper) lifeS() float64 { return 3 * h.WishS }

func (h *helper) uplink() float64 { return cmp.Or(h.link.estimate(), h.ordinary()) }

// earn books bytes that were sent to a chat.
func (h *helper) earn(bytes float64) { h.credit = min(h.credit+h.Reinvest*bytes, 0) }

// spend books bytes that were fetched on an errand.
func (h *helper) spend(w *want, bytes float64, heldMs int) {
	cost := bytes
	if w.errand == relaying {
		cost *= h.Reinvest
	}
	if heldMs < 100 {
		cost *= h.IdleCost
	}
	h.credit -= cost
	if !w.claimed() && !w.model.sure.has(w.ref.Index) {
		h.fetched += bytes
	}
}

// help begins to fetch the slices that neighbours most wish for, as far as this node's uplink can put them to use.
func (h *helper) help() {
	d := h.download
	if h.now.since(h.helped) < h.QuickBeatS || (h.now.since(h.wishedAt) > h.lifeS() && !slices.ContainsFunc(d.wants.order, func(w *want) bool { return w.errand != noErrand })) {
		return
	}
	h.credit = min(0, h.credit+h.uplink()*h.Forgive*h.now.since(h.helped))
	h.helped = h.now
	wished := h.tally()
	var openBytes, transitChunks float64
	var stale []*want
	for _, w := range slices.Backward(d.wants.order) {
		if w.errand == noErrand {
			continue
		}
		idleS := h.now.since(max(w.began, w.gained, w.served))
		done := w.transit && w.missing().Empty()
		if idleS > 10*h.StalledS || (h.votes[w.ref] == 0 && !done) {
			w.errand = noErrand
			if w.transit {
				d.drop(w) // even if it is likely: what is in memory would never reach the disk
			} else {
				d.classify(w)
			}
			continue
		}
		if idleS < h.StalledS {
			openBytes += w.bytes(w.missing())
		}
		if w.transit {
			transitChunks += float64(w.all.Len())
			if done && idleS > h.TransitS {
				stale = append(stale, w)
			}
		}
	}
	slices.SortFunc(stale, func(a, b *want) int { return cmp.Compare(max(a.gained, a.served), max(b.gained, b.served)) })
	room := func() bool { return openBytes < h.uplink()*h.HelpAheadS && openBytes < h.credit+h.StakeS*h.uplink() }
	if !room() || h.link.load() > h.HelpLoad {
		return
	}
	for _, ref := range h.best(wished) {
		if !room() {
			return
		}
		m, slice := h.modelOf(ref), h.Facts.Slice(ref)
		own := m.wanted.has(ref.Index) || m.sure.has(ref.Index)
		if d.turn.open > 0 && !own && (d.link.full() || h.votes[ref] < 100 && !m.likely.has(ref.Index)) {
			continue
		}
		transit := !m.wanted.has(ref.Index) && !h.Facts.Fits(int64(openBytes)+int64(slice.Bytes))
		for transit && transitChunks+float64(slice.Chunks()) > h.TransitChunks {
			if len(stale) == 0 {
				return
			}
			transitChunks -= float64(stale[0].all.Len())
			d.drop(stale[0])
			stale = stale[1:]
		}
		w := d.open(m, ref.Index)
		w.errand, w.transit = spreading, transit
		if h.votes[ref] == 100 {
			w.errand = relaying
		}
		d.classify(w)
		d.reclass(w)
		d.nextPlan = h.now
		openBytes += w.bytes(w.missing())
		if transit {
			transitChunks += float64(slice.Chunks())
		}
	}
}

// tally counts the neighbours' wishes, and returns the missing slices that they are for.
func (h *helper) tally() (refs []manifest.Ref) {
	clear(h.votes)
	h.urgencyS = 0
	for _, n := range h.neighbours {
		for _, v := range n.views {
			if v.wish == nil || h.now.since(v.wishedAt) > h.lifeS() {
				continue
			}
			h.urgencyS = max(h.urgencyS, n.urgencyS)
			vote := func(indexes []uint32, weight int) {
				for _, index := range indexes {
					m := v.model
					if !m.contains(index) || m.held.has(index) || v.holds.has(index) {
						continue
					}
					ref := m.ref(index)
					if h.votes[ref] == 0 {
						refs = append(refs, ref)
					}
					h.votes[ref] += weight
				}
			}
			vote(v.wish.Needed, 100)
			vote(v.wish.Likely, 1)
		}
	}
	return refs
}

func (h *helper) best(refs []manifest.Ref) []manifest.Ref {
	refs = slices.DeleteFunc(refs, func(ref manifest.Ref) bool {
		w := h.download.wants.byRef[ref]
		return h.votes[ref] < h.HelpWishes || (w != nil && w.errand != noErrand)
	})
	luck := h.download.luck
	keys := make(map[manifest.Ref]float64, len(refs))
	for _, ref := range refs {
		keys[ref] = float64(h.votes[ref]) / float64(1+int(h.modelOf(ref).copies[ref.Index])) * (1 + float64((ref.Index+1)*luck>>16)/65536)
	}
	slices.SortFunc(refs, func(a, b manifest.Ref) int { return cmp.Compare(keys[b], keys[a]) })
	return refs
}
