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
// that has caught up with the swarm has the same one, and is still talking.
func (c *Client) Fresh() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for s := range c.sessions {
		if s.state.Ready && s.state.CatalogVersion >= c.metadata.Catalog().Version && since(s.heard) < freshFor {
			return true
		}
	}
	return false
}

// Freshen gives a node that has been out of touch a moment to hear of a newer catalogue, and returns Fresh.
func (c *Client) Freshen(ctx context.Context) bool {
	c.mu.Lock()
	gaveUp := since(c.gaveUp) < freshenGap
	c.mu.Unlock()
	if fresh := c.Fresh(); fresh || gaveUp {
		return fresh
	}

	began := time.Now()
	c.redialNow()
	for polls := time.Tick(10 * time.Millisecond); !c.Fresh(); {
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

// giveUp reports, and records, that a Freshen has run out of time, or has seen a dial to every tracker fail.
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

// redialNow cuts short the links' pauses between dials.
func (c *Client) redialNow() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range c.links {
		if l.session == nil {
			poke(l.hurry)
		}
	}
}

// since is time.Since, but also counts the time for which the machine slept, as the monotonic clock may not.
func since(t time.Time) time.Duration { return max(time.Since(t), time.Since(t.Round(0))) }
