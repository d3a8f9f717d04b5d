package donor

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/units"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// KeepObsolete is how long a donor keeps the slices of a replaced or withdrawn model, unless they make way
	// for a promised copy (makeway.go). Within that time an operator can undo a mistake by publishing the model again.
	KeepObsolete = 7 * 24 * time.Hour

	sweepEvery = time.Hour
	sweepRetry = 2 * time.Second
)

// followCatalog looks for obsolete slices whenever the catalogue's models change, and every sweepEvery, until ctx ends.
func (d *Donor) followCatalog(ctx context.Context) {
	for {
		changed := d.cfg.Metadata.Changed()
		pause := sweepEvery
		if !d.sweep(time.Now()) {
			pause = sweepRetry
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-time.After(pause):
		}
	}
}

// sweep marks the slices that belong to no listed model as obsolete, and deletes those that have been obsolete for KeepObsolete.
// It returns false if it cannot tell yet which slices those are. To tell, it needs every manifest, and a catalogue
// that is known to be the newest, because under an old catalogue a new model would look withdrawn.
func (d *Donor) sweep(now time.Time) (done bool) {
	meta := d.cfg.Metadata
	changed := meta.Changed()
	signed := meta.Catalog()
	version := signed.Version
	done = version > 0 && len(meta.Missing()) == 0 && d.cfg.Trackers.Current()
	discarded := func() bool { return signed.DiscardsRetired() && meta.Catalog().Version == version }
	d.noteMissing(version)
	// A mark by itself deletes no last copy, so a leader that names a wrong version must not hold it up.
	marks := !d.awaitsManifest() && !d.vacating() && d.cfg.Trackers.Corroborated()
	f := d.situation()
	f.Now = now
	defer d.besideCandidates()
	retiredAt := d.ages.update(meta.Retired(), version)
	stored := d.cfg.Store.ListWithQuarantined()
	d.noteOrphans(stored)
	for _, hash := range stored {
		listed := len(meta.Refs(hash)) > 0
		select {
		case <-changed: // The models changed during the sweep, so some manifest may have been missing.
			return false
		default:
		}
		note := d.besideSweep(f, hash, d.obsoleteSince(hash, retiredAt))
		mark := func(offered bool) {
			note(fmt.Sprint("offer-", offered))
			d.cfg.Store.Room.SetObsolete(hash, offered)
		}
		switch {
		case done && d.vacating() && d.retired(hash):
			// For its week, a retired version is deleted only as a listed one is, on an anchor's proof.
			var g grounds
			switch {
			case len(d.guardedRefs(hash)) == 0:
				g.waiver = ownerForced
			case discarded():
				g.waiver = operatorDiscarded
			case now.Sub(d.obsoleteSince(hash, retiredAt)) >= KeepObsolete:
				g.waiver = weekOver
			}
			if g.waiver == noWaiver {
				mark(false)
			} else if !d.keptForOtherSwarm(hash) {
				d.vacancy.Load().retired.Add(1)
				note("delete")
				d.remove(hash, g)
			} else {
				note("hand-on")
			}
		case listed || d.ofOtherSwarm(hash) || (!done && d.vacating()):
			mark(false)
		case !done && marks && d.retired(hash):
			mark(!d.mayBeInMissingVersion(hash))
		case !done:
			note("nothing")
		case discarded() && d.retired(hash) && !d.cfg.Store.Has(hash):
			// A file in quarantine is never offered as room, so it cannot wait until that is needed.
			note("delete")
			d.cfg.Store.Quarantine.RemoveIf(hash, discarded)
		case now.Sub(d.obsoleteSince(hash, retiredAt)) < KeepObsolete:
			mark(!d.vacating()) // A donor that is vacating sheds only the slices that are not marked.
		default:
			note("delete")
			d.remove(hash, grounds{waiver: weekOver})
		}
	}
	if done || marks {
		d.markedVersion.Store(version)
	}
	if done {
		d.sweptVersion.Store(version)
		d.forgetExpired(now, retiredAt)
	}
	return done
}

// forgetExpired deletes the manifest of each retired version whose week is over, and of which the donor has no slice. Within the
// week it keeps them all, since the slices may be on a drive that is away, and nobody would serve the manifest again.
func (d *Donor) forgetExpired(now time.Time, retiredAt map[manifest.Hash]time.Time) {
	for _, r := range d.cfg.Metadata.Retired() {
		since, known := retiredAt[r.Hash()]
		expired := known && now.Sub(since) >= KeepObsolete
		if expired && !slices.ContainsFunc(d.cfg.Store.ListWithQuarantined(), r.Contains) {
			d.cfg.Metadata.Forget(r.ID())
		}
	}
}

// unsweptBytes returns the size of the slices that belong to no listed model, and that no sweep has marked as obsolete yet.
func (d *Donor) unsweptBytes() int64 {
	return d.cfg.Store.Room.WholeBytes(func(h manifest.Hash) bool { return len(d.cfg.Metadata.Refs(h)) == 0 && !d.ofOtherSwarm(h) })
}

// retired reports whether a slice is known to belong, in this swarm, only to versions that have been replaced or withdrawn.
func (d *Donor) retired(hash manifest.Hash) bool {
	wasListed := slices.ContainsFunc(d.cfg.Metadata.Retired(), func(r metadata.Retired) bool { return r.Contains(hash) })
	return wasListed && len(d.cfg.Metadata.Refs(hash)) == 0
}

func (d *Donor) ofOtherSwarm(hash manifest.Hash) bool {
	return d.cfg.OfOtherSwarm != nil && d.cfg.OfOtherSwarm(hash)
}

// obsoleteSince returns when the last model that had a slice was retired. If that model's manifest has been lost, it returns when this donor
// first found the slice without one.
func (d *Donor) obsoleteSince(hash manifest.Hash, retiredAt map[manifest.Hash]time.Time) time.Time {
	for _, r := range d.cfg.Metadata.Retired() {
		if r.Contains(hash) {
			return cmp.Or(retiredAt[r.Hash()], time.Now())
		}
	}
	return cmp.Or((*d.orphansSince.Load())[hash], time.Now())
}

// warnOfOtherSwarms tells the owner if slices that were donated to another swarm take up some of the disk.
func (d *Donor) warnOfOtherSwarms() {
	bytes := d.cfg.Store.Room.WholeBytes(d.ofOtherSwarm)
	if bytes > 0 && d.Stats().Standing != wire.Leaving {
		d.cfg.Log.Warn("part of the donated disk holds another swarm's slices, which may be its last copies; "+
			"to pass them on and free that room, run `kestrel leave`, and then donate again", "size", units.Bytes(bytes))
	}
}
