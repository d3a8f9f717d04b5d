// Package donor keeps slices on the swarm's behalf.
//
// A donor fetches what its tracker assigns, and the store and the tracker client see
// to it that a slice is reported only once it is verified and durable. Trackers
// may be wrong, or disagree, so the donor itself makes sure that nothing is
// deleted which the swarm cannot spare.
package donor

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Fetcher brings slices into the store.
type Fetcher interface {
	// Fetch returns once the slices are all whole, or some cannot be had.
	Fetch(ctx context.Context, class wire.Class, refs ...manifest.Ref) error
}

// Config is what a Donor works with.
type Config struct {
	Host     *network.Host
	Trackers *trackerclient.Client
	Metadata *metadata.Store
	Store    *store.Store
	Fetcher  Fetcher
	Log      *slog.Logger // may be nil

	// OfOtherSwarm, if it is set, reports whether a slice was donated to another swarm.
	// Such a slice gives way when its room is needed, but is never deleted for its age.
	OfOtherSwarm func(manifest.Hash) bool
}

// Donor carries out a tracker's orders.
type Donor struct {
	cfg      Config
	started  time.Time
	verifier *verifier
	released chan struct{}
	examine  sync.Mutex // held while witnesses are examined
	shedding sync.Mutex // held for a round of shed
	silent   silences

	stored, evicted, failed atomic.Int64
	forced                  atomic.Bool // the owner would have the cap kept even at the cost of last copies

	mu       sync.Mutex
	busy     map[manifest.Ref]bool // slices that an order is being carried out for
	leaving  bool
	stopWork context.CancelFunc
}

// New returns a Donor, which does nothing until it is Run.
func New(cfg Config) *Donor {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	cfg.Trackers.SetSpace(cfg.Store.Usage)
	return &Donor{
		cfg:      cfg,
		started:  time.Now(),
		verifier: newVerifier(cfg.Store, cfg.Log),
		released: make(chan struct{}, 1),
		busy:     make(map[manifest.Ref]bool),
		stopWork: func() {},
	}
}

// Run checks the disk, and then takes orders until ctx ends.
func (d *Donor) Run(ctx context.Context) error {
	var running sync.WaitGroup
	defer running.Wait()
	work, stopWork := context.WithCancel(ctx)
	defer stopWork()
	d.mu.Lock()
	d.stopWork = stopWork
	d.mu.Unlock()

	running.Go(func() {
		d.vouchForDisk(work)
		d.verifier.readAllAfterRot(work)
	})
	running.Go(func() { d.followCatalog(ctx) })
	running.Go(func() { d.keepWithinCap(ctx) })
	running.Go(func() { d.cfg.Store.Scrub(work, scrubPeriod) })
	running.Go(func() { d.verifier.readAsked(work) })
	for {
		select {
		case <-ctx.Done():
			return nil
		case orders := <-d.cfg.Trackers.Orders():
			d.obey(work, orders, &running)
		}
	}
}

// vouchForDisk has the node's copies counted once it has read them all: it may have
// been away for a year, or be a restored backup.
func (d *Donor) vouchForDisk(ctx context.Context) {
	checkDisk(ctx, d.cfg.Store, d.cfg.Log)
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.leaving && ctx.Err() == nil {
		d.cfg.Trackers.SetStanding(wire.Keeping)
	}
}

func (d *Donor) obey(ctx context.Context, orders *wire.Orders, running *sync.WaitGroup) {
	var batches [wire.ClassExtra + 1][]manifest.Ref
	for _, a := range orders.Fetch {
		if d.keeps(a.Ref) { // the order has crossed our report
			d.cfg.Trackers.Done(a.Ref, true)
		} else if d.claim(a.Ref) {
			class := max(a.Class, wire.ClassRepair) // no tracker can put copies ahead of chats
			batches[class] = append(batches[class], a.Ref)
		}
	}
	for class, refs := range batches {
		if len(refs) > 0 {
			running.Go(func() { d.fetch(ctx, wire.Class(class), refs) })
		}
	}
	for _, e := range orders.Evict {
		if d.claim(e.Ref) {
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
		d.cfg.Log.Warn("checking the disk, because a tracker's audit failed")
		d.verifier.ask(d.cfg.Store.List()...)
	}
	if orders.Release {
		signal(d.released)
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// claim reports whether an order for a slice is to be carried out, in which
// case finish must follow.
func (d *Donor) claim(ref manifest.Ref) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	_, known := d.cfg.Metadata.Slice(ref)
	switch {
	case d.busy[ref]:
		return false
	case !known || d.leaving || len(d.busy) >= wire.MaxOrders:
		d.cfg.Trackers.Done(ref, false)
		return false
	}
	d.busy[ref] = true
	return true
}

func (d *Donor) finish(ref manifest.Ref, ok bool, successes *atomic.Int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.busy, ref)
	d.cfg.Trackers.Done(ref, ok)
	if ok {
		successes.Add(1)
	} else {
		d.failed.Add(1)
	}
}

func (d *Donor) fetch(ctx context.Context, class wire.Class, refs []manifest.Ref) {
	// By then the tracker has long since ordered the copies elsewhere.
	const timeout = 5 * time.Minute
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()

	d.cfg.Trackers.Taking(refs...)
	if err := d.cfg.Fetcher.Fetch(ctx, class, refs...); err != nil {
		d.cfg.Log.Debug("an assignment was not fetched", "class", class, "slices", len(refs), "error", err)
	}
	_ = d.cfg.Store.Sync(ctx) // whatever is not durable after it has failed
	for _, ref := range refs {
		d.finish(ref, d.keeps(ref), &d.stored)
	}
}

func (d *Donor) keeps(ref manifest.Ref) bool {
	slice, ok := d.cfg.Metadata.Slice(ref)
	return ok && d.cfg.Store.Durable(slice.Hash)
}

// Resign has the trackers stop counting the node's copies, and takes no more orders.
func (d *Donor) Resign() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.leaving = true
	d.stopWork()
	d.cfg.Trackers.SetStanding(wire.Leaving)
}

// HandOver prepares for a clean exit. The trackers stop counting the node's
// copies and have the endangered ones copied, fewest first, while it still
// serves. It returns when that is done, or when ctx ends.
func (d *Donor) HandOver(ctx context.Context) {
	d.Resign()
	for d.cfg.Trackers.Led() {
		select {
		case <-ctx.Done():
			return
		case <-d.released:
			return
		case <-time.After(time.Second / 4):
		}
	}
}

// Stats counts a donor's work since it started.
type Stats struct {
	Standing wire.Standing
	Orders   int // in hand
	Stored   int64
	Evicted  int64
	Failed   int64
}

// Stats returns the donor's counts.
func (d *Donor) Stats() Stats {
	d.mu.Lock()
	defer d.mu.Unlock()
	return Stats{d.cfg.Trackers.Standing(), len(d.busy), d.stored.Load(), d.evicted.Load(), d.failed.Load()}
}
