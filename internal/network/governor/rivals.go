package governor

import "time"

const (
	// rivalSpan is how often the governor checks whether other traffic is keeping the queue. It is long
	// enough for a queue of this node's own to shrink visibly after it slows down.
	rivalSpan = 500 * time.Millisecond
	// rivalFade is the fraction by which the estimate of other traffic's
	// queue decays at each tick, or about 5% a second.
	rivalFade = 0.00125
)

// A rivalQueue estimates the part of the router's queue that other traffic keeps, and that this node
// cannot drain.
//
// A queue of the node's own shrinks when it slows down, and meanwhile delivers its bytes as fast
// as ever. If fewer of its bytes get through and the queue stays, other traffic has taken up the room.
type rivalQueue struct {
	queue time.Duration

	lastAt, lastQueue time.Duration
	lastDrain         float64
}

// watch updates the estimate at each tick, and reports whether it has just
// found that other traffic is keeping the queue.
func (r *rivalQueue) watch(now, queue, target time.Duration, drain float64, atMinRate bool) (found bool) {
	r.queue = min(queue, time.Duration(float64(r.queue)*(1-rivalFade)))
	if now-r.lastAt < rivalSpan {
		return false
	}
	long := min(queue, r.lastQueue) > r.queue+target*5/4
	steady := queue > r.lastQueue*7/8 && queue < r.lastQueue*5/4
	gaveWay := drain < 0.85*r.lastDrain || atMinRate
	found = long && steady && gaveWay && now-r.lastAt < 2*rivalSpan
	if found {
		r.queue = queue
	}
	r.lastAt = now
	r.lastQueue = queue
	r.lastDrain = drain
	return found
}
