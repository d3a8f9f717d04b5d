// Package donor keeps slices on the swarm's behalf.
//
// A donor fetches the slices that its tracker assigns. The store and the tracker client make sure that a slice is reported
// only once it is verified and safely on the disk. Trackers may be wrong, or may disagree, so the donor checks
// for itself that a copy which the operator answers for exists before it deletes a slice. Package retain has that rule.
package donor

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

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
	// Web asks models' web origins for their proofs. If it is nil, they are no anchors.
	Web WebVerifier
	// Upload and ChargeDownload, if they are set, hold the copies of retired versions to the owner's caps. The latter counts bytes that
	// have come, and returns how long to wait for more.
	Upload         *network.Cap
	ChargeDownload func(bytes int64) time.Duration
	// Log receives warnings and debugging messages. It may be nil.
	Log *slog.Logger

	// OfOtherSwarm, if it is set, reports whether a slice was donated to another swarm.
	// No witness can be found for such a slice here, so it is deleted only if the owner forces that.
	OfOtherSwarm func(manifest.Hash) bool
	// Mirrors, if it is set, reports whether the owner has chosen to keep a slice, so that no tracker may have it evicted.
	Mirrors func(manifest.Hash) bool
	// Choice says of which models the donor takes copies.
	Choice Choice
	// CheckDrive, if it is set, returns an error while the drive that should hold the slices is away.
	CheckDrive func() error
	// CheckOwner, if it is set, returns an error while the folder of slices is another donor's. It is called before each deletion.
	CheckOwner func() error
	// Imports, if it is set, lists the slices that the owner's imported files should supply, even if those cannot be read now.
	Imports func() []manifest.Hash
}

// Donor carries out a tracker's orders.
type Donor struct {
	// Retired keeps up the copies of withdrawn and replaced versions.
	Retired *Retired

	cfg      Config
	started  time.Time
	verifier *verifier
	// released is signalled when the tracker says that a leaving donor's slices are safe elsewhere.
	released chan struct{}
	// leaders is for the evictions that the tracker which the donor follows has ordered.
	leaders evictor
	// removing is held while slices are shed, so that no more are deleted than the owner's limits need.
	removing sync.Mutex
	way      wayMaker
	webRests webRests
	// onWeb holds the imported slices that a web origin has sent right, as keys of type webSlice.
	onWeb sync.Map
	// webCheckTime, unless it is zero, takes the place of the constant of that name.
	webCheckTime time.Duration

	// unwritable limits the warnings that the disk refuses writes.
	unwritable rate.Sometimes

	stored, evicted, failed, sacrificed atomic.Int64
	// reassurances counts the times that the tracker has said that other donors are still fetching this one's slices, or a seed
	// that it keeps this donor's place in its line for proofs.
	reassurances atomic.Int64
	// vacancy is nil until the owner wants all the disk back.
	vacancy atomic.Pointer[vacancy]
	// markedVersion is the version of the catalogue under which slices were last marked as obsolete. The field sweptVersion is
	// the last one under which the donor also knew every listed slice.
	markedVersion, sweptVersion atomic.Uint64
	missing                     atomic.Pointer[missingSince]
	// belowHeadroom means that the donor is deleting slices until the disk has its headroom free again.
	belowHeadroom atomic.Bool
	// mirror is nil unless the donor has one. The room that it still needs is not offered to the trackers.
	mirror atomic.Pointer[Mirror]
	// sourcelessMirrorBytes is the part of that room whose slices nobody can send just now.
	sourcelessMirrorBytes atomic.Int64

	// forcing counts the calls of Force that are running. Shedding rests meanwhile, since its marks would hide what Force has promised.
	forcing atomic.Int32
	// deleteErr is what came of the last deletion that was permitted.
	deleteErr atomic.Pointer[error]
	// halted means that the owner's limits forbid fetching new copies just now.
	halted atomic.Bool
	// driveAway means that Config.CheckDrive last returned an error.
	driveAway atomic.Bool

	mu sync.Mutex
	// busy holds the slices for which an order is being carried out.
	busy map[manifest.Ref]bool
	// fetching holds those of them that are to be fetched.
	fetching map[manifest.Ref]manifest.Slice
	// raisable holds those that were ordered as extra copies, and not yet as repairs.
	raisable map[manifest.Ref]bool
	leaving  bool
	stopWork context.CancelFunc
}

// New returns a Donor, which does nothing until it is Run.
func New(cfg Config) *Donor {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	d := &Donor{
		cfg:      cfg,
		started:  time.Now(),
		verifier: newVerifier(cfg.Store, cfg.Log),
		released: make(chan struct{}, 1),
		busy:     make(map[manifest.Ref]bool),
		fetching: make(map[manifest.Ref]manifest.Slice),
		raisable: make(map[manifest.Ref]bool),
		stopWork: func() {},

		unwritable: rate.Sometimes{Interval: warnEvery},
	}
	d.hasDrive()
	d.Retired = &Retired{donor: d, taking: make(chan struct{}, 1)}
	cfg.Trackers.SetWitness(trackerclient.Witness{
		Find: d.findForWitness, Custody: d.custody,
		Unwanted: func() []manifest.ModelID { return cfg.Choice.reported(cfg.Metadata.Catalog()) },
	})
	cfg.Trackers.SetSpace(d.offeredSpace) // This comes last, so that no room is offered for a model that is not wanted.
	return d
}

