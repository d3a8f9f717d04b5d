package limits

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
	"time"

	"github.com/kestrel-commons/kestrel/internal/durable"
)

// believeClockAfter is how long the clock must show an earlier month than the ledger does before the clock is
// believed. The ledger is then assumed to have been written while the clock was ahead.
const believeClockAfter = 12 * time.Hour

// Totals counts all the traffic of the nodes in one data folder, including protocol headers and control messages.
type Totals struct {
	Since         time.Time `json:"since"`
	SentBytes     int64     `json:"sent_bytes"`
	ReceivedBytes int64     `json:"received_bytes"`
}

// ledger keeps the counts of traffic on the disk, so that they survive restarts.
type ledger struct {
	Totals
	// Month is the calendar month that is being counted, written like 2027-01.
	Month string `json:"month"`
	// Bytes is how much was sent and received in the month that is being counted.
	Bytes int64 `json:"bytes"`
	// Doubted holds the count for a later month, which the ledger stopped counting because the system's clock went
	// back. If the clock returns to that month, its count goes on and does not start from zero.
	Doubted string `json:"doubted,omitempty"`

	// aheadSince is when the clock first showed an earlier month than the ledger's. It is zero while the two agree.
	aheadSince time.Time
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

// add records traffic, and moves the ledger to the current month. The count starts from zero only when the month moves
// forward, since a machine that has just started may show a date in the past.
func (l *ledger) add(now time.Time, sentBytes, receivedBytes int64) {
	switch month := now.Format("2006-01"); {
	case month > l.Month:
		if month != l.Doubted {
			l.Bytes = 0
		}
		l.Month = month
		l.Doubted = ""
		l.aheadSince = time.Time{}
	case month == l.Month:
		l.aheadSince = time.Time{}
	case l.aheadSince.IsZero():
		l.aheadSince = now
	case now.Sub(l.aheadSince) > believeClockAfter:
		l.Doubted = max(l.Month, l.Doubted)
		l.Month = month
		l.aheadSince = time.Time{}
	}
	if l.Since.IsZero() {
		l.Since = now.Round(time.Second)
	}
	l.SentBytes += sentBytes
	l.ReceivedBytes += receivedBytes
	l.Bytes += sentBytes + receivedBytes
}

// sumLedgers adds up the counts in some files as they stand now. An error means that the sum lacks one of them.
func sumLedgers(paths []string, now time.Time) (sum ledger, unread error) {
	for _, path := range paths {
		book, err := readLedger(path)
		unread = cmp.Or(unread, err)
		book.add(now, 0, 0)
		sum.include(book)
	}
	return sum, unread
}

// isPassing reports whether an error only means that no file can be opened just now.
func isPassing(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// unreadReason returns the reason to stop all traffic if some count under a monthly cap cannot be read, or else "".
func (l Limits) unreadReason(err error) string {
	if l.MonthlyCap == 0 || err == nil || isPassing(err) {
		return ""
	}
	return fmt.Sprintf("Kestrel has stopped all traffic, because it %v", err)
}

func (l *ledger) include(other ledger) {
	l.Bytes += other.Bytes
	l.SentBytes += other.SentBytes
	l.ReceivedBytes += other.ReceivedBytes
}

func (l *ledger) save(path string) error {
	raw, err := json.Marshal(l)
	if err != nil {
		return err
	}
	err = durable.WriteFile(path, raw, 0o600)
	if err != nil && overwrite(path, raw) == nil {
		return nil
	}
	return err
}

// overwrite puts a new count in the place of the old one, which most file systems allow when they are full. The text fits in one
// sector, so a power cut leaves either.
func overwrite(path string, raw []byte) error {
	named, err := os.Lstat(path)
	if err != nil {
		return err
	}
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	// Root must not write through a link that the folder's owner has made.
	if opened, err := f.Stat(); err != nil || !os.SameFile(named, opened) {
		return fs.ErrInvalid
	}
	padding := bytes.Repeat([]byte(" "), max(int(named.Size())-len(raw), 0))
	if _, err := f.Write(append(raw, padding...)); err != nil {
		return err
	}
	return f.Sync()
}
