package allowance

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const day = 24 * time.Hour

// runFor runs a node that moves one byte a second, and returns how many it moved.
func runFor(t *testing.T, d time.Duration, ledgerPath string, capBytes int64) int64 {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	defer cancel()
	var moved atomic.Int64
	err := Run(ctx, Config{
		LedgerPath: ledgerPath, CapBytes: capBytes, Log: slog.New(slog.DiscardHandler),
		Work: func(ctx context.Context, meter *Meter) error {
			before := moved.Load()
			meter.Watch(func() int64 { return moved.Load() - before })
			for wait := time.Second / 2; ; wait = time.Second {
				select {
				case <-ctx.Done():
					return nil
				case <-time.After(wait):
					moved.Add(1)
				}
			}
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	return moved.Load()
}

// A machine without a battery for its clock starts in the past, until the network tells it the time.
func TestAClockThatIsSetBackRenewsNothing(t *testing.T) {
	now := time.Date(2027, time.March, 15, 12, 0, 0, 0, time.UTC)
	book := new(ledger)
	book.meter.Watch(func() int64 { return 70 })
	for _, at := range []time.Time{now, now.AddDate(-57, 0, 0), now, now.AddDate(-57, 0, 0), now.AddDate(-57, 0, 2), now} {
		if got := book.update(at); got != 70 {
			t.Errorf("on %v the total is %d, want 70", at, got)
		}
	}
}

func TestAClockThatWasOnceAheadDoesNotStopRenewal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(2 * day)
		ahead := ledger{Month: "2036-02", Bytes: 100, path: filepath.Join(t.TempDir(), "traffic.json")}
		if err := ahead.save(); err != nil {
			t.Fatal(err)
		}
		if got := runFor(t, 2*day, ahead.path, 100); got != 0 {
			t.Errorf("moved %d bytes in a month that was used up", got)
		}
		time.Sleep(31 * day)
		if got := runFor(t, time.Hour, ahead.path, 100); got != 100 {
			t.Errorf("moved %d bytes in the next month, want 100", got)
		}
	})
}

func TestCapHoldsAcrossRestartsAndRenewsMonthly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(2 * day) // clear of the month's edge in every time zone
		path := filepath.Join(t.TempDir(), "traffic.json")
		for _, step := range []struct {
			name string
			d    time.Duration
			want int64
		}{
			{"within the cap", 30 * time.Second, 30},
			{"the rest of it, after a restart", day, 70},
			{"nothing more this month", day, 0},
			{"all of the next month's", 31 * day, 100},
		} {
			if got := runFor(t, step.d, path, 100); got != step.want {
				t.Errorf("%s: moved %d bytes, want %d", step.name, got, step.want)
			}
		}
	})
}
