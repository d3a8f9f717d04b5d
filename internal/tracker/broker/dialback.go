package broker

import (
	"context"
	"net/netip"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// dialBackWait is how long a dial-back may take before the peer is told that it failed. The
	// dial goes on, and if it works after all the peer is told that too.
	dialBackWait = 1500 * time.Millisecond

	// maxDialBacks is how many dial-backs may run at once, each using a file descriptor. Further ones wait.
	maxDialBacks = 4000

	// ManyMembers is the number of members above which a Broker does not dial back a
	// peer whose address was tested in an earlier session.
	ManyMembers = 2000
)

// register starts a dial-back to test whether m can be dialled, cancelling any earlier one. A dial-back costs far more
// than admitting a peer, so a large tracker skips it if the peer's address has not changed.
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
		// This test of whether the peer can be dialled is over, and no newer one has begun. So release its context
		// now, and not at the next test.
		if ctx.Err() == nil {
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
		// The result of this test of whether the peer can be dialled is out of date, because a newer test has begun or
		// the peer has left.
		return
	}
	b.setDialable(m, dialable)
	v := &wire.Reachability{Dialable: dialable, Addr: addr}
	if !dialable {
		v.Observers = b.observers()
	}
	m.send(v)
}
