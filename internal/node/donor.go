package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// handOverTimeout leaves a donor time to exit within the ten seconds that service managers commonly allow.
const handOverTimeout = 8 * time.Second

// minHandOverPatience is the least time for which a donor that is leaving waits for other donors to fetch something. One whose
// order has failed gets the next only after a minute.
const minHandOverPatience = 90 * time.Second

// holderDiskPatience is how long a donor or a seed waits for its disk to take a catalogue or a manifest. It does not hear its tracker
// meanwhile, and so falls silent. This is long enough for a slow disk, and half of a chat's patience.
const holderDiskPatience = 30 * time.Second

// leavePoll is how often a donor that is leaving checks its progress. A check goes over all of its slices, so one that has many
// waits leavePollShare times as long as the last check took, up to maxLeavePoll.
const (
	leavePoll      = 100 * time.Millisecond
	leavePollShare = 10
	maxLeavePoll   = time.Second
)

// importRetry is how long a donor that is leaving waits before it looks again for other copies of its imports.
const importRetry = 2 * time.Second

var errNoTracker = errors.New("this donor kept its weights, because no tracker is ready to have them copied, and no other copy may exist; " +
	"try again later, or delete them with `kestrel leave --force`")

// Donor is a node that keeps the slices that the trackers ask it to keep, and serves them to chatters.
type Donor struct {
	*Volunteer
	donor *donor.Donor
	lent  *lender
	// ofOtherSwarm reports whether a slice was donated to another swarm.
	ofOtherSwarm func(manifest.Hash) bool
}

// StartDonor starts a donor that keeps up to cfg.DiskBytes of slices.
func StartDonor(ctx context.Context, cfg Config) (*Donor, error) {
	return start(ctx, wire.Donor, cfg, func(n *Node) (*Donor, error) {
		if cfg.DiskBytes <= 0 {
			return nil, errors.New("a donor must be told how much disk to give")
		}
		if err := CheckOwnSlices(cfg.DataDir); err != nil {
			return nil, err
		}
		n.metadata.SetDiskPatience(holderDiskPatience)
		v, err := startVolunteer(n)
		if err != nil {
			return nil, err
		}
		if v.store.Len() > 0 {
			forgetFormerDrive(cfg.DataDir)
		}
		noteOwnDrive(cfg.DataDir)
		claimSlices(cfg.DataDir)
		owner := &ownerCheck{dir: cfg.DataDir}
		fetched := openFetched(cfg.DataDir, cfg.Invite.Root, v.store.Modified)
		ofOtherSwarm := func(h manifest.Hash) bool {
			fetchedForThisSwarm := fetched.has(h) && len(n.metadata.Refs(h)) > 0
			return !fetchedForThisSwarm && v.inventory.OfOtherSwarm(h)
		}
		cfg.Mirror.Within = cfg.Choice
		d := &Donor{Volunteer: v, lent: lendImports(v), ofOtherSwarm: ofOtherSwarm}
		d.donor = donor.New(donor.Config{
			Host: n.host, Trackers: v.trackerClient, Metadata: n.metadata, Store: v.store, Fetcher: donorFetcher{v, fetched, d.lent}, Log: n.log,
			Web:            v.exchange,
			Upload:         network.NewCap(v.up),
			ChargeDownload: v.down.Prepay,
			OfOtherSwarm:   ofOtherSwarm,
			Mirrors:        func(h manifest.Hash) bool { return cfg.Mirror.Has(n.metadata, h) },
			Choice:         cfg.Choice,
			Imports:        func() []manifest.Hash { return Lendable(cfg.SiblingDir) },
			CheckOwner:     owner.check,
			CheckDrive:     func() error { return watchOwnDrive(cfg.DataDir) },
		})
		v.keeper.Store(d.donor)
		if cfg.Mirror.Any() {
			mirror := donor.NewMirror(d.donor, cfg.Mirror)
			mirror.AwaitTrial = v.awaitVoucher
			n.run("mirror", mirror.Run)
		}
		n.run("donor", d.donor.Run)
		n.tasks.Go(func() { v.sent.KeepIn(n.ctx, filepath.Join(n.swarmDir, swarmdir.Sent)) })
		d.startRollCall()
		return d, nil
	})
}

// donorFetcher fetches slices for a donor. It looks in the cache and the imports of the same owner's chatter before it downloads.
type donorFetcher struct {
	*Volunteer
	fetched *fetchedRecord
	lent    *lender
}

// Fetch takes nothing from a private chatter's cache, because a tracker that saw a slice appear without a download
// would learn that the owner's chats have used it.
func (f donorFetcher) Fetch(ctx context.Context, class wire.Class, refs ...manifest.Ref) error {
	var all, shared []manifest.Hash
	for _, ref := range refs {
		slice, ok := f.metadata.Slice(ref)
		all = append(all, slice.Hash)
		if ok && f.inventory.OfOtherSwarm(slice.Hash) && f.hasNoFile(slice) {
			shared = append(shared, slice.Hash)
		}
	}
	f.lent.awaitOrdered(ctx, all)
	if len(shared) > 0 {
		defer f.record(ctx, shared)
	}
	if f.cfg.SiblingDir != "" && !MayBePrivate(f.cfg.SiblingDir) {
		refs = f.inventory.Adopt(ctx, refs, false)
	}
	return f.exchange.Fetch(ctx, class, refs...)
}

// hasNoFile reports whether a slice is surely not on the disk. A file that cannot be read just now may be another swarm's last copy,
// and so is the file that replaces it.
func (f donorFetcher) hasNoFile(slice manifest.Slice) bool {
	_, err := os.Lstat(store.FileOf(f.store.Dir(), slice).Path)
	return errors.Is(err, fs.ErrNotExist) && !f.store.Has(slice.Hash)
}

