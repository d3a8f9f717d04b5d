package node

import (
	"net/netip"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// enforceAccess makes the host refuse the peers that the catalogue denies, and gives it the seeds' signed addresses.
// It follows every change of the catalogue, and of its rivals.
func (n *Node) enforceAccess() {
	var enforced []catalog.Catalog
	enforce := func(c catalog.Catalog) {
		rivals := n.metadata.RivalsInForce()
		known := append([]catalog.Catalog{c}, rivals...)
		if slices.EqualFunc(enforced, known, func(a, b catalog.Catalog) bool { return a.Stamp() == b.Stamp() }) {
			return
		}
		enforced = known
		admitting, suspended, unenrolled := n.heeding(c, rivals)
		n.metadata.SetUnenrolled(unenrolled)
		n.metadata.Suspend(suspended)
		n.host.SetGate(n.gateOf(admitting))
		n.host.SetSeeds(n.metadata.Seeds())
	}
	enforce(n.metadata.Catalog())
	n.tasks.Go(func() {
		for c := range n.metadata.Watch(n.ctx) {
			enforce(c)
		}
	})
}

// heeding returns the catalogue by which the node admits peers, the versions that it suspends, and the enrolled keys that do
// not count. The node's own catalogue may come from a restored folder, and then one of the rivals is the swarm's.
func (n *Node) heeding(c catalog.Catalog, rivals []catalog.Catalog) (_ catalog.Catalog, suspended []manifest.ModelID, unenrolled []catalog.Key) {
	for _, rival := range rivals {
		base, found := publish.HistoryIn(n.swarmDir).Find(c.Root, c.Fork(rival))
		if !found && n.cfg.OperatorDir != "" {
			base, _ = publish.HistoryIn(n.cfg.OperatorDir).Find(c.Root, c.Fork(rival))
		}
		suspended = append(suspended, c.RetiredBy(rival, base)...)
		unenrolled = append(unenrolled, rival.UnenrolledSince(base)...)
		if n.role == wire.Tracker || n.role == wire.Seed {
			c = c.WithDenialsOf(rival, base)
			c.Seeds = seedsDespite(c, rival)
		}
	}
	return c, suspended, unenrolled
}

// seedsDespite returns the seeds of c, which has the bans of a rival, without those that the rival has removed. A stale spare must
// not cut the operator's own folder off. So a seed beside a tracker stays, and so do all if the rival has a new one, as after a move.
func seedsDespite(c, rival catalog.Catalog) []wire.PeerID {
	if slices.ContainsFunc(rival.Seeds, func(id wire.PeerID) bool { return !c.IsOperator(id) }) {
		return c.Seeds
	}
	return slices.DeleteFunc(slices.Clone(c.Seeds), func(id wire.PeerID) bool {
		isBeside := func(t wire.Peer) bool { return len(t.Addrs) > 0 && publish.SeedBeside(t.Addrs[0]) == c.SeedAddrs[id] }
		removed := slices.Contains(c.BannedPeers, id) && !rival.IsOperator(id)
		return removed && !slices.ContainsFunc(c.Trackers, isBeside)
	})
}

// gateOf returns the check that decides, by a catalogue, whether a peer may connect.
func (n *Node) gateOf(c catalog.Catalog) network.Gate {
	return func(id wire.PeerID, addr netip.Addr, ticket network.Ticket) wire.Denial {
		if onPeer := n.onPeer.Load(); onPeer != nil {
			(*onPeer)(id)
		}
		return c.Denies(id, addr, catalog.Key(ticket))
	}
}

// oldestVersionFor returns what network.Config.OldestVersion is for a node. Only a tracker refuses a program that could not follow the swarm.
func oldestVersionFor(n *Node) func() int {
	if n.role != wire.Tracker {
		return nil
	}
	return func() int { return n.metadata.Catalog().NeedsProtocol() }
}
