package store

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A Checker looks for damage to a store's files.
type Checker struct {
	store *Store
	// rot is the channel that Rot returns.
	rot chan struct{}
}

// Check is like CheckOnly, for every durable slice.
func (c *Checker) Check(ctx context.Context) error { return c.CheckOnly(ctx, c.store.List()) }

// CheckOnly reads some slices, drops the damaged ones, and syncs those that the store has not written itself. It returns only after
// every function given to Watch has been told of those drops, so a donor calls it before reporting what an old disk holds. An error
// means that ctx ended, or that some slice could not be read for a temporary reason, such as too many open files.
func (c *Checker) CheckOnly(ctx context.Context, hashes []manifest.Hash) error {
	s := c.store
	// Clear the signal on the Rot channel at the end, so that damage found by this check does not
	// trigger another check.
	defer func() {
		select {
		case <-c.rot:
		default:
		}
	}()
	var first error
	for _, hash := range hashes {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if err := s.Verify(hash); first == nil && Inconclusive(err) {
			first = err
		}
	}
	if first == nil {
		found := slices.DeleteFunc(slices.Clone(hashes), func(h manifest.Hash) bool {
			return s.entryIf(h, func(e *entry) bool { return e.written }) != nil
		})
		first = s.found.syncStored(ctx, found...)
	}
	return cmp.Or(s.watchers.awaitDelivery(ctx), first)
}

// Rot returns a channel that signals bit rot. It gets a value when a durable slice has been found
// damaged since the last Check.
func (c *Checker) Rot() <-chan struct{} { return c.rot }

// scrubBytesPerS is the fastest that Scrub reads. In a large store, this limit makes one pass take
// longer than the period asked for.
const scrubBytesPerS = 500_000

// Scrub verifies every slice about once in each period, at an even pace, until ctx ends. Without
// scrubbing, a damaged slice that nobody asks for would count as a good copy for ever.
func (c *Checker) Scrub(ctx context.Context, period time.Duration) {
	s := c.store
	// Pace the pass as if the store held at least minSteps slices. A nearly empty store then
	// finishes its pass early, and soon gets to the slices that have arrived meanwhile.
	const minSteps = 100
	for {
		count := s.Len()
		usedBytes, _ := s.Room.Usage()
		meanBytes := usedBytes / int64(max(count, 1))
		pause := max(period/time.Duration(max(count, minSteps)), time.Duration(meanBytes)*(time.Second/scrubBytesPerS))
		// The order is random, or a machine that never stays up for a whole period would never check the last ones.
		for hash := range s.All {
			if err := s.Verify(hash); Inconclusive(err) {
				s.opts.Log.Warn("a stored slice could not be read for its routine check; it will be checked again later", "err", err)
			}
			if !ctxtime.Sleep(ctx, pause) {
				return
			}
		}
		if !ctxtime.Sleep(ctx, pause) {
			return
		}
	}
}

// Verify reads a whole slice, and drops it if it is damaged. It opens a finished file again,
// because a file that is already open would hide that it has been replaced or deleted, or that the
// hashes in it are damaged.
func (s *Store) Verify(hash manifest.Hash) error { return s.VerifyAgain(hash, nil) }

// VerifyAgain is like Verify, for a slice that is verified time and again, as those of a loaded model are.
func (s *Store) VerifyAgain(hash manifest.Hash, seals *manifest.Seals) error {
	renamed := false
	e, err := s.findIf(hash, func(e *entry) bool { renamed = e.renamed; return true })
	if err != nil {
		return err
	}
	if !renamed {
		if err := s.CheckName(hash); err != nil {
			return err
		}
		return s.use(e.slice, allChunks(e.slice), func(h *handle) error { return verify(h.file, h.hashes) })
	}
	f, err := e.open(s.disk, fileName(e.slice, true), os.O_RDONLY)
	if err != nil {
		return s.handleError(e, err)
	}
	hashes, err := readHashes(f, e.slice)
	if err == nil {
		err = verify(f, hashes.With(seals))
	}
	f.Close()
	return s.handleError(e, err)
}

// Inconclusive reports whether err means that a slice could not be checked, as opposed to being
// found damaged or missing.
func Inconclusive(err error) bool {
	return err != nil && !errors.Is(err, ErrRotten) && !errors.Is(err, ErrMissing)
}

// WatchFiles looks at the name and time of every slice's file once in each period, until ctx ends,
// and verifies those that have gone, been written to or come back. That reads no weights from a sound disk.
func (c *Checker) WatchFiles(ctx context.Context, period time.Duration) {
	s := c.store
	for first := true; ; first = false {
		for hash := range s.All {
			e, before := c.lastWatched(hash)
			at, err := s.Modified(hash)
			// The files that are there at the start are left to Check.
			suspect := err != nil || (!first && at.UnixNano() != before)
			looksAgain := suspect && (Inconclusive(s.Verify(hash)) || s.found.syncStored(ctx, hash) != nil)
			if e != nil && !looksAgain {
				s.mu.Lock()
				e.soundAtNs = at.UnixNano()
				s.mu.Unlock()
			}
		}
		s.Quarantine.TakeInStrays(ctx)
		if !ctxtime.Sleep(ctx, period) {
			return
		}
	}
}

// lastWatched returns a slice's entry, if it has one, and the time that its file is known to have had when it was sound.
func (c *Checker) lastWatched(hash manifest.Hash) (e *entry, unixNs int64) {
	e = c.store.entryIf(hash, func(e *entry) bool { unixNs = e.soundAtNs; return true })
	return e, unixNs
}

// TakeInStrays verifies the finished files that the index lacks, and adds the sound ones. They appear
// when a disk that was unmounted for a while comes back.
func (q *Quarantine) TakeInStrays(ctx context.Context) {
	s := q.store
	var strays []manifest.Hash
	s.namesMu.Lock()
	// A folder that cannot be listed is tried again next time.
	_ = s.disk.Visit(func(name string) {
		slice, final, ok := parseName(name)
		s.mu.Lock()
		defer s.mu.Unlock()
		known := s.index.entries[slice.Hash] != nil || s.index.quarantined[slice.Hash] != nil
		if ok && final && !known {
			s.index.setQuarantined(slice.Hash, &quarantinedFile{slice: slice, takesRoom: !s.opts.Evict})
			strays = append(strays, slice.Hash)
		}
	})
	s.namesMu.Unlock()
	for _, hash := range strays {
		if ctx.Err() == nil {
			q.reread(hash)
		}
	}
}
