//go:build linux

package torrent

import (
	"context"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// rereadAfter is the wait for a write that libtorrent has yet to make: it
// reports a piece when its hash is right, which may be sooner.
const rereadAfter = 5 * time.Millisecond

// weights is an [engine.Weights] on the files that libtorrent downloads.
type weights struct {
	manifest *manifest.Manifest
	path     func(slice int) string
	want     func(slices []int) error
	// use is called once for each slice, when the engine first asks for it.
	use  func(slices []int) error
	used map[int]bool

	mu      sync.Mutex
	whole   map[int]bool
	changed chan struct{}
}

func newWeights() *weights {
	return &weights{used: map[int]bool{}, whole: map[int]bool{}, changed: make(chan struct{}, 1)}
}

func (w *weights) arrive(slice int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.whole[slice] = true
	select {
	case w.changed <- struct{}{}:
	default:
	}
}

func (w *weights) missing(ask []int) []int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(ask), func(slice int) bool { return w.whole[slice] })
}

func (w *weights) Ready(ask []int) bool { return len(w.missing(ask)) == 0 }

func (w *weights) MaxAsk() int { return w.manifest.Len() }

// Acquire must not be called concurrently. It never is, since a chatter plays one turn at a time.
func (w *weights) Acquire(ctx context.Context, ask []int) (release func(), err error) {
	if err := w.noteUse(ask); err != nil {
		return nil, err
	}
	if missing := w.missing(ask); len(missing) > 0 {
		if err := w.want(missing); err != nil {
			return nil, err
		}
	}
	for !w.Ready(ask) {
		select {
		case <-w.changed:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	return func() {}, nil
}

func (w *weights) noteUse(ask []int) error {
	fresh := slices.DeleteFunc(slices.Clone(ask), func(slice int) bool { return w.used[slice] })
	if len(fresh) == 0 {
		return nil
	}
	for _, slice := range fresh {
		w.used[slice] = true
	}
	return w.use(fresh)
}

func (w *weights) Read(ctx context.Context, slice int, _ []byte) ([]byte, error) {
	for want := w.manifest.Slice(slice); ; {
		data, err := os.ReadFile(w.path(slice))
		if err == nil && manifest.Cut(data, want.ChunkBytes).Slice() == want {
			return data, nil
		}
		select {
		case <-time.After(rereadAfter):
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

func (w *weights) Path(ctx context.Context, slice int) (string, error) {
	_, err := w.Read(ctx, slice, nil)
	return w.path(slice), err
}
