package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// QUIC costs several times the CPU of TCP, since each packet is handled outside the kernel. So a QUIC connection that carries
// weights may be given a lane: a TCP connection between the same two peers. Each direction of the stream moves to the lane and
// back by itself, between any two writes, and its users see one stream throughout. lanechoice.go decides when.
//
// On either carrier the stream is cut into frames. Each begins with two bytes, which hold its length or one of the marks below.
const (
	// markMove says that this direction goes on over the other carrier.
	markMove = 0
	// markReady says that its sender has the lane, and so can follow a markMove.
	markReady = math.MaxUint16

	maxLanedFrameBytes = markReady - 1
)

// A lanedConn is a QUIC stream that can move to a lane. One goroutine may read while others write.
type lanedConn struct {
	net.Conn
	lane atomic.Pointer[Stream]
	// peerReady means that the peer has sent markReady.
	peerReady atomic.Bool
	// prefersLane says which carrier the next write takes. It may be set only once isReady.
	prefersLane atomic.Bool
	// laneReadBytes counts what has been read from the lane.
	laneReadBytes atomic.Int64

	// head and headLen hold a partly read frame header, because a read may time out anywhere and be resumed.
	// Only the reader uses them, and the next two fields.
	head    [frameHeaderBytes]byte
	headLen int
	// left is how many bytes of the current frame have yet to be read.
	left      int
	readsLane bool

	// writing is locked while a frame is written, and guards the next three fields.
	writing    sync.Mutex
	writesLane bool
	saidReady  bool
	// writeErr is the error of the first write that failed, which may have left half a frame.
	writeErr error

	// mu guards the deadlines, which are kept for a lane that comes later.
	mu                          sync.Mutex
	readDeadline, writeDeadline time.Time
}

// attach gives the connection its lane, and reports false if it has one already. The caller must then call sendMarks.
func (c *lanedConn) attach(lane *Stream) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	// If the lane is broken already, its first read or write says so.
	_ = errors.Join(lane.SetReadDeadline(c.readDeadline), lane.SetWriteDeadline(c.writeDeadline))
	return c.lane.CompareAndSwap(nil, lane)
}

// isReady reports whether both ends have the lane.
func (c *lanedConn) isReady() bool { return c.peerReady.Load() && c.lane.Load() != nil }

func (c *lanedConn) carrier(lane bool) net.Conn {
	if lane {
		return c.lane.Load()
	}
	return c.Conn
}

func (c *lanedConn) Read(b []byte) (int, error) {
	for c.left == 0 {
		if err := c.readHeader(); err != nil {
			return 0, err
		}
	}
	n, err := c.carrier(c.readsLane).Read(b[:min(len(b), c.left)])
	c.left -= n
	if c.readsLane {
		c.laneReadBytes.Add(int64(n))
	}
	return n, err
}

func (c *lanedConn) readHeader() error {
	n, err := io.ReadFull(c.carrier(c.readsLane), c.head[c.headLen:])
	c.headLen += n
	if err != nil {
		return err
	}
	c.headLen = 0
	switch header := binary.BigEndian.Uint16(c.head[:]); header {
	case markReady:
		c.peerReady.Store(true)
	case markMove:
		if c.lane.Load() == nil {
			return fmt.Errorf("%w: it moved a stream to a lane that does not exist", wire.ErrMalformed)
		}
		c.readsLane = !c.readsLane
	default:
		c.left = int(header)
	}
	return nil
}

func (c *lanedConn) Write(b []byte) (written int, _ error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.writeMarks()
	for written < len(b) && c.writeErr == nil {
		length := min(len(b)-written, maxLanedFrameBytes)
		c.writeFrame(length, b[written:written+length])
		if c.writeErr == nil {
			written += length
		}
	}
	return written, c.writeErr
}

// sendMarks writes the marks that are due, without waiting for the next Write. That reports any failure.
func (c *lanedConn) sendMarks() {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.writeMarks()
}

func (c *lanedConn) writeMarks() {
	if !c.saidReady && c.lane.Load() != nil {
		c.saidReady = true
		c.writeFrame(markReady, nil)
	}
	if c.writesLane != c.prefersLane.Load() {
		c.writeFrame(markMove, nil)
		c.writesLane = !c.writesLane
	}
}

func (c *lanedConn) writeFrame(header int, body []byte) {
	if c.writeErr == nil {
		c.writeErr = writeFrame(c.carrier(c.writesLane), header, body)
	}
}

// finishLane half-closes the lane, if there is one, since the peer may be reading from that.
func (c *lanedConn) finishLane() {
	if lane := c.lane.Load(); lane != nil {
		// If that fails the lane is broken, which ends the peer's read just as well.
		_ = lane.finish()
	}
}

func (c *lanedConn) SetReadDeadline(t time.Time) error {
	return c.setDeadline(&c.readDeadline, net.Conn.SetReadDeadline, t)
}

func (c *lanedConn) SetWriteDeadline(t time.Time) error {
	return c.setDeadline(&c.writeDeadline, net.Conn.SetWriteDeadline, t)
}

func (c *lanedConn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

func (c *lanedConn) setDeadline(kept *time.Time, set func(net.Conn, time.Time) error, t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	*kept = t
	if lane := c.lane.Load(); lane != nil {
		// A broken lane does no harm while the stream keeps to QUIC.
		_ = set(lane, t)
	}
	return set(c.Conn, t)
}
