package portmap

import (
	"context"
	"net"
	"testing"

	"github.com/huin/goupnp/soap"
)

// pickyRouter is a upnpRouter that refuses the requests that real routers are known to refuse.
type pickyRouter struct {
	upnpRouter
	// leaseError, unless it is zero, is the router's answer to any lease but 0.
	leaseError int
	clients    map[outerPort]string
}

type outerPort struct {
	protocol string
	number   uint16
}

func upnpFault(code int) error {
	fault := new(soap.SOAPFaultError)
	fault.Detail.UPnPError.Errorcode = code
	return fault
}

func (r *pickyRouter) AddPortMappingCtx(_ context.Context, _ string, outer uint16, protocol string,
	_ uint16, client string, _ bool, _ string, leaseS uint32,
) error {
	const conflict = 718
	if r.leaseError != 0 && leaseS != 0 {
		return upnpFault(r.leaseError)
	}
	if owner, taken := r.clients[outerPort{protocol, outer}]; taken && owner != client {
		return upnpFault(conflict)
	}
	r.clients[outerPort{protocol, outer}] = client
	return nil
}

func (r *pickyRouter) DeletePortMappingCtx(_ context.Context, _ string, outer uint16, protocol string) error {
	delete(r.clients, outerPort{protocol, outer})
	return nil
}

func (*pickyRouter) LocalAddr() net.IP { return net.IPv4(192, 168, 1, 2) }

func TestUPnPMapsAFreePortKeepsItAndGivesItBack(t *testing.T) {
	const port, self, neighbour = 4100, "192.168.1.2", "192.168.1.3"
	for _, leaseError := range []int{0, 725, 402, 501} {
		router := &pickyRouter{leaseError: leaseError, clients: map[outerPort]string{{"TCP", port}: neighbour}}
		m := &upnpMapping{router: router, inner: port}
		outer, err := m.renew(t.Context())
		if err != nil || router.clients[outerPort{"TCP", outer}] != self || router.clients[outerPort{"UDP", outer}] != self {
			t.Fatalf("got port %d, error %v; the router has %v", outer, err, router.clients)
		}
		if again, err := m.renew(t.Context()); again != outer {
			t.Errorf("port %d was renewed as %d, error %v", outer, again, err)
		}
		m.remove()
		if len(router.clients) != 1 || router.clients[outerPort{"TCP", port}] != neighbour {
			t.Errorf("the router is left with %v", router.clients)
		}
	}
}

// moodyRouter refuses its next few requests, as a router does while its line redials, and has a WAN address.
type moodyRouter struct {
	pickyRouter
	refusals int
	address  string
}

func (r *moodyRouter) AddPortMappingCtx(ctx context.Context, host string, outer uint16, protocol string,
	inner uint16, client string, enabled bool, description string, leaseS uint32,
) error {
	const actionFailed = 501
	if r.refusals > 0 {
		r.refusals--
		return upnpFault(actionFailed)
	}
	return r.pickyRouter.AddPortMappingCtx(ctx, host, outer, protocol, inner, client, enabled, description, leaseS)
}

func (r *moodyRouter) GetExternalIPAddressCtx(context.Context) (string, error) { return r.address, nil }

func TestUPnPKeepsThePortThatIsInTheLink(t *testing.T) {
	const inLink = 40_000
	router := &moodyRouter{pickyRouter: pickyRouter{clients: map[outerPort]string{}}}
	m := &upnpMapping{router: router, inner: 4100, wanted: inLink}
	for refusals := range 4 {
		router.refusals = refusals
		if outer, err := m.renew(t.Context()); outer != inLink {
			t.Errorf("after %d refusals: got port %d, error %v", refusals, outer, err)
		}
	}
}

func TestUPnPPassesOverAnIdleService(t *testing.T) {
	idle, connected := &moodyRouter{address: "0.0.0.0"}, &moodyRouter{address: "203.0.113.7"}
	finds := func(r upnpRouter) upnpSearch { return func(context.Context) []upnpRouter { return []upnpRouter{r} } }
	if got, err := firstConnected(t.Context(), finds(idle), finds(connected)); got != connected {
		t.Errorf("got %v, error %v", got, err)
	}
}

func TestUPnPStaysWithThePortThatReplacedTheLinks(t *testing.T) {
	const inOldLink = 40_000
	router := &moodyRouter{pickyRouter: pickyRouter{clients: map[outerPort]string{}}, refusals: 4}
	m := &upnpMapping{router: router, inner: 4100, wanted: inOldLink}
	first, err := m.renew(t.Context())
	if again, _ := m.renew(t.Context()); err != nil || again != first {
		t.Errorf("port %d was renewed as %d, error %v", first, again, err)
	}
}
