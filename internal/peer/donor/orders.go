package donor

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// carryOut starts the work that a tracker's orders ask for.
func (d *Donor) carryOut(ctx context.Context, orders *wire.Orders, running *sync.WaitGroup) {
	d.checkOrdered(ctx, orders.Fetch)
	var batches [wire.ClassExtra + 1][]manifest.Ref
	unwanted := d.cfg.Choice.unwanted(d.cfg.Metadata.Catalog())
	for _, a := range orders.Fetch {
		class := max(a.Class, wire.ClassRepair) // A tracker must not be able to give copies a chat's priority.
		switch {
		case d.keeps(a.Ref): // The tracker sent this order before it got the report of the slice.
			d.cfg.Trackers.Done(a.Ref, true)
		case d.halted.Load(), slices.Contains(unwanted, a.Ref.Model):
			d.cfg.Trackers.Done(a.Ref, false)
		case class == wire.ClassRepair && d.setRaisable(a.Ref, false):
			running.Go(func() {
				_ = d.fetchWhileSourced(ctx, class, []manifest.Ref{a.Ref}) // The fetches share one download, on which the first reports.
			})
		case d.claim(a.Ref):
			d.setRaisable(a.Ref, class != wire.ClassRepair)
			batches[class] = append(batches[class], a.Ref)
		}
	}
	for class, refs := range batches {
		if len(refs) > 0 {
			running.Go(func() { d.fetch(ctx, wire.Class(class), refs) })
		}
	}
	for _, e := range orders.Evict {
		if d.claimEviction(e.Ref) {
			running.Go(func() { d.finish(e.Ref, d.evict(ctx, e), &d.evicted) })
		}
	}
	for _, list := range orders.Verify {
		for _, i := range list.Indexes {
			if slice, ok := d.cfg.Metadata.Slice(manifest.Ref{Model: list.Model, Index: i}); ok {
				d.verifier.ask(slice.Hash)
			}
		}
	}
	if orders.Recheck {
		d.cfg.Log.Warn("verifying every stored slice, because this donor failed a tracker's audit")
		d.verifier.ask(d.cfg.Store.List()...)
	}
	if orders.Release {
		signal(d.released)
	}
	if len(orders.Fetch)+len(orders.Evict)+len(orders.Verify) == 0 && !orders.Recheck {
		d.reassurances.Add(1)
	}
}

// claim marks a slice as busy, and reports whether an order for it may be carried out. If so, the caller must call finish afterwards.
func (d *Donor) claim(ref manifest.Ref) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	_, known := d.cfg.Metadata.Slice(ref)
	takesOrders := !d.leaving && len(d.busy) < wire.MaxOrders
	switch {
	case d.busy[ref]:
		return false
	case !known || !takesOrders:
		d.cfg.Trackers.Done(ref, false)
		return false
	}
	d.busy[ref] = true
	return true
}

// setRaisable records whether a slice is being fetched only as an extra copy, and reports whether it was.
func (d *Donor) setRaisable(ref manifest.Ref, raisable bool) (was bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	was = d.raisable[ref]
	delete(d.raisable, ref)
	if raisable {
		d.raisable[ref] = true
	}
	return was
}

func (d *Donor) finish(ref manifest.Ref, ok bool, successes *atomic.Int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.busy, ref)
	delete(d.fetching, ref)
	delete(d.raisable, ref)
	d.cfg.Trackers.Done(ref, ok)
	if ok {
		successes.Add(1)
	} else {
		d.failed.Add(1)
	}
}

// fetch brings slices into the store. It sets no time limit: the Fetcher gives up when nothing arrives, and a fetch that is advancing
// must go on however slow its source is, or what that has sent would be wasted.
func (d *Donor) fetch(ctx context.Context, class wire.Class, refs []manifest.Ref) {
	if !d.hasDrive() {
		for _, ref := range refs {
			d.finish(ref, false, &d.stored)
		}
		return
	}
	d.cfg.Trackers.Taking(refs...)
	d.mu.Lock()
	for _, ref := range refs {
		d.fetching[ref], _ = d.cfg.Metadata.Slice(ref) // A slice that has just been withdrawn needs no room.
	}
	d.mu.Unlock()
	d.makeWay(ctx)
	if err := d.fetchWhileSourced(ctx, class, refs); err != nil {
		d.cfg.Log.Debug("could not fetch slices that a tracker assigned", "class", class, "slices", len(refs), "error", err)
		if err := d.cfg.Store.Writes.Err(); err != nil {
			d.unwritable.Do(func() {
				d.cfg.Log.Warn("this donor takes no new slices, because its disk refuses writes", "error", err)
			})
		}
	}
	_ = d.cfg.Store.Sync(ctx) // If the sync fails, the slices are not durable, and are reported as failed below.
	for _, ref := range refs {
		d.finish(ref, d.keeps(ref), &d.stored)
	}
}

// watchWrites tells the trackers not to wait for the donor's fetches whenever its disk begins to hang, until ctx ends.
func (d *Donor) watchWrites(ctx context.Context) {
	for hung := false; ctxtime.Sleep(ctx, time.Second); {
		was := hung
		if hung = d.cfg.Store.Writes.Hang(); was || !hung {
			continue
		}
		d.mu.Lock()
		for ref := range d.fetching {
			d.cfg.Trackers.Done(ref, false)
		}
		d.mu.Unlock()
		d.cfg.Log.Warn("this donor takes no new slices, because writes to its disk hang")
	}
}

func (d *Donor) keeps(ref manifest.Ref) bool {
	slice, ok := d.cfg.Metadata.Slice(ref)
	return ok && d.cfg.Store.Durable(slice.Hash)
}
