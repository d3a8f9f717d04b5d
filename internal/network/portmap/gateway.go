package portmap

import (
	"errors"
	"net"
	"net/netip"

	"github.com/libp2p/go-netroute"
)

// gatewayToward returns the address of the first router on the way to an address.
//
// A route into a tunnel names no gateway. The router is then the tunnel's far end. Where the tunnel does not name that either, as
// WireGuard's do not, providers put it at the first address of the client's private /24.
func gatewayToward(toward netip.Addr) (net.IP, error) {
	routes, err := netroute.New()
	if err != nil {
		return nil, err
	}
	device, gateway, own, err := routes.Route(toward.AsSlice())
	if err != nil || (gateway != nil && !gateway.IsUnspecified()) {
		return gateway, err
	}
	if far := farEndOf(own); far != nil {
		return far, nil
	}
	if own = own.To4(); own.IsPrivate() {
		first := net.IP{own[0], own[1], own[2], 1}
		if via, _, _, err := routes.Route(first); err == nil && via.Index == device.Index {
			return first, nil
		}
	}
	return nil, errors.New("this machine has no router on its route to the Internet")
}
