package portmap

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"time"

	"github.com/huin/goupnp"
	igd "github.com/huin/goupnp/dcps/internetgateway2"
	"github.com/huin/goupnp/soap"
)

const (
	upnpSearchTimeout  = 10 * time.Second
	upnpRequestTimeout = 3 * time.Second

	// upnpTries bounds the requests for one mapping. Another machine in the home may
	// have the port that we ask for first.
	upnpTries = 4

	// portTaken is the UPnP error code for a public port that is forwarded to another machine.
	portTaken = 718
)

// A upnpRouter is any of the three UPnP services by which a router forwards ports.
type upnpRouter interface {
	AddPortMappingCtx(ctx context.Context, remoteHost string, outer uint16, protocol string,
		inner uint16, client string, enabled bool, description string, leaseS uint32) error
	DeletePortMappingCtx(ctx context.Context, remoteHost string, outer uint16, protocol string) error
	GetExternalIPAddressCtx(ctx context.Context) (string, error)
	// LocalAddr returns this machine's address on the router's LAN.
	LocalAddr() net.IP
	GetServiceClient() *goupnp.ServiceClient
}

// routerTransport carries the requests to a router. Go's default would send them to any proxy that the environment names, which
// cannot reach the router, and should learn nothing of the home.
func routerTransport() http.RoundTripper { return &http.Transport{DisableKeepAlives: true} }

// The library fetches a router's description with this client, and has no other way to be given one.
func init() { goupnp.HTTPClientDefault = &http.Client{Transport: routerTransport()} } //nolint:gochecknoinits // See above.

// discoverUPnP searches the LAN for a router with any of the UPnP port-forwarding services, the commonest first.
func discoverUPnP(ctx context.Context) (upnpRouter, error) {
	ctx, cancel := context.WithTimeout(ctx, upnpSearchTimeout)
	defer cancel()
	return firstConnected(ctx,
		searchBy(igd.NewWANIPConnection1ClientsCtx),
		searchBy(igd.NewWANIPConnection2ClientsCtx),
		searchBy(igd.NewWANPPPConnection1ClientsCtx))
}

// firstConnected returns the first service found that has a WAN address, or else the first of all. A DSL router lists an idle
// service for IP beside the one for PPP that it uses.
func firstConnected(ctx context.Context, searches ...upnpSearch) (first upnpRouter, _ error) {
	for _, search := range searches {
		if ctx.Err() != nil {
			break
		}
		for _, router := range search(ctx) {
			if _, err := addressOf(ctx, router); err == nil {
				return router, nil
			}
			if first == nil {
				first = router
			}
		}
	}
	if first == nil {
		return nil, cmp.Or(ctx.Err(), errors.New("no router answered a UPnP search"))
	}
	return first, nil
}

func addressOf(ctx context.Context, router upnpRouter) (netip.Addr, error) {
	ctx, cancel := context.WithTimeout(ctx, upnpRequestTimeout)
	defer cancel()
	text, err := router.GetExternalIPAddressCtx(ctx)
	if err != nil {
		return netip.Addr{}, err
	}
	addr, err := netip.ParseAddr(text)
	if err != nil {
		return addr, err
	}
	return online(addr)
}

// A upnpSearch returns the routers that have one kind of service.
type upnpSearch func(context.Context) []upnpRouter

func searchBy[R upnpRouter](discover func(context.Context) ([]R, []error, error)) upnpSearch {
	return func(ctx context.Context) (found []upnpRouter) {
		// Errors are ignored, since a device that answers badly is of no use.
		routers, _, _ := discover(ctx)
		for _, router := range routers {
			router.GetServiceClient().SOAPClient.HTTPClient.Transport = routerTransport()
			found = append(found, router)
		}
		return found
	}
}

// A upnpMapping is one port that a router forwards to us.
type upnpMapping struct {
	router upnpRouter
	inner  uint16
	// wanted is the public port that others may have been told, or zero if there is none yet.
	wanted uint16
	// granted means that the router has granted the wanted port before.
	granted bool
	// outer is the public port that the router has granted, or zero if it has granted none yet.
	outer uint16
	// udp means that the router forwards UDP as well as TCP.
	udp bool
}

// renew creates or renews the port forwarding. It asks for the public port that is wanted, or at first for the same as the
// local one. It gives a wanted port up only while another machine has it.
func (m *upnpMapping) renew(ctx context.Context) (uint16, error) {
	outer := cmp.Or(m.wanted, m.inner)
	var err error
	for try := range upnpTries {
		err = m.request(ctx, "TCP", outer)
		fault, refused := errors.AsType[*soap.SOAPFaultError](err)
		switch {
		case err == nil:
			if outer != m.outer {
				m.remove()
			}
			m.outer = outer
			if !m.granted {
				m.granted = true
				m.wanted = outer
			}
			m.udp = m.request(ctx, "UDP", outer) == nil
			return outer, nil
		case !refused:
			return 0, err
		case (m.granted || (m.wanted != 0 && try == 0)) && fault.Detail.UPnPError.Errorcode != portTaken:
			// A router refuses everything for a moment while its line redials, so the same port is asked for again.
			// But some refuse a port that is taken in the same way, so one that was never granted is not insisted on.
		case m.outer != 0 && m.outer != outer:
			outer = m.outer
		default:
			outer = 1<<15 + rand.N[uint16](1<<15)
		}
	}
	return 0, err
}

// request asks for a mapping that expires, and if that is refused, for one that does not. Routers that have only the latter
// should say so by error 725, but they use other codes too. Every renewal begins with a lease again, so a refusal that had
// another cause does not leave a mapping that outlives a crash.
func (m *upnpMapping) request(ctx context.Context, protocol string, outer uint16) error {
	err := m.requestFor(ctx, protocol, outer, mappingLifetime)
	if fault, refused := errors.AsType[*soap.SOAPFaultError](err); refused && fault.Detail.UPnPError.Errorcode != portTaken {
		return m.requestFor(ctx, protocol, outer, 0)
	}
	return err
}

func (m *upnpMapping) requestFor(ctx context.Context, protocol string, outer uint16, lease time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, upnpRequestTimeout)
	defer cancel()
	leaseS := uint32(lease.Seconds())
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
