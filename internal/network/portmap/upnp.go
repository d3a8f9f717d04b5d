package portmap

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"time"

	igd "github.com/huin/goupnp/dcps/internetgateway2"
	"github.com/huin/goupnp/soap"
)

const (
	upnpSearchTimeout  = 10 * time.Second
	upnpRequestTimeout = 3 * time.Second

	// upnpTries bounds the requests for one mapping. Another machine in the home may
	// have the port that we ask for first.
	upnpTries = 4

	// onlyPermanentLeases is the UPnP error code of a router that supports only mappings that never expire.
	onlyPermanentLeases = 725
)

// A upnpRouter is any of the three UPnP services by which a router forwards ports.
type upnpRouter interface {
	AddPortMappingCtx(ctx context.Context, remoteHost string, outer uint16, protocol string,
		inner uint16, client string, enabled bool, description string, leaseS uint32) error
	DeletePortMappingCtx(ctx context.Context, remoteHost string, outer uint16, protocol string) error
	GetExternalIPAddressCtx(ctx context.Context) (string, error)
	// LocalAddr returns this machine's address on the router's LAN.
	LocalAddr() net.IP
}

// discoverUPnP searches the LAN for a router with any of the UPnP port-forwarding services, the commonest first.
func discoverUPnP(ctx context.Context) (upnpRouter, error) {
	ctx, cancel := context.WithTimeout(ctx, upnpSearchTimeout)
	defer cancel()
	for _, search := range []upnpSearch{
		searchBy(igd.NewWANIPConnection1ClientsCtx),
		searchBy(igd.NewWANIPConnection2ClientsCtx),
		searchBy(igd.NewWANPPPConnection1ClientsCtx),
	} {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if router := search(ctx); router != nil {
			return router, nil
		}
	}
	return nil, errors.New("no router answered a UPnP search")
}

// A upnpSearch returns a router with one kind of service, or nil.
type upnpSearch func(context.Context) upnpRouter

func searchBy[R upnpRouter](discover func(context.Context) ([]R, []error, error)) upnpSearch {
	return func(ctx context.Context) upnpRouter {
		// Errors from single devices are ignored, since a device that answers badly is of no use.
		routers, _, err := discover(ctx)
		if err != nil || len(routers) == 0 {
			return nil
		}
		return routers[0]
	}
}

// A upnpMapping is one port that a router forwards to us.
type upnpMapping struct {
	router upnpRouter
	inner  uint16
	// outer is the public port that the router has granted, or zero if it has granted none yet.
	outer uint16
	// udp means that the router forwards UDP as well as TCP.
	udp bool
	// permanent means that the router grants only mappings that never expire.
	permanent bool
}

// renew creates or renews the port forwarding. It asks for the public port that
// it had, or at first for the same as the local one.
func (m *upnpMapping) renew(ctx context.Context) (uint16, error) {
	outer := m.outer
	if outer == 0 {
		outer = m.inner
	}
	var err error
	for range upnpTries {
		err = m.request(ctx, "TCP", outer)
		fault, refused := errors.AsType[*soap.SOAPFaultError](err)
		switch {
		case err == nil:
			m.outer = outer
			m.udp = m.request(ctx, "UDP", outer) == nil
			return outer, nil
		case !refused:
			return 0, err
		case fault.Detail.UPnPError.Errorcode == onlyPermanentLeases:
			m.permanent = true
		default:
			outer = 1<<15 + rand.N[uint16](1<<15)
		}
	}
	return 0, err
}

func (m *upnpMapping) request(ctx context.Context, protocol string, outer uint16) error {
	ctx, cancel := context.WithTimeout(ctx, upnpRequestTimeout)
	defer cancel()
	leaseS := uint32(mappingLifetime.Seconds())
	if m.permanent {
		leaseS = 0
	}
	return m.router.AddPortMappingCtx(ctx, "", outer, protocol, m.inner, m.router.LocalAddr().String(), true, "kestrel", leaseS)
}

// remove deletes the port forwarding. It runs while the Host is closing, so it uses its own timeout.
func (m *upnpMapping) remove() {
	if m.outer == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), upnpRequestTimeout)
	defer cancel()
	// An error is ignored, since a mapping with a lease expires by itself.
	_ = m.router.DeletePortMappingCtx(ctx, "", m.outer, "TCP")
	if m.udp {
		_ = m.router.DeletePortMappingCtx(ctx, "", m.outer, "UDP")
	}
}
