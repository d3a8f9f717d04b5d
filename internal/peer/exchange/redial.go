package exchange

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
)

const (
	// redialTimeout bounds the dial of a connection that is to replace another.
	redialTimeout = 10 * time.Second
	// maxDetour is how long a relay may stand in for a direct link, before that is tried again.
	maxDetour = 10 * time.Minute
)

// answersDials reports whether the peer has been dialled at the address that the link leads to.
func (l *link) answersDials() bool { return l.dialled && l.conn.Path() == network.Direct }

// redial replaces a link with one over TCP, if that can be made. It runs under the lock, and so does replaced.
func (x *Exchange) redial(l *link, addr netip.AddrPort, replaced func()) {
	effects{x}.background(redialTimeout, func(ctx context.Context) {
		if conn, err := x.cfg.Host.RedialOverTCP(ctx, l.id, addr); err == nil {
			x.join(conn, true, l.onlooker)
			x.do(replaced)
		}
	})
}

// escapeThrottling moves to TCP the links that owe chunks, if none arrives at all. A firewall may be limiting the rate of UDP.
// It runs under the lock.
func (x *Exchange) escapeThrottling() {
	var starved []*fetch
	for _, fetches := range x.waiting {
		for _, f := range fetches {
			if f.patience.suspectsThrottling(x.receivedBytes.Load()) {
				starved = append(starved, f)
			}
		}
	}
	if starved == nil {
		return
	}
	for _, l := range x.links {
		if l.answersDials() && l.conn.OverUDP() && x.sched.Owes(l.id, 1) {
			x.redial(l, l.conn.From(), func() {
				// The line may really be that slow, and the part of a chunk that had come is lost.
				for _, f := range starved {
					if f.patience.chunkBegun {
						f.patience.sinceProgress = 0
					}
				}
			})
		}
	}
}

// tryRelay is the last resort of a fetch whose patience has run out. If the whole node has had no chunk in that time, it moves one
// link over UDP to a tracker's relay, gives the fetch relayTicks more, and reports true. It runs under the lock.
//
// That is not done any sooner, because a holder with a long queue looks just like throttled UDP, and a relay may be slower still.
func (x *Exchange) tryRelay(f *fetch) bool {
	if !f.userWaits() || !f.patience.mayTryRelay() {
		return false
	}
	for _, l := range x.links {
		isAsked := slices.ContainsFunc(f.missing, func(ref manifest.Ref) bool { return x.sched.IsAsked(l.id, ref) })
		if isAsked && l.conn.OverUDP() && !l.answersDials() {
			f.patience.relayTried()
			if !x.detouring {
				x.detouring = true
				x.work.Go(func() { x.detour(l) })
			}
			return true
		}
	}
	return false
}

// detour replaces a link with one through a relay, for as long as that is of use.
func (x *Exchange) detour(l *link) {
	ctx, cancel := context.WithTimeout(x.ctx, redialTimeout)
	defer cancel()
	conn, err := x.cfg.Host.RedialThroughRelay(ctx, l.id)
	x.do(func() { x.detouring = false })
	if err != nil {
		return
	}
	defer conn.Close()
	before := x.receivedBytes.Load()
	x.join(conn, true, l.onlooker)
	if ctxtime.Sleep(x.ctx, x.cfg.Patience*relayTicks/patienceTicks) && x.receivedBytes.Load() > before {
		ctxtime.Sleep(x.ctx, maxDetour)
	}
}
