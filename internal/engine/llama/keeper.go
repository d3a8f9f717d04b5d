package llama

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

const (
	// rereadBytesPerTurn limits how many bytes of seemingly unchanged files are verified again
	// before a turn ends, so that the user does not wait long for that.
	rereadBytesPerTurn = 128 << 20
	// maxVerifiers is how many files are verified at once while the user waits for the program to exit.
	maxVerifiers = 8
	// firstRetry and maxRetry bound the pause between two tries to save what a turn could not.
	firstRetry = time.Second
	maxRetry   = time.Minute
	// closeTimeout limits how long an engine that is closing verifies files and writes them back. It
	// leaves the node time to exit within the ten seconds that service managers commonly allow.
	closeTimeout = 5 * time.Second
)

var errNoRoom = errors.New("there is no room on this disk")

// A keeper makes sure that a turn could be repeated offline after a restart.
//
// The child process computes from copies in its memory, so a turn can succeed although the files of
// its slices have been evicted or damaged. After each turn the keeper checks those files, and
// writes back from the child's memory the ones that are gone or damaged. It goes on between turns
// with those that it has had no time for or could not save, and once more when the engine closes.
type keeper struct {
	cache  engine.Cache
	layout *manifest.Layout
	log    *slog.Logger
	// whileFetching calls fetch for finishTurn, and may let other turns use the keeper meanwhile.
	whileFetching func(fetch func())

	// kept lists the slices that the last turn needs. neededAt says, for every slice that a turn has
	// needed, when the latest such turn began. Only one goroutine at a time uses them.
	kept     []int
	neededAt map[int]time.Time

	mu sync.Mutex
	// checks holds the latest successful check of each slice's file, indexed by slice.
	checks []check
	// dropped lists the dense slices whose files have been found damaged, and so deleted, since the last call of restoreDense.
	dropped []int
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
	return &keeper{
		cache: cache, layout: layout, log: log, whileFetching: func(fetch func()) { fetch() },
		checks: make([]check, layout.Len()), neededAt: make(map[int]time.Time),
	}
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

// verify reads a slice's file, and reports whether it is intact.
func (k *keeper) verify(slice int) bool {
	_, absent := k.cache.Modified(slice)
	err := k.observe(slice, func() error { return k.cache.Verify(slice) })
	if err != nil && absent == nil && slice < k.layout.Dense() {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.dropped = append(k.dropped, slice)
	}
	return err == nil
}

// restoreDense writes back the dense slices that verify has dropped. It must follow any reading that can be interrupted, since no
// turn begins without their files, and would ask the network for them.
func (k *keeper) restoreDense(ctx context.Context, recall recaller) {
	k.mu.Lock()
	dropped := k.dropped
	k.dropped = nil
	k.mu.Unlock()
	for _, slice := range dropped {
		if k.cache.Ready([]int{slice}) {
			continue
		}
		if data, err := recall(ctx, slice); err == nil {
			_ = k.cache.Restore(slice, data) // A turn that needs the slice then fetches it.
		}
	}
}

// unsettled returns the last turn's slices that are gone, or have not been read since it began.
func (k *keeper) unsettled() []int {
	return slices.DeleteFunc(slices.Clone(k.kept), func(slice int) bool {
		return k.cache.Ready([]int{slice}) && k.lastCheck(slice).at.After(k.neededAt[slice])
	})
}

func (k *keeper) lastCheck(slice int) check {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.checks[slice]
}

// rereadDense does what it can of a turn's reading while that computes, so that its end need not wait.
func (k *keeper) rereadDense() {
	dense := k.layout.DenseSlices()
	k.sortByLastCheck(dense)
	for budgetBytes := rereadBytesPerTurn; len(dense) > 0 && budgetBytes > 0; dense = dense[1:] {
		k.verify(dense[0])
		budgetBytes -= k.layout.SliceBytes(dense[0])
	}
}

// finishTurn makes sure that the disk has intact copies of the dense slices and of the slices that
// a turn used. Verifying them all could take minutes, so it verifies those that look changed, and
// up to rereadBytesPerTurn of the others. It returns the slices that it has not verified or could not
// save, which the caller should pass to scrub in the background. An error says why some were not saved.
func (k *keeper) finishTurn(ctx context.Context, began time.Time, used []int, recall recaller) (left []int, _ error) {
	fits := k.cache.Fits(used)
	if !fits {
		// The disk cannot hold all of the turn's slices, so check only those that it still has.
		// Writing back one of the others would just evict another.
		used = slices.DeleteFunc(slices.Clone(used), func(slice int) bool { return !k.cache.Ready([]int{slice}) })
	}
	k.kept = slices.Concat(k.layout.DenseSlices(), used)
	for _, slice := range k.kept {
		k.neededAt[slice] = began
	}
	defer k.cache.Pin(k.kept)()

	now, unchanged := k.due(began)
	budgetBytes := rereadBytesPerTurn
	for _, slice := range k.layout.DenseSlices() {
		if k.lastCheck(slice).at.After(began) {
			budgetBytes -= k.layout.SliceBytes(slice)
		}
	}
	for len(unchanged) > 0 && budgetBytes > 0 {
		now = append(now, unchanged[0])
		budgetBytes -= k.layout.SliceBytes(unchanged[0])
		unchanged = unchanged[1:]
	}
	lost, err := k.restoreOrFetch(ctx, now, recall, func(ctx context.Context, group []int) (err error) {
		k.whileFetching(func() { err = k.cache.RefetchPromptly(ctx, group) })
		return err
	})
	if !fits && !slices.ContainsFunc(lost, func(slice int) bool { return slice < k.layout.Dense() }) {
		// Another chat has evicted the last of the turn's experts. They were never promised to stay.
		return unchanged, nil
	}
	return append(lost, unchanged...), err
}

// due returns the last turn's slices whose files look changed, and the others that have not been
// verified since the given time. Those that were verified longest ago come first.
func (k *keeper) due(since time.Time) (changed, unchanged []int) {
	k.sortByLastCheck(k.kept)
	for _, slice := range k.kept {
		last := k.lastCheck(slice)
		switch modified, err := k.cache.Modified(slice); {
		case err != nil || !modified.Equal(last.modified):
			changed = append(changed, slice)
		case !last.at.After(since):
			unchanged = append(unchanged, slice)
		}
	}
	return changed, unchanged
}

// ofEarlierTurns returns the slices that only earlier turns have needed. Those that were verified
// longest ago come first.
func (k *keeper) ofEarlierTurns() []int {
	earlier := maps.Clone(k.neededAt)
	for _, slice := range k.kept {
		delete(earlier, slice)
	}
	all := slices.Sorted(maps.Keys(earlier))
	k.sortByLastCheck(all)
	return all
}

func (k *keeper) sortByLastCheck(all []int) {
	slices.SortStableFunc(all, func(a, b int) int { return k.lastCheck(a).at.Compare(k.lastCheck(b).at) })
}

// restoreEarlier writes back the damaged files among some of the earlier turns' slices, if the child
// still has them in memory. It leaves out those that have been evicted, since the room is needed.
func (k *keeper) restoreEarlier(ctx context.Context, earlier []int, recall recaller) {
	defer k.cache.Pin(k.kept)()
	for _, slice := range earlier {
		if ctx.Err() == nil && k.cache.Ready([]int{slice}) {
			_, _ = k.restore(ctx, []int{slice}, recall) // A chat that needs a lost slice fetches it again.
		}
	}
}

// scrub verifies and restores slices until they are all intact on the disk, or ctx ends. It then
// finishes the reading that earlier turns had left, and that a later turn interrupted.
func (k *keeper) scrub(ctx context.Context, left []int, recall recaller) {
	left = slices.DeleteFunc(left, func(slice int) bool { return ctx.Err() != nil || k.verify(slice) })
	for pause := firstRetry; len(left) > 0; pause = min(2*pause, maxRetry) {
		release := k.cache.Pin(k.kept)
		left, _ = k.verifyAndRestore(ctx, left, recall)
		release()
		if len(left) > 0 && !ctxtime.Sleep(ctx, pause) {
			return
		}
	}
	wasRead := func(slice int) bool { return k.lastCheck(slice).at.After(k.neededAt[slice]) }
	k.restoreEarlier(ctx, slices.DeleteFunc(k.ofEarlierTurns(), wasRead), recall)
}

// close reads the files of the last turn again, and then those of the earlier ones, for up to
// closeTimeout. It writes back from the child's memory whatever it can of those that are damaged.
func (k *keeper) close(recall recaller) {
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	defer k.cache.Pin(k.kept)()
	var failure error
	for group := range slices.Chunk(slices.Concat(k.due(time.Now())), min(runtime.NumCPU(), maxVerifiers)) {
		if ctx.Err() != nil {
			break
		}
		if lost, err := k.restore(ctx, k.damaged(group), recall); len(lost) > 0 {
			failure = err
		}
	}
	if failure != nil {
		k.log.Warn("some weights that the last reply used could not be saved to disk; after a restart they will have to be fetched again", "err", failure)
	}
	k.restoreEarlier(ctx, k.ofEarlierTurns(), recall)
}

// damaged verifies the files of some slices all at once, and returns those that are not intact.
func (k *keeper) damaged(group []int) []int {
	intact := make([]bool, len(group))
	var reads sync.WaitGroup
	for i, slice := range group {
		reads.Go(func() { intact[i] = k.verify(slice) })
	}
	reads.Wait()
	return slices.DeleteFunc(slices.Clone(group), func(slice int) bool { return intact[slices.Index(group, slice)] })
}

// verifyAndRestore verifies the files of some slices, and replaces those that are missing or
// damaged, from the child's memory or else from the swarm. It waits for as long as they are
// arriving. It returns those that it could not save, and the reason.
func (k *keeper) verifyAndRestore(ctx context.Context, all []int, recall recaller) (lost []int, err error) {
	return k.restoreOrFetch(ctx, all, recall, k.cache.Refetch)
}

// restoreOrFetch is like verifyAndRestore, with another way to fetch.
func (k *keeper) restoreOrFetch(ctx context.Context, all []int, recall recaller, refetch func(context.Context, []int) error) (lost []int, err error) {
	lost, err = k.restore(ctx, all, recall)
	if len(lost) == 0 || errors.Is(err, errNoRoom) {
		return lost, err
	}
	for group := range engine.Groups(k.cache, lost) {
		if err := refetch(ctx, group); err != nil {
			return lost, err
		}
	}
	// Another chat may have evicted some of the turn's slices while these were arriving.
	lost = slices.DeleteFunc(slices.Clone(k.kept), func(slice int) bool { return k.cache.Ready([]int{slice}) })
	if len(lost) > 0 {
		return lost, errNoRoom
	}
	return nil, nil
}

// restore is the part of verifyAndRestore that needs no network. If the last turn does not fit on the
// disk just now it writes nothing, since that would only evict another of the turn's slices.
func (k *keeper) restore(ctx context.Context, all []int, recall recaller) (lost []int, err error) {
	fits := sync.OnceValue(func() bool { return k.cache.FitsNow(k.kept) })
	for _, slice := range all {
		if ctx.Err() != nil {
			break
		}
		if k.verify(slice) {
			continue
		}
		failure := errNoRoom
		if fits() {
			var data []byte
			if data, failure = recall(ctx, slice); failure == nil {
				failure = k.cache.Restore(slice, data)
			}
		}
		if failure != nil {
			lost = append(lost, slice)
			err = failure
		}
	}
	return lost, err
}
