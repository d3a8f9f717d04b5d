package trackerclient

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// freshenPatience is how long a chat waits for a tracker to confirm the catalogue. It is enough to reach one across the world, and little to lose when offline.
	freshenPatience = 2 * time.Second
	// freshenGap is for how long, after no tracker has confirmed the catalogue in time, later chats wait only for probePatience. It keeps
	// an offline node from being delayed for long before every chat.
	freshenGap = time.Minute
	// probePatience is about one round trip across the world, in which a tracker that is back answers a probe.
	probePatience = 300 * time.Millisecond
	// freshFor is how long a tracker's answer is trusted, from when the question was asked. A chatter asks at least
	// every second heartbeat, so after a longer time this node may have been asleep or cut off.
	freshFor = 2*wire.Heartbeat + overdueAfter
	// othersPatience is how long a chat waits for the other trackers, once one has spoken.
	othersPatience = time.Second
	// pollEvery is how often a chat that waits for the trackers looks at their sessions.
	pollEvery = 5 * time.Millisecond
)

// Fresh reports whether the node's catalogue is known to be the newest. That is so if a
// tracker which has answered a recent question has confirmed its own catalogue, and the node has that very one. A server that
// the tracker has moved from confirms nothing, since the operator's later changes go to the new one.
func (c *Client) Fresh() bool {
	return c.anySession(func(s *session) bool {
		state := s.state
		moved := s.conn != nil && !s.conn.IsAt(c.metadata.CurrentAddrs(s.link.tracker))
		return s.answeredLately() && state.CatalogConfirmed && c.sharesCatalog(state) && !moved
	})
}

// answeredLately reports whether the tracker has answered a question that was asked within freshFor.
func (s *session) answeredLately() bool { return s.greeted && since(s.currentAt) < freshFor }

// checkCurrency queues a query that asks for nothing, unless one is on its way, and reports whether it has. Answers come in order,
// so this one can be dated. A State cannot, since a tracker also sends those unasked.
func (s *session) checkCurrency(now time.Time) bool {
	if s.checkedAt.After(s.currentAt) || len(s.calls) >= maxBacklog {
		return false
	}
	s.checkedAt = now
	s.calls = append(s.calls, call{want: wire.KindSources, asked: now})
	s.queue = append(s.queue, new(wire.FindNeighbours))
	return true
}

// InTouch reports whether any tracker is talking to the node. One that is still catching up
// cannot confirm the catalogue, but it can find the holders of what the catalogue lists.
func (c *Client) InTouch() bool {
	return c.anySession(func(*session) bool { return true }) || c.TrackerDelivers()
}

// TrackerDelivers reports whether some tracker is in the middle of a long message, behind which its others must wait.
func (c *Client) TrackerDelivers() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for s := range c.trackers.sessions {
		if c.transfers[s.link.tracker].moving(time.Now()) {
			return true
		}
	}
	return false
}

// anySession reports whether some tracker has spoken lately, and its session satisfies matches.
func (c *Client) anySession(matches func(*session) bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for s := range c.trackers.sessions {
		spokeLately := s.greeted && since(s.heardAt) < freshFor
		if spokeLately && matches(s) {
			return true
		}
	}
	return false
}

// Freshen gives a node that has been out of touch a moment to hear of a newer catalogue, and then reports whether its catalogue is
// known to be the newest. Within freshenGap of a wait that failed, it only looks whether a tracker is back.
func (c *Client) Freshen(ctx context.Context) bool {
	c.mu.Lock()
	gaveUp := since(c.gaveUpAt) < freshenGap
	c.mu.Unlock()
	if !gaveUp || trackerIsBack(ctx, c) {
		c.redialUntil(ctx, c.Fresh)
	}
	c.HearOthers(ctx)
	return c.Fresh()
}

