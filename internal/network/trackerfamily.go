package network

import (
	"context"
	"net/netip"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// seekIPv4 returns a session over IPv4 to replace one over IPv6, which may only have won a race. Peers that have
// no IPv6 can call this node only if the tracker sees its IPv4 address. It returns nil when ctx ends.
func (s *TrackerSession) seekIPv4(ctx context.Context) *trackerStream {
	l := s.link
	// The tries are spaced like those of a session over TCP, which is a second best too.
	policy := newRedialPolicy()
	for wait, _ := policy.next(overTCP); ctxtime.Sleep(ctx, wait); wait, _ = policy.next(overTCP) {
		tracker, _ := l.target()
		current, _ := l.addrs()
		p, err := l.host.connector.dialAddrs(ctx, tracker.ID, current, func(ctx context.Context, id wire.PeerID, addr netip.AddrPort) (*transport.Stream, error) {
			if !addr.Addr().Is4() || IsPublic(addr.Addr()) != IsPublic(s.From().Addr()) {
				return nil, ErrNoPath
			}
			ctx, cancel := context.WithTimeout(ctx, dialTimeout)
			defer cancel()
			return l.requestTicket(ctx, id, addr, current)
		})
		if err == nil {
			return &trackerStream{p, current}
		}
	}
	return nil
}
