package chatter

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// IsChatting reports whether a chat is in progress.
func (c *Chatter) IsChatting() bool {
	c.gate.mu.Lock()
	defer c.gate.mu.Unlock()
	return len(c.gate.chats) > 0
}

func TestChatsThatAlwaysOverlapCanBeHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c Chatter
		var clients sync.WaitGroup
		defer clients.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		for range 2 {
			clients.Go(func() {
				for ctx.Err() == nil {
					if leave, err := c.gate.enter(ctx); err == nil {
						time.Sleep(time.Minute)
						leave()
					}
				}
			})
			time.Sleep(time.Second)
		}
		release, err := c.HoldChats(ctx)
		if err != nil {
			t.Fatal(err)
		}
		if synctest.Wait(); c.IsChatting() {
			t.Error("a chat is in progress")
		}
		release()
		if synctest.Wait(); !c.IsChatting() {
			t.Error("the chats are still held")
		}
	})
}

func TestAWaitingHoldKeepsNoChatBehindALongOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c Chatter
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		first, _ := c.gate.enter(ctx)
		go func() { _, _ = c.HoldChats(ctx) }()
		synctest.Wait()
		long, _ := c.gate.enter(ctx)
		defer long()
		first()
		synctest.Wait()
		if _, err := c.gate.enter(ctx); err != nil {
			t.Errorf("a short chat waited for the long one: %v", err)
		}
	})
}
