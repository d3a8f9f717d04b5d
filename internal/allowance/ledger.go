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

// ledger is one month's traffic, added up across restarts.
type ledger struct {
	Month string `json:"month"`
	Bytes int64  `json:"bytes"`

	path  string
	meter Meter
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
	if month := now.Format("2006-01"); month > l.Month {
		l.Month, l.Bytes = month, 0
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
