// Package allowance keeps a node within a monthly data cap.
//
// A donor that has used up its month leaves the swarm altogether. If it stayed and refused to send, the trackers
// would go on counting copies that nobody can fetch.
package allowance

import (
	"context"
	"errors"
	"log/slog"
	"time"
)

const (
	// checkEvery bounds how far a fast link can run over the cap.
	checkEvery = time.Second
	// saveEvery bounds how much traffic a crash can forget.
	saveEvery = time.Minute
	// recheckMonthEvery stands in for one long timer, which would stop while the machine sleeps.
	recheckMonthEvery = time.Hour
)

// Config says what to run, and on what allowance.
type Config struct {
	LedgerPath string // where the month's total is kept between runs
	CapBytes   int64  // sent and received together, in a calendar month of local time; 0 is no cap
	// Work moves data until its context ends, and tells the meter where to read how much.
	// It is called again in each new month that follows a used-up one.
	Work func(context.Context, *Meter) error
	Log  *slog.Logger
}

var errUsedUp = errors.New("the monthly allowance is used up")

// Run keeps cfg.Work running whenever the month has allowance left. It returns when ctx ends or the work does.
func Run(ctx context.Context, cfg Config) error {
	if cfg.CapBytes == 0 {
		return cfg.Work(ctx, new(Meter))
	}
	book, err := openLedger(cfg.LedgerPath)
	if err != nil {
		return err
	}
	for {
		if book.update(time.Now()) < cfg.CapBytes {
			if err := work(ctx, cfg, book); !errors.Is(err, errUsedUp) {
				return err
			}
		}
		cfg.Log.Warn("this month's data cap is reached; resting until next month", "cap_bytes", cfg.CapBytes, "month", book.Month, "ledger", cfg.LedgerPath)
		for book.update(time.Now()) >= cfg.CapBytes {
			select {
			case <-ctx.Done():
				return nil
			case <-time.After(recheckMonthEvery):
				record(book, cfg.Log) // its month may have been corrected
			}
		}
	}
}

// work runs cfg.Work until it ends, or stops it and returns errUsedUp.
func work(ctx context.Context, cfg Config, book *ledger) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	done := make(chan error, 1)
	go func() { done <- cfg.Work(ctx, &book.meter) }()

	defer record(book, cfg.Log)
	checks, saves := time.Tick(checkEvery), time.Tick(saveEvery)
	for {
		select {
		case <-saves:
			record(book, cfg.Log)
		case now := <-checks:
			if book.update(now) >= cfg.CapBytes {
				stop(errUsedUp)
			}
		case err := <-done:
			if errors.Is(context.Cause(ctx), errUsedUp) {
				return errUsedUp
			}
			return err
		}
	}
}

// record brings the ledger up to date on disk.
func record(book *ledger, log *slog.Logger) {
	book.update(time.Now())
	if err := book.save(); err != nil {
		log.Warn("cannot record this month's traffic", "err", err)
	}
}
