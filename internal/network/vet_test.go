package network_test

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestVet(t *testing.T) {
	for _, c := range []struct{ name, from, claimed, kept string }{
		{"its own address", "192.0.2.1", "192.0.2.1:4100", "192.0.2.1:4100"},
		{"and its LAN's and IPv6", "192.0.2.1", "192.0.2.1:1 10.0.0.2:1 [2001:db8::1]:1", "192.0.2.1:1 10.0.0.2:1 [2001:db8::1]:1"},
		{"a third party", "192.0.2.1", "198.51.100.7:443 192.0.2.1:1", ""},
		{"a name", "127.0.0.1", "localhost:22", ""},
		{"loopback", "192.0.2.1", "127.0.0.1:22", ""},
		{"another loopback subnet", "127.9.0.1", "127.0.0.1:22", ""},
		{"the dialler's LAN", "192.0.2.1", "192.168.1.1:80", ""},
		{"bad ones after a good one", "192.0.2.1", "192.0.2.1:1 127.0.0.1:22 [::ffff:127.0.0.1]:22 169.254.169.254:80 198.51.100.7:1 example.org:1", "192.0.2.1:1"},
		{"its outer address, from our LAN", "10.0.0.2", "192.0.2.1:1 10.0.0.2:1", "192.0.2.1:1 10.0.0.2:1"},
		{"a neighbour on our LAN", "10.0.0.2", "10.0.0.3:22", ""},
	} {
		claim := wire.Peer{Reach: wire.ReachDialable, Addrs: strings.Fields(c.claimed)}
		got := network.Vet(claim, network.SubnetOf(netip.MustParseAddr(c.from)))
		if strings.Join(got.Addrs, " ") != c.kept || (got.Reach == wire.ReachDialable) != (c.kept != "") {
			t.Errorf("%s: vetted, it is %v at %v", c.name, got.Reach, got.Addrs)
		}
	}
}
