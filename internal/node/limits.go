package node

import (
	"context"
	"errors"
	"time"

	"golang.org/x/time/rate"
)

// Limits are the part of a Config that can be changed while a chatter or a donor runs.
type Limits struct {
	DiskBytes, HeadroomBytes   int64
	UpBytesPerS, DownBytesPerS int64
	// IdleHalted, unless it is empty, says why a chatter is to fetch nothing while its link is idle.
	IdleHalted string
	// NoFill keeps a chatter from fetching the rest of a model unasked.
	NoFill bool
}

// SetLimits changes the rates at once. A node that is over its new cap on disk comes down to it within a minute,
// except for what a chat is using, and a donor's copies that are the swarm's last.
func (n *Node) SetLimits(l Limits) {
	_, oldCap := n.store.Usage()
	n.store.SetLimits(l.DiskBytes, l.HeadroomBytes)
	if _, newCap := n.store.Usage(); newCap < oldCap {
		n.store.Trim()
	}
	setRate(n.up, l.UpBytesPerS)
	n.down.Set(l.DownBytesPerS)
	if n.idle != nil {
		n.idle.halt(l.IdleHalted)
		n.filler.SetDisabled(l.NoFill)
	}
}

func newLimiter(bytesPerS int64) *rate.Limiter {
	limiter := rate.NewLimiter(rate.Inf, 1)
	setRate(limiter, bytesPerS)
	return limiter
}

// setRate takes zero for no cap. The burst is small, so that the cap holds over a second as well as over an hour.
func setRate(limiter *rate.Limiter, bytesPerS int64) {
	if bytesPerS <= 0 {
		limiter.SetLimit(rate.Inf)
		return
	}
	limiter.SetBurst(int(max(bytesPerS/20, 1)))
	limiter.SetLimit(rate.Limit(bytesPerS))
}

// trimCache holds a chatter to its cap until ctx ends: it may have started above it, or chats may have pinned
// slices when it was lowered. It does not begin at once, so that a command which fails because its cap was
// mistyped deletes nothing. It also gives back the room of slices that the donor has a copy of.
func (n *Node) trimCache(ctx context.Context) error {
	for ticks := time.Tick(30 * time.Second); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
			n.store.Trim()
			n.store.Deduplicate(ctx)
		}
	}
}

// SetPaused ends all of a chatter's or a donor's traffic at once, or with an empty reason lets it go on.
// Meanwhile chats work with what is on disk, and those that need more fail with the reason.
func (n *Node) SetPaused(reason string) {
	was := *n.paused.Swap(&reason)
	n.host.SetPaused(reason != "")
	if was != "" && reason == "" {
		n.trackers.Reconnect()
	}
}

// Paused returns the reason why the node is paused, or nil if it is not.
func (n *Node) Paused() error {
	if reason := *n.paused.Load(); reason != "" {
		return errors.New(reason)
	}
	return nil
}

// Traffic returns the bytes that the node has sent and received since it started, as its owner's provider would count them.
func (n *Node) Traffic() (sentBytes, receivedBytes int64) {
	if n.exchange == nil {
		return n.host.WireBytes()
	}
	return n.exchange.WireBytes()
}
