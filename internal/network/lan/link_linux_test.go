package lan

import (
	"net/netip"
	"testing"

	"github.com/kestrel-commons/kestrel/lab/netns"
	"github.com/kestrel-commons/kestrel/lab/netns/netnstest"
)

func TestATunnelIsNoLAN(t *testing.T) {
	netnstest.Require(t)
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	internet, err := netns.NewInternet()
	check(err)
	defer internet.Close()
	router, err := internet.Router(netns.Cone)
	check(err)
	laptop, err := router.Host()
	check(err)
	// Neither tunnel has a telling name, and the office's addresses overlap the home's.
	check(laptop.IP(
		"tuntap add office mode tap", "addr add 10.8.0.2/24 dev office", "link set office up", "route add 192.168.1.200 dev office",
		"tuntap add shop mode tun", "addr add 10.9.0.2/24 dev shop", "link set shop up"))
	check(laptop.Do(func() error {
		links := findLinks(netip.IPv6Unspecified())
		for addr, want := range map[string]bool{"192.168.1.100": true, "192.168.1.200": false, "10.8.0.3": false, "10.9.0.3": false} {
			if got := isOnLink(links, netip.MustParseAddr(addr)); got != want {
				t.Errorf("%s is on the LAN: %v, want %v", addr, got, want)
			}
		}
		return nil
	}))
}
