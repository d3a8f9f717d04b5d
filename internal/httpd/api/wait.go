package api

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
)

// These constants time the keep-alives of the chat APIs. A first chat can wait an hour for weights, but clients give up on a
// silent server. Node.js, for example, does so after five minutes.
const (
	// KeepAliveInterval is the longest time for which the server sends nothing, once a response has begun.
	KeepAliveInterval = 10 * time.Second
	// StatusHold is how long a response that is not streamed holds back its header, so that a failure can still set the HTTP
	// status. It is longer than a chat usually waits before it fails for lack of a slice.
	StatusHold = 90 * time.Second
)

// Stream sends a reply to the client piece by piece, in one API's format. Its methods are called one at a time.
type Stream interface {
	// Begin is called once, just before the first thing is sent.
	Begin()
	Piece(engine.Piece)
	// Idle sends a keep-alive that clients ignore.
	Idle()
	// End is the last call after a reply that succeeded.
	End(Reply)
	// Fail is the last call after a reply that failed midway.
	Fail(*Failure)
}

// Stream computes a reply and passes it to s. It returns an error only if nothing has been sent yet; a later error goes to
// s.Fail.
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

// Answer computes a whole reply, and sends the JSON object that format makes of it.
func (c *Conn) Answer(backend Backend, t Turn, format func(Reply) Object) error {
	reply, err := c.chat(backend, t, func(engine.Piece) {}, c.Padding())
	if err == nil {
		c.JSON(format(reply))
	}
	return err
}

// Padding returns a keep-alive function for a response that is not streamed, which the caller should call regularly. Once
// StatusHold has passed, each call sends a space, which JSON allows before a value.
func (c *Conn) Padding() func() {
	began := time.Now()
	return func() {
		if time.Since(began) >= StatusHold {
			c.write("application/json", " ")
		}
	}
}

// chat computes a reply, and calls piece with each piece of it. It calls idle whenever KeepAliveInterval passes with nothing
// written to the client.
func (c *Conn) chat(backend Backend, t Turn, piece func(engine.Piece), idle func()) (Reply, error) {
	req, err := t.request(c.Context())
	if err != nil {
		return Reply{}, err
	}
	var result engine.Result
	pieces := make(chan engine.Piece)
	done := make(chan error, 1)
	versions := make(chan chatter.Version)
	ctx := c.Context()
	go func() {
		// A donor starts its chatter only now, which takes long on a slow disk.
		talker, err := backend.Chatter()
		if err != nil {
			done <- err
			return
		}
		out := chatter.Callbacks{
			Version: func(version chatter.Version) { _ = send(ctx, versions, version) },
			Piece:   func(p engine.Piece) error { return send(ctx, pieces, p) },
		}
		result, err = chatter.Queued(ctx, out, func(ctx context.Context, out chatter.Callbacks) (engine.Result, error) {
			return talker.Chat(ctx, t.Model, req, out)
		})
		switch {
		case err == nil:
		case ctx.Err() != nil:
			err = context.Cause(ctx)
		default:
			backend.ChatFailed(t.Model, err)
		}
		done <- err
	}()

	reply := Reply{Message: engine.Message{Role: "assistant"}}
	began := time.Now()
	c.wroteAt = began
	for {
		select {
		case version := <-versions:
			c.setVersion(version)
		case p := <-pieces:
			if reply.PromptTime == 0 {
				reply.PromptTime = time.Since(began)
			}
			if p.Odds != nil {
				c.odds = append(c.odds, *p.Odds)
				continue
			}
			if p.Call != nil {
				if t.OneCall && len(reply.Calls) > 0 {
					continue
				}
				p.Call = &engine.Call{ID: cmp.Or(p.Call.ID, engine.NewCallID()), Name: p.Call.Name, Arguments: p.Call.Arguments}
			}
			reply.Append(p)
			piece(p)
		case <-time.After(KeepAliveInterval - time.Since(c.wroteAt)):
			c.wroteAt = time.Now()
			idle()
		case err := <-done:
			reply.Result = result
			reply.ReplyTime = time.Since(began) - reply.PromptTime
			return reply, err
		}
	}
}

// send passes a value to a request's handler, unless the request ends first.
func send[T any](ctx context.Context, to chan<- T, value T) error {
	select {
	case to <- value:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
