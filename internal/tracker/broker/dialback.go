package broker

import (
	"context"
	"net/netip"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// dialBackWait is how long a dial-back may take before the peer is told that it
	// failed. The dial goes on, and if it works after all the peer is told that too.
	dialBackWait = 1500 * time.Millisecond

	// maxDialBacks bounds the descriptors spent on dial-backs. Further ones wait.
	maxDialBacks = 4000

	// ManyMembers is how many a Broker has before it spares itself the dial-backs that it can do without.
	ManyMembers = 2000
)

// register starts a test of whether m can be dialled, in place of any earlier one. A test costs far more than
// the rest of letting a peer in. So a large tracker leaves one that has not moved to its next recheck.
func (b *Broker) register(m *Member, r *wire.Register) {
	m.send(&wire.Observed{Addr: m.from})
	b.mu.Lock()
	defer b.mu.Unlock()
	m.registered = *r
	addr := m.dialAddr()
	if len(b.members) > ManyMembers && r.Tested == addr {
		return
	}
	m.stopTest()
	ctx, stop := context.WithCancel(context.Background())
	m.stopTest = stop
	go func() {
		b.dialBack(ctx, m, addr)
		b.mu.Lock()
		defer b.mu.Unlock()
		if ctx.Err() == nil { // no newer test has begun, and m need not keep this one's context for the next ten minutes
			stop()
			m.stopTest = func() {}
		}
	}()
}

func (b *Broker) dialBack(ctx context.Context, m *Member, addr netip.AddrPort) {
	select {
	case b.dialBacks <- struct{}{}:
		defer func() { <-b.dialBacks }()
	case <-ctx.Done():
		return
	}
	result := make(chan bool, 1)
	go func() { result <- b.host.CanDial(ctx, m.id, addr) }()
	select {
	case dialable := <-result:
		b.sendReachability(ctx, m, addr, dialable)
	case <-time.After(dialBackWait):
		b.sendReachability(ctx, m, addr, false)
		if <-result {
			b.sendReachability(ctx, m, addr, true)
		}
	}
}

func (b *Broker) sendReachability(ctx context.Context, m *Member, addr netip.AddrPort, dialable bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if ctx.Err() != nil {
		return // a newer test has begun, or m has left
	}
	b.setDialable(m, dialable)
	v := &wire.Reachability{Dialable: dialable, Addr: addr}
	if !dialable {
		v.Observers = b.observers()
	}
	m.send(v)
}
