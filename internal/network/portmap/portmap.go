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
	// A router that has not answered may only have been busy, or restarting. So the
	// wait before asking again begins short, and doubles while no port is mapped.
	leastRetryWait = time.Second
	mostRetryWait  = 10 * time.Minute

	renewEvery = 30 * time.Second

	natpmpTimeout   = 4 * time.Second // in which a request is sent five times
	mappingLifetime = 4 * renewEvery  // so that a mapping lapses soon after we have gone
)

// A mapping has the router forward a TCP port to us, or go on doing so, and returns
// that port. It asks for the same outer port for UDP. A peer advertises only one, so
// if the router refuses that, dials to us fall back to TCP.
type mapping func() (outer uint16, err error)

// Keep has the router whose outer address is outer forward to port, until ctx ends. It calls
// changed with each outer port that it is granted, and with zero if it loses one.
func Keep(ctx context.Context, outer netip.Addr, port uint16, changed func(uint16), log *slog.Logger) {
	k := &keeper{port: port, changed: changed}
	k.persist(ctx, func() {
		err := k.keep(ctx, func() (uint16, error) { return mapByNATPMP(ctx, outer, port) })
		log.Debug("no port is mapped by NAT-PMP", "err", err)
		log.Debug("no port is mapped by UPnP", "err", k.keepByUPnP(ctx))
	})
}

type keeper struct {
	port      uint16
	changed   func(uint16)
	retryWait time.Duration
}

// persist calls try again whenever it gives up, until ctx ends.
func (k *keeper) persist(ctx context.Context, try func()) {
	for k.retryWait = leastRetryWait; ctx.Err() == nil; k.retryWait = min(2*k.retryWait, mostRetryWait) {
		try()
		sleep(ctx, k.retryWait)
	}
}

// keep renews a mapping until that fails.
func (k *keeper) keep(ctx context.Context, renew mapping) error {
	var mapped uint16
	for ; ctx.Err() == nil; sleep(ctx, renewEvery) {
		outer, err := renew()
		if err != nil {
			if mapped != 0 {
				k.changed(0)
			}
			return err
		}
		k.retryWait = leastRetryWait
		if outer != mapped {
			mapped = outer
			k.changed(mapped)
		}
	}
	return ctx.Err()
}

// OuterAddress asks the router on the way to a public address for its own address on that side.
func OuterAddress(ctx context.Context, toward netip.Addr) (netip.Addr, error) {
	told, err := askGateway(ctx, toward, (*natpmp.Client).GetExternalAddress)
	if err == nil {
		return netip.AddrFrom4(told.ExternalIPAddress), nil
	}
	router, err := discoverUPnP(ctx)
	if err != nil {
		return netip.Addr{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, upnpRequestTimeout)
	defer cancel()
	text, err := router.GetExternalIPAddressCtx(ctx)
	if err != nil {
		return netip.Addr{}, err
	}
	return netip.ParseAddr(text)
}

// mapByNATPMP asks the gateway on the way to outer. It may grant another port than ours.
func mapByNATPMP(ctx context.Context, outer netip.Addr, port uint16) (uint16, error) {
	return askGateway(ctx, outer, func(router *natpmp.Client) (uint16, error) {
		lifetimeS := int(mappingLifetime.Seconds())
		granted, err := router.AddPortMapping("tcp", int(port), int(port), lifetimeS)
		if err != nil {
			return 0, err
		}
		_, _ = router.AddPortMapping("udp", int(port), int(granted.MappedExternalPort), lifetimeS) // see mapping
		return granted.MappedExternalPort, nil
	})
}

// askGateway calls ask with a NAT-PMP client of the gateway on the way to an address.
func askGateway[T any](ctx context.Context, toward netip.Addr, ask func(*natpmp.Client) (T, error)) (none T, _ error) {
	routes, err := netroute.New()
	if err != nil {
		return none, err
	}
	_, gateway, _, err := routes.Route(toward.AsSlice())
	if err != nil {
		return none, err
	}
	if gateway == nil {
		return none, errors.New("there is no gateway")
	}

	// The client takes no context, and a silent router must not hold up the node's exit.
	type result struct {
		answer T
		err    error
	}
	done := make(chan result, 1)
	go func() {
		answer, err := ask(natpmp.NewClientWithTimeout(gateway, natpmpTimeout))
		done <- result{answer, err}
	}()
	select {
	case r := <-done:
		return r.answer, r.err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

func (k *keeper) keepByUPnP(ctx context.Context) error {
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
