package store

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// Check reads every durable slice, and drops the damaged ones. A donor does this
// before it reports what an old disk holds, so the watchers have heard of each drop
// by the time it returns. An error means that ctx ended, or that some slice could
// not be read for a reason that may pass, such as too many open files.
func (s *Store) Check(ctx context.Context) error {
	// Damage found meanwhile is no cause for another round.
	defer func() {
		select {
		case <-s.rot:
		default:
		}
	}()
	var first error
	for _, hash := range s.List() {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if err := s.Verify(hash); first == nil && undecided(err) {
			first = err
		}
	}
	return cmp.Or(s.awaitDelivery(ctx), first)
}

// Rot returns a channel that gets a value when a durable slice has been found
// damaged since the last Check.
func (s *Store) Rot() <-chan struct{} { return s.rot }

func (s *Store) noteRot() {
	select {
	case s.rot <- struct{}{}:
	default:
	}
}

// scrubBytesPerS is the fastest that Scrub reads, so a large store takes longer than the period.
const scrubBytesPerS = 500_000

// Scrub checks every slice about once a period, at an even pace, until ctx ends.
// Without it, rot in a slice that nobody asks for would count as a copy for ever.
func (s *Store) Scrub(ctx context.Context, period time.Duration) {
	// A store that is nearly empty now may be full soon, so its round is short.
	const leastSteps = 100
	for {
		hashes := s.List()
		usedBytes, _ := s.Usage()
		meanBytes := usedBytes / int64(max(len(hashes), 1))
		pause := max(period/time.Duration(max(len(hashes), leastSteps)), time.Duration(meanBytes)*(time.Second/scrubBytesPerS))
		// In a fixed order, a machine that is never up for a whole period would never reach the last ones.
		rand.Shuffle(len(hashes), func(i, j int) { hashes[i], hashes[j] = hashes[j], hashes[i] })
		for _, hash := range hashes {
			if err := s.Verify(hash); undecided(err) {
				s.opts.Log.Warn("cannot check a slice", "err", err)
			}
			if !sleep(ctx, pause) {
				return
			}
		}
		if !sleep(ctx, pause) {
			return
		}
	}
}

// Verify reads a whole slice, and drops it if it is damaged. It opens a finished file afresh,
// since a cached handle would hide that the file has been replaced or
// deleted, or that its hashes have rotted.
func (s *Store) Verify(hash manifest.Hash) error {
	s.mu.Lock()
	e, err := s.findLocked(hash)
	renamed := err == nil && e.renamed
	s.mu.Unlock()
	if err != nil {
		return sliceError(hash, err)
	}
	if !renamed {
		return s.use(hash, allChunks(e.slice), func(h *handle) error { return verify(h.file, h.hashes) })
	}
	f, err := s.openFile(e, fileName(e.slice, true), os.O_RDONLY)
	if err == nil {
		err = verifyFile(f, e.slice)
		f.Close()
	}
	return s.judge(e, err)
}

// undecided reports whether a check failed without showing that the slice is gone.
func undecided(err error) bool {
	return err != nil && !errors.Is(err, ErrRotten) && !errors.Is(err, ErrMissing)
}

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
