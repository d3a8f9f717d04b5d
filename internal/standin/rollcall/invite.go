package rollcall

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Address returns the address at which other members can dial this donor, or "" if it knows of none.
func (c *RollCall) Address() string {
	if r := c.current(); r != nil {
		if v := r.view(time.Now()); v.visited && v.ownIP().IsValid() {
			return netip.AddrPortFrom(v.ownIP(), c.cfg.Host.PublicPort()).String()
		}
	}
	if self := c.cfg.Host.Self(); self.Reach == wire.ReachDialable && len(self.Addrs) > 0 {
		return self.Addrs[0]
	}
	return ""
}

// Willing asks donors whether their owners let their addresses go into invites, until n have said so or ctx ends. It returns those,
// each with the address at which it has answered, and no two in one network.
func Willing(ctx context.Context, host *network.Host, donors []wire.Peer, n int) (willing []wire.Peer) {
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(maxVisits)
	for _, p := range donors {
		asking.Go(func() error {
			addr, ok := askConsent(ctx, host, p)
			mu.Lock()
			defer mu.Unlock()
			isNear := func(other wire.Peer) bool { return network.SubnetOfPeer(other) == network.SubnetOf(addr.Addr()) }
			if ok && len(willing) < n && !slices.ContainsFunc(willing, isNear) {
				willing = append(willing, hearsay(p.ID, addr, netip.AddrPort{}).Peer)
			}
			if len(willing) >= n {
				enough()
			}
			return nil
		})
	}
	_ = asking.Wait() // No goroutine of the group returns an error.
	return willing
}

// askConsent begins a visit, and hangs up once the donor has described itself.
func askConsent(ctx context.Context, host *network.Host, donor wire.Peer) (addr netip.AddrPort, consents bool) {
	conn, err := host.Dial(ctx, donor, network.RollCall, network.DialOptions{})
	if err != nil {
		return addr, false
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if wire.Write(conn, new(wire.RollCall), new(wire.Have)) != nil {
		return addr, false
	}
	m, err := wire.ReadOne[*wire.RollCall](conn, wire.MaxPeerFieldBytes)
	return remoteAddr(conn), err == nil && m.InInvites && m.Standing != wire.Leaving
}

func remoteAddr(conn network.Conn) netip.AddrPort {
	from := conn.From()
	return netip.AddrPortFrom(from.Addr().Unmap(), from.Port())
}
