package liar

import (
	"bytes"
	"errors"
	"io"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// misbehaviour is one way to misbehave, on one connection. Its methods are called one
// at a time, and may change the message.
type misbehaviour interface {
	// hear sees each message before the node does, and may answer it behind the node's back.
	hear(wire.Message) (answers []wire.Message)
	// say returns what is sent in place of a message of the node's, or nil for nothing.
	say(wire.Message) wire.Message
}

// conn passes a connection's messages through a misbehaviour.
type conn struct {
	network.Conn
	misbehaviour misbehaviour
	frames       *wire.Reader
	unread       bytes.Buffer

	mu sync.Mutex
	// mute means that the node has yet to send its greeting, before which nothing else may be sent.
	mute bool
	// backlog holds whole frames, or the rest of one, that must be sent before any other.
	backlog []byte
	// flushing means that a goroutine has been started to send the backlog.
	flushing bool

	// writing is held from when bytes are taken from the backlog until they have been sent.
	writing sync.Mutex
}

func newConn(inner network.Conn, p network.Protocol) *conn {
	return &conn{Conn: inner, frames: wire.NewReader(inner), mute: p == network.Exchange}
}

func (c *conn) Read(p []byte) (int, error) {
	if c.unread.Len() == 0 {
		m, err := c.frames.Read()
		if err != nil {
			return 0, err
		}
		c.hear(m)
		c.unread.Write(wire.Append(c.unread.AvailableBuffer(), m))
	}
	return c.unread.Read(p)
}

// Interject declines, so that all that the node says goes through Write.
func (*conn) Interject(wire.Message) bool { return false }

func (c *conn) OnInterjection(handle func(wire.Message) error) {
	c.Conn.OnInterjection(func(m wire.Message) error {
		c.hear(m)
		return handle(m)
	})
}

// hear sends the misbehaviour's answers from another goroutine, so that a slow uplink
// does not hold up the node's reading.
func (c *conn) hear(m wire.Message) {
	c.mu.Lock()
	defer c.mu.Unlock()
	answers := c.misbehaviour.hear(m)
	for _, answer := range answers {
		c.backlog = wire.Append(c.backlog, answer)
	}
	if len(answers) > 0 && !c.mute && !c.flushing {
		c.flushing = true
		go c.Write(nil) //nolint:errcheck // the node's own next call fails too
	}
}

func (c *conn) Write(p []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	out, err := c.rewrite(p)
	if err == nil && len(out) > 0 {
		_, err = c.Conn.Write(out)
	}
	if err != nil {
		return 0, err
	}
	return len(p), nil
}

// rewrite returns what the misbehaviour makes of the node's frames, with the backlog.
func (c *conn) rewrite(frames []byte) ([]byte, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var said []byte
	for r := wire.NewReader(bytes.NewReader(frames)); ; {
		m, err := r.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		m = c.misbehaviour.say(m)
		if m != nil {
			said = wire.Append(said, m)
		}
	}
	first := c.backlog
	second := said
	if c.mute {
		first, second = second, first
	}
	c.backlog = nil
	c.mute = false
	c.flushing = false
	return append(first, second...), nil
}
