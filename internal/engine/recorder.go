package engine

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// Recorder gives an engine its slices straight from a model's files, and records which of them the
// engine uses. It implements Cache. The files are the operator's own, so it verifies
// nothing.
type Recorder struct {
	layout *manifest.Layout
	files  gguf.Model

	mu   sync.Mutex
	used map[int]bool
}

// NewRecorder returns a Recorder for files that have this layout.
func NewRecorder(layout *manifest.Layout, files gguf.Model) *Recorder {
	return &Recorder{layout: layout, files: files, used: make(map[int]bool)}
}

// TakeUsed returns, in order, the slices that have been acquired or pinned since the last call.
func (r *Recorder) TakeUsed() []int {
	r.mu.Lock()
	defer r.mu.Unlock()
	used := slices.Sorted(maps.Keys(r.used))
	clear(r.used)
	return used
}

// Pin records that some slices were used. An engine pins the slices that it already had in memory,
// and so did not acquire.
func (r *Recorder) Pin(used []int) (release func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, slice := range used {
		r.used[slice] = true
	}
	return func() {}
}

// Acquire records that some slices were used. It never waits, because every slice is in the files.
func (r *Recorder) Acquire(_ context.Context, used []int) (release func(), err error) {
	return r.Pin(used), nil
}

// Ready always returns false. Otherwise an engine might load whole layers in advance, and experts
// that no chat picked would be recorded as used.
func (r *Recorder) Ready([]int) bool { return false }

// MaxAsk returns the number of slices in the model, since there is no limit on how many can be
// acquired.
func (r *Recorder) MaxAsk() int { return r.layout.Len() }

// Read reads a slice from the files.
func (r *Recorder) Read(_ context.Context, slice int, buf []byte) ([]byte, error) {
	size := r.layout.SliceBytes(slice)
	buf = slices.Grow(buf[:0], size)[:size]
	return buf, manifest.ReadExtents(r.files, r.layout.Extents(slice), 0, buf)
}

// Locate says where a slice is in the files.
func (r *Recorder) Locate(_ context.Context, slice int) (manifest.Location, error) {
	return r.layout.LocateIn(r.files, slice)
}

// Fits always returns true, since the whole model is already on the disk.
func (r *Recorder) Fits([]int) bool { return true }

// Modified always returns the zero time, so the engine never sees a slice as changed.
func (r *Recorder) Modified(int) (time.Time, error) { return time.Time{}, nil }

// Verify accepts every slice without reading it.
func (r *Recorder) Verify(int) error { return nil }

// Restore does nothing, because a slice in the model's own files never needs to be written back.
func (r *Recorder) Restore(int, []byte) error { return nil }

// Expect returns no absent slices, because all are in the files. The engine therefore never runs
// ahead to guess which to fetch.
func (r *Recorder) Expect(context.Context, []int, []int) []int { return nil }

// FitsNow implements Cache.
func (r *Recorder) FitsNow([]int) bool { return true }

// Refetch implements Cache.
func (r *Recorder) Refetch(context.Context, []int) error { return nil }

// RefetchPromptly implements Cache.
func (r *Recorder) RefetchPromptly(context.Context, []int) error { return nil }
