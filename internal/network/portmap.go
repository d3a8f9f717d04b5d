package network

import (
	"errors"
	"net/netip"
	"time"

	natpmp "github.com/jackpal/go-nat-pmp"
	"github.com/libp2p/go-netroute"
)

const (
	discoverEvery = 10 * time.Minute // while no router maps ports
	renewEvery    = 30 * time.Second

	natpmpTimeout   = time.Second
	mappingLifetime = 4 * renewEvery // so that a mapping lapses soon after we have gone
)

// A mapping has the router forward a TCP port to us, or go on doing so, and returns
// that port. It asks for the same outer port for UDP. A peer advertises only one, so
// if the router refuses that, dials to us fall back to TCP.
type mapping func() (outer uint16, err error)

// mapPort keeps a port open on the router, by NAT-PMP or else UPnP. It is started
// only once a tracker has found a NAT in the way, which has that outer address.
func (h *Host) mapPort(outer netip.Addr) {
	for ; h.ctx.Err() == nil; sleep(h.ctx, discoverEvery) {
		err := h.keep(func() (uint16, error) { return mapByNATPMP(outer, h.Port()) })
		h.log.Debug("no port is mapped by NAT-PMP", "err", err)
		h.log.Debug("no port is mapped by UPnP", "err", h.keepByUPnP())
	}
}

// keep renews a mapping until that fails, and has the trackers try it.
func (h *Host) keep(renew mapping) error {
	var mapped uint16
	for ; h.ctx.Err() == nil; sleep(h.ctx, renewEvery) {
		outer, err := renew()
		if err != nil {
			if mapped != 0 {
				h.setPort(h.Port())
			}
			return err
		}
		if outer != mapped {
			mapped = outer
			h.setPort(mapped)
		}
	}
	return h.ctx.Err()
}

// mapByNATPMP asks the gateway on the way to outer. It may grant another port than ours.
func mapByNATPMP(outer netip.Addr, port uint16) (uint16, error) {
	routes, err := netroute.New()
	if err != nil {
		return 0, err
	}
	_, gateway, _, err := routes.Route(outer.AsSlice())
	if err != nil {
		return 0, err
	}
	if gateway == nil {
		return 0, errors.New("there is no gateway")
	}
	router, lifetimeS := natpmp.NewClientWithTimeout(gateway, natpmpTimeout), int(mappingLifetime.Seconds())
	granted, err := router.AddPortMapping("tcp", int(port), int(port), lifetimeS)
	if err != nil {
		return 0, err
	}
	_, _ = router.AddPortMapping("udp", int(port), int(granted.MappedExternalPort), lifetimeS) // see mapping
	return granted.MappedExternalPort, nil
}

func (h *Host) keepByUPnP() error {
	router, err := discoverUPnP(h.ctx)
	if err != nil {
		return err
	}
	m := &upnpMapping{router: router, inner: h.Port()}
	defer m.remove()
	return h.keep(func() (uint16, error) { return m.renew(h.ctx) })
}

// setPort asks the trackers for a new verdict, now that the router has changed.
func (h *Host) setPort(port uint16) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.port = port
	for _, s := range h.sessions {
		if s.line != nil {
			s.line.send(h.registration())
		}
	}
}
