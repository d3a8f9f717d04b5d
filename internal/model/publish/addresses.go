package publish

import (
	"net"
	"slices"
	"strconv"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// This file finds where a swarm's servers are, or have been.

// SeedAddress returns the address that ListSeed gives to a seed.
func SeedAddress(c catalog.Catalog, id, formerly wire.PeerID, addr string) string {
	first := slices.IndexFunc(c.Seeds, func(seed wire.PeerID) bool { return c.SeedAddrs[seed] != "" })
	switch {
	case addr != "":
		return addr
	case slices.Contains(c.Seeds, id):
		return c.SeedAddrs[id]
	case slices.Contains(c.Seeds, formerly):
		return c.SeedAddrs[formerly]
	case first >= 0:
		return c.SeedAddrs[c.Seeds[first]]
	}
	return ""
}

// FormerSeedAddress returns the last address that the folder's history has for a seed which c no longer lists, or else "".
func (h History) FormerSeedAddress(c catalog.Catalog, id wire.PeerID) string {
	if slices.Contains(c.Seeds, id) {
		return ""
	}
	for _, stamp := range slices.Backward(c.Lineage()) {
		if old, _ := h.earlier(c, stamp); old.SeedAddrs[id] != "" { // A file that is missing or damaged lists no seeds.
			return old.SeedAddrs[id]
		}
	}
	return ""
}

// SeedBeside returns the address of the seed that runs beside a tracker. The tracker's address must have a port.
func SeedBeside(trackerAddr string) string {
	host, port, _ := net.SplitHostPort(trackerAddr)
	n, _ := strconv.Atoi(port)
	return net.JoinHostPort(host, strconv.Itoa(n+1))
}

// MovedFromBeside returns the tracker of c that the folder's history has beside a seed's address, if it is no longer there.
func (h History) MovedFromBeside(c catalog.Catalog, seedAddr string) (wire.Peer, bool) {
	was, found := h.TrackerBeside(c, seedAddr)
	for _, t := range c.Trackers {
		if found && t.ID == was.ID && len(t.Addrs) > 0 && SeedBeside(t.Addrs[0]) != seedAddr {
			return t, true
		}
	}
	return wire.Peer{}, false
}

// TrackerBeside returns the latest tracker that c or the folder's history has beside a seed's address.
func (h History) TrackerBeside(c catalog.Catalog, seedAddr string) (wire.Peer, bool) {
	isBeside := func(t wire.Peer) bool { return len(t.Addrs) > 0 && SeedBeside(t.Addrs[0]) == seedAddr }
	for old := range h.epochs(c) {
		if i := slices.IndexFunc(old.Trackers, isBeside); i >= 0 {
			return old.Trackers[i], true
		}
	}
	return wire.Peer{}, false
}

// FormerTrackers returns c's trackers as the folder's history last had them at addresses that they have left, the latest first.
func (h History) FormerTrackers(c catalog.Catalog) (former []wire.Peer) {
	// maxFormer is small because an address that was given up may be a stranger's by now.
	const maxFormer = 3
	for old := range h.epochs(c) {
		for _, t := range old.Trackers {
			listed := false
			for _, known := range slices.Concat(c.Trackers, former) {
				if known.ID == t.ID {
					listed = true
					t.Addrs = without(t.Addrs, known.Addrs...)
				}
			}
			if listed && len(t.Addrs) > 0 && len(former) < maxFormer {
				former = append(former, t)
			}
		}
	}
	return former
}
