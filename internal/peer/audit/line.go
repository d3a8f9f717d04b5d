package audit

import (
	"net/netip"
	"slices"
	"time"
)

// A proof is of use only for 30 s after its question, so a witness admits no question that it could not answer in good time. The
// asker is told when to ask again, and its network keeps a place in a line until then.

const (
	// maxBacklog is the most reading that may come before an admitted question. It is half of an asker's usual patience.
	maxBacklog = 4 * time.Second
	// While less than minBacklog is left, anybody is admitted. Those at the head of the line may never come back.
	minBacklog = time.Second
	// minRetryAfter and maxRetryAfter bound the time after which an asker is told to ask again.
	minRetryAfter = time.Second / 2
	maxRetryAfter = 10 * time.Second
	// placeGrace is how long a place is kept beyond that time.
	placeGrace = 3 * time.Second
	maxPlaces  = 4096
)

// An asker is a network, and whether the operator trusts the peer in it that asks.
type asker struct {
	subnet  netip.Prefix
	trusted bool
}

// A place is that of one network in a line.
type place struct {
	asker
	costBytes int64
	lapsesAt  time.Time
}

// A line lists the networks that have been told to ask again: the trusted ones first, and each kind in the order of asking.
type line []place

// admit returns a question for some targets, or else nil and when to ask again. That time is zero if the disk has stopped answering.
func (q *readingQueue) admit(from asker, targets []target) (_ *question, retryAfter time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	q.line = slices.DeleteFunc(q.line, func(p place) bool { return now.After(p.lapsesAt) })
	position := slices.IndexFunc(q.line, func(p place) bool { return p.asker == from })
	after := position + 1
	if position < 0 {
		position = len(q.line)
		for from.trusted && position > 0 && !q.line[position-1].trusted {
			position--
		}
		after = position
	}
	backlogBytes := q.backlogBytes(from)
	var aheadBytes, costBytes int64
	for _, p := range q.line[:position] {
		aheadBytes += p.costBytes
	}
	for _, t := range targets {
		if d := q.demands[t]; d == nil || (d.latest != nil && d.queued == nil) { // Any other is about to be read anyway.
			costBytes += t.costBytes()
		}
	}
	wait := q.timeFor(backlogBytes + aheadBytes)
	if costBytes == 0 || wait <= maxBacklog || q.timeFor(backlogBytes) < minBacklog {
		q.line = slices.Delete(q.line, position, after)
		return q.open(from, targets), 0
	}
	if hung := len(q.running) > 0 && now.Sub(q.movedAt) > Timeout; hung {
		return nil, 0
	}
	// The asker comes back halfway, since readings are shared, and so the line moves faster than its costs say.
	retryAfter = min(max((wait-maxBacklog)/2, minRetryAfter), maxRetryAfter)
	if after > position || len(q.line) < maxPlaces {
		q.line = slices.Replace(q.line, position, after, place{from, costBytes, now.Add(retryAfter + placeGrace)})
	}
	return nil, retryAfter
}

// backlogBytes returns the reading that an asker would compete with. A question that waits for its own asker needs none meanwhile, so
// it counts only against that asker's network. The caller must hold q.mu.
func (q *readingQueue) backlogBytes(from asker) (bytes int64) {
	counted := make(map[target]bool)
	for other := range q.admitted {
		if other.blocked.Load() && other.from != from {
			continue
		}
		for _, t := range other.left {
			if !counted[t] && q.isDue(q.demands[t]) {
				counted[t] = true
				bytes += t.costBytes()
			}
		}
	}
	return bytes
}

// open numbers a question, and records its demands. The caller must hold q.mu.
func (q *readingQueue) open(from asker, targets []target) *question {
	q.questions++
	for _, t := range targets {
		if q.demands[t] == nil {
			q.demands[t] = new(demand)
		}
		q.demands[t].questions++
		q.demands[t].newest = q.questions
	}
	opened := &question{queue: q, from: from, number: q.questions, left: slices.Clone(targets)}
	q.admitted[opened] = true
	return opened
}
