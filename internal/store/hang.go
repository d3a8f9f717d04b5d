package store

import (
	"sync"
	"time"
)

// writePatience is how long writes may be under way with none of them ending, before the disk is taken to hang.
const writePatience = 30 * time.Second

// Writes follows a store's writes and syncs, to tell whether its disk takes them. It is safe for concurrent use.
type Writes struct {
	store *Store
	// failure is the latest failure to write to the disk, unless a slice has been saved since. Store.mu guards it.
	failure writeFailure

	mu      sync.Mutex
	pending int
	// movedAt is when a write last ended, or began with none pending.
	movedAt time.Time
}

func (w *Writes) begin() (end func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.pending == 0 {
		w.movedAt = time.Now()
	}
	w.pending++
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.pending--
		w.movedAt = time.Now()
	}
}

// Hang reports whether the disk has long been neither taking nor refusing writes, as a frozen one does.
func (w *Writes) Hang() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.pending > 0 && time.Since(w.movedAt) >= writePatience
}
