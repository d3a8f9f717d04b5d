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
// weights may be given lanes: TCP connections between the same two peers. Each direction of the stream moves to the lanes and
// back by itself, between any two writes, and its users see one stream throughout. lanechoice.go decides when.
//
// On every carrier the stream is cut into frames. Each begins with two bytes, which hold its length or one of the marks below.
const (
	// maxLanes is how many lanes a connection can have. The system's buffers limit each, so a long path needs several.
	maxLanes = 16

	// markInterjection is followed by two bytes of length, and that many of messages (interject.go).
	markInterjection = 0
	// markMove+n says that this direction goes on over the first n lanes, beginning with the first, or over QUIC if n is zero.
	markMove = markReady - maxLanes - 1
	// markReady+n says that its sender has the first n lanes, and so can follow a move to them.
	markReady = math.MaxUint16 - maxLanes

	maxLanedFrameBytes = markMove - 1
	// stripeBytes is how much a lane carries before the stream goes on over the next, at the end of a frame.
	stripeBytes = 32 << 10
)

// A striper says which carrier the next frame of one direction takes. The writer and the reader each have one, and they keep in step.
type striper struct {
	// lanes is how many lanes are in use, or zero for QUIC.
	lanes int
	// current is the lane whose turn it is, and bytes is what that has carried in this turn.
	current, bytes int
}

func (s *striper) count(frameBytes int) {
	s.bytes += frameBytes
	if s.lanes > 0 && s.bytes >= stripeBytes {
		s.current = (s.current + 1) % s.lanes
		s.bytes = 0
	}
}

// A lanedConn is a QUIC stream that can move to lanes. One goroutine may read while others write.
type lanedConn struct {
	net.Conn
	lanes [maxLanes]atomic.Pointer[Stream]
	// attached is how many lanes there are before the first gap, and peerAttached is the same at the peer.
	attached, peerAttached atomic.Int32
	// preferredLanes says how many lanes the next write takes. It must not exceed ready.
	preferredLanes atomic.Int32
	// laneReadBytes counts what has been read from the lanes.
	laneReadBytes atomic.Int64

	// head and headLen hold a partly read frame header, because a read may time out anywhere and be resumed.
	// Only the reader uses them, and the other fields before writing.
	head    [frameHeaderBytes]byte
	headLen int
	// frameBytes is the length of the current frame, and left is how much of it has yet to be read.
	frameBytes, left int
	in               striper
	// arriving holds a partly read interjection, and interjected takes each of its messages.
	arriving    []byte
	interjected func(wire.Message) error

	// writing is locked while a frame is written, and guards the next three fields.
	writing   sync.Mutex
	out       striper
	saidReady int
	// writeErr is the error of the first write that failed, which may have left half a frame.
	writeErr error

	// mu guards the deadlines, which are kept for lanes that come later, and the interjections that have yet to be written.
	mu                          sync.Mutex
	interjections               []byte
	readDeadline, writeDeadline time.Time
}

// attach gives the connection a lane, and reports false if it has one of that number already. The caller must then call sendMarks.
func (c *lanedConn) attach(number int, lane *Stream) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	// If the lane is broken already, its first read or write says so.
	_ = errors.Join(lane.SetReadDeadline(c.readDeadline), lane.SetWriteDeadline(c.writeDeadline))
	if number >= maxLanes || !c.lanes[number].CompareAndSwap(nil, lane) {
		return false
	}
	for next := c.attached.Load(); next < maxLanes && c.lanes[next].Load() != nil; {
		next = c.attached.Add(1)
	}
	return true
}

// ready returns how many lanes both ends have.
func (c *lanedConn) ready() int { return int(min(c.attached.Load(), c.peerAttached.Load())) }

// eachLane yields the lanes that this end has.
func (c *lanedConn) eachLane(yield func(*Stream) bool) {
	for i := range c.lanes {
		if lane := c.lanes[i].Load(); lane != nil && !yield(lane) {
			return
		}
	}
}

func (c *lanedConn) carrier(s striper) net.Conn {
	if s.lanes > 0 {
		return c.lanes[s.current].Load()
	}
	return c.Conn
}

func (c *lanedConn) Read(b []byte) (int, error) {
	for c.left == 0 {
		if err := c.readHeader(); err != nil {
			return 0, err
		}
	}
	n, err := c.carrier(c.in).Read(b[:min(len(b), c.left)])
	if c.in.lanes > 0 {
		c.laneReadBytes.Add(int64(n))
	}
	if c.left -= n; c.left == 0 {
		c.in.count(c.frameBytes)
	}
	return n, err
}

func (c *lanedConn) readHeader() error {
	n, err := io.ReadFull(c.carrier(c.in), c.head[c.headLen:])
	c.headLen += n
	if err != nil {
		return err
	}
	header := int32(binary.BigEndian.Uint16(c.head[:]))
	if header == markInterjection {
		return c.readInterjection()
	}
	c.headLen = 0
	switch {
	case header >= markReady:
		c.peerAttached.Store(max(c.peerAttached.Load(), header-markReady))
	case header > markMove+c.attached.Load():
		return fmt.Errorf("%w: it moved a stream to a lane that does not exist", wire.ErrMalformed)
	case header >= markMove:
		c.in = striper{lanes: int(header - markMove)}
	default:
		c.frameBytes = int(header)
		c.left = c.frameBytes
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
		c.out.count(length)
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
	if attached := int(c.attached.Load()); attached > c.saidReady {
		c.saidReady = attached
		c.writeFrame(markReady+attached, nil)
	}
	if lanes := int(c.preferredLanes.Load()); lanes != c.out.lanes {
		c.writeFrame(markMove+lanes, nil)
		c.out = striper{lanes: lanes}
	}
	c.writeInterjections()
}

func (c *lanedConn) writeFrame(header int, body []byte) {
	if c.writeErr == nil {
		c.writeErr = writeFrame(c.carrier(c.out), header, body)
	}
}

// finishLanes half-closes the lanes, since the peer may be reading from any of them.
func (c *lanedConn) finishLanes() {
	for lane := range c.eachLane {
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
	for lane := range c.eachLane {
		// A broken lane does no harm while the stream keeps to QUIC.
		_ = set(lane, t)
	}
	return set(c.Conn, t)
}
