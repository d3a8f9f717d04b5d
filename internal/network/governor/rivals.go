package governor

import "time"

const (
	// rivalSpan is long enough for a queue of our own making to shrink visibly once we slow down.
	rivalSpan = 500 * time.Millisecond
	// rivalFade is the share of the rivals' queue that is doubted at each tick: about a twentieth in a second.
	rivalFade = 0.00125
)

// A rivalQueue is the part of a queue that other traffic keeps, and that we cannot drain.
//
// A queue of our own shrinks when we slow down, and meanwhile delivers our bytes as fast
// as ever. If we get less and the queue stays, somebody else has taken up the room.
type rivalQueue struct {
	queue time.Duration

	lastAt, lastQueue time.Duration
	lastDrain         float64
}

// watch is called at each tick, and reports whether it has just found a rival.
func (r *rivalQueue) watch(now, queue, target time.Duration, drain float64, atLeastRate bool) (found bool) {
	r.queue = min(queue, time.Duration(float64(r.queue)*(1-rivalFade)))
	if now-r.lastAt < rivalSpan {
		return false
	}
	long := min(queue, r.lastQueue) > r.queue+target*5/4
	steady := queue > r.lastQueue*7/8 && queue < r.lastQueue*5/4
	gaveWay := drain < 0.85*r.lastDrain || atLeastRate
	found = long && steady && gaveWay && now-r.lastAt < 2*rivalSpan
	if found {
		r.queue = queue
	}
	r.lastAt, r.lastQueue, r.lastDrain = now, queue, drain
	return found
}
