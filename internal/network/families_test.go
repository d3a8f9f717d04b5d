package network

import (
	"net/netip"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestRoutesKeepToTheFamiliesThatBothEndsHave(t *testing.T) {
	const our4, our6, their4, their6 = "203.0.113.1:1", "[2001:db8:1::1]:1", "198.51.100.1:1", "[2001:db8:2::1]:1"
	peer := func(reach wire.Reach, addrs ...string) wire.Peer { return wire.Peer{Reach: reach, Addrs: addrs} }
	for name, tt := range map[string]struct {
		self, to               wire.Peer
		direct, reverse, punch bool
	}{
		"two behind carrier NAT":      {self: peer(symmetric, our4, our6), to: peer(symmetric, their4, their6), punch: true},
		"IPv6 alone, to a home":       {self: peer(cone, our6), to: peer(symmetric, their4, their6), punch: true},
		"IPv6 alone, to a forwarder":  {self: peer(cone, our6), to: peer(dialable, their4, their6), punch: true},
		"a forwarder, to IPv6 alone":  {self: peer(dialable, our4, our6), to: peer(cone, their6), punch: true},
		"an IPv6 server, to a home":   {self: peer(dialable, our6), to: peer(symmetric, their4, their6), reverse: true},
		"a home, to an IPv6 server":   {self: peer(symmetric, our4, our6), to: peer(dialable, their6), direct: true},
		"IPv6 alone, to IPv4 alone":   {self: peer(dialable, our6), to: peer(dialable, their4)},
		"IPv4 alone, to IPv6 alone":   {self: peer(cone, our4), to: peer(cone, their6)},
		"carrier NAT, to a bare peer": {self: peer(symmetric, our4, our6), to: peer(symmetric)},
	} {
		r := planRoute(tt.self, ipOf(tt.self.Addrs[0]), tt.to)
		if (len(r.direct) > 0) != tt.direct || r.reverse != tt.reverse || r.punch != tt.punch {
			t.Errorf("%s: the route is %+v", name, r)
		}
		if meets := tt.self.Families().Meets(tt.to.Families()); meets == r.hopeless() {
			t.Errorf("%s: a tracker would say that they meet: %v", name, meets)
		}
	}
}

func TestATrackerThatSeesIPv4IsBelievedFirst(t *testing.T) {
	v4 := &wire.Reachability{Addr: netip.MustParseAddrPort("203.0.113.1:1")}
	v6 := &wire.Reachability{Addr: netip.MustParseAddrPort("[2001:db8::1]:1"), Dialable: true}
	if !outranks(v4, v6) || outranks(v6, v4) {
		t.Error("a node with an open IPv6 port would hide from peers that have only IPv4")
	}
}

func TestASessionOverIPv6MovesToIPv4(t *testing.T) {
	w := newWorld(t)
	port := w.tracker(Config{Listen: ":0"}).Port()
	w.trackers[0].Addrs = []string{netip.AddrPortFrom(netip.IPv6Loopback(), port).String(), netip.AddrPortFrom(localhost(), port).String()}
	h := w.start(dialable, Config{Listen: ":0"})
	eventually(t, "the tracker to see the peer's IPv4 address", func() bool {
		self := h.Self()
		return self.Reach == dialable && ipOf(self.Addrs[0]).Is4()
	})
}

func TestAPunchCanAimFewPacketsAtAThirdParty(t *testing.T) {
	home := []netip.Prefix{netip.MustParsePrefix("2001:db8:1::/48")}
	observed := netip.MustParseAddrPort("198.51.100.1:1")
	for stated, want := range map[string]int{
		"[2001:db8:dead::1]:443": maxUnprovenPerTarget,
		"[2001:db8:1::1]:80":     0, "[::1]:80": 0, "[fd00::1]:80": 0, "203.0.113.1:80": 0, "[::ffff:203.0.113.1]:80": 0,
	} {
		var set introducers
		got := 0
		for i := range byte(100) {
			if set.permitStated(home, wire.PeerID{i}, observed, netip.MustParseAddrPort(stated)) {
				got++
			}
		}
		if got != want {
			t.Errorf("%d punches went to %s, want %d", got, stated, want)
		}
	}
}
