package outside

import (
	"cmp"
	"context"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/network/portmap"
)

const (
	// grantTimeout is how long to wait for a router to forward the ports, after it has reported its public address.
	grantTimeout = 8 * time.Second
	// recheckEvery is how often the router is asked whether its address has changed.
	recheckEvery = 5 * time.Minute
	// pauseCheckEvery is how often a Router looks whether the swarm's nodes are paused.
	pauseCheckEvery = 250 * time.Millisecond
)

// A Router is the home's NAT router. It keeps forwarding the ports that Locate has asked for, until Close is called.
type Router struct {
	// Note tells the operator of a change to the router's address, or to what it forwards.
	Note func(format string, args ...any)
	Log  *slog.Logger
	// TrackerPort and SeedPort are the public ports that are in the swarm's link, or zero. The router is asked for them first.
	TrackerPort, SeedPort uint16

	stop    context.CancelFunc
	keepers sync.WaitGroup
	// paused holds the function that FollowPauses was given.
	paused atomic.Pointer[func() bool]
}

// FollowPauses has the Router give up its ports, and send nothing, whenever paused returns true. It asks for the same
// ports afterwards.
func (r *Router) FollowPauses(paused func() bool) { r.paused.Store(&paused) }

func (r *Router) isPaused() bool {
	paused := r.paused.Load()
	return paused != nil && (*paused)()
}

// whileUnpaused runs a task until ctx ends, but ends it for each pause and starts it again afterwards.
func (r *Router) whileUnpaused(ctx context.Context, task func(context.Context)) {
	for ctx.Err() == nil {
		paused := r.isPaused()
		taskCtx, cancel := context.WithCancel(ctx)
		var running sync.WaitGroup
		if !paused {
			running.Go(func() { task(taskCtx) })
		}
		for r.isPaused() == paused && ctx.Err() == nil {
			ctxtime.Sleep(ctx, pauseCheckEvery)
		}
		cancel()
		running.Wait()
	}
}

// A routerAnswer holds a router's public address, and the public ports that it forwards. A field is zero if the router has
// not supplied it.
type routerAnswer struct {
	outer                 netip.Addr
	trackerPort, seedPort uint16
}

func (r *Router) ask(ctx context.Context, port uint16) (answer routerAnswer) {
	ctx, r.stop = context.WithCancel(ctx)
	tracker := r.keep(ctx, port, r.TrackerPort)
	seed := r.keep(ctx, port+1, r.SeedPort)
	if r.isPaused() {
		r.keepers.Go(func() { r.watchAddress(ctx, netip.Addr{}, portmap.OuterAddress) })
		return answer
	}
	outer, err := portmap.OuterAddress(ctx, anyPublicIP())
	if err != nil {
		r.Log.Debug("no router reported its public address by UPnP or NAT-PMP", "err", err)
		r.keepers.Go(func() { r.watchAddress(ctx, netip.Addr{}, portmap.OuterAddress) })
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

// keep asks the router to forward a port, and renews that until ctx ends. The channel gets the first public port that the
// router grants. Later changes are reported to the operator.
func (r *Router) keep(ctx context.Context, port, wanted uint16) <-chan uint16 {
	granted := make(chan uint16, 1)
	var first, last uint16
	if r.isPaused() {
		// The link keeps the port that it has, so any other must be reported.
		first = wanted
		last = wanted
	}
	changed := func(outer uint16) {
		if ctx.Err() != nil || r.isPaused() || outer == last {
			return
		}
		last = outer
		switch {
		case first == 0:
			first = outer
			granted <- outer
		case outer == 0:
			r.Note("Your router has stopped forwarding port %d, so friends may be unable to connect. Kestrel keeps asking the router to forward it.", first)
		case outer == first:
			r.Note("Your router forwards port %d again.", first)
		default:
			r.Note("Your router now forwards port %d instead of %d. Start `kestrel share` again, and send out its new link.", outer, first)
		}
	}
	r.keepers.Go(func() {
		r.whileUnpaused(ctx, func(ctx context.Context) {
			portmap.Keep(ctx, anyPublicIP(), port, cmp.Or(first, wanted), changed, r.Log)
		})
	})
	return granted
}

// watchAddress tells the operator whenever the router's address changes, until ctx ends.
func (r *Router) watchAddress(ctx context.Context, known netip.Addr, ask func(context.Context, netip.Addr) (netip.Addr, error)) {
	for ctxtime.Sleep(ctx, recheckEvery) {
		if r.isPaused() {
			continue
		}
		now, err := ask(ctx, anyPublicIP())
		online := err == nil && !now.IsUnspecified()
		switch {
		case !online || now == known:
			continue
		case !network.IsPublic(now) && network.IsPublic(known):
			r.Note("Your home's address has changed from %s to %s, which is behind another NAT, so friends cannot reach this swarm. Ask your provider for a public address.", known, now)
		case !network.IsPublic(now):
		case network.IsPublic(known):
			r.Note("Your home's address has changed from %s to %s. If the link has the old one, start `kestrel share` again, and send out its new link.", known, now)
		default:
			r.Note("Your router now gives your home's address as %s. If the link has another, start `kestrel share` again, and send out its new link.", now)
		}
		known = now
	}
}

// Close asks the router to stop forwarding the ports.
func (r *Router) Close() {
	if r.stop != nil {
		r.stop()
	}
	r.keepers.Wait()
}
