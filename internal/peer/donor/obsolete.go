package donor

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
	"github.com/kestrel-commons/kestrel/internal/units"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	sweepEvery = time.Hour
	sweepRetry = 2 * time.Second
	// gainedDelay lets one sweep serve for many of the slices of a drive that has come back.
	gainedDelay = time.Second
)

// followCatalog looks for obsolete slices whenever the catalogue's models change, whenever the store gains a slice that is not listed,
// as when a drive comes back, and every sweepEvery, until ctx ends.
func (d *Donor) followCatalog(ctx context.Context) {
	gained := make(chan struct{}, 1)
	defer d.cfg.Store.Watch(func(e store.Event) {
		if e.Kind == store.Stored && len(d.cfg.Metadata.Refs(e.Hash)) == 0 {
			signal(gained)
		}
	})()
	var warnedOf []string
	for {
		changed := d.cfg.Metadata.Changed()
		signed := d.cfg.Metadata.Catalog()
		if unknown := d.cfg.Choice.unknown(signed); signed.Version > 0 && !slices.Equal(unknown, warnedOf) {
			if warnedOf = unknown; len(unknown) > 0 {
				d.cfg.Log.Warn("the swarm has no model by a name that --only or --except gives; `kestrel list` shows the names", "names", unknown)
			}
		}
		pause := sweepEvery
		if !d.sweep() {
			pause = sweepRetry
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-gained:
			ctxtime.Sleep(ctx, gainedDelay)
		case <-time.After(pause):
		}
	}
}

// sweep offers the room of the slices that belong to no listed model, and deletes those that retain.Expire lets go. It returns
// false if it cannot tell yet which slices those are.
func (d *Donor) sweep() (done bool) {
	changed := d.cfg.Metadata.Changed()
	now := d.situation()
	version := now.Catalog.Version
	d.noteMissing(version)
	for hash := range d.cfg.Store.AllWithQuarantined {
		slice := d.about(hash)
		select {
		case <-changed: // The models changed during the sweep, so some manifest may have been missing.
			return false
		default:
		}
		if offered, known := now.Offers(slice); known {
			d.cfg.Store.Room.SetObsolete(hash, offered)
		}
		if step := now.Judge(slice, retain.Expire); step.Waived() {
			// The count comes first, since the owner is told it as soon as the last slice has gone.
			if vacated := now.Leaving && slice.Retired(); vacated && !step.HandsOn() {
				d.vacancy.Load().retired.Add(1)
			}
			d.delete(step)
		}
	}
	if now.Certain() || (now.MakesWay() && !now.Leaving) {
		d.markedVersion.Store(version)
	}
	if now.Certain() {
		d.sweptVersion.Store(version)
		d.forgetDiscarded(now)
	}
	return now.Certain()
}

// forgetDiscarded deletes the manifest of each discarded version of which the donor has no slice. It keeps any other, since the
// slices may be on a drive whose absence it has not noticed, and nobody would serve the manifest again.
func (d *Donor) forgetDiscarded(now *retain.Donor) {
	if !now.Discards() || d.driveAway.Load() {
		return
	}
	stored := slices.Collect(d.cfg.Store.AllWithQuarantined)
	for _, r := range d.cfg.Metadata.Retired() {
		if !slices.ContainsFunc(stored, r.Contains) {
			d.cfg.Metadata.Forget(r.ID())
		}
	}
}

// unsweptBytes returns the size of the slices that belong to no listed model, and that no sweep has marked as obsolete yet.
func (d *Donor) unsweptBytes() int64 {
	return d.cfg.Store.Room.WholeBytes(func(h manifest.Hash) bool { return len(d.cfg.Metadata.Refs(h)) == 0 && !d.ofOtherSwarm(h) })
}

// warnOfOtherSwarms tells the owner if slices that were donated to another swarm take up some of the disk.
func (d *Donor) warnOfOtherSwarms() {
	bytes := d.cfg.Store.Room.WholeBytes(d.ofOtherSwarm)
	if bytes > 0 && d.Stats().Standing != wire.Leaving {
		d.cfg.Log.Warn("part of the donated disk holds another swarm's slices, which may be its last copies; "+
			"to pass them on and free that room, run `kestrel leave`, and then donate again", "size", units.Bytes(bytes))
	}
}
