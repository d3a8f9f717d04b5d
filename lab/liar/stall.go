package liar

import (
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	trickleEvery = time.Second
	// fillerBytes is the size of a padding frame, which takes a minute to send at a byte a second.
	fillerBytes = 60

	// ownQuiet is how long after asking for chunks itself a staller holds its trickle.
	ownQuiet = 5 * time.Second
)

// staller accepts every request, and then sends a byte a second.
//
// The bytes are those of a frame that says nothing, not of the chunks. A frame
// that has begun must be finished before the staller's own requests can follow
// it, and finishing a chunk would be uploading. To the one who waits it is all
// the same: the connection is alive, and no chunk ever comes.
type staller struct {
	conn      *conn
	trickling bool
	// asked is when the node last sent a request of its own.
	asked time.Time
}

func (s *staller) hear(m wire.Message) []wire.Message {
	if len(takeAsks(m)) > 0 {
		s.begin()
	}
	return nil
}

func (s *staller) say(m wire.Message) wire.Message {
	switch m.(type) {
	case *wire.Request:
		s.asked = time.Now()
	case *wire.Hashes, *wire.Chunks: // The node is answering an audit.
		s.begin()
		return nil
	}
	return m
}

// begin starts the trickle, which ends with the connection.
func (s *staller) begin() {
	if s.trickling {
		return
	}
	s.trickling = true
	go func() {
		for range time.Tick(trickleEvery) {
			if s.sendByte() != nil {
				return
			}
		}
	}()
}

func (s *staller) sendByte() error {
	c := s.conn
	c.writing.Lock()
	defer c.writing.Unlock()
	var drop []byte
	c.mu.Lock()
	if !c.mute && time.Since(s.asked) >= ownQuiet {
		if len(c.backlog) == 0 {
			c.backlog = filler()
		}
		drop = c.backlog[:1]
		c.backlog = c.backlog[1:]
	}
	c.mu.Unlock()
	_, err := c.Conn.Write(drop)
	return err
}

// filler returns a Wish of no slices, padded with fields that readers skip.
func filler() []byte {
	return append([]byte{byte(wire.KindWish), fillerBytes, 0}, make([]byte, fillerBytes)...)
}
