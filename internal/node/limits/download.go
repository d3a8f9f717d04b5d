package limits

import (
	"context"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-commons/kestrel/internal/network"
)

// A Download keeps to the owner's limits what a command reads from a web server without a node. It adds to the count that is
// in its file at each save, so several commands can use one file. It is safe for concurrent use.
type Download struct {
	path   string
	limits Limits
	cap    *network.Cap

	mu           sync.Mutex
	unsavedBytes int64
	savedAt      time.Time
}

// NewDownload returns a Download that counts its bytes in the file at ledgerPath.
func NewDownload(ledgerPath string, l Limits) *Download {
	var limiter *rate.Limiter
	if l.MaxDownload > 0 {
		limiter = rate.NewLimiter(rate.Limit(l.MaxDownload), int(max(l.MaxDownload/20, 1)))
	}
	return &Download{path: ledgerPath, limits: l, cap: network.NewCap(limiter), savedAt: time.Now()}
}

// Receive counts some bytes, and waits until more may be read. Under a monthly cap it fails if the count cannot be saved.
func (d *Download) Receive(ctx context.Context, bytes int) error {
	capped := d.limits.MonthlyCap > 0
	d.mu.Lock()
	d.unsavedBytes += int64(bytes)
	muchIsUnsaved := capped && float64(d.unsavedBytes) > saveShare*float64(d.limits.MonthlyCap)
	due := muchIsUnsaved || time.Since(d.savedAt) > saveEvery
	d.mu.Unlock()
	if due {
		if err := d.Save(); err != nil && capped {
			return err
		}
	}
	return d.cap.Wait(ctx, netip.Prefix{}, bytes, bytes)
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
