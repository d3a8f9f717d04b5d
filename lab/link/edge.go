//go:build linux

package link

import (
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A connection fails when its other end has not answered for as long as the real
// transport would wait. The Edge looks every probeEvery.
const (
	// tcpSilence is how long TCP waits for a silent peer: a minute of idleness, and then nine keep-alives.
	tcpSilence  = time.Minute + 9*15*time.Second
	quicSilence = 30 * time.Second
	probeEvery  = 10 * time.Second
)

// Edge is one node's end of the links. It implements [network.Edge].
type Edge struct {
	*shared
	self     stop
	mailbox  *mailbox
	clock    clock
	wakePipe *os.File
	dir      string
	closed   atomic.Bool

	// posting is held while a segment is posted, because the ring of segments allows only one writer.
	posting sync.Mutex

	mu    sync.Mutex
	conns map[uint64]*conn
	// stray holds the latest notice for each connection that is not yet, or no longer, in conns.
	stray map[uint64]notice
}

// Open connects this process to the links in dir, as node id with the key peer.
func Open(dir string, id int, peer wire.PeerID) (*Edge, error) {
	clock, err := newClock()
	if err != nil {
		return nil, err
	}
	s, err := openShared(dir)
	if err != nil {
		return nil, err
	}
	e := &Edge{shared: s, clock: clock, conns: make(map[uint64]*conn), stray: make(map[uint64]notice)}
	// Connections may be used after Close, so the memory stays until they are gone.
	runtime.AddCleanup(e, func(s *shared) { _ = s.unmap() }, s)
	if id < 0 || id >= len(s.nodes) {
		return nil, fmt.Errorf("the links in %s have no node %d", dir, id)
	}
	e.wakePipe, err = os.OpenFile(wakePipePath(dir, id), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	e.self = s.current(int32(id))
	e.mailbox = &s.mailboxes[id]
	e.dir = dir
	s.nodes[id].peer.Store(peerTag(peer))
	go listen(e.wakePipe, e.readNotices) //nolint:errcheck // it ends when the wake-up pipe is closed
	time.AfterFunc(probeEvery, e.probe)
	return e, nil
}

// Close closes the node's connections, as the kernel does for a process that exits.
func (e *Edge) Close() error {
	for _, c := range e.open() {
		_ = c.Close() // The host may have closed the connection already.
	}
	e.closed.Store(true)
	return e.wakePipe.Close()
}

// Wrap implements [network.Edge].
func (e *Edge) Wrap(socket network.Conn, info network.Info) network.Conn {
	r := e.routeTo(socket.Remote(), info.Relay)
	c := newConn(e, socket, info, r)
	if info.Protocol == network.Tracker {
		c.tap = e.tapFor(r)
	}
	switch {
	case info.Protocol == network.Tracker:
		c.patience = wire.Lease
	case info.TCP == nil && !r.relayed():
		c.patience = quicSilence
	}
	// The real handshake has taken no time, and Connect has charged only the end
	// that dialled. Its last flight has yet to cross the link; so has the opening
	// that a caller sends in answer to a reverse dial.
	c.opens = e.clock.now()
	if socket.Path() == network.Reverse {
		c.opens += e.delay(r)
	}
	if !info.Caller {
		c.opens += e.delay(r)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.conns[c.id] = c
	if n, ok := e.stray[c.id]; ok {
		c.hear(n)
	}
	return c
}

// routeTo returns the route to remote, through relay unless that is zero. A key
// that no node has gives a route that never answers.
func (e *Edge) routeTo(remote, relay wire.PeerID) route {
	r := route{from: e.self}
	to, found := e.find(remote)
	if found && relay != (wire.PeerID{}) {
		var via int32
		via, found = e.find(relay)
		r.via = e.current(via)
	}
	if found {
		r.to = e.current(to)
	}
	return r
}

// post hands a segment to the arbiter.
func (e *Edge) post(p segment) {
	e.posting.Lock()
	defer e.posting.Unlock()
	for e.alive(e.self) && !e.closed.Load() && !e.mailbox.segments.push(p) {
		time.Sleep(tick / 2)
	}
}

func (e *Edge) readNotices() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.alive(e.self) {
		return // The mailbox may already belong to the node's next process.
	}
	e.mailbox.woken.Store(false)
	for {
		n, ok := e.mailbox.notices.pop()
		if !ok {
			return
		}
		e.mailbox.lag.add(e.clock.now() - n.due)
		if c := e.conns[n.conn]; c != nil {
			c.hear(n)
		} else {
			e.stray[n.conn] = n
		}
	}
}

// probe stands in for the transport's keep-alives.
func (e *Edge) probe() {
	if e.closed.Load() {
		return
	}
	now := e.clock.now()
	for _, c := range e.open() {
		c.probe(now)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	maps.DeleteFunc(e.stray, func(_ uint64, n notice) bool { return now-n.due > tcpSilence })
	time.AfterFunc(probeEvery, e.probe)
}

func (e *Edge) open() []*conn {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.Collect(maps.Values(e.conns))
}

func (e *Edge) forget(c *conn) {
	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.conns, c.id)
}
