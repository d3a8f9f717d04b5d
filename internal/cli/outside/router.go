package outside

import (
	"context"
	"log/slog"
	"net/netip"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/network/portmap"
)

const (
	// grantTimeout is how long a router that has told its address may take to forward the ports.
	grantTimeout = 8 * time.Second
	// recheckEvery is how often the router is asked whether its address has changed.
	recheckEvery = 5 * time.Minute
)

// A Router is the home's, which forwards the ports that Locate asks for until Close.
type Router struct {
	// Note tells the operator of a change to the router's address, or to what it forwards.
	Note func(format string, args ...any)
	Log  *slog.Logger

	stop    context.CancelFunc
	keepers sync.WaitGroup
}

// A routerAnswer has zero for whatever the router has not told or granted.
type routerAnswer struct {
	outer                 netip.Addr
	trackerPort, seedPort uint16
}

func (r *Router) ask(ctx context.Context, port uint16) (answer routerAnswer) {
	ctx, r.stop = context.WithCancel(ctx)
	tracker := r.keep(ctx, port)
	seed := r.keep(ctx, port+1)
	outer, err := portmap.OuterAddress(ctx, anyPublicIP())
	if err != nil {
		r.Log.Debug("no router tells its address", "err", err)
		return answer
	}
	answer.outer = outer
	r.keepers.Go(func() { r.watchAddress(ctx, outer, portmap.OuterAddress) })
	for timeout := time.After(grantTimeout); answer.trackerPort == 0 || answer.seedPort == 0; {
		select {
		case answer.trackerPort = <-tracker:
		case answer.seedPort = <-seed:
		case <-timeout:
			return answer
		case <-ctx.Done():
			return answer
		}
	}
	return answer
}

// keep has a port forwarded. It sends the first outer port that it is granted, and tells the operator of any change.
func (r *Router) keep(ctx context.Context, port uint16) <-chan uint16 {
	granted := make(chan uint16, 1)
	var first uint16
	changed := func(outer uint16) {
		switch {
		case ctx.Err() != nil:
		case first == 0:
			first = outer
			granted <- outer
		case outer == 0:
			r.Note("Your router has stopped forwarding port %d, so newcomers may not get in. Kestrel keeps asking it.", first)
		case outer == first:
			r.Note("Your router forwards port %d again.", first)
		default:
			r.Note("Your router now forwards port %d instead of %d. Start `kestrel share` again, and send out its new link.", outer, first)
		}
	}
	r.keepers.Go(func() { portmap.Keep(ctx, anyPublicIP(), port, changed, r.Log) })
	return granted
}

// watchAddress tells the operator whenever the router's address changes, until ctx ends.
func (r *Router) watchAddress(ctx context.Context, known netip.Addr, ask func(context.Context, netip.Addr) (netip.Addr, error)) {
	for {
		select {
		case <-time.After(recheckEvery):
		case <-ctx.Done():
			return
		}
		if now, err := ask(ctx, anyPublicIP()); err == nil && network.IsPublic(now) && now != known {
			r.Note("Your home's address has changed from %s to %s. If the link has the old one, start `kestrel share` again, and send out its new link.", known, now)
			known = now
		}
	}
}

// Close gives the ports back.
func (r *Router) Close() {
	if r.stop != nil {
		r.stop()
	}
	r.keepers.Wait()
}
