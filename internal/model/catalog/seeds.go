package catalog

import (
	"net"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// IsOperatorsSeed reports whether a seed has the address of the first in the catalogue, or is on the first tracker's machine.
// Any other is a spare, which hears of the operator's changes only from the swarm.
func (c Catalog) IsOperatorsSeed(id wire.PeerID) bool {
	addr := c.SeedAddrs[id]
	host, _, err := net.SplitHostPort(addr)
	isOnSeedsMachine := func(trackerAddr string) bool {
		return err == nil && strings.HasPrefix(trackerAddr, net.JoinHostPort(host, ""))
	}
	isFirst := len(c.Seeds) > 0 && addr == c.SeedAddrs[c.Seeds[0]]
	return isFirst || (len(c.Trackers) > 0 && slices.ContainsFunc(c.Trackers[0].Addrs, isOnSeedsMachine))
}
