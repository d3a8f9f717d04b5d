package llama

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

const (
	// rereadBytesPerTurn bounds how much a turn waits to have read again, of the files that look untouched.
	rereadBytesPerTurn = 128 << 20
	// rereadAfter is how long such a file is trusted before it is read again between turns.
	rereadAfter = 10 * time.Minute
	// refetchTimeout bounds how long a finished turn waits for slices that neither the disk nor the child has.
	refetchTimeout = 15 * time.Second
)

// A keeper makes sure that a turn could be repeated offline after a restart.
//
// The child computes from copies in its memory, so a turn can succeed although the files of its slices
// have been evicted or have rotted. After each turn the keeper checks those files, and writes back
// from the child's memory the ones that are gone or damaged.
type keeper struct {
	cache  engine.Cache
	layout *manifest.Layout
	log    *slog.Logger

	mu     sync.Mutex
	checks []check // by slice
}

// A check records that a slice's file was found sound. The zero value is for a file that has never been read.
type check struct {
	at       time.Time
	modified time.Time // as the file system reported it just before the read
}

// A recaller returns a slice from the child's memory. The bytes are not verified.
type recaller func(ctx context.Context, slice int) ([]byte, error)

func newKeeper(cache engine.Cache, layout *manifest.Layout, log *slog.Logger) *keeper {
	return &keeper{cache: cache, layout: layout, log: log, checks: make([]check, layout.Len())}
}

// observe calls read, which must verify a slice's file, and records the check if it passes.
func (k *keeper) observe(slice int, read func() error) error {
	modified, _ := k.cache.Modified(slice) // If the time is unknown, the file will look changed.
	if err := read(); err != nil {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.checks[slice] = check{at: time.Now(), modified: modified}
	return nil
}

func (k *keeper) lastCheck(slice int) check {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.checks[slice]
}

// finishTurn secures the dense slices, and the others on which a turn depended. Reading them all could
// take minutes, so it reads those that look changed and a share of the others. It returns the slices
// that are due to be read but were left, for the caller to pass to secure in the background.
func (k *keeper) finishTurn(ctx context.Context, began time.Time, used []int, recall recaller) (left []int) {
	if !k.cache.Fits(used) {
		// Writing back one of the turn's slices would only evict another.
		used = slices.DeleteFunc(slices.Clone(used), func(slice int) bool { return !k.cache.Ready([]int{slice}) })
	}
	needed := slices.Concat(k.layout.DenseSlices(), used)
	defer k.cache.Pin(needed)()
	slices.SortStableFunc(needed, func(a, b int) int { return k.lastCheck(a).at.Compare(k.lastCheck(b).at) })

	var now []int
	budgetBytes := rereadBytesPerTurn
	for _, slice := range needed {
		last := k.lastCheck(slice)
		modified, err := k.cache.Modified(slice)
		switch {
		case err != nil || !modified.Equal(last.modified):
			now = append(now, slice)
		case last.at.After(began): // This turn has read the file already.
		case budgetBytes > 0:
			now = append(now, slice)
			budgetBytes -= k.layout.SliceBytes(slice)
		case time.Since(last.at) > rereadAfter:
			left = append(left, slice)
		}
	}
	k.secure(ctx, now, recall)
	return left
}

// secure verifies the files of some slices, and replaces those that are missing or damaged.
// A failure is only logged, since the reply was right and the slices can be fetched again.
func (k *keeper) secure(ctx context.Context, all []int, recall recaller) {
	var lost []int
	for _, slice := range all {
		if ctx.Err() != nil {
			return
		}
		if k.observe(slice, func() error { return k.cache.Verify(slice) }) == nil {
			continue
		}
		data, err := recall(ctx, slice)
		if err != nil || k.cache.Restore(slice, data) != nil {
			lost = append(lost, slice)
		}
	}
	if err := k.refetch(ctx, lost); err != nil && !errors.Is(err, context.Canceled) {
		k.log.Warn("after a restart, repeating the last turn will need the swarm", "err", err)
	}
}

func (k *keeper) refetch(ctx context.Context, lost []int) error {
	ctx, cancel := context.WithTimeout(ctx, refetchTimeout)
	defer cancel()
	for group := range engine.Groups(k.cache, lost) {
		release, err := k.cache.Acquire(ctx, group)
		if err != nil {
			return err
		}
		release()
	}
	return nil
}