// trackerIsBack dials the trackers if none is talking to the node, and reports whether one answers within probePatience.
func trackerIsBack(ctx context.Context, c *Client) bool {
	if c.InTouch() {
		return false
	}
	began := time.Now()
	c.mu.Lock()
	before := slices.Collect(c.trackers.sessions)
	c.mu.Unlock()
	c.redialNow()
	for ctxtime.Sleep(ctx, pollEvery) {
		c.mu.Lock()
		// A tracker that has restarted answers by ending the old session.
		now := slices.Collect(c.trackers.sessions)
		answered := !slices.Equal(before, now) || slices.ContainsFunc(now, func(s *session) bool { return s.heardAt.After(began) })
		pending := slices.ContainsFunc(c.trackers.links, func(l *link) bool { return l.failedDial.Before(began) })
		c.mu.Unlock()
		if answered || !pending || time.Since(began) >= probePatience {
			return answered
		}
	}
	return false
}

// HearOthers gives every tracker a moment to speak, if one has. The first to answer may be cut off from the operator,
// and so have an old catalogue. A tracker that has failed, or has let such a wait pass lately, is not waited for.
// If a catalogue has begun to arrive, HearOthers also waits for the rest of that.
func (c *Client) HearOthers(ctx context.Context) {
	began := time.Now()
	for c.InTouch() && c.awaitsTracker(time.Since(began) >= othersPatience) {
		if !ctxtime.Sleep(ctx, pollEvery) {
			return
		}
	}
	if c.awaitCatalog(ctx) {
		c.redialUntil(ctx, c.Fresh) // The tracker's confirmation follows its catalogue.
	}
}

// awaitsTracker reports whether some tracker has yet to speak. If the time is up, it stops waiting for those that have not.
func (c *Client) awaitsTracker(timeIsUp bool) (awaits bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range c.trackers.links {
		s := l.session
		spokeLately := s != nil && s.answeredLately()
		failing := (l.failure != nil && l.tried) || l.refusal != nil || (s != nil && s.silent)
		switch {
		case spokeLately, failing, since(l.missedAt) < freshenGap:
		case timeIsUp:
			l.missedAt = time.Now()
		default:
			awaits = true
			if s != nil && s.checkCurrency(time.Now()) {
				s.sendWithin(0)
			}
		}
	}
	return awaits
}

// GetInTouch gives the trackers a moment to answer, even if they have just failed to, and then reports whether any tracker is
// talking to the node.
func (c *Client) GetInTouch(ctx context.Context) bool { return c.redialUntil(ctx, c.InTouch) }

// redialUntil dials every tracker that has no session, and reports whether done returned true within freshenPatience.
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

// giveUp reports whether a wait for the trackers should end, because its time is up, or every tracker has either failed a dial or
// said that it cannot confirm the catalogue. If so, it records the time.
func (c *Client) giveUp(began time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	hopeful := func(l *link) bool {
		if s := l.session; s != nil {
			return !s.cannotConfirm() || s.currentAt.Before(began)
		}
		return l.failedDial.Before(began)
	}
	mayStillHear := c.trackers.links == nil || slices.ContainsFunc(c.trackers.links, hopeful)
	if mayStillHear && time.Since(began) < freshenPatience {
		return false
	}
	c.gaveUpAt = time.Now()
	return true
}

// cannotConfirm reports whether the tracker has left the node's catalogue unconfirmed for as long as a chat would wait, as when its seed
// is away. A shorter doubt may mean that a newer catalogue is on its way to it, and one that is catching up may hear of that at any moment.
func (s *session) cannotConfirm() bool {
	doubtsLong := !s.state.CatalogConfirmed && since(s.doubtsSince) >= freshenPatience
	return doubtsLong && s.state.Ready && s.client.sharesCatalog(s.state)
}

// redialNow dials the disconnected trackers without waiting for their backoff, and pings the connected ones.
// A connected tracker may have restarted, or have forgotten a node that was asleep, and only its answer can show that.
func (c *Client) redialNow() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range c.trackers.links {
		s := l.session
		if s == nil || s.heldBack {
			l.network.Hurry()
		}
		if s != nil {
			s.pingNow = true
			s.sendWithin(0)
		}
	}
}

// since returns the time that has passed since t. Unlike time.Since, it always includes time in which the machine was asleep.
func since(t time.Time) time.Duration { return max(time.Since(t), time.Since(t.Round(0))) }
