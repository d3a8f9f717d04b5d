package sim

import (
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// dialTimeout is how long a dial that cannot succeed takes to fail.
const dialTimeout = 3 * time.Second

// effects implements schedule.Effects.
type effects struct{ *node }

func (n effects) Forget(manifest.Ref) {}

func (n effects) Send(to wire.PeerID, m wire.Message) {
	f := n.flows[to]
	if have, ok := m.(*wire.Have); ok && n.Vice == scenario.Boast {
		m = &wire.Have{Model: have.Model, Whole: n.w.models[have.Model].all()}
	}
	n.w.send(f, packet{arrive: func() { f.to.sched.Receive(n.self.ID, m) }})
}

func (n effects) Upload(to wire.PeerID, a wire.Ask, heldMs int) {
	f, slice := n.flows[to], n.Slice(a.Ref)
	switch n.Vice {
	case scenario.Stall:
		return
	case scenario.Leech, scenario.Boast:
		n.Send(to, &wire.Refuse{Ref: a.Ref, Chunks: a.Chunks, Busy: n.Vice == scenario.Leech})
		return
	}
	bytes := a.Chunks.Len() * slice.ChunkBytes
	if a.Chunks.Has(slice.Chunks() - 1) {
		bytes -= slice.Chunks()*slice.ChunkBytes - slice.Bytes
	}
	n.w.send(f, packet{float64(bytes), func() { f.to.receive(n.node, a, bytes, heldMs) }})
}

func (n effects) HangUp(id wire.PeerID) {
	out, peer := n.flows[id], n.w.node(id)
	in := peer.flows[n.self.ID]
	delete(n.flows, id)
	if out.closed {
		return
	}
	out.closed, in.closed = true, true
	n.w.after(out.delay(), func() {
		if peer.flows[n.self.ID] == in {
			delete(peer.flows, n.self.ID)
			peer.do(func() { peer.sched.Disconnected(n.self.ID) })
		}
	})
}

func (n effects) Dial(p wire.Peer, _ bool) {
	n.w.result.Dials++
	peer := n.w.node(p.ID)
	takes, ok := n.handshake(peer)
	n.w.after(takes, func() {
		if !ok || n.gone || peer.gone || n.flows[p.ID] != nil || peer.flows[n.self.ID] != nil {
			n.punched[p.ID] = !ok
			n.do(func() { n.sched.DialFailed(p.ID) })
			return
		}
		n.flows[p.ID], peer.flows[n.self.ID] = &flow{from: n.node, to: peer}, &flow{from: peer, to: n.node}
		n.meet(p.ID)
		effects{peer}.meet(n.self.ID)
	})
}

// handshake returns how long a dial takes, and whether it succeeds.
func (n effects) handshake(peer *node) (time.Duration, bool) {
	direct := 2 * (n.delay() + peer.delay())
	brokered := direct + 4*trackerDelay
	switch {
	case peer.NAT == scenario.Open:
		return 2 * direct, true
	case n.NAT == scenario.Open:
		return brokered/2 + 5*direct/2, true
	case n.w.plan.Punchable(n.ID, peer.ID):
		return 3*brokered + direct, true
	}
	return dialTimeout, false
}

func (n effects) meet(id wire.PeerID) {
	n.do(func() {
		if !n.sched.Connected(id) {
			n.HangUp(id)
		}
	})
}

func (n effects) Lookup(refs []manifest.Ref, _ wire.Class) {
	n.askTracker(func(now time.Time) func() {
		var sources [][]wire.Source
		for _, ref := range refs {
			sources = append(sources, n.w.index.Lookup(n.entry, ref, now))
		}
		return func() { n.sched.Found(refs, sources) }
	})
}

func (n effects) Discover(model manifest.ModelID, count int) {
	n.askTracker(func(now time.Time) func() {
		sources := n.w.index.Neighbours(n.entry, model, count, now)
		return func() { n.sched.Discovered(sources) }
	})
}
