package donor

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// Damage on a disk is found only by reading, and reading costs the owner something. So a donor reads
//
//   - every slice, slowly, about once in each scrubPeriod (store.Scrub);
//   - a slice whose file has gone or been written to, which it looks for in each watchPeriod;
//   - the slices that a tracker names because they have lost a copy elsewhere;
//   - every slice when it has failed an audit;
//   - every slice when it finds a damaged one, since a disk seldom spoils just one.
//
// Trackers are not trusted, so the reading that they ask for is rate limited. They can have the
// whole disk read askedBurst times in a burst, and after that once in each askedPeriod.
const (
	scrubPeriod = 7 * 24 * time.Hour
	watchPeriod = 20 * time.Second
	askedPeriod = time.Hour
	askedBurst  = 3
)

// verifier reads the slices that may be damaged, one at a time. The store drops any that are, and the trackers are then told of the loss.
type verifier struct {
	store *store.Store
	log   *slog.Logger
	wake  chan struct{}

	mu sync.Mutex
	// asked holds the slices that trackers have asked this donor to read and verify. Only slices that are on the disk are added,
	// which bounds its size.
	asked map[manifest.Hash]bool
}

func newVerifier(s *store.Store, log *slog.Logger) *verifier {
	return &verifier{store: s, log: log, wake: make(chan struct{}, 1), asked: make(map[manifest.Hash]bool)}
}

// ask queues slices that a tracker has asked this donor to read and verify.
func (v *verifier) ask(hashes ...manifest.Hash) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, h := range hashes {
		if v.store.Durable(h) {
			v.asked[h] = true
		}
	}
	signal(v.wake)
}

// take empties the queue of slices to verify, and returns what was in it.
func (v *verifier) take() map[manifest.Hash]bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	asked := v.asked
	v.asked = make(map[manifest.Hash]bool)
	return asked
}

// readAsked reads the slices that trackers have asked for, within the rate limit, until ctx ends.
func (v *verifier) readAsked(ctx context.Context) {
	// The rate limit on verifying slices for trackers is counted in millionths of all the stored slices, because their number
	// changes.
	const whole = 1_000_000
	ration := rate.NewLimiter(rate.Limit(whole/askedPeriod.Seconds()), askedBurst*whole)
	for {
		select {
		case <-ctx.Done():
			return
		case <-v.wake:
		}
		share := whole / max(v.store.Len(), 1)
		for h := range v.take() {
			if ration.WaitN(ctx, share) != nil {
				return
			}
			if err := v.store.Verify(h); store.Inconclusive(err) {
				v.log.Warn("a stored slice could not be checked against its hash", "error", err)
			}
		}
	}
}

// readAllAfterDamage reads the whole disk whenever the store finds a damaged slice, until ctx ends.
func (v *verifier) readAllAfterDamage(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-v.store.Checker.Rot():
		}
		v.log.Warn("verifying every stored slice, because one was found damaged")
		for err := v.store.Checker.Check(ctx); err != nil && ctx.Err() == nil; err = v.store.Checker.Check(ctx) {
			v.pauseAfter(ctx, err)
		}
	}
}

// pauseAfter waits before a check that has failed is tried again.
func (v *verifier) pauseAfter(ctx context.Context, err error) {
	const retry = 10 * time.Second
	if ctx.Err() == nil {
		v.log.Warn("the stored slices could not be verified; trying again", "error", err)
		ctxtime.Sleep(ctx, retry)
	}
}
