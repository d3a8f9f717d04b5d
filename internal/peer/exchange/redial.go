package exchange

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
)

// redialTimeout bounds the dial of a connection that is to replace another.
const redialTimeout = 10 * time.Second

// redial replaces a link with one over TCP, if that can be made. With no address, it goes through a relay. It runs under the lock,
// and so does replaced.
func (x *Exchange) redial(l *link, addr netip.AddrPort, replaced func()) {
	effects{x}.background(redialTimeout, func(ctx context.Context) {
		var conn network.Conn
		var err error
		if addr.IsValid() {
			conn, err = x.cfg.Host.RedialOverTCP(ctx, l.id, addr)
		} else {
			conn, err = x.cfg.Host.RedialThroughRelay(ctx, l.id)
		}
		if err == nil {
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
	replaced := func() {
		// The line may really be that slow, and the part of a chunk that had come is lost.
		for _, f := range starved {
			if f.patience.chunkBegun {
				f.patience.sinceProgress = 0
			}
		}
	}
	// A relay's bandwidth is scarce, so it gets one link at most, and only if no other can be moved.
	needsRelay := slices.ContainsFunc(starved, (*fetch).userWaits)
	var behindNAT *link
	for _, l := range x.links {
		switch {
		case !l.conn.OverUDP() || !x.sched.Owes(l.id, 1):
		case l.dialled && l.conn.Path() == network.Direct:
			x.redial(l, l.conn.From(), replaced)
			needsRelay = false
		default:
			behindNAT = l
		}
	}
	if needsRelay && behindNAT != nil {
		x.redial(behindNAT, netip.AddrPort{}, replaced)
	}
}
