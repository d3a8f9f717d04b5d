package store

import (
	"errors"
	"os"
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

// After a failed write the store says that it has no room, so that nobody downloads slices only to
// throw them away. The wait doubles with each failure, until a slice has been saved.
const (
	firstWriteWait = 5 * time.Second
	maxWriteWait   = 10 * time.Minute

	// probeName is the file that the store writes, and at once deletes, to see whether its disk takes writes again.
	probeName = "probe.tmp"
)

// A writeFailure records that the disk has refused a write.
type writeFailure struct {
	// err is why the write failed. It is nil once the disk has taken a write again.
	err error
	// retryAt is when the disk is next tried, and wait is how long after the failure that is.
	retryAt time.Time
	wait    time.Duration
}

// noteError records the result of a write, unless it succeeded or says nothing about the disk.
func (w *Writes) noteError(err error) {
	if err == nil || overloaded(err) || isAny(err, ErrMissing, os.ErrClosed, os.ErrNotExist) {
		return
	}
	w.store.mu.Lock()
	defer w.store.mu.Unlock()
	if f := &w.failure; f.err == nil {
		f.err = err
		f.wait = min(max(2*f.wait, firstWriteWait), maxWriteWait)
		f.retryAt = time.Now().Add(f.wait)
	}
}

// Err returns why the disk has lately refused a write, or nil if slices can be stored. While
// there is such an error, it tries a small write now and then.
func (w *Writes) Err() error {
	s := w.store
	s.mu.Lock()
	failure := w.failure
	due := failure.err != nil && !time.Now().Before(failure.retryAt)
	if due {
		w.failure.retryAt = time.Now().Add(firstWriteWait)
	}
	s.mu.Unlock()
	if !due || w.probe() != nil {
		return failure.err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	w.failure.err = nil
	return nil
}

func (w *Writes) probe() error {
	f, err := w.store.disk.Open(probeName, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	_, err = f.WriteAt([]byte{0}, 0)
	return errors.Join(err, f.Close(), w.store.disk.Remove(probeName))
}
