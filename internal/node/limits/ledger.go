package limits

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

// Totals is all the traffic of a data folder, headers and messages included.
type Totals struct {
	Since         time.Time `json:"since"`
	SentBytes     int64     `json:"sent_bytes"`
	ReceivedBytes int64     `json:"received_bytes"`
}

// ledger adds traffic up across restarts.
type ledger struct {
	Totals
	Month string `json:"month"`
	Bytes int64  `json:"bytes"` // sent and received in Month
	// Doubted is a later month that was given up on the clock's word. If the clock comes back to it, the count goes on.
	Doubted string `json:"doubted,omitempty"`

	aheadSince time.Time // zero unless Month is later than the clock's
}

func readLedger(path string) (l ledger, _ error) {
	raw, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return l, nil
	}
	if err == nil {
		err = json.Unmarshal(raw, &l)
	}
	if err != nil {
		return ledger{}, fmt.Errorf("cannot tell how much of this month's cap is used; delete %s to count from zero: %w", path, err)
	}
	return l, nil
}

// add records traffic, and brings the ledger up to now. Only a later month starts from zero,
// since a machine that has just started may not know the date yet.
func (l *ledger) add(now time.Time, sentBytes, receivedBytes int64) {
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
	if l.Since.IsZero() {
		l.Since = now.Round(time.Second)
	}
	l.SentBytes += sentBytes
	l.ReceivedBytes += receivedBytes
	l.Bytes += sentBytes + receivedBytes
}

func (l *ledger) save(path string) error {
	raw, err := json.Marshal(l)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, raw, 0o600)
}
