package chatter

import (
	"context"
	"maps"
	"sync"
	"time"
)

// yieldTime is how long a new chat waits while HoldChats does, so that chats which always overlap can still be held.
const yieldTime = 2 * time.Second

// A chatGate knows which chats are in progress, and can make new ones wait. The zero value is open.
type chatGate struct {
	mu sync.Mutex
	// chats, holds and waits for a hold each have a channel for every one in progress, which is closed at its end.
	chats, holds, waits map[chan struct{}]bool
}

// begin adds to one of the gate's sets. The caller must hold g.mu, but not when it calls end.
func (g *chatGate) begin(set *map[chan struct{}]bool) (end func()) {
	if *set == nil {
		*set = make(map[chan struct{}]bool)
	}
	ended := make(chan struct{})
	(*set)[ended] = true
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		delete(*set, ended)
		close(ended)
	}
}

// await waits for the end of all that is now in one of the gate's sets. The caller must hold g.mu, which is unlocked meanwhile.
func (g *chatGate) await(ctx context.Context, set map[chan struct{}]bool) error {
	set = maps.Clone(set)
	g.mu.Unlock()
	defer g.mu.Lock()
	for ended := range set {
		select {
		case <-ended:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// enter waits until nothing holds chats back, and then counts one until leave is called.
func (g *chatGate) enter(ctx context.Context) (leave func(), _ error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.waits) > 0 {
		briefly, cancel := context.WithTimeout(ctx, yieldTime)
		_ = g.await(briefly, g.waits) // The chat goes on either way, and notices the end of ctx by itself.
		cancel()
	}
	for len(g.holds) > 0 {
		if err := g.await(ctx, g.holds); err != nil {
			return nil, err
		}
	}
	return g.begin(&g.chats), nil
}

// HoldChats waits until no chat is in progress, and has new ones wait until release is called. Until that moment it delays each by
// at most yieldTime, so that one long reply holds up nobody.
func (c *Chatter) HoldChats(ctx context.Context) (release func(), err error) {
	g := &c.gate
	g.mu.Lock()
	defer g.begin(&g.waits)()
	defer g.mu.Unlock()
	for len(g.chats) > 0 {
		if err := g.await(ctx, g.chats); err != nil {
			return nil, err
		}
	}
	return g.begin(&g.holds), nil
}
