package network

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"maps"
	"net/netip"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// A failed hole punch would fail again between the same two NATs, but it may only have lost some packets. So it
	// is remembered for minFailureMemory at first, and four times as long after each further failure.
	minFailureMemory = 30 * time.Second
	maxFailureMemory = 30 * time.Minute
	maxFailures      = 4096

	// maxAnswered is the most requests for a connection, forwarded by trackers, that a peer accepts within
	// dialTimeout.
	maxAnswered = 256
)

// A callTable keeps track of a peer's calls, which are requests for a connection that a tracker forwards, in both
// directions, and of the peers that it has failed to get through to.
type callTable struct {
	mu     sync.Mutex
	placed map[uint64]*call
	// answered holds the tokens of recent incoming calls, because the same call may arrive through several trackers.
	answered recent[uint64]
	// callers limits how many of the recent incoming calls may come from one subnet.
	callers  *subnetQuota
	failures map[wire.PeerID]failure
}

// A failure records that the ways through NAT to a peer have failed.
type failure struct {
	at     time.Time
	memory time.Duration
}

// A call is a request for a connection that this node has sent to a peer through a tracker, and whose answer it
// still awaits.
type call struct {
	token   uint64
	to      wire.PeerID
	replies chan reply
	streams chan *transport.Stream
}

// awaitStream waits for the peer to dial back.
func (c *call) awaitStream(ctx context.Context) (*transport.Stream, error) {
	select {
	case p := <-c.streams:
		return p, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// A reply is a peer's answer to a call, together with the tracker that forwarded it.
type reply struct {
	*wire.Reply
	via wire.PeerID
}

func newCallTable() *callTable {
	return &callTable{
		placed:   make(map[uint64]*call),
		answered: newRecent[uint64](dialTimeout, maxAnswered),
		callers:  newSubnetQuota(maxAnswered, usualShare),
		failures: make(map[wire.PeerID]failure),
	}
}

// place registers an outgoing call (a request for a connection), with room for the given number of replies. The
// caller must end it with hangUp.
func (b *callTable) place(to wire.PeerID, replies int) *call {
	var token [8]byte
	rand.Read(token[:])
	c := &call{binary.BigEndian.Uint64(token[:]), to, make(chan reply, replies), make(chan *transport.Stream, 1)}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.placed[c.token] = c
	return c
}

func (b *callTable) hangUp(c *call) {
	b.mu.Lock()
	delete(b.placed, c.token)
	b.mu.Unlock()
	select {
	case p := <-c.streams:
		p.Abort()
	default:
	}
}

// replied passes a peer's reply to the pending request for a connection that it answers, if there is one.
func (b *callTable) replied(via wire.PeerID, m *wire.Reply) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if c := b.placed[m.Token]; c != nil && c.to == m.Peer {
		select {
		case c.replies <- reply{m, via}:
		default:
		}
	}
}

// connected passes a stream that a peer has dialled back to the pending request that asked for it. If there is none,
// it closes the stream.
func (b *callTable) connected(token uint64, p *transport.Stream) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if c := b.placed[token]; c != nil && c.to == p.Remote() {
		select {
		case c.streams <- p:
			return
		default:
		}
	}
	_ = p.Close()
}

// takeUp records an incoming call, which is a request for a connection. It reports whether the call is new, and if
// so whether it is within the limits. A tracker's own calls have no address, so they all count as one subnet.
func (b *callTable) takeUp(token uint64, from netip.Addr) (isNew, room bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.answered.has(token) {
		return false, false
	}
	if !b.callers.accepts(from) || !b.answered.add(token) {
		return true, false
	}
	b.callers.add(from, +1)
	time.AfterFunc(dialTimeout, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.callers.add(from, -1)
	})
	return true, true
}

func (b *callTable) rememberFailure(id wire.PeerID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.failures) >= maxFailures {
		maps.DeleteFunc(b.failures, func(_ wire.PeerID, f failure) bool { return time.Since(f.at) > f.memory })
	}
	last, known := b.failures[id]
	if time.Since(last.at) > 2*maxFailureMemory {
		last.memory = 0
	}
	if known || len(b.failures) < maxFailures {
		b.failures[id] = failure{time.Now(), min(max(4*last.memory, minFailureMemory), maxFailureMemory)}
	}
}

// forgetFailure notes that a way through NAT to a peer has worked.
func (b *callTable) forgetFailure(id wire.PeerID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.failures, id)
}

func (b *callTable) failedBefore(id wire.PeerID) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return time.Since(b.failures[id].at) < b.failures[id].memory
}

func (b *callTable) forgetFailures() {
	b.mu.Lock()
	defer b.mu.Unlock()
	clear(b.failures)
}

// recent is a set of limited size whose members expire after a fixed time.
type recent[K comparable] struct {
	life     time.Duration
	capacity int
	expiry   map[K]time.Time
}

func newRecent[K comparable](life time.Duration, capacity int) recent[K] {
	return recent[K]{life, capacity, make(map[K]time.Time)}
}

func (r recent[K]) has(key K) bool { return time.Now().Before(r.expiry[key]) }

// add puts key in the set and reports true, unless the set is full.
func (r recent[K]) add(key K) bool {
	now := time.Now()
	if len(r.expiry) >= r.capacity {
		maps.DeleteFunc(r.expiry, func(_ K, expiry time.Time) bool { return !now.Before(expiry) })
	}
	if len(r.expiry) >= r.capacity {
		return false
	}
	r.expiry[key] = now.Add(r.life)
	return true
}
