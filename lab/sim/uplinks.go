package sim

import (
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/lab/scenario"
	"github.com/kestrel-commons/kestrel/lab/uplinks"
)

// accountant fills in the ledger of the uplinks at each look. It says why they idle only if the run is explained.
type accountant struct {
	w *world
	// usedBytes is how much each host's uplink had carried at the last look, and pages holds each uplink's account since then.
	usedBytes []float64
	pages     []uplinks.Account

	// waiting is the set of hosts whose engines are waiting for slices.
	waiting bitset
	// lacked holds, for each waiting host, the slices that its turn needs and that it lacks. lackedByAny is their union.
	lacked      []bitset
	lackedByAny bitset
}

func newAccountant(w *world) *accountant {
	for _, h := range w.hosts {
		h.takeDelivered() // The start phase does not count.
	}
	return &accountant{
		w: w, usedBytes: make([]float64, len(w.hosts)), pages: make([]uplinks.Account, len(w.hosts)),
		waiting: newBitset(len(w.hosts)), lacked: make([]bitset, len(w.hosts)), lackedByAny: newBitset(w.slices),
	}
}

// look enters the time since the last look in the ledger. If the run is not explained, x is nil.
func (a *accountant) look(x *holdings) {
	clear(a.waiting)
	clear(a.lackedByAny)
	demandBytes := 0.0
	for _, h := range a.w.hosts {
		if len(h.awaited()) == 0 {
			continue
		}
		demandBytes += h.down.nominalBytesPerS * lookPeriod.Seconds()
		if x != nil {
			a.noteLacks(h, x)
		}
	}
	a.w.inParallel(len(a.w.hosts), minPortsPerCore, func(id int) {
		h := a.w.hosts[id]
		page := h.takeDelivered()
		idleBytes := h.up.nominalBytesPerS*lookPeriod.Seconds() - (h.up.usedBytes - a.usedBytes[id])
		a.usedBytes[id] = h.up.usedBytes
		if demandBytes > 0 && h.serves() {
			page.CapacityBytes = h.up.nominalBytesPerS * lookPeriod.Seconds()
			page.Bytes[a.whyIdle(h, x)] = idleBytes
		}
		a.pages[id] = page
	})
	var accounts [uplinks.Classes]uplinks.Account
	for id := range a.pages {
		if page := &a.pages[id]; page.CapacityBytes > 0 {
			accounts[uplinks.ClassOf(&a.w.plan.Nodes[id])].Add(page)
		}
	}
	a.w.result.Uplinks.Enter(lookPeriod, accounts, demandBytes)
}

// awaited returns the slices that the host's engine is waiting for.
func (h *host) awaited() []manifest.Ref {
	if h.Chat == nil || !h.live() || h.process.node.chat.waiting == nil {
		return nil
	}
	return h.process.node.chat.waiting.missing
}

func (a *accountant) noteLacks(h *host, x *holdings) {
	a.waiting.add(h.ID)
	lacked := a.lacked[h.ID][:0]
	held := x.hosts[h.ID].slices
	for w, needed := range h.neededSlices[h.nextTurn-1] {
		lacked = append(lacked, needed&^held[w])
		a.lackedByAny[w] |= lacked[w]
	}
	a.lacked[h.ID] = lacked
}

func (a *accountant) whyIdle(h *host, x *holdings) uplinks.Fate {
	n := h.process.node
	switch {
	case x == nil:
		return uplinks.Idle
	case n.sched.Serving():
		return uplinks.Asked
	case h.Role == scenario.Seed && n.neighbours.meets(a.waiting):
		return uplinks.Unasked
	case h.Role == scenario.Seed:
		return uplinks.Unconnected
	}
	held := x.hosts[h.ID].slices
	if !held.meets(a.lackedByAny) {
		return uplinks.Useless
	}
	fate := uplinks.Unconnected
	for id := range n.neighbours.all() {
		if !a.waiting.has(id) || !held.meets(a.lacked[id]) {
			continue
		}
		fate = uplinks.Unforeseen
		for _, ref := range a.w.hosts[id].awaited() {
			if held.has(a.w.serial(ref)) {
				return uplinks.Unasked
			}
		}
	}
	return fate
}

// fateOf returns the fate of a slice's bytes that are new to the node.
func (n *node) fateOf(ref manifest.Ref) uplinks.Fate {
	if n.Role != scenario.Chatter {
		return uplinks.ToDonors
	}
	for turn, needed := range n.neededSlices {
		switch {
		case !needed.has(n.w.serial(ref)):
		case turn >= n.nextTurn:
			return uplinks.Early
		case n.chat.turn != nil && turn == n.chat.turn.Turn:
			return uplinks.Needed
		default:
			return uplinks.Repeated
		}
	}
	return uplinks.Unneeded
}

// countDelivery notes that a frame from the host has arrived, and that freshBytes of it were new to the receiver and kept.
func (h *host) countDelivery(f *frame, fate uplinks.Fate, freshBytes int) {
	if fate != uplinks.Needed && fate != uplinks.Early {
		freshBytes = f.bytes
	}
	h.delivered[fate].Add(int64(freshBytes))
	h.delivered[uplinks.Repeated].Add(int64(f.bytes - freshBytes))
}

// takeDelivered returns what countDelivery has noted since the last call.
func (h *host) takeDelivered() (a uplinks.Account) {
	for fate := range h.delivered {
		a.Bytes[fate] = float64(h.delivered[fate].Load())
	}
	clear(h.delivered[:])
	return a
}
