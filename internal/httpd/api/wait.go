package api

import (
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/node"
)

// A first chat can wait an hour for weights, and clients give up on a silent server: Node's after 300 s.
const (
	// KeepAliveInterval is the longest silence once an answer has begun.
	KeepAliveInterval = 10 * time.Second
	// StatusHold is how long an answer that is not streamed stays silent, so that a failure can still have
	// its status. It outlasts the usual wait for a slice that nobody has.
	StatusHold = 90 * time.Second
)

// Stream words a reply as it comes. Its methods are called one at a time.
type Stream interface {
	// Begin comes first, just before there is something to send.
	Begin()
	Piece(engine.Piece)
	// Idle sends something that clients pass over.
	Idle()
	// End or Fail comes last.
	End(Reply)
	Fail(*Failure)
}

// Stream computes a reply and passes it to s. It returns an error only if s has not begun.
func (c *Conn) Stream(backend Backend, t Turn, s Stream) error {
	begin := sync.OnceFunc(s.Begin)
	reply, err := c.chat(backend, t, func(p engine.Piece) { begin(); s.Piece(p) }, func() { begin(); s.Idle() })
	switch {
	case err == nil:
		begin()
		s.End(reply)
	case c.started:
		s.Fail(failureOf(err))
	default:
		return err
	}
	return nil
}

// Answer computes a reply and sends whatever word makes of it.
func (c *Conn) Answer(backend Backend, t Turn, word func(Reply) Object) error {
	reply, err := c.chat(backend, t, func(engine.Piece) {}, c.Padding())
	if err == nil {
		c.JSON(word(reply))
	}
	return err
}

// Padding returns a function that keeps a client waiting for JSON, to be called regularly.
// After StatusHold it sends white space, with which JSON may begin.
func (c *Conn) Padding() func() {
	began := time.Now()
	return func() {
		if time.Since(began) >= StatusHold {
			c.write("application/json", " ")
		}
	}
}

// chat computes a reply, and calls idle after each KeepAliveInterval in which piece has sent nothing.
func (c *Conn) chat(backend Backend, t Turn, piece func(engine.Piece), idle func()) (Reply, error) {
	req, err := t.request()
	if err != nil {
		return Reply{}, err
	}
	chatter, err := backend.Chatter()
	if err != nil {
		return Reply{}, err
	}
	var result engine.Result
	pieces, done := make(chan engine.Piece), make(chan error)
	versions := make(chan node.Version)
	ctx := node.WithVersionReport(c.Context(), func(version node.Version) { versions <- version })
	go func() {
		var err error
		result, err = chatter.Chat(ctx, t.Model, req, func(p engine.Piece) error {
			pieces <- p
			return c.Context().Err()
		})
		done <- err
	}()

	reply, began := Reply{Message: engine.Message{Role: "assistant"}}, time.Now()
	c.wroteAt = began
	for {
		select {
		case version := <-versions:
			c.setVersion(version)
		case p := <-pieces:
			if reply.PromptTime == 0 {
				reply.PromptTime = time.Since(began)
			}
			if p.Call != nil {
				if t.OneCall && len(reply.Calls) > 0 {
					continue
				}
				p.Call = &engine.Call{ID: NewID("call_"), Name: p.Call.Name, Arguments: p.Call.Arguments}
			}
			reply.Append(p)
			piece(p)
		case <-time.After(KeepAliveInterval - time.Since(c.wroteAt)):
			c.wroteAt = time.Now()
			idle()
		case err := <-done:
			reply.Result, reply.ReplyTime = result, time.Since(began)-reply.PromptTime
			return reply, err
		}
	}
}
