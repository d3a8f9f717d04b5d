package exchange

import (
	"context"
	"net/netip"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
)

// redialTimeout bounds the dial of a connection that is to replace another.
const redialTimeout = 10 * time.Second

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
		answersDials := l.dialled && l.conn.Path() == network.Direct
		if answersDials && l.conn.OverUDP() && x.sched.Owes(l.id, 1) {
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
