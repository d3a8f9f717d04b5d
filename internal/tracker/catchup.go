package tracker

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// catchUpTime is how long a tracker waits after starting before it gives orders. It is long
	// enough for every donor to notice a dead session, dial again and report.
	catchUpTime = wire.Silence + 10*time.Second
	// maxCatchUpTime is the longest that a tracker waits for donors to
	// reconnect, which may be slow in a very large swarm.
	maxCatchUpTime = 2 * time.Minute
	// shedTime is the time within which peers that the tracker was too busy to admit have all tried again.
	shedTime = 8 * time.Second
	// cutOffGap is the least time between two occasions on which a tracker blames its own
	// connection for the loss of many donors, and pauses repairs. Repairing needlessly costs
	// only spare copies, but pausing for ever would lose slices.
	cutOffGap = 5 * time.Minute
	// settleTime is how long planning pauses when the models change.
	settleTime = 2 * time.Second
)

// A catchUp decides whether the tracker has heard from enough donors to give orders. That is not so just after it
// starts, or after it was cut off, and giving orders then would have every slice copied again.
type catchUp struct {
	// since is when the tracker began to wait for the donors' reports.
	since time.Time
	// began is like since, but is not put off while no donor is connected.
	began time.Time
	done  bool
	// looked is when the tracker last checked whether it has heard from the whole swarm.
	looked time.Time
	// settled is when the holders of a newly listed model will have had time to report it.
	settled time.Time
	// cutOff is when the tracker last lost touch with half of its donors.
	cutOff time.Time
	// shedAt is when the tracker last refused many peers because it was busy.
	shedAt time.Time
	// counts holds the recent measurements of how many donors' networks are connected, oldest first.
	counts []count
}

type count struct {
	at       time.Time
	presence int
}

// presenceIn measures how much of the swarm is connected, as the number of networks with an established
// donor. Counting peers would let an attacker's changing ids keep the tracker catching up for ever. If no
// donor is established yet, any connected donor makes the result one.
func presenceIn(x *index.Index) int {
	networks := x.Counted().Networks() + x.Uncounted().Networks()
	inTouch := func(p *index.Peer) bool { return !p.Quiet() }
	if networks == 0 && slices.ContainsFunc(x.Donors(), inTouch) {
		return 1
	}
	return networks
}

func newCatchUp(newSwarm bool, now time.Time) catchUp {
	return catchUp{since: now, began: now, done: newSwarm, looked: now}
}

// noteModels pauses planning briefly after a model is added to the index, so
// that peers which already hold it can report that.
func (c *catchUp) noteModels(now time.Time) { c.settled = now.Add(settleTime) }

// noteShed records how many new peers were refused in one tick, while the given number were connected. While
// peers are being refused, a steady count of donors does not mean that all have arrived.
func (c *catchUp) noteShed(now time.Time, shed, peers int) {
	// Refusals matter when they come to over 1% of the connected peers a second.
	if 100*shed*int(time.Second/tick) > peers {
		c.shedAt = now
	}
}

// overdue reports whether the tracker has just woken from a long pause, and has yet to notice.
func (c *catchUp) overdue(now time.Time) bool { return now.Sub(c.looked) > longPause }

// waitedInVain reports whether the tracker has yet to catch up, although the donors have had all their time. Orders wait for a
// first donor for ever, but a swarm that has lost all its donors must not go unreported.
func (c *catchUp) waitedInVain(now time.Time) bool {
	return !c.done && !c.overdue(now) && now.Sub(c.began) >= maxCatchUpTime
}

// mayPlan reports whether the index is complete enough for the tracker to order copies.
func (c *catchUp) mayPlan(now time.Time) bool { return c.done && !now.Before(c.settled) }

// ready reports whether the tracker has heard from the whole swarm. It must be
// called at every tick, with the result of presenceIn.
func (c *catchUp) ready(now time.Time, presence int) bool {
	const window = wire.Silence
	const fewest = 8
	for len(c.counts) > 0 && now.Sub(c.counts[0].at) > window {
		c.counts = c.counts[1:]
	}
	// These two variables will hold the most donors' networks that were connected at any time in the recent
	// window, and the fewest in the last 2 s.
	most := presence
	lately := presence
	for _, past := range c.counts {
		most = max(most, past.presence)
		if now.Sub(past.at) <= 2*time.Second {
			lately = min(lately, past.presence)
		}
	}

	// Time for which the tracker was stalled does not count as waiting for donors, since their reports lay unread.
	gap := now.Sub(c.looked)
	if gap > stallAfter {
		c.since = c.since.Add(gap - stallAfter)
	}

	// Half of the donors have gone silent together. It is less likely that they have all died than that the
	// tracker has been cut off from them.
	stalled := gap > longPause
	cutOff := most >= fewest && 2*presence < most && now.Sub(c.cutOff) >= cutOffGap
	if cutOff {
		c.cutOff = now
	}
	if stalled || cutOff {
		c.since = now
		c.began = now
		c.done = false
		c.counts = nil
	}
	// While no donor is connected, the tracker keeps restarting its wait for donors to report. The first to arrive
	// may be followed by many that were cut off for longer than the wait.
	if presence == 0 && !c.done {
		c.since = now
	}
	c.looked = now
	c.counts = append(c.counts, count{now, presence})

	// Donors are still arriving if their networks have grown by over 2%, and by more than two, in the last 2 s.
	arriving := 50*(presence-lately) > max(presence, 100)
	queueing := now.Sub(c.shedAt) < shedTime
	waited := now.Sub(c.since)
	c.done = c.done || waited >= maxCatchUpTime || (waited >= catchUpTime && !arriving && !queueing)
	return c.done
}
