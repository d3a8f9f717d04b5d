package donor

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A donor cannot trust its disk when it starts, since it may have been away for a year, or been restored from a backup. Reading a
// large hard disk takes half an hour, so each batch of slices counts as soon as it has been verified (journal/checking-at-start.md).

// checkBatchBytes is about what a hard disk reads in a second.
const checkBatchBytes = 128 << 20

// verifyDisk verifies every stored slice, those with the fewest other copies first.
func (d *Donor) verifyDisk(ctx context.Context) {
	var ranking sync.WaitGroup
	defer ranking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	left := d.cfg.Store.List()
	d.cfg.Trackers.Unchecked(left...)
	// The reading does not wait for a tracker, which may be catching up on this very donor.
	ranked := make(chan scarcities, 1)
	if d.batchLength(left, checkBatchBytes) < len(left) {
		ranking.Go(func() { ranked <- d.scarcities(ctx) })
	}
	d.checkInBatches(ctx, left, checkBatchBytes, ranked, d.cfg.Store.Checker.CheckOnly)
}

// checkInBatches has the trackers count each batch once check has passed it. It reorders the rest when their scarcities come.
func (d *Donor) checkInBatches(ctx context.Context, left []manifest.Hash, batchBytes int, ranked <-chan scarcities,
	check func(context.Context, []manifest.Hash) error,
) {
	for more := true; more && ctx.Err() == nil; more = len(left) > 0 {
		select {
		case scarcity := <-ranked:
			slices.SortFunc(left, func(a, b manifest.Hash) int { return cmp.Compare(scarcity[keyOf(b)], scarcity[keyOf(a)]) })
		default:
		}
		batch := left[:d.batchLength(left, batchBytes)]
		left = left[len(batch):]
		passed := batch
		err := check(ctx, batch)
		if err != nil && ctx.Err() == nil { // One file that cannot be read now must not keep the others from counting.
			passed = nil
			for _, hash := range batch {
				if len(batch) > 1 && check(ctx, []manifest.Hash{hash}) == nil {
					passed = append(passed, hash)
				} else {
					left = append(left, hash)
				}
			}
		}
		if ctx.Err() != nil {
			return
		}
		if err == nil || len(passed) > 0 {
			d.cfg.Trackers.Checked(passed...)
			d.beginKeeping()
		} else {
			d.verifier.pauseAfter(ctx, err)
		}
	}
}

// checkOrdered verifies at once the unchecked slices that a tracker has ordered, since it waits to hear that they are held.
func (d *Donor) checkOrdered(ctx context.Context, ordered []wire.Assignment) {
	var hashes []manifest.Hash
	for _, a := range ordered {
		if slice, ok := d.cfg.Metadata.Slice(a.Ref); ok && d.cfg.Trackers.AwaitsCheck(slice.Hash) {
			hashes = append(hashes, slice.Hash)
		}
	}
	if len(hashes) > 0 && d.cfg.Store.Checker.CheckOnly(ctx, hashes) == nil {
		d.cfg.Trackers.Checked(hashes...)
	}
}

// batchLength returns how many of some slices it takes to fill a batch.
func (d *Donor) batchLength(hashes []manifest.Hash, batchBytes int) (n int) {
	for ; n < min(len(hashes), slicesInHand) && batchBytes > 0; n++ {
		slice, _ := d.cfg.Store.Find(hashes[n]) // A slice that has been dropped takes no reading.
		batchBytes -= slice.Bytes
	}
	return n
}

func (d *Donor) beginKeeping() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.leaving && d.cfg.Trackers.Standing() == wire.Checking {
		d.cfg.Trackers.SetStanding(wire.Keeping)
	}
}

// scarcities has a positive number for each listed slice, which is higher if fewer others have it. It only sets an order, so a
// short key will do.
type scarcities map[[6]byte]int8

func keyOf(h manifest.Hash) [6]byte { return [6]byte(h[:]) }

// scarcities waits for a tracker, and asks it about every slice.
func (d *Donor) scarcities(ctx context.Context) scarcities {
	for !d.cfg.Trackers.Led() && ctxtime.Sleep(ctx, time.Second/10) {
	}
	scarcity := make(scarcities)
	for hashes := range batches(d.cfg.Store, slicesInHand) {
		var samples []audit.Sample
		for _, hash := range hashes {
			if refs := d.cfg.Metadata.Refs(hash); len(refs) > 0 {
				samples = append(samples, audit.Sample{Ref: refs[0], Slice: manifest.Slice{Hash: hash}})
			}
		}
		for _, h := range lookUp(ctx, samples, d.cfg.Trackers.Holders) {
			scarcity[keyOf(h.Slice.Hash)] = int8(wire.MaxSources + 1 - len(h.holders))
		}
	}
	return scarcity
}
