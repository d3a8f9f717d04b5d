package donor

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// The store keeps a file that has failed its check in quarantine, where it takes room and counts as no copy. The donor gets rid of
// it by fetching the slice again. If it cannot, or has no use for the slice, it deletes the file once an anchor has proved the slice,
// but only if the file still reads wrong or its room is needed.

const (
	// A file in quarantine is tried again after firstQuarantineRetry, and then after twice as long each time, up to
	// maxQuarantineRetry.
	firstQuarantineRetry = 2 * time.Second
	maxQuarantineRetry   = 10 * time.Minute
	// replacementsAtOnce is how many slices the donor fetches again at a time. Each is on the disk twice meanwhile.
	replacementsAtOnce = 4
)

type quarantineRetry struct {
	pause time.Duration
	dueAt time.Time
}

// emptyQuarantine replaces or deletes the files in quarantine, until ctx ends. It fetches only until work ends.
func (d *Donor) emptyQuarantine(ctx, work context.Context) {
	var retries map[manifest.Hash]quarantineRetry
	wasVacating := false
	for ctxtime.Sleep(ctx, time.Second) {
		if d.vacating() && !wasVacating {
			wasVacating = true
			retries = nil // The owner is waiting.
		}
		var due []manifest.Hash
		waiting := make(map[manifest.Hash]quarantineRetry)
		for _, hash := range d.cfg.Store.Quarantine.List() {
			retry := retries[hash]
			if !time.Now().Before(retry.dueAt) {
				retry.pause = min(max(2*retry.pause, firstQuarantineRetry), maxQuarantineRetry)
				retry.dueAt = time.Now().Add(retry.pause)
				due = append(due, hash)
			}
			waiting[hash] = retry
		}
		retries = waiting
		for batch := range slices.Chunk(due, replacementsAtOnce) {
			d.replace(work, batch)
			d.removeQuarantined(ctx, batch)
		}
	}
}

// replace fetches again those of some slices that a listed model has, if the owner's limits allow that.
func (d *Donor) replace(ctx context.Context, hashes []manifest.Hash) {
	var refs []manifest.Ref
	for _, hash := range hashes {
		if listed := d.cfg.Metadata.Refs(hash); len(listed) > 0 {
			refs = append(refs, listed[0])
		}
	}
	mayFetch := ctx.Err() == nil && !d.halted.Load() && !d.driveAway.Load() && d.ExcessBytes() == 0
	if len(refs) == 0 || !mayFetch {
		return
	}
	if err := d.cfg.Fetcher.Fetch(ctx, wire.ClassRepair, refs...); err != nil {
		d.cfg.Log.Debug("could not fetch slices to replace damaged files", "slices", len(refs), "error", err)
	}
	_ = d.cfg.Store.Sync(ctx) // A slice that could not be saved leaves its old file in quarantine.
}

// removeQuarantined reads again those of some files that are still in quarantine, and deletes the unwanted ones whose slices an
// anchor proves. Like a sound file, one that several swarms list goes only when the donor has left them all.
func (d *Donor) removeQuarantined(ctx context.Context, hashes []manifest.Hash) {
	for _, hash := range hashes {
		if samples := d.samplesOf(hash); len(samples) > 0 && d.judgeScrap(hash).NeedsProof() {
			done := d.cfg.Trackers.Deleting(hash)
			if proofs := d.findAnchorsProof(ctx, samples[0]); len(proofs) > 0 {
				d.delete(d.judgeScrap(hash), proofs...)
			}
			done()
		}
	}
}

// judgeScrap is like judge, for a file in quarantine, which it reads first.
func (d *Donor) judgeScrap(hash manifest.Hash) retain.Step {
	readsWrong := d.cfg.Store.Quarantine.ReadsWrong(hash)
	now := d.situation()
	now.OverLimit = d.ExcessBytes() > 0
	slice := d.about(hash)
	slice.ReadsWrong = readsWrong
	return now.Judge(slice, retain.Scrap)
}
