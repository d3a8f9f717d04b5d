package transport

import (
	"hash/maphash"
	"net/netip"
	"sync/atomic"
)

// workerQueueLen is how many requests may wait for one worker. It is about 10 ms of work.
const workerQueueLen = 256

// A workerPool shares a tracker's requests among a few goroutines while the socket's reader is behind. At other
// times the reader handles them itself, which is cheapest.
//
// Requests from one address are handled one at a time, in order. When a worker's queue is full
// the reader waits, so the socket remains the only place where requests are dropped.
type workerPool struct {
	handle  func(packet, control []byte, from netip.AddrPort)
	done    <-chan struct{}
	workers []worker
	// seed is random, so that nobody can choose addresses that all go to one worker.
	seed maphash.Seed
}

type worker struct {
	queue chan *queuedRequest
	// unfinished counts the requests that are queued or being handled.
	unfinished atomic.Int32
	// ring holds the requests' buffers, which the reader fills in turn. Besides those in
	// the queue, one may be in the worker's hands and one in the reader's.
	ring [workerQueueLen + 2]queuedRequest
	next int
}

type queuedRequest struct {
	packet, control []byte
	from            netip.AddrPort
}

// newWorkerPool returns a pool that works until done is closed. It starts each of its goroutines with spawn.
func newWorkerPool(size int, handle func(packet, control []byte, from netip.AddrPort), spawn func(func()), done <-chan struct{}) *workerPool {
	p := &workerPool{handle: handle, done: done, workers: make([]worker, size), seed: maphash.MakeSeed()}
	for i := range p.workers {
		w := &p.workers[i]
		w.queue = make(chan *queuedRequest, workerQueueLen)
		spawn(func() { p.run(w) })
	}
	return p
}

// dispatch handles a request, or queues a copy of it. Only the socket's reader calls it, and says whether it is behind.
func (p *workerPool) dispatch(packet, control []byte, from netip.AddrPort, behind bool) {
	w := &p.workers[maphash.Comparable(p.seed, from)%uint64(len(p.workers))]
	if !behind && w.unfinished.Load() == 0 {
		p.handle(packet, control, from)
		return
	}
	r := &w.ring[w.next]
	w.next = (w.next + 1) % len(w.ring)
	r.packet = append(r.packet[:0], packet...)
	r.control = append(r.control[:0], control...)
	r.from = from
	w.unfinished.Add(1)
	select {
	case w.queue <- r:
	case <-p.done:
	}
}

func (p *workerPool) run(w *worker) {
	for {
		select {
		case r := <-w.queue:
			p.handle(r.packet, r.control, r.from)
			w.unfinished.Add(-1)
		case <-p.done:
			return
		}
	}
}
