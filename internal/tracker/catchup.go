package tracker

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// catchUpTime is long enough for every donor to give up on a stream that has
	// gone silent, wait its turn, dial again and report.
	catchUpTime = wire.Silence + 10*time.Second
	// In a very large swarm they may still be queueing then.
	maxCatchUpTime = 2 * time.Minute
	// Peers that the tracker was too busy to let in have all tried again within shedTime.
	shedTime = 8 * time.Second
	// A tracker takes the loss of many donors for its own fault at most this often. Being
	// wrong costs spare copies, whereas waiting for ever would cost slices.
	cutOffGap = 5 * time.Minute
	// settleTime is how long planning pauses when the models change.
	settleTime = 2 * time.Second
)

// catchUp decides whether the index is complete enough to act on. It is not
// after a start, nor when the tracker finds that it has itself been away:
// acting then would order the whole swarm copied again.
type catchUp struct {
	since   time.Time // when catching up began
	done    bool
	looked  time.Time // the last call of ready
	settled time.Time // when the holders of a new model will have had time to report it
	cutOff  time.Time // when it last lost half its donors
	shedAt  time.Time // when it last turned a crowd away
	counts  []count   // over the last while
}

type count struct {
	at       time.Time
	presence int
}

// presence is how much of the swarm the tracker is in touch with. It counts the networks that have
// an established donor, so that names which come and go cannot keep the tracker catching up. Any
// donor at all makes it one, since a swarm may have none that is established yet.
func presenceIn(x *index.Index) int {
	networks := x.Counted().Networks() + x.Uncounted().Networks()
	inTouch := func(p *index.Peer) bool { return !p.Quiet() }
	if networks == 0 && slices.ContainsFunc(x.Donors(), inTouch) {
		return 1
	}
	return networks
}

func newCatchUp(newSwarm bool, now time.Time) catchUp {
	return catchUp{since: now, done: newSwarm, looked: now}
}

// noteModels says that the index has just taken in a model. Its holders, who
// may have had it for long, need a moment to say so.
func (c *catchUp) noteModels(now time.Time) { c.settled = now.Add(settleTime) }

// noteShed says how many newcomers were turned away in a tick, while so many peers were in. A
// busy tracker's count of donors stands still, which must not be taken for the end of the queue.
func (c *catchUp) noteShed(now time.Time, shed, peers int) {
	if 100*shed*int(time.Second/tick) > peers { // over 1% a second
		c.shedAt = now
	}
}

// mayPlan reports whether copies may be ordered on the strength of the index.
func (c *catchUp) mayPlan(now time.Time) bool { return c.done && !now.Before(c.settled) }

// ready reports whether the tracker has caught up. It must be given the
// tracker's presence at every tick.
func (c *catchUp) ready(now time.Time, presence int) bool {
	const window, fewest = wire.Silence, 8
	for len(c.counts) > 0 && now.Sub(c.counts[0].at) > window {
		c.counts = c.counts[1:]
	}
	most, lately := presence, presence // the most in the window, and the fewest in the last 2 s
	for _, past := range c.counts {
		most = max(most, past.presence)
		if now.Sub(past.at) <= 2*time.Second {
			lately = min(lately, past.presence)
		}
	}

	// While the tracker stands still, the donors' reports lie unread, so that time does not count as waiting for them.
	gap := now.Sub(c.looked)
	if gap > stallAfter {
		c.since = c.since.Add(gap - stallAfter)
	}

	// That half the donors have died together is less likely than that the
	// tracker has been cut off from them.
	stalled := gap > wire.Silence-wire.Heartbeat
	cutOff := most >= fewest && 2*presence < most && now.Sub(c.cutOff) >= cutOffGap
	if cutOff {
		c.cutOff = now
	}
	if stalled || cutOff {
		c.since, c.done, c.counts = now, false, nil
	}
	// Those that arrive when there were none may be the first of a crowd that
	// was cut off for longer than catching up takes.
	if presence == 0 && !c.done {
		c.since = now
	}
	c.looked, c.counts = now, append(c.counts, count{now, presence})

	arriving := 50*(presence-lately) > max(presence, 100) // they have grown by over 2%, and by over two
	queueing := now.Sub(c.shedAt) < shedTime
	waited := now.Sub(c.since)
	c.done = c.done || waited >= maxCatchUpTime || (waited >= catchUpTime && !arriving && !queueing)
	return c.done
}
