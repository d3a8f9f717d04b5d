package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/kestrel-commons/kestrel/internal/network/governor"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A batch of weights takes seconds to cross a thin uplink, and the node's own requests to that peer must not wait for it. So short
// messages can be interjected between two frames of a lanedConn. They are no part of its stream. See journal/interjections.md.

// interjectionsSince is the first version of the protocol that reads interjections.
const interjectionsSince = 15

// Interject sends a short message ahead of the rest of a write that is in progress, and before any later one. It does not block.
// It reports false if the stream cannot do that just now.
func (p *Stream) Interject(m wire.Message) bool {
	f, _ := p.Conn.(*flow)
	if f == nil || f.laned == nil || p.unpaced.version < interjectionsSince {
		return false
	}
	message := wire.Append(nil, m)
	return f.passControl(len(message)) && f.laned.interject(message)
}

// OnInterjection has Read pass on each message that the peer has interjected. An error ends that Read.
// Without a handler they are dropped. It must be called before the first Read.
func (p *Stream) OnInterjection(handle func(wire.Message) error) {
	if f, _ := p.Conn.(*flow); f != nil && f.laned != nil {
		f.laned.interjected = func(m wire.Message) error {
			if p.closed.Load() {
				return nil // It is linger that reads.
			}
			return handle(m)
		}
	}
}

func (c *lanedConn) interject(message []byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.interjections)+len(message) > governor.ControlBytes {
		return false
	}
	if c.interjections == nil {
		go c.sendMarks()
	}
	c.interjections = append(c.interjections, message...)
	return true
}

func (c *lanedConn) writeInterjections() {
	c.mu.Lock()
	messages := c.interjections
	c.interjections = nil
	c.mu.Unlock()
	if messages != nil {
		c.writeFrame(markInterjection, append(binary.BigEndian.AppendUint16(nil, uint16(len(messages))), messages...))
	}
}

// readInterjection reads what follows markInterjection. Like any read it may time out anywhere, and be resumed.
func (c *lanedConn) readInterjection() error {
	if err := c.fillInterjection(frameHeaderBytes); err != nil {
		return err
	}
	length := int(binary.BigEndian.Uint16(c.arriving))
	if length > governor.ControlBytes {
		return fmt.Errorf("%w: it interjected %d bytes at once", wire.ErrMalformed, length)
	}
	if err := c.fillInterjection(frameHeaderBytes + length); err != nil {
		return err
	}
	r := wire.NewReaderSize(bytes.NewReader(c.arriving[frameHeaderBytes:]), length)
	r.Weights = wire.RefuseWeights
	c.arriving = nil
	c.headLen = 0
	for {
		m, err := r.Read()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil && c.interjected != nil {
			err = c.interjected(m)
		}
		if err != nil {
			return err
		}
	}
}

func (c *lanedConn) fillInterjection(length int) error {
	more := make([]byte, max(0, length-len(c.arriving)))
	n, err := io.ReadFull(c.carrier(c.in), more)
	c.arriving = append(c.arriving, more[:n]...)
	return err
}
