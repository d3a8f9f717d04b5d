// Package portmap asks a home's router to forward a port, by NAT-PMP or else UPnP.
package portmap

import (
	"context"
	"errors"
	"log/slog"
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

// Keep has the router whose outer address is outer forward to port, until ctx ends. It calls
// changed with each outer port that it is granted, and with port itself if it loses one.
func Keep(ctx context.Context, outer netip.Addr, port uint16, changed func(uint16), log *slog.Logger) {
	k := keeper{port, changed}
	for ; ctx.Err() == nil; sleep(ctx, discoverEvery) {
		err := k.keep(ctx, func() (uint16, error) { return mapByNATPMP(outer, port) })
		log.Debug("no port is mapped by NAT-PMP", "err", err)
		log.Debug("no port is mapped by UPnP", "err", k.keepByUPnP(ctx))
	}
}

type keeper struct {
	port    uint16
	changed func(uint16)
}

// keep renews a mapping until that fails.
func (k keeper) keep(ctx context.Context, renew mapping) error {
	var mapped uint16
	for ; ctx.Err() == nil; sleep(ctx, renewEvery) {
		outer, err := renew()
		if err != nil {
			if mapped != 0 {
				k.changed(k.port)
			}
			return err
		}
		if outer != mapped {
			mapped = outer
			k.changed(mapped)
		}
	}
	return ctx.Err()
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

func (k keeper) keepByUPnP(ctx context.Context) error {
	router, err := discoverUPnP(ctx)
	if err != nil {
		return err
	}
	m := &upnpMapping{router: router, inner: k.port}
	defer m.remove()
	return k.keep(ctx, func() (uint16, error) { return m.renew(ctx) })
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
