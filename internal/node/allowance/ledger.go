package allowance

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/kestrel-commons/kestrel/internal/durable"
)

// believeClockAfter is how long a clock must show an earlier month than the ledger's, before
// the ledger is taken to have been written by a clock that was ahead.
const believeClockAfter = 12 * time.Hour

// ledger is one month's traffic, added up across restarts.
type ledger struct {
	Month string `json:"month"`
	Bytes int64  `json:"bytes"`
	// Doubted is a later month that was given up on the clock's word. If the clock comes back to it, the count goes on.
	Doubted string `json:"doubted,omitempty"`

	path       string
	meter      Meter
	aheadSince time.Time // zero unless Month is later than the clock's
}

func openLedger(path string) (*ledger, error) {
	l := &ledger{path: path}
	raw, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return l, nil
	}
	if err == nil {
		err = json.Unmarshal(raw, l)
	}
	if err != nil {
		// Guessing zero could cost the owner money.
		return nil, fmt.Errorf("cannot tell how much of this month's cap is used; delete %s to count from zero: %w", path, err)
	}
	return l, nil
}

// update brings the ledger up to now, and returns the month's total. Only a later month starts from zero,
// since a machine that has just started may not know the date yet.
func (l *ledger) update(now time.Time) int64 {
	switch month := now.Format("2006-01"); {
	case month > l.Month:
		if month != l.Doubted {
			l.Bytes = 0
		}
		l.Month, l.Doubted, l.aheadSince = month, "", time.Time{}
	case month == l.Month:
		l.aheadSince = time.Time{}
	case l.aheadSince.IsZero():
		l.aheadSince = now
	case now.Sub(l.aheadSince) > believeClockAfter:
		l.Month, l.Doubted, l.aheadSince = month, max(l.Month, l.Doubted), time.Time{}
	}
	l.Bytes += l.meter.take()
	return l.Bytes
}

func (l *ledger) save() error {
	raw, err := json.Marshal(l)
	if err != nil {
		return err
	}
	return durable.WriteFile(l.path, raw, 0o600)
}
