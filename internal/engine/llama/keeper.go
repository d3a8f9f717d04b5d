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
	// rereadBytesPerTurn limits how many bytes of seemingly unchanged files are verified again
	// before a turn ends, so that the user does not wait long for that.
	rereadBytesPerTurn = 128 << 20
	// rereadAfter is how long a seemingly unchanged file is trusted after it was verified. After
	// that it is verified again in the background, between turns.
	rereadAfter = 10 * time.Minute
	// refetchTimeout limits how long a finished turn waits to fetch again the slices that are
	// neither on the disk nor in the child process's memory.
	refetchTimeout = 15 * time.Second
)

// A keeper makes sure that a turn could be repeated offline after a restart.
//
// The child process computes from copies in its memory, so a turn can succeed although the files of
// its slices have been evicted or damaged. After each turn the keeper checks those files, and
// writes back from the child's memory the ones that are gone or damaged.
type keeper struct {
	cache  engine.Cache
	layout *manifest.Layout
	log    *slog.Logger

	mu sync.Mutex
	// checks holds the latest successful check of each slice's file, indexed by slice.
	checks []check
}

// A check records when a slice's file was last found intact. The zero value means that the file has
// never been read.
type check struct {
	at time.Time
	// modified is the file's modification time, as it was just before the check.
	modified time.Time
}

// A recaller returns a slice's bytes from the child process's memory, without verifying them.
type recaller func(ctx context.Context, slice int) ([]byte, error)

func newKeeper(cache engine.Cache, layout *manifest.Layout, log *slog.Logger) *keeper {
	return &keeper{cache: cache, layout: layout, log: log, checks: make([]check, layout.Len())}
}

// observe calls read, which must verify a slice's file. If that succeeds, it records when the file
// was checked.
func (k *keeper) observe(slice int, read func() error) error {
	// If the modification time is unknown, it stays zero, and the file will later be treated as
	// changed.
	modified, _ := k.cache.Modified(slice)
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

// finishTurn makes sure that the disk has intact copies of the dense slices and of the slices that
// a turn used. Verifying them all could take minutes, so it verifies those that look changed, and
// up to rereadBytesPerTurn of the others. It returns the remaining slices that are due for a check,
// which the caller should pass to verifyAndRestore in the background.
func (k *keeper) finishTurn(ctx context.Context, began time.Time, used []int, recall recaller) (left []int) {
	if !k.cache.Fits(used) {
		// The disk cannot hold all of the turn's slices, so check only those that it still has.
		// Writing back one of the others would just evict another.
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
		case last.at.After(began): // This slice's file has already been read and verified during this turn.
		case budgetBytes > 0:
			now = append(now, slice)
			budgetBytes -= k.layout.SliceBytes(slice)
		case time.Since(last.at) > rereadAfter:
			left = append(left, slice)
		}
	}
	k.verifyAndRestore(ctx, now, recall)
	return left
}

// verifyAndRestore verifies the files of some slices, and replaces those that are missing or
// damaged, from the child's memory or else from the swarm. A failure is only logged, since the
// reply was right and the slices can be fetched later.
func (k *keeper) verifyAndRestore(ctx context.Context, all []int, recall recaller) {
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
		k.log.Warn("some weights that the last reply used could not be saved to disk; after a restart they will have to be fetched again", "err", err)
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
