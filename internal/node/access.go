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
// The node's own catalogue may come from a restored folder, and then the rival is the swarm's.
func (n *Node) heeding(c, rival catalog.Catalog) (catalog.Catalog, []manifest.ModelID) {
	if rival.Version == 0 {
		return c, nil
	}
	var base catalog.Catalog
	outranks := c.Outranks(rival)
	if folder, err := publish.Open(n.cfg.OperatorDir); err == nil && n.cfg.OperatorDir != "" {
		base = folder.AtFork(c, rival)
		outranks = folder.Outranks(c, rival)
	}
	suspended := c.RetiredBy(rival, base)
	if outranks { // A replacement that the swarm has refused must not leave it with neither version.
		suspended = c.WithdrawnBy(rival)
	}
	if n.role == wire.Tracker || n.role == wire.Seed {
		c = c.WithDenialsOf(rival, base)
	}
	return c, suspended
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
