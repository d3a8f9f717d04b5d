// Package portmap asks a home's router to forward a port, by NAT-PMP or else UPnP.
package portmap

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"time"

	natpmp "github.com/jackpal/go-nat-pmp"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
)

const (
	// minRetryWait and maxRetryWait bound the backoff between requests to a router that has mapped no port.
	// It starts short, because the router may only have been busy or restarting.
	minRetryWait = time.Second
	maxRetryWait = 10 * time.Minute

	renewEvery = 30 * time.Second

	// natpmpTimeout is long enough for a NAT-PMP request to be sent five times.
	natpmpTimeout = 4 * time.Second
	// mappingLifetime is short, so that the router drops the mapping soon after this node stops.
	mappingLifetime = 4 * renewEvery
)

// A mapping is a function that creates or renews a router's port forwarding, and returns the public TCP port. It asks
// for the same port for UDP. If the router refuses that, peers that dial this node fall back to TCP.
type mapping func() (outer uint16, err error)

// Keep keeps a port forwarded to this machine, on the router whose public address is outer, until ctx ends. It
// calls changed with each public port that it is granted, and with zero when it loses one. It asks first for
// the public port wanted, unless that is zero, and from then on for the first one that it was granted, which others are told.
func Keep(ctx context.Context, outer netip.Addr, port, wanted uint16, changed func(uint16), log *slog.Logger) {
	k := &keeper{port: port, wanted: wanted, changed: changed}
	k.persist(ctx, func() {
		err := k.keep(ctx, func() (uint16, error) { return mapByNATPMP(ctx, outer, port, cmp.Or(k.wanted, port)) })
		log.Debug("the router is not forwarding a port by NAT-PMP", "err", err)
		log.Debug("the router is not forwarding a port by UPnP", "err", k.keepByUPnP(ctx))
	})
}

type keeper struct {
	port, wanted uint16
	// granted means that the router has granted a port, which is then the one that is wanted.
	granted   bool
	changed   func(uint16)
	retryWait time.Duration
}

// persist calls try again and again, with exponential backoff, until ctx ends.
func (k *keeper) persist(ctx context.Context, try func()) {
	for k.retryWait = minRetryWait; ctx.Err() == nil; k.retryWait = min(2*k.retryWait, maxRetryWait) {
		try()
		ctxtime.Sleep(ctx, k.retryWait)
	}
}

// keep renews a port forwarding on the router again and again, until a renewal fails.
func (k *keeper) keep(ctx context.Context, renew mapping) error {
	var mapped uint16
	for ; ctx.Err() == nil; ctxtime.Sleep(ctx, renewEvery) {
		outer, err := renew()
		if err != nil {
			if mapped != 0 {
				k.changed(0)
			}
			return err
		}
		k.retryWait = minRetryWait
		if !k.granted {
			k.granted = true
			k.wanted = outer
		}
		if outer != mapped {
			mapped = outer
			k.changed(mapped)
		}
	}
	return ctx.Err()
}

// OuterAddress asks the router on the route to a public address for the router's own WAN address.
func OuterAddress(ctx context.Context, toward netip.Addr) (netip.Addr, error) {
	told, err := askGateway(ctx, toward, (*natpmp.Client).GetExternalAddress)
	if err == nil {
		return online(netip.AddrFrom4(told.ExternalIPAddress))
	}
	router, err := discoverUPnP(ctx)
	if err != nil {
		return netip.Addr{}, err
	}
	return addressOf(ctx, router)
}

// online returns a router's WAN address, or an error if that is the one which a router gives while its line is down.
func online(addr netip.Addr) (netip.Addr, error) {
	if addr.IsUnspecified() {
		return netip.Addr{}, errors.New("the router is not connected to the Internet")
	}
	return addr, nil
}

// mapByNATPMP asks the gateway to forward a port by NAT-PMP, and returns the
// public port, which may differ from the one asked for.
func mapByNATPMP(ctx context.Context, outer netip.Addr, port, wanted uint16) (uint16, error) {
	return askGateway(ctx, outer, func(router *natpmp.Client) (uint16, error) {
		lifetimeS := int(mappingLifetime.Seconds())
		granted, err := router.AddPortMapping("tcp", int(port), int(wanted), lifetimeS)
		if err != nil {
			return 0, err
		}
		// If UDP cannot be mapped too, peers fall back to TCP, so the error is ignored.
		_, _ = router.AddPortMapping("udp", int(port), int(granted.MappedExternalPort), lifetimeS)
		return granted.MappedExternalPort, nil
	})
}

// askGateway calls ask with a NAT-PMP client of the gateway on the way to an address.
func askGateway[T any](ctx context.Context, toward netip.Addr, ask func(*natpmp.Client) (T, error)) (none T, _ error) {
	gateway, err := gatewayToward(toward)
	if err != nil {
		return none, err
	}

	// The NAT-PMP client cannot be cancelled, so it runs in a goroutine, and a
	// silent router does not delay the node's exit.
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
	m := &upnpMapping{router: router, inner: k.port, wanted: k.wanted, granted: k.granted}
	defer m.remove()
	return k.keep(ctx, func() (uint16, error) { return m.renew(ctx) })
}
