package node

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// lentFilesPeriod is how often a donor looks for its owner's new imports, and for changes to the imported files.
const lentFilesPeriod = 5 * time.Second

// trialPatience is how long a donor with no voucher holds its imports back, unless an order comes first. Trackers give no trial to a
// newcomer that claims every slice, which then does not count for ten minutes.
const trialPatience = time.Minute

// hasVoucher reports whether a tracker has said that the donor has passed its probation.
func (v *Volunteer) hasVoucher() bool {
	_, err := os.Stat(filepath.Join(v.swarmDir, swarmdir.Voucher))
	return err == nil
}

// awaitVoucher waits for as long as trialPatience until the donor has one.
func (v *Volunteer) awaitVoucher(ctx context.Context) {
	for began := time.Now(); !v.hasVoucher() && time.Since(began) < trialPatience && ctxtime.Sleep(ctx, time.Second/10); {
	}
}

// A lender lends its owner's imported files to a donor.
type lender struct {
	files   *store.LentFiles
	ordered atomic.Bool
	// leaving means that the donor must know what it has, even if it cannot serve that.
	leaving atomic.Bool
}

// awaitOrdered returns once it is settled whether the imported files supply the slices of an order.
func (l *lender) awaitOrdered(ctx context.Context, hashes []manifest.Hash) {
	l.ordered.Store(true)
	l.files.Await(ctx, hashes)
}

// awaitAll returns once every imported file has been checked. A donor that is leaving has no trial to wait for.
func (l *lender) awaitAll(ctx context.Context) {
	l.ordered.Store(true)
	l.leaving.Store(true)
	l.files.Refresh(ctx)
}

// lendImports has a donor hold this swarm's slices in the files that its owner has imported. As in donorFetcher.Fetch, it takes
// nothing from a private chatter.
func lendImports(v *Volunteer) *lender {
	ofThisSwarm := func(h manifest.Hash) bool {
		return slices.ContainsFunc(v.metadata.All(), func(m *manifest.Manifest) bool { return m.Contains(h) })
	}
	from := time.Now()
	if !v.hasVoucher() {
		from = from.Add(trialPatience)
	}
	l := new(lender)
	l.files = store.NewLentFiles(v.store, ofThisSwarm, func() bool {
		awaitsTrial := !l.ordered.Load() && time.Now().Before(from)
		return !awaitsTrial && !MayBePrivate(v.cfg.SiblingDir)
	})
	l.files.Swarm = v.cfg.Invite.Root
	l.files.Donor = v.Self().ID
	l.files.Absent = func() bool { return !l.leaving.Load() && (v.Paused() != nil || v.ShutOut() != "") }
	v.tasks.Go(func() { l.files.Follow(v.ctx, lentFilesPeriod) })
	return l
}

// Lendable returns the slices that the chatter in dir has imported, and may lend to a donor. Their files may be away.
func Lendable(dir string) []manifest.Hash {
	if dir == "" || MayBePrivate(dir) {
		return nil
	}
	return store.ListImports(filepath.Join(dir, SlicesDir))
}