// space returns the room that the donor has for copies. It has none to spare while it is halted, or its disk takes no writes.
func (d *Donor) space() store.Space {
	space := d.cfg.Store.Room.Space()
	if d.withholdsRetired() {
		space = withoutRetired(space)
	}
	if d.halted.Load() || d.driveAway.Load() || d.cfg.Store.Writes.Hang() || d.cfg.Store.Writes.Err() != nil {
		space.LimitBytes = min(space.LimitBytes, space.UsedBytes)
	}
	return space
}

// offeredSpace returns the part of space that the donor offers to the trackers.
func (d *Donor) offeredSpace() store.Space {
	mirrorBytes := d.mirrorBytes() // This comes first, or a slice that arrived in between would be neither missing nor using room.
	space := d.space()
	freeBytes := max(space.LimitBytes-space.UsedBytes, 0)
	keptBytes := min(max(mirrorBytes-d.sourcelessMirrorBytes.Load(), 0), freeBytes)
	space.LimitBytes -= keptBytes
	// The rest of a mirror's room is offered as a retired model's is, so that it gets only promised copies with nowhere else to go.
	space.ObsoleteBytes = max(space.ObsoleteBytes, min(mirrorBytes, freeBytes)-keptBytes)
	return space
}

// Halt keeps the donor from taking new copies, unless the reason is empty. It goes on serving those that it has.
func (d *Donor) Halt(reason string) {
	if was := d.halted.Swap(reason != ""); !was && reason != "" {
		d.cfg.Log.Warn("this donor takes no new copies, because " + reason)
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
		d.verifyDisk(work)
		d.warnOfOtherSwarms()
		d.verifier.readAllAfterDamage(work)
	})
	d.cfg.Host.Handle(network.RetiredCopy, func(conn network.Conn) { d.Retired.receive(work, conn) })
	running.Go(func() { d.Retired.run(work) })
	running.Go(func() { d.followCatalog(ctx) })
	running.Go(func() { d.keepManifestsSound(ctx) })
	running.Go(func() { d.keepWithinCap(ctx) })
	running.Go(func() { d.meetHolders(ctx) })
	running.Go(func() { d.watchAnchors(work, anchorWatchEvery, d.tryNewAnchor) })
	running.Go(func() { d.watchAnchors(work, askSeedEvery, d.tryWebOrigins) })
	running.Go(func() { d.clear(work) })
	running.Go(func() { d.watchWrites(work) })
	running.Go(func() { d.watchDrive(ctx) })
	running.Go(func() { d.cfg.Store.Checker.Scrub(work, scrubPeriod) })
	running.Go(func() { d.cfg.Store.Checker.WatchFiles(ctx, watchPeriod) })
	running.Go(func() { d.verifier.readAsked(work) })
	running.Go(func() { d.emptyQuarantine(ctx, work) })
	for {
		select {
		case <-ctx.Done():
			return nil
		case orders := <-d.cfg.Trackers.Orders():
			d.carryOut(work, orders, &running)
		}
	}
}

// Reassurances returns a count that grows while the tracker sees other donors fetching the slices of this one, which is leaving,
// and while it waits its turn for a seed's proofs.
func (d *Donor) Reassurances() int64 { return d.reassurances.Load() }

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// RefuseOrders makes the donor take no more orders.
func (d *Donor) RefuseOrders() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.leaving = true
	d.stopWork()
}

// Resign is like RefuseOrders, and also tells the trackers to stop counting this donor's copies.
func (d *Donor) Resign() {
	d.RefuseOrders()
	d.cfg.Trackers.SetStanding(wire.Leaving)
}

// HandOver prepares for a clean exit. The trackers stop counting this node's copies, and have other donors fetch the slices that
// would be left with too few, the scarcest first, while this node still serves them. It returns true when that is done, and false
// when ctx ends or no tracker is giving orders.
func (d *Donor) HandOver(ctx context.Context) (done bool) {
	d.Resign()
	for d.cfg.Trackers.Led() {
		select {
		case <-ctx.Done():
			return false
		case <-d.released:
			signal(d.released) // A tracker releases a donor only once, and that holds for a later call too.
			return true
		case <-time.After(time.Second / 4):
		}
	}
	return false
}

// Stats counts a donor's work since it started.
type Stats struct {
	Standing wire.Standing
	// Orders counts the orders that are being carried out now.
	Orders  int
	Stored  int64
	Evicted int64
	Failed  int64
}

// Stats returns the donor's counts.
func (d *Donor) Stats() Stats {
	d.mu.Lock()
	defer d.mu.Unlock()
	standing := d.cfg.Trackers.Standing()
	if d.cfg.Trackers.StillChecking() {
		standing = wire.Checking
	}
	return Stats{standing, len(d.busy), d.stored.Load(), d.evicted.Load(), d.failed.Load()}
}
