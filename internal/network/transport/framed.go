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

// A framedConn carries probes among a stream's own bytes, where UDP cannot take them.
// Each frame begins with its length. A length of zero is followed by a probe.
type framedConn struct {
	net.Conn
	heard func(governor.Probe)

	// These are the reader's. A read may time out anywhere, and is then resumed.
	head    [frameHeaderBytes + governor.ProbeBytes]byte
	headLen int
	left    int // of the present frame

	writing sync.Mutex // held for a whole frame

	mu       sync.Mutex
	waiting  [2]*governor.Probe // the latest probe and the latest reply that are yet to be written
	sending  bool               // a goroutine is seeing to those
	probing  bool               // it has put its own deadline in place of the caller's
	deadline time.Time          // the caller's, for writes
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
		c.headLen, c.left = 0, length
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
		if err := c.writeFrame(length, b[written:written+length]); err != nil {
			return written, err
		}
		written += length
	}
	return written, nil
}

func (c *framedConn) writeFrame(length int, body []byte) error {
	frame := binary.BigEndian.AppendUint16(make([]byte, 0, frameHeaderBytes+len(body)), uint16(length))
	_, err := c.Conn.Write(append(frame, body...))
	return err
}

// sendProbe does not block. A probe that is still waiting is replaced.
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
	c.waiting, c.sending, c.probing = [2]*governor.Probe{}, false, true
	c.mu.Unlock()

	// The caller's deadline may have passed long ago, and TLS does not survive a timeout.
	_ = c.Conn.SetWriteDeadline(time.Now().Add(probeWriteTimeout))
	for _, m := range waiting {
		if m != nil {
			body := m.Encode()
			_ = c.writeFrame(0, body[:]) // the caller's next write fails too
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
