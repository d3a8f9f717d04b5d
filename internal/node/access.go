package node

import (
	"net/netip"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// enforceAccess makes the host refuse the peers that the catalogue denies, and gives it the seeds' signed addresses.
// It follows every change of the catalogue.
func (n *Node) enforceAccess() {
	enforced := n.metadata.Catalog()
	n.host.SetGate(n.gateOf(enforced))
	n.host.SetSeeds(n.metadata.Seeds())
	n.tasks.Go(func() {
		for c := range n.metadata.Watch(n.ctx) {
			if c.Version != enforced.Version {
				n.host.SetGate(n.gateOf(c))
				n.host.SetSeeds(n.metadata.Seeds())
				enforced = c
			}
		}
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
