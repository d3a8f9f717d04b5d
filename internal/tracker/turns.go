package tracker

import "sync"

// turns does work under a lock, first come first served, and no goroutine waits for its turn.
//
// Tens of thousands of messages a second need the tracker's lock. If each waited for it in a goroutine, a
// moment's delay would queue thousands. The lock would then pass only as fast as they are scheduled, and during a
// garbage collection each would first have to mark 64 kB. That queue feeds itself, and took a second to clear.
type turns struct {
	lock sync.Locker

	mu      sync.Mutex
	queue   []turn // at most one for each session, and the tracker's own
	serving bool
}

type turn struct {
	work func() // is called with the lock held
	then func() // follows it in a new goroutine, but only if the turn was queued; may be nil
}

// take does a turn's work at once if no other is under way, and otherwise queues it.
func (q *turns) take(t turn) (queued bool) {
	q.mu.Lock()
	queued, q.serving = q.serving, true
	if queued {
		q.queue = append(q.queue, t)
	}
	q.mu.Unlock()
	if queued {
		return true
	}
	q.do(t.work)
	if waiting := q.next(); len(waiting) > 0 {
		go q.serve(waiting)
	}
	return false
}

// await returns when work has had its turn.
func (q *turns) await(work func()) {
	done := make(chan struct{})
	if q.take(turn{work, func() { close(done) }}) {
		<-done
	}
}

func (q *turns) serve(waiting []turn) {
	for ; len(waiting) > 0; waiting = q.next() {
		for _, t := range waiting {
			q.do(t.work)
			if t.then != nil {
				go t.then()
			}
		}
	}
}

// next empties the queue. If it was empty, the caller must stop serving.
func (q *turns) next() (waiting []turn) {
	q.mu.Lock()
	defer q.mu.Unlock()
	waiting, q.queue, q.serving = q.queue, nil, len(q.queue) > 0
	return waiting
}

func (q *turns) do(work func()) {
	q.lock.Lock()
	defer q.lock.Unlock()
	work()
}
