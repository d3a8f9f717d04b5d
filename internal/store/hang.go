package store

import (
	"sync"
	"time"
)

// writePatience is how long writes may be under way with none of them ending, before the disk is taken to hang.
const writePatience = 30 * time.Second

// A writeWatch follows the writes and syncs that are under way. It is safe for concurrent use.
type writeWatch struct {
	mu      sync.Mutex
	pending int
	// movedAt is when a write last ended, or began with none pending.
	movedAt time.Time
}

func (w *writeWatch) begin() (end func()) {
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

// WritesHang reports whether the disk has long been neither taking nor refusing writes, as a frozen one does.
func (s *Store) WritesHang() bool {
	s.writes.mu.Lock()
	defer s.writes.mu.Unlock()
	return s.writes.pending > 0 && time.Since(s.writes.movedAt) >= writePatience
}
