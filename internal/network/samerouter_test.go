package network

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestWhoMayShareTheLAN(t *testing.T) {
	self := wire.Peer{Addrs: []string{"81.2.3.4:1", "[2a00:1:2::5]:1"}}
	for addrs, want := range map[string]bool{
		"81.2.3.4:2 192.168.1.9:2": true,
		"81.2.3.5:2 192.168.1.9:2": false,
		"[2a00:1:2::6]:2":          true,
		"[2a00:1:3::6]:2":          false,
	} {
		if got := mayShareLAN(self, netip.MustParseAddr("81.2.3.4"), wire.Peer{Addrs: strings.Fields(addrs)}); got != want {
			t.Errorf("for a peer at %s, it is %v", addrs, got)
		}
	}
}

func TestAHousemateIsKnownBeforeAnyDialBack(t *testing.T) {
	own := netip.MustParseAddrPort("81.2.3.4:1")
	byTracker := &Host{links: map[wire.PeerID]*TrackerLink{{1}: {seenAt: own}}}
	byStandIn := new(Host)
	byStandIn.introducers.all = []*Introducer{{observedAddr: own}}
	for _, h := range []*Host{byTracker, byStandIn} {
		h.reach.host = h
		if !h.MayShareLAN(wire.Peer{Addrs: []string{"81.2.3.4:2"}}) || h.MayShareLAN(wire.Peer{Addrs: []string{"81.2.3.5:2"}}) {
			t.Error("the address that others have seen is not used")
		}
	}
}
