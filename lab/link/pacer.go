//go:build linux

package link

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
	"github.com/kestrel-commons/kestrel/lab/calibration"
)

// A Pacer makes tiny weights take as long as real ones would on one node's link. It implements [network.Edge].
//
// It needs no arbiter, and so serves a swarm on many machines. The price is that each direction is served in the order
// of arrival, and that a full downlink does not hold its senders back. Delays and NAT are left to the network beneath.
type Pacer struct {
	up, down direction
	// OnLookup, if set, is told how long each answer with sources took to come from a tracker.
	OnLookup func(took time.Duration)

	dials atomic.Int64
}

// NewPacer returns the Pacer of a link on which each byte of weights stands for scale bytes.
func NewPacer(downMbit, upMbit, scale float64) *Pacer {
	p := new(Pacer)
	p.down.bytesPerS = downMbit * 1e6 / 8 * calibration.UsableShare / scale
	p.up.bytesPerS = upMbit * 1e6 / 8 * calibration.UsableShare / scale
	return p
}

// Rates returns the link's true rates, which the real governor would take a second or two to find.
func (p *Pacer) Rates() network.Rates {
	upload := int64(p.up.bytesPerS)
	download := int64(p.down.bytesPerS)
	return network.Rates{UpBytesPerS: upload, DownBytesPerS: download, UpCapacityBytesPerS: upload, DownCapacityBytesPerS: download}
}

// Dials returns how many connections the node has tried to make.
func (p *Pacer) Dials() int64 { return p.dials.Load() }

// Connect implements [network.Edge]. It only counts.
func (p *Pacer) Connect(context.Context, network.Attempt) error {
	p.dials.Add(1)
	return nil
}

// Observe implements [network.Edge].
func (*Pacer) Observe(_ wire.PeerID, addr netip.AddrPort) netip.AddrPort { return addr }

// Wrap implements [network.Edge].
func (p *Pacer) Wrap(c network.Conn, info network.Info) network.Conn {
	switch {
	case info.Protocol == network.Exchange:
		return &pacedConn{Conn: c, pacer: p, closed: make(chan struct{})}
	case info.Protocol == network.Tracker && p.OnLookup != nil:
		return &timedSession{Conn: c, onLookup: p.OnLookup}
	}
	return c
}

// direction is one direction of a link.
type direction struct {
	bytesPerS float64

	mu sync.Mutex
	// free is when the link will have carried all that it has been given.
	free time.Time
}

func (d *direction) timeFor(weightBytes int) time.Duration {
	return time.Duration(float64(weightBytes) / d.bytesPerS * float64(time.Second))
}

// carry returns when weights will have crossed the link, if it begins on them no sooner than earliest.
func (d *direction) carry(weightBytes int, earliest time.Time) time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.free.Before(earliest) {
		d.free = earliest
	}
	d.free = d.free.Add(d.timeFor(weightBytes))
	return d.free
}

// pacedConn holds what is written until the uplink has carried it, and what is read until the downlink has.
type pacedConn struct {
	network.Conn
	pacer          *Pacer
	sent, received headerScanner
	closed         chan struct{}
	closing        sync.Once

	mu sync.Mutex
	// queue holds the writes that have yet to be passed on. While it has any, a timer or a goroutine is serving it.
	queue []heldWrite
	err   error
}

type heldWrite struct {
	frames []byte
	due    time.Time
}

func (c *pacedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if weights := c.received.weights(p[:n]); weights > 0 {
		// The bytes were crossing the downlink while they left the sender, so an idle one adds nothing.
		downlink := &c.pacer.down
		err = cmp.Or(err, c.sleepUntil(downlink.carry(weights, time.Now().Add(-downlink.timeFor(weights)))))
	}
	return n, err
}

func (c *pacedConn) Write(p []byte) (int, error) {
	weights := c.sent.weights(p)
	var due time.Time
	if weights > 0 {
		due = c.pacer.up.carry(weights, time.Now())
	}
	c.mu.Lock()
	if err := c.err; err != nil {
		c.mu.Unlock()
		return 0, err
	}
	if weights == 0 && len(c.queue) == 0 {
		c.mu.Unlock()
		return c.Conn.Write(p)
	}
	c.queue = append(c.queue, heldWrite{slices.Clone(p), due})
	if len(c.queue) == 1 {
		time.AfterFunc(time.Until(due), c.flush)
	}
	c.mu.Unlock()
	return len(p), c.sleepUntil(due.Add(-queueLimit))
}

// flush passes on the writes that are due.
func (c *pacedConn) flush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.queue) > 0 && c.err == nil {
		first := c.queue[0]
		if wait := time.Until(first.due); wait > 0 {
			time.AfterFunc(wait, c.flush)
			return
		}
		c.mu.Unlock()
		_, err := c.Conn.Write(first.frames)
		c.mu.Lock()
		c.err = err
		c.queue = slices.Delete(c.queue, 0, 1)
	}
}

func (c *pacedConn) sleepUntil(due time.Time) error {
	wait := time.Until(due)
	if wait <= 0 {
		return nil
	}
	select {
	case <-time.After(wait):
		return nil
	case <-c.closed:
		return net.ErrClosed
	}
}

// Close closes the connection. What the uplink has not carried yet is lost.
func (c *pacedConn) Close() error {
	c.closing.Do(func() { close(c.closed) })
	return c.Conn.Close()
}

// timedSession times a tracker's answers, which come in the order of the questions.
type timedSession struct {
	network.Conn
	onLookup       func(time.Duration)
	sent, received headerScanner

	mu    sync.Mutex
	asked []time.Time
}

func (s *timedSession) Write(p []byte) (int, error) {
	s.mu.Lock()
	s.sent.scan(p, func(h wire.Header) {
		if h.Kind == wire.KindLookup || h.Kind == wire.KindFindNeighbours {
			s.asked = append(s.asked, time.Now())
		}
	})
	s.mu.Unlock()
	return s.Conn.Write(p)
}

func (s *timedSession) Read(p []byte) (int, error) {
	n, err := s.Conn.Read(p)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.received.scan(p[:n], func(h wire.Header) {
		if h.Kind == wire.KindSources && len(s.asked) > 0 {
			s.onLookup(time.Since(s.asked[0]))
			s.asked = s.asked[1:]
		}
	})
	return n, err
}

// A headerScanner finds the headers in a stream of frames that comes in any pieces.
type headerScanner struct {
	source bytes.Reader
	// head holds the start of a header that is not whole yet, and left is how much of the last frame is still to come.
	head []byte
	left int
}

func (s *headerScanner) scan(p []byte, found func(wire.Header)) {
	for {
		skipped := min(s.left, len(p))
		s.left -= skipped
		p = p[skipped:]
		if len(p) == 0 {
			return
		}
		s.head = append(s.head, p[0])
		p = p[1:]
		s.source.Reset(s.head)
		if h, err := wire.ReadHeader(&s.source); !errors.Is(err, io.ErrUnexpectedEOF) {
			s.head = s.head[:0]
			s.left = h.FieldBytes + h.WeightBytes
			found(h)
		}
	}
}

// weights returns the bytes of weights of the frames that begin in p.
func (s *headerScanner) weights(p []byte) (weightBytes int) {
	s.scan(p, func(h wire.Header) { weightBytes += h.WeightBytes })
	return weightBytes
}
