//go:build linux

package link

import "sync/atomic"

// ringSlots is many ticks' worth for any node but a tracker that writes to all
// its peers at once, which then waits a tick for every ringSlots of them.
const ringSlots = 512

// ring is a queue from one process to another. An item becomes visible by a
// single store, so neither side can be caught half way.
type ring[T any] struct {
	// head is how many items have ever been pushed.
	head atomic.Uint64
	// This padding keeps head and tail in different cache lines, since different processes write them.
	_ [56]byte
	// tail is how many items have ever been popped.
	tail  atomic.Uint64
	_     [56]byte
	slots [ringSlots]T
}

// push adds item, and reports whether there was room.
func (r *ring[T]) push(item T) bool {
	head := r.head.Load()
	if head-r.tail.Load() == ringSlots {
		return false
	}
	r.slots[head%ringSlots] = item
	r.head.Store(head + 1)
	return true
}

// pop removes the oldest item, if there is one.
func (r *ring[T]) pop() (item T, ok bool) {
	tail := r.tail.Load()
	if tail == r.head.Load() {
		return item, false
	}
	item = r.slots[tail%ringSlots]
	r.tail.Store(tail + 1)
	return item, true
}

// clear drops all items. The caller stands in for the reader.
func (r *ring[T]) clear() { r.tail.Store(r.head.Load()) }
