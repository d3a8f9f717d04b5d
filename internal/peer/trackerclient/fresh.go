package trackerclient

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// freshenPatience is enough to reach a tracker across the world, and little to lose offline.
	freshenPatience = 2 * time.Second
	// freshenGap spares a node that is offline from waiting before every chat.
	freshenGap = time.Minute
	// A tracker answers a ping in every heartbeat. If it has missed two, this node may have been asleep or cut off.
	freshFor = 2 * wire.Heartbeat
)

// Fresh reports whether the node's catalogue is known to be the newest: a tracker
// that is sure of its own has the same one, and is still talking.
func (c *Client) Fresh() bool {
	version := c.metadata.Catalog().Version
	return c.hears(func(state wire.State) bool { return state.CatalogConfirmed && state.CatalogVersion >= version })
}

// InTouch reports whether any tracker is talking to the node. One that is still catching up
// cannot confirm the catalogue, but it can find the holders of what the catalogue lists.
func (c *Client) InTouch() bool { return c.hears(func(wire.State) bool { return true }) }

// hears reports whether a tracker that has spoken lately is in a state that matches.
func (c *Client) hears(matches func(wire.State) bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for s := range c.sessions {
		if s.greeted && since(s.heard) < freshFor && matches(s.state) {
			return true
		}
	}
	return false
}

// Freshen gives a node that has been out of touch a moment to hear of a newer catalogue, and returns Fresh.
// It does not wait again soon after it has waited in vain.
func (c *Client) Freshen(ctx context.Context) bool {
	c.mu.Lock()
	gaveUp := since(c.gaveUp) < freshenGap
	c.mu.Unlock()
	if gaveUp {
		return c.Fresh()
	}
	return c.redialUntil(ctx, c.Fresh)
}

// GetInTouch gives the trackers a moment to answer, however lately they have failed to, and returns InTouch.
func (c *Client) GetInTouch(ctx context.Context) bool { return c.redialUntil(ctx, c.InTouch) }

// redialUntil dials every tracker that has no session, and reports whether done came true within a moment.
func (c *Client) redialUntil(ctx context.Context, done func() bool) bool {
	if done() {
		return true
	}
	began := time.Now()
	c.redialNow()
	for polls := time.Tick(10 * time.Millisecond); !done(); {
		if c.giveUp(began) {
			return false
		}
		select {
		case <-polls:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// giveUp reports, and records, that a wait for the trackers has run out of time, or has seen a dial to every tracker fail.
func (c *Client) giveUp(began time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	hopeful := func(l *link) bool { return l.session != nil || l.failedDial.Before(began) }
	if time.Since(began) < freshenPatience && (c.links == nil || slices.ContainsFunc(c.links, hopeful)) {
		return false
	}
	c.gaveUp = time.Now()
	return true
}

// redialNow cuts short the links' pauses between dials, and pings the trackers that have sessions.
// A tracker may have restarted, or have forgotten a node that was asleep, and only its answer would tell.
func (c *Client) redialNow() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range c.links {
		if l.session == nil {
			l.network.Hurry()
			continue
		}
		l.session.pingNow = true
		l.session.sendWithin(0)
	}
}

// since is time.Since, but also counts the time for which the machine slept, as the monotonic clock may not.
func since(t time.Time) time.Duration { return max(time.Since(t), time.Since(t.Round(0))) }
