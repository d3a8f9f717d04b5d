package transport

import (
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// movingShare is the share of a quota that is kept for lanes which take the place of others that are still closing.
	movingShare = 0.1
	// moveRatio is how many times better a claim must be for a lane to be moved, since that costs a handshake.
	moveRatio = 2
	// refusalTime is how long a bond that could not be given a lane is refused without another look.
	refusalTime = time.Second
	// redialTime is the least time in which a node dials a whole quota of lanes again. A router remembers a closed one for so long.
	redialTime = 2 * time.Minute
)

// A laneQuota bounds the lanes of all of a node's bonds, and how often it dials one. When they run short, it moves them to where they
// carry most, until each bond has them in proportion to what one of its lanes carries. It is safe for concurrent use.
type laneQuota struct {
	mu sync.Mutex
	// capacity is what the lanes of QUIC connections leave of the limit.
	limit, quicLanes int
	capacity, taken  int
	holders          map[*bond]struct{}
	dials            *rate.Limiter
}

// A laneAccount is what a laneQuota knows of one bond. The quota's lock guards it.
type laneAccount struct {
	// held counts its lanes, with those that are being dialled or closed.
	held      int
	refusedAt time.Time
}

// SetMaxBondLanes sets how many lanes the node's streams over TCP may have together, less those of its QUIC connections.
func (s *Sockets) SetMaxBondLanes(lanes int) {
	q := &s.bondLanes
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.holders != nil && lanes == q.limit {
		return
	}
	q.limit = lanes
	perS := rate.Limit(float64(lanes) / redialTime.Seconds())
	if q.holders == nil {
		q.holders = make(map[*bond]struct{})
		q.dials = rate.NewLimiter(perS, lanes)
	}
	q.dials.SetLimit(perS)
	q.dials.SetBurst(lanes)
	q.shed()
}

// countQUICLane counts a lane that a QUIC connection has gained, or lost if the change is negative.
func (q *laneQuota) countQUICLane(change int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.quicLanes += change
	q.shed()
}

// shed works out the capacity, and closes the lanes beyond it.
func (q *laneQuota) shed() {
	q.capacity = max(0, q.limit-q.quicLanes)
	room := q.capacity
	for b := range q.holders {
		has := b.state().lanes
		for range has - room {
			b.giveUpLane()
		}
		room = max(0, room-has)
	}
}

// claimOf returns how good a bond's claim is to the last of so many lanes.
func claimOf(totals bondTotals, lanes int) float64 {
	perLane := totals.recentBytes / float64(max(totals.lanes, 1))
	return perLane / float64(lanes)
}

// take gives a bond a place for one more lane, if it has fewer than the limit.
func (q *laneQuota) take(b *bond, limit int, mustDial bool) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	isFull := b.account.held >= limit || q.taken >= q.capacity
	if isFull || (mustDial && q.dials.Tokens() < 1) {
		return false
	}
	if isShort := float64(q.taken) >= (1-movingShare)*float64(q.capacity); isShort && !q.moveTo(b) {
		return false
	}
	if mustDial {
		q.dials.Allow()
	}
	b.account.held++
	q.taken++
	q.holders[b] = struct{}{}
	return true
}

// moveTo closes the lane that has the poorest claim, and reports whether b has enough of a better one for that.
func (q *laneQuota) moveTo(b *bond) bool {
	if time.Since(b.account.refusedAt) < refusalTime {
		return false
	}
	var poorest *bond
	bar := claimOf(b.state(), b.account.held+1) / moveRatio
	for other := range q.holders {
		if totals := other.state(); other != b && totals.lanes > 0 && claimOf(totals, totals.lanes) < bar {
			poorest = other
			bar = claimOf(totals, totals.lanes)
		}
	}
	if poorest == nil {
		b.account.refusedAt = time.Now()
		return false
	}
	poorest.giveUpLane()
	return true
}

func (q *laneQuota) release(b *bond) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.taken--
	b.account.held--
	if b.account.held == 0 {
		delete(q.holders, b)
	}
}
