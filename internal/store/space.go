package store

import (
	"errors"
	"os"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// After a failed write the store says that it has no room, so that nobody downloads slices only to
// throw them away. The wait doubles with each failure, until a slice has been saved.
const (
	firstWriteWait = 5 * time.Second
	maxWriteWait   = 10 * time.Minute

	// probeName is the file that the store writes, and at once deletes, to see whether its disk takes writes again.
	probeName = "probe.tmp"
)

// Room measures what a store holds against its limits.
type Room struct {
	store *Store
	// asideBytes is how much of the disk's free space has been set aside for files outside the store.
	asideBytes atomic.Int64
	// floorBytes is what SetFloor was last given. Store.mu guards it.
	floorBytes int64
}

// Space says how much a store holds, and how much it really has room for.
type Space struct {
	// UsedBytes is the size of the slices that Usage counts, without the files in quarantine.
	UsedBytes int64
	// ObsoleteBytes is the size of the obsolete slices, which the caller may delete when their room is needed.
	ObsoleteBytes int64
	// LimitBytes is the most that the store can hold, under its cap and with the headroom left free.
	LimitBytes int64
	// ShortBytes is how much less than the headroom the disk has free.
	ShortBytes int64
}

// Space measures the store's room. If the disk cannot be measured, the store has no room for more.
func (r *Room) Space() Space {
	freeBytes, err := r.freeBytes()
	r.store.mu.Lock()
	defer r.store.mu.Unlock()
	return r.spaceLocked(freeBytes, err)
}

// LackingBytes returns how many bytes of whole slices must be deleted before some more fit, whose sizes are given. It leaves out
// those that have their room already, and is zero if the disk cannot be measured.
func (r *Room) LackingBytes(wanted map[manifest.Hash]int) int64 {
	s := r.store
	freeBytes, err := r.freeBytes()
	s.mu.Lock()
	defer s.mu.Unlock()
	var wantedBytes int64
	for h, bytes := range wanted {
		if e := s.index.entries[h]; e == nil || e.state == abandoned {
			wantedBytes += int64(bytes) - s.index.quarantinedRoom(h)
		}
	}
	if wantedBytes <= 0 || err != nil {
		return 0
	}
	space := r.spaceLocked(freeBytes, nil)
	return max(space.UsedBytes+space.ObsoleteBytes+wantedBytes-space.LimitBytes, 0)
}

// spaceLocked is like Space, given what freeBytes has returned. The caller must hold s.mu.
func (r *Room) spaceLocked(freeBytes int64, err error) Space {
	s := r.store
	spareBytes := freeBytes - s.opts.HeadroomBytes - s.index.owedBytes()
	for e := range s.index.byState[abandoned].all() {
		spareBytes += e.writtenBytes()
	}
	space := Space{
		UsedBytes:     s.index.byState[whole].bytes + s.index.byState[filling].bytes,
		ObsoleteBytes: s.index.byState[obsolete].bytes,
	}
	capBytes := max(s.opts.CapBytes-s.index.quarantinedBytes, 0)
	space.LimitBytes = min(capBytes, space.UsedBytes)
	if err == nil {
		space.LimitBytes = min(capBytes, max(space.UsedBytes+space.ObsoleteBytes+spareBytes, 0))
		space.ShortBytes = max(s.opts.HeadroomBytes-freeBytes, 0)
	}
	return space
}

// SetAside keeps the store from filling some more of the disk's free space, which a file outside the store is about to take.
// A negative number gives that much back.
func (r *Room) SetAside(bytes int64) { r.asideBytes.Add(bytes) }

// SetAsideBytes returns how much is set aside.
func (r *Room) SetAsideBytes() int64 { return r.asideBytes.Load() }

// freeBytes returns the disk's free space, less what is set aside.
func (r *Room) freeBytes() (int64, error) {
	bytes, err := r.store.disk.FreeBytes()
	return bytes - r.SetAsideBytes(), err
}

// owedBytes returns how much is still to be written of the slices that are being filled.
func (x *index) owedBytes() (bytes int64) {
	for e := range x.byState[filling].all() {
		bytes += int64(e.slice.Bytes) - e.writtenBytes()
	}
	return bytes
}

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

// WholeBytes returns the size of the whole slices that are not obsolete, and that match.
func (r *Room) WholeBytes(matches func(manifest.Hash) bool) (bytes int64) {
	s := r.store
	var all []manifest.Slice
	s.mu.Lock()
	for e := range s.index.byState[whole].all() {
		all = append(all, e.slice)
	}
	s.mu.Unlock()
	for _, slice := range all {
		if matches(slice.Hash) {
			bytes += int64(slice.Bytes)
		}
	}
	return bytes
}
