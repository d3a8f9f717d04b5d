package donor

import (
	"cmp"
	"context"
	"encoding/binary"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
)

// Nobody serves the manifest of a retired version, so a donor that loses it has slices that belong to no model that it knows.
// Those are called orphans. An orphan is kept and deleted as a retired version's slice is. Its file's name says enough to check a
// proof, so witnesses are asked for it by its hash, and the donor can be a witness for it too.

// keepManifestsSound writes again any damaged file of the catalogue or the manifests, at once and every sweepEvery, until ctx ends.
func (d *Donor) keepManifestsSound(ctx context.Context) {
	for {
		_ = d.cfg.Metadata.RewriteAllDamaged() // What cannot be written now is still in memory at the next try.
		if !ctxtime.Sleep(ctx, sweepEvery) {
			return
		}
	}
}

// ours reports whether some manifest of this swarm, listed or retired, has a slice.
func (d *Donor) ours(hash manifest.Hash) bool {
	return len(d.cfg.Metadata.Refs(hash)) > 0 || d.retired(hash)
}

// orphaned reports whether no manifest on this machine has a slice.
func (d *Donor) orphaned(hash manifest.Hash) bool { return !d.ours(hash) && !d.ofOtherSwarm(hash) }

// noteOrphans starts the week of each stored slice that has newly turned out to be an orphan. It may just have come with a drive.
func (d *Donor) noteOrphans(stored []manifest.Hash) {
	d.notingOrphans.Lock()
	defer d.notingOrphans.Unlock()
	var before map[manifest.Hash]time.Time
	if known := d.orphansSince.Load(); known != nil {
		before = *known
	}
	since := make(map[manifest.Hash]time.Time)
	for _, hash := range stored {
		if !d.ours(hash) {
			since[hash] = cmp.Or(before[hash], time.Now())
		}
	}
	d.orphansSince.Store(&since)
}

// orphanSample returns the sample by which witnesses are asked for an orphan. It returns false for any other slice, and while a
// listed model, which the donor has yet to hear of, may have this one.
func (d *Donor) orphanSample(hash manifest.Hash) (audit.Sample, bool) {
	if !d.knowsListed() || !d.orphaned(hash) {
		return audit.Sample{}, false
	}
	slice, stored := d.cfg.Store.Find(hash)
	// The reference is to no model, so a tracker answers with guesses. Its index only tells the samples apart.
	return audit.Sample{Ref: manifest.Ref{Index: binary.BigEndian.Uint32(hash[:])}, Slice: slice}, stored
}

// knowsListed reports whether the donor has the manifest of every model in the newest catalogue.
func (d *Donor) knowsListed() bool {
	swept := d.sweptVersion.Load()
	return swept > 0 && swept == d.cfg.Metadata.Catalog().Version && len(d.cfg.Metadata.Missing()) == 0
}

// findForWitness returns a slice that another donor has asked for by its hash. What was donated only to another swarm is no copy
// in this one, and is none of its members' business.
func (d *Donor) findForWitness(hash manifest.Hash) (manifest.Slice, bool) {
	slice, stored := d.cfg.Store.Find(hash)
	return slice, stored && (d.ours(hash) || d.orphaned(hash))
}

// OrphansKept counts the slices, sound or damaged, that no manifest on this machine has.
func (d *Donor) OrphansKept() (n int) {
	for _, hash := range d.cfg.Store.ListWithQuarantined() {
		if d.knowsListed() && d.orphaned(hash) {
			n++
		}
	}
	return n
}
