package limits

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-commons/kestrel/internal/network/httprange"
)

// requestSpan is how much time's worth of max-download one request may ask for.
const requestSpan = time.Second

// A Download keeps to the owner's limits what a command reads from a web server without a node. It adds to the count that is
// in its file at each save, so several commands can use one file. It is safe for concurrent use.
type Download struct {
	path string
	// current returns the owner's limits as they are now.
	current func() Limits
	// requests paces what is asked for, all of which the system receives at the line's speed. reads paces what is taken from the
	// system, which slows a long range that was asked for before the cap was lowered.
	requests, reads *rate.Limiter

	// turn holds a value while a request waits for the cap. If several waited at once, their waits would end together.
	turn chan struct{}

	mu           sync.Mutex
	unsavedBytes int64
	savedAt      time.Time
	// limits is what current returned at readAt.
	limits Limits
	readAt time.Time
	down   sharedCap
	// idle gives up this command's share of max-download once it has stopped reading.
	idle *time.Timer
}

// NewDownload returns a Download that counts its bytes in the file at ledgerPath. It shares max-download with the processes
// that count in that file or in otherLedgers.
func NewDownload(ledgerPath string, current func() Limits, otherLedgers ...string) *Download {
	d := &Download{path: ledgerPath, current: current, savedAt: time.Now()}
	d.requests = rate.NewLimiter(rate.Inf, httprange.PieceBytes)
	d.turn = make(chan struct{}, 1)
	d.reads = rate.NewLimiter(rate.Inf, httprange.PieceBytes)
	d.down = newSharedCap("down", ledgerPath, otherLedgers, 0)
	d.idle = time.AfterFunc(checkEvery, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.down.announce(false)
	})
	return d
}

// refresh takes up any change of the limits. The caller must hold d.mu.
func (d *Download) refresh() {
	if time.Since(d.readAt) < checkEvery {
		return
	}
	d.limits = d.current()
	d.readAt = time.Now()
	d.down.announce(d.limits.MaxDownload > 0)
	d.down.countOthers(d.limits.MaxDownload)
	bytesPerS := cmp.Or(rate.Limit(d.down.share(d.limits.MaxDownload)), rate.Inf)
	d.requests.SetLimit(bytesPerS)
	d.reads.SetLimit(bytesPerS)
	pieceTime := time.Duration(httprange.PieceBytes / float64(bytesPerS) * float64(time.Second))
	d.idle.Reset(2*checkEvery + pieceTime)
}

// Allow waits until some of the wanted bytes may be asked for, and returns how many.
func (d *Download) Allow(ctx context.Context, wanted int) (allowed int, _ error) {
	select {
	case d.turn <- struct{}{}:
		defer func() { <-d.turn }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	began := time.Now()
	for {
		d.mu.Lock()
		d.refresh()
		d.mu.Unlock()
		piece := min(wanted-allowed, httprange.PieceBytes)
		if err := d.requests.WaitN(ctx, piece); err != nil {
			return 0, err
		}
		allowed += piece
		if allowed == wanted || time.Since(began) >= requestSpan {
			return allowed, nil
		}
	}
}

// Receive counts a piece of at most httprange.PieceBytes, and waits until more may be read. Under a monthly cap it fails if the count cannot be saved.
func (d *Download) Receive(ctx context.Context, bytes int) error {
	d.mu.Lock()
	d.refresh()
	capped := d.limits.MonthlyCap > 0
	d.unsavedBytes += int64(bytes)
	muchIsUnsaved := capped && float64(d.unsavedBytes) > saveShare*float64(d.limits.MonthlyCap)
	due := muchIsUnsaved || time.Since(d.savedAt) > saveEvery
	d.mu.Unlock()
	if due {
		if err := d.Save(); err != nil && capped {
			return err
		}
	}
	return d.reads.WaitN(ctx, bytes)
}

// Save adds to the file what has been received since the last save.
func (d *Download) Save() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.unsavedBytes == 0 {
		return nil
	}
	d.savedAt = time.Now()
	book, err := readLedger(d.path)
	if err != nil && d.limits.MonthlyCap > 0 {
		return err
	}
	book.add(d.savedAt, 0, d.unsavedBytes)
	if err := book.save(d.path); err != nil {
		return fmt.Errorf("cannot save the count of this month's traffic: %w", err)
	}
	d.unsavedBytes = 0
	return nil
}
