package sim

import (
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// proofTime is about how long the witnesses of an eviction take to prove their copies.
const proofTime = time.Second

// donor is the state of a node that takes a tracker's orders.
type donor struct {
	node *node
	// busy holds the slices for which an order is being carried out.
	busy map[manifest.Ref]bool
}

func (d *donor) standing() wire.Standing {
	switch {
	case d.node.Role != scenario.Donor:
		return wire.Checking
	case d.node.leaving:
		return wire.Leaving
	}
	return wire.Keeping
}

// obey carries out orders that came on a session.
func (d *donor) obey(s *session, orders *wire.Orders) {
	var batches [wire.ClassExtra + 1][]manifest.Ref
	for _, a := range orders.Fetch {
		if d.claim(s, a.Ref) {
			batches[a.Class] = append(batches[a.Class], a.Ref)
		}
	}
	for class, refs := range batches {
		if len(refs) > 0 {
			d.copy(wire.Class(class), refs)
		}
	}
	for _, e := range orders.Evict {
		if d.claim(s, e.Ref) {
			d.node.after(proofTime, func() { d.evict(e) })
		}
	}
}

// claim reports whether an order for a slice is to be carried out, in which case done must follow.
func (d *donor) claim(s *session, ref manifest.Ref) bool {
	n := d.node
	if d.busy[ref] {
		return false
	}
	if s != n.client.leader() || n.leaving {
		s.failed = append(s.failed, ref)
		n.client.reportSoon(s)
		return false
	}
	if d.busy == nil {
		d.busy = map[manifest.Ref]bool{}
	}
	d.busy[ref] = true
	return true
}

// done tells the trackers how an order went.
func (d *donor) done(ref manifest.Ref, ok bool) {
	n := d.node
	delete(d.busy, ref)
	if ok {
		n.client.touch(ref)
		return
	}
	for _, s := range n.sessions {
		s.failed = append(s.failed, ref)
		n.client.reportSoon(s)
	}
}

// copy fetches slices to keep. Before the clock starts, that takes no time.
func (d *donor) copy(class wire.Class, refs []manifest.Ref) {
	n := d.node
	finish := func(bool) {
		for _, ref := range refs {
			if n.disk.has(ref) && !n.w.settling {
				n.traffic.CopiedBytes += int64(n.w.slice(ref).Bytes)
			}
			d.done(ref, n.disk.has(ref))
		}
	}
	if n.w.settling {
		for _, ref := range refs {
			if !n.disk.has(ref) && n.open(ref, true) {
				n.finish(ref)
			}
		}
		finish(true)
		return
	}
	for _, s := range n.sessions {
		s.taken = append(s.taken, refs...)
		n.client.reportWithin(s, otherNewsDelay)
	}
	n.fetch(class, refs, finish)
}

// evict deletes a slice if enough witnesses have it.
func (d *donor) evict(e wire.Eviction) {
	n := d.node
	n.betweenWindows(func() {
		proved := 0
		for _, witness := range e.Witnesses {
			if h := n.w.host(witness.ID); h.keeps(e.Ref) {
				proved++
			}
		}
		n.after(0, func() {
			if proved >= wire.Floor && n.disk.has(e.Ref) {
				n.remove(e.Ref)
			}
			d.done(e.Ref, !n.disk.has(e.Ref))
		})
	})
}

// keeps reports whether the host has a sound copy of a slice, and would serve it.
func (h *host) keeps(ref manifest.Ref) bool {
	f := h.disk.file(ref)
	return f.whole && !f.rotten && h.serves()
}

// leave shuts the node down. A donor first lets its endangered slices be copied.
func (n *node) leave() {
	n.leaving = true
	if n.Role != scenario.Donor || n.client.leader() == nil {
		n.exit()
		return
	}
	for _, s := range n.sessions {
		n.client.report(s, false)
	}
}
