package network

import (
	"net/netip"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

func TestSubnetOf(t *testing.T) {
	for ip, want := range map[string]string{
		"203.0.113.9":        "203.0.113.0/24",
		"::ffff:203.0.113.9": "203.0.113.0/24",
		"2001:db8:1:2::3":    "2001:db8:1::/48",
		"192.168.1.7":        "192.168.1.7/32",
		"100.101.102.103":    "100.101.102.103/32",
		"fd7a:115c::1":       "fd7a:115c::1/128",
		"fe80::1%eth0":       "fe80::1/128",
		"127.0.0.1":          "127.0.0.0/24",
		"127.1.2.1":          "127.1.2.0/24",
	} {
		if got := SubnetOf(netip.MustParseAddr(ip)); got.String() != want {
			t.Errorf("SubnetOf(%s) = %s, want %s", ip, got, want)
		}
	}
}

func needLoopbackSubnets(t *testing.T) {
	t.Helper()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has all of 127.0.0.0/8 on its loopback")
	}
}

// If a relay hid its caller's subnet, every tracker would give an attacker one more subnet, shared with honest callers.
func TestACircuitDoesNotHideItsCallersSubnet(t *testing.T) {
	needLoopbackSubnets(t)
	w := newWorld(t)
	w.tracker(Config{})
	// It takes two trackers to detect a symmetric NAT.
	w.tracker(Config{})
	caller, callee := w.start(symmetric, Config{Listen: "127.66.1.9:0"}), w.start(symmetric, Config{})
	awaitReach(t, caller, symmetric)
	awaitReach(t, callee, symmetric)
	seen := make(chan netip.Prefix, 1)
	callee.Handle(Exchange, func(c Conn) {
		seen <- c.Subnet()
		echo(c)
	})
	dial(t, caller, callee.Self(), Relayed).Close()
	if got := <-seen; got.String() != "127.66.1.0/24" {
		t.Errorf("the callee takes the caller to be in %s", got)
	}
}

func TestLimitersForgetQuietPrefixes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLimiters(1, 1)
		l.allow(netip.MustParsePrefix("203.0.113.1/32"))
		time.Sleep(sweepEvery)
		l.allow(netip.MustParsePrefix("203.0.113.2/32"))
		if len(l.byPrefix) != 1 {
			t.Errorf("%d prefixes are remembered, want 1", len(l.byPrefix))
		}
	})
}
