package node

import (
	"net/netip"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// enforceAccess makes the host refuse the peers that the catalogue denies, and gives it the seeds' signed addresses.
// It follows every change of the catalogue, and of its rival.
func (n *Node) enforceAccess() {
	var enforced [2]catalog.Stamp
	enforce := func(c, rival catalog.Catalog) {
		enforced = [2]catalog.Stamp{c.Stamp(), rival.Stamp()}
		admitting, suspended := n.heeding(c, rival)
		n.metadata.Suspend(suspended)
		n.host.SetGate(n.gateOf(admitting))
		n.host.SetSeeds(n.metadata.Seeds())
	}
	rival, _ := n.metadata.RivalInForce()
	enforce(n.metadata.Catalog(), rival)
	n.tasks.Go(func() {
		for c := range n.metadata.Watch(n.ctx) {
			if rival, _ := n.metadata.RivalInForce(); enforced != [2]catalog.Stamp{c.Stamp(), rival.Stamp()} {
				enforce(c, rival)
			}
		}
	})
}

// heeding returns the catalogue by which the node admits peers, and the versions that it suspends, given a rival that may be zero.
// A tracker or a seed may have been restored, and then the rival is the swarm's.
func (n *Node) heeding(c, rival catalog.Catalog) (catalog.Catalog, []manifest.ModelID) {
	isServer := n.role == wire.Tracker || n.role == wire.Seed
	if !isServer || rival.Version == 0 {
		return c, nil
	}
	// Only the operator's folder can tell what is new since the fork. A machine without one has signed no fork, so there the rival
	// is more likely the side that the swarm has refused.
	base := rival
	if folder, err := publish.Open(n.cfg.OperatorDir); err == nil && n.cfg.OperatorDir != "" {
		base = folder.AtFork(c, rival)
	}
	return c.WithDenialsOf(rival, base), c.RetiredBy(rival, base)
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