// SetLimits is like Volunteer.SetLimits, and also stops or resumes the taking of new copies.
func (d *Donor) SetLimits(l Limits) {
	d.Volunteer.SetLimits(l)
	d.donor.Halt(l.IdleHalted)
}

// record notes those of some slices that have arrived as this swarm's.
func (f donorFetcher) record(ctx context.Context, shared []manifest.Hash) {
	_ = f.store.Sync(ctx) // A file that is finished after this has another time, and so is only kept for longer.
	for _, hash := range shared {
		f.fetched.add(hash)
	}
}

// Donor returns the part of the node that fetches and deletes slices on the trackers' orders.
func (d *Donor) Donor() *donor.Donor { return d.donor }

// List returns the swarm's models, and how much of each the donor keeps.
func (d *Donor) List(ctx context.Context) ([]inventory.Model, error) {
	return d.inventory.List(ctx, d.inventory.Describe)
}

// Donated returns what the donor holds and has sent of each version.
func (d *Donor) Donated() []inventory.Donated {
	held := func(yield func(manifest.Slice) bool) {
		for hash := range d.store.All {
			if slice, found := d.store.Find(hash); found && !yield(slice) {
				return
			}
		}
	}
	return inventory.DonatedOf(d.metadata.All(), held, d.sent.Counts())
}

// Close gives other donors a few seconds to copy the slices that would be at risk without this one, and then stops it.
func (d *Donor) Close() error {
	d.closeOnce.Do(func() {
		ctx, cancel := context.WithTimeout(d.ctx, handOverTimeout)
		d.donor.HandOver(ctx)
		cancel()
		d.closeErr = d.stop()
	})
	return d.closeErr
}

// Leave makes the donor hand the swarm's slices over to other donors, and delete each one once an anchor has proved it. It gives
// up on the rest when it has been unable to delete anything for as long as patience. It keeps the slices that another
// swarm still needs. It fails if an imported file has a slice that nobody else has, or if the drive with the slices goes.
func (d *Donor) Leave(ctx context.Context, patience time.Duration, terms donor.Terms) error {
	ctx, stop := ctxtime.Watch(ctx, maxLeavePoll, func(context.Context) error {
		if err := CheckDrive(d.cfg.DataDir); err != nil {
			return fmt.Errorf("%w. It may still hold last copies, so run `kestrel leave` again once it is back", err)
		}
		return nil
	})
	defer stop()
	d.donor.RefuseOrders()
	d.lent.awaitAll(ctx) // A tracker releases a donor only once, by what it has reported until then.
	d.donor.Resign()
	if !d.handOver(ctx, patience) {
		if ctx.Err() == nil && d.donor.SlicesToVacate() > 0 {
			return errNoTracker
		}
		if err := d.donor.CheckImportsHandedOn(ctx); err != nil && ctx.Err() == nil {
			return fmt.Errorf("no tracker is ready to have copies made, and %w", err)
		}
		return context.Cause(ctx)
	}
	d.donor.Retired.HandOn(ctx, terms)
	d.donor.Vacate(terms)
	// Only a new low is progress, since a slice that the disk will not delete leaves the count for a moment at each try.
	fewest := math.MaxInt
	whileChanging(ctx, patience, func() (int64, bool) {
		left := d.donor.SlicesToVacate()
		fewest = min(fewest, left)
		return d.donor.Reassurances() - int64(fewest), left > 0
	})
	importErr := d.donor.CheckImportsHandedOn(ctx)
	for began := time.Now(); importErr != nil && time.Since(began) < patience && ctxtime.Sleep(ctx, importRetry); {
		importErr = d.donor.CheckImportsHandedOn(ctx)
	}
	return cmp.Or(context.Cause(ctx), d.donor.DeleteErr(), importErr)
}

// handOver reports whether other donors have fetched all that they are going to. If the tracker is lost meanwhile, it waits for
// as long as patience for one to give orders again.
func (d *Donor) handOver(ctx context.Context, patience time.Duration) (done bool) {
	for !done && ctx.Err() == nil && d.awaitLeader(ctx, patience) {
		// A tracker may go on expecting copies that are never made, so the hand-over also ends if nobody fetches anything.
		fetching, stop := context.WithCancel(ctx)
		go func() {
			defer stop()
			whileChanging(fetching, max(patience, minHandOverPatience), func() (int64, bool) {
				return d.Stats().SentBytes + d.donor.Reassurances(), true
			})
		}()
		done = d.donor.HandOver(fetching) || fetching.Err() != nil
		stop()
	}
	return done && ctx.Err() == nil
}

// whileChanging returns when measure says that there is no more to do, when its figure has stood still for as long as patience, or
// when ctx ends. It counts polls instead of reading the clock, so that time for which the process was stopped does not count.
func whileChanging(ctx context.Context, patience time.Duration, measure func() (figure int64, more bool)) {
	last, more := measure()
	pause := leavePoll
	for still := time.Duration(0); more && still < patience && ctxtime.Sleep(ctx, pause); {
		still += pause
		began := time.Now()
		var figure int64
		figure, more = measure()
		pause = min(max(leavePoll, leavePollShare*time.Since(began)), maxLeavePoll)
		if figure != last {
			last = figure
			still = 0
		}
	}
}

// awaitLeader waits for as long as patience until a tracker is ready to give orders to donors, and reports whether one
// is.
func (d *Donor) awaitLeader(ctx context.Context, patience time.Duration) bool {
	for began := time.Now(); !d.trackerClient.Led(); {
		if !ctxtime.Sleep(ctx, leavePoll) || time.Since(began) > patience {
			return false
		}
	}
	return true
}
