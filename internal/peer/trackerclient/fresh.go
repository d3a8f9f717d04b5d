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
func (d *Client) Fresh() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	for s := range d.sessions {
		if s.state.Ready && s.state.CatalogVersion >= d.library.Catalog().Version && since(s.heard) < freshFor {
			return true
		}
	}
	return false
}

// Freshen gives a node that has been out of touch a moment to hear of a newer catalogue, and returns Fresh.
func (d *Client) Freshen(ctx context.Context) bool {
	d.mu.Lock()
	gaveUp := since(d.gaveUp) < freshenGap
	d.mu.Unlock()
	if fresh := d.Fresh(); fresh || gaveUp {
		return fresh
	}

	began := time.Now()
	d.redialNow()
	for polls := time.Tick(10 * time.Millisecond); !d.Fresh(); {
		if d.giveUp(began) {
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
func (d *Client) giveUp(began time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	hopeful := func(l *link) bool { return l.session != nil || l.failedDial.Before(began) }
	if time.Since(began) < freshenPatience && (d.links == nil || slices.ContainsFunc(d.links, hopeful)) {
		return false
	}
	d.gaveUp = time.Now()
	return true
}

// redialNow cuts short the links' pauses between dials.
func (d *Client) redialNow() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, l := range d.links {
		if l.session == nil {
			poke(l.hurry)
		}
	}
}

// since is time.Since, but also counts the time for which the machine slept, as the monotonic clock may not.
func since(t time.Time) time.Duration { return max(time.Since(t), time.Since(t.Round(0))) }
