package trackertest

import (
	"bytes"
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Silence makes all that the node sends vanish until its next Start, as if its
// cable had been pulled. Its connections stay open.
func (n *Node) Silence() { n.edge.silent.Store(true) }

// Ordered returns the slices that trackers have told the node to fetch since its
// last Start, whatever it did about them. It reads them off the wire.
func (n *Node) Ordered() (refs []manifest.Ref) {
	n.edge.mu.Lock()
	defer n.edge.mu.Unlock()
	for _, heard := range n.edge.heard {
		r := wire.NewReader(bytes.NewReader(heard.Bytes()))
		for m, err := r.Read(); err == nil; m, err = r.Read() {
			if orders, ok := m.(*wire.Orders); ok {
				for _, a := range orders.Fetch {
					refs = append(refs, a.Ref)
				}
			}
		}
	}
	return refs
}

// ProofBytes returns what the node has sent and received on streams of the proof
// protocol since its last Start, and how many there were.
func (n *Node) ProofBytes() (bytes, streams int64) {
	return n.edge.proofBytes.Load(), n.edge.proofStreams.Load()
}

// edge is the network.Edge of every node.
type edge struct {
	cutFrom wire.PeerID
	silent  atomic.Bool

	proofBytes, proofStreams atomic.Int64

	mu sync.Mutex
	// heard holds all the bytes that the node has read from each of its sessions with a tracker.
	heard []*bytes.Buffer
}

func (e *edge) Connect(ctx context.Context, a network.Attempt) error {
	if e.silent.Load() || a.Remote == e.cutFrom {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (*edge) Observe(_ wire.PeerID, addr netip.AddrPort) netip.AddrPort { return addr }

func (e *edge) Wrap(c network.Conn, info network.Info) network.Conn {
	c = mutableConn{c, e}
	if info.Protocol == network.Proof {
		e.proofStreams.Add(1)
		return countedConn{c, &e.proofBytes}
	}
	if info.Protocol != network.Tracker || !info.Caller {
		return c
	}
	tapped := tappedConn{c, e, new(bytes.Buffer)}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.heard = append(e.heard, tapped.heard)
	return tapped
}

type tappedConn struct {
	network.Conn
	edge  *edge
	heard *bytes.Buffer
}

func (c tappedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.edge.mu.Lock()
	defer c.edge.mu.Unlock()
	c.heard.Write(p[:n])
	return n, err
}

type countedConn struct {
	network.Conn
	bytes *atomic.Int64
}

func (c countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.bytes.Add(int64(n))
	return n, err
}

func (c countedConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.bytes.Add(int64(n))
	return n, err
}

type mutableConn struct {
	network.Conn
	edge *edge
}

func (c mutableConn) Write(p []byte) (int, error) {
	if c.edge.silent.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c mutableConn) Close() error {
	if c.edge.silent.Load() {
		// Interrupt reads and writes without closing, because the other end must not notice.
		return c.SetDeadline(time.Now())
	}
	return c.Conn.Close()
}
