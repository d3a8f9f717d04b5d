package network

import (
	"context"
	"net/netip"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// verdictWait is how long a dial-back may take before the peer is told that it
	// failed. The dial goes on, and if it works after all the peer is told that too.
	verdictWait = 1500 * time.Millisecond

	// maxDialBacks bounds the descriptors spent on dial-backs. Further ones wait.
	maxDialBacks = 4000
)

// register starts a test of whether m can be dialled, in place of any earlier one. A test costs as much as
// the rest of letting a peer in. So a large tracker leaves one that has not moved to its next recheck.
func (b *broker) register(m *member, r *wire.Register) {
	m.send(&wire.Observed{Addr: m.from})
	b.mu.Lock()
	m.registered = *r
	addr, large := m.dialAddr(), len(b.members) > manyConns
	b.mu.Unlock()
	if large && r.Tested == addr {
		return
	}

	m.stopTest()
	ctx, stop := context.WithCancel(b.host.ctx)
	m.stopTest = stop
	go b.dialBack(ctx, m, addr)
}

// dialBack uses TCP, from a fresh port: QUIC would slip in through the mapping
// that the rendezvous itself holds open.
func (b *broker) dialBack(ctx context.Context, m *member, addr netip.AddrPort) {
	select {
	case b.dialBacks <- struct{}{}:
		defer func() { <-b.dialBacks }()
	case <-ctx.Done():
		return
	}
	result := make(chan bool, 1)
	go func() {
		ctx, cancel := context.WithTimeout(ctx, transport.HandshakeTimeout)
		defer cancel()
		p, err := b.host.dialTCP(ctx, m.id, addr)
		if err == nil {
			p.Abort()
		}
		result <- err == nil
	}()
	select {
	case dialable := <-result:
		b.pronounce(ctx, m, addr, dialable)
	case <-time.After(verdictWait):
		b.pronounce(ctx, m, addr, false)
		if <-result {
			b.pronounce(ctx, m, addr, true)
		}
	}
}

func (b *broker) pronounce(ctx context.Context, m *member, addr netip.AddrPort, dialable bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if ctx.Err() != nil {
		return // a newer test has begun, or m has left
	}
	b.setDialable(m, dialable)
	v := &wire.Verdict{Dialable: dialable, Addr: addr}
	if !dialable {
		v.Mirrors = b.mirrors()
	}
	m.send(v)
}
