package transport

import (
	"encoding/binary"
	"io"
	"math"
	"net"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/governor"
)

const (
	frameHeaderBytes = 2

	// probeWriteTimeout ends a connection whose peer has long stopped reading.
	probeWriteTimeout = time.Minute
)

// A framedConn mixes the governor's probes into a TCP stream, for peers that cannot be sent them over UDP.
// Each frame begins with its length, and a length of zero is followed by a probe.
type framedConn struct {
	net.Conn
	heard func(governor.Probe)

	// head and headLen hold a partly read frame header, because a read may time out
	// anywhere and be resumed. Only the reader uses them.
	head    [frameHeaderBytes + governor.ProbeBytes]byte
	headLen int
	// left is how many bytes of the current frame have yet to be read.
	left int

	// writing is locked while a frame is written, so that frames are not interleaved.
	writing sync.Mutex

	mu sync.Mutex
	// waiting holds the latest probe, and the latest reply, that have yet to be written.
	waiting [2]*governor.Probe
	// sending means that a goroutine has been started to write the waiting probes.
	sending bool
	// probing means that a probe is being written, with its own deadline in place of the caller's.
	probing bool
	// deadline is the write deadline that the caller has set.
	deadline time.Time
}

func (c *framedConn) Read(b []byte) (int, error) {
	for c.left == 0 {
		if err := c.fillHead(frameHeaderBytes); err != nil {
			return 0, err
		}
		length := int(binary.BigEndian.Uint16(c.head[:]))
		if length == 0 {
			if err := c.fillHead(len(c.head)); err != nil {
				return 0, err
			}
			c.heard(governor.DecodeProbe([governor.ProbeBytes]byte(c.head[frameHeaderBytes:])))
		}
		c.headLen = 0
		c.left = length
	}
	n, err := c.Conn.Read(b[:min(len(b), c.left)])
	c.left -= n
	return n, err
}

func (c *framedConn) fillHead(length int) error {
	n, err := io.ReadFull(c.Conn, c.head[c.headLen:max(length, c.headLen)])
	c.headLen += n
	return err
}

func (c *framedConn) Write(b []byte) (written int, err error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	for written < len(b) {
		length := min(len(b)-written, math.MaxUint16)
		if err := writeFrame(c.Conn, length, b[written:written+length]); err != nil {
			return written, err
		}
		written += length
	}
	return written, nil
}

// writeFrame writes a frame's header and body in one call, so that they can share a packet.
func writeFrame(w io.Writer, header int, body []byte) error {
	var frame []byte
	// A peer that stalls a short write must not hold a whole scratch.
	switch {
	case len(body) > tlsRecordBytes:
		buf := scratchPool.Get().(*scratch)
		defer scratchPool.Put(buf)
		frame = buf[:0]
	case len(body) > quicPacketBytes:
		buf := burstPool.Get().(*burstScratch)
		defer burstPool.Put(buf)
		frame = buf[:0]
	default:
		frame = make([]byte, 0, frameHeaderBytes+len(body))
	}
	_, err := w.Write(append(binary.BigEndian.AppendUint16(frame, uint16(header)), body...))
	return err
}

// sendProbe queues a probe without blocking, replacing any that is still waiting.
func (c *framedConn) sendProbe(m governor.Probe) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if m.Reply {
		c.waiting[1] = &m
	} else {
		c.waiting[0] = &m
	}
	if !c.sending {
		c.sending = true
		go c.writeProbes()
	}
}

func (c *framedConn) writeProbes() {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.mu.Lock()
	waiting := c.waiting
	c.waiting = [2]*governor.Probe{}
	c.sending = false
	c.probing = true
	c.mu.Unlock()

	// Give the probe a write deadline of its own. The caller's may have passed long ago, and a TLS
	// connection does not survive a timeout.
	_ = c.Conn.SetWriteDeadline(time.Now().Add(probeWriteTimeout))
	for _, m := range waiting {
		if m != nil {
			body := m.Encode()
			// If this write fails, the caller's next write fails too and reports the error.
			_ = writeFrame(c.Conn, 0, body[:])
		}
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	c.probing = false
	_ = c.Conn.SetWriteDeadline(c.deadline)
}

func (c *framedConn) SetWriteDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.deadline = t
	if c.probing {
		return nil
	}
	return c.Conn.SetWriteDeadline(t)
}

func (c *framedConn) SetDeadline(t time.Time) error {
	if err := c.SetWriteDeadline(t); err != nil {
		return err
	}
	return c.SetReadDeadline(t)
}
