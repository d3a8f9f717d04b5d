package portmap

import (
	"errors"
	"net/netip"
	"testing"

	"github.com/kestrel-commons/kestrel/lab/netns"
	"github.com/kestrel-commons/kestrel/lab/netns/netnstest"
)

func TestTheGatewayOfATunnelIsItsFarEnd(t *testing.T) {
	netnstest.Require(t)
	internet, err := netns.NewInternet()
	if err != nil {
		t.Fatal(err)
	}
	defer internet.Close()
	for address, want := range map[string]string{"10.8.0.6 peer 10.8.0.5": "10.8.0.5", "10.2.0.2/32": "10.2.0.1", "198.19.0.2/32": "<nil>"} {
		laptop, err := internet.Host()
		if err != nil {
			t.Fatal(err)
		}
		err = laptop.IP("addr flush dev eth0", "addr add "+address+" dev eth0", "route add default dev eth0")
		err = errors.Join(err, laptop.Do(func() error {
			if got, err := gatewayToward(netip.MustParseAddr("198.18.0.1")); got.String() != want {
				t.Errorf("with the address %s, the gateway is %v (%v), want %s", address, got, err, want)
			}
			return nil
		}))
		if err != nil {
			t.Fatal(err)
		}
	}
}
