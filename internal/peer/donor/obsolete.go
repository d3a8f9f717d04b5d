package donor

import (
	"context"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

const (
	// KeepObsolete is how long a donor keeps the slices of a replaced or withdrawn model, if nothing needs their
	// room. Within that time an operator can undo a mistake by publishing the model again.
	KeepObsolete = 7 * 24 * time.Hour

	sweepEvery = time.Hour
	sweepRetry = 2 * time.Second
)

// followCatalog sweeps the store whenever the models change, until ctx ends.
func (d *Donor) followCatalog(ctx context.Context) {
	for {
		changed, pause := d.cfg.Metadata.Changed(), sweepEvery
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

// sweep marks as obsolete the slices that no listed model has, deletes those that have been so for KeepObsolete, and
// reports whether it could tell which they are. That takes every manifest, and a catalogue known to be the newest:
// to an old one, a new model looks withdrawn.
func (d *Donor) sweep(now time.Time) (done bool) {
	meta := d.cfg.Metadata
	changed := meta.Changed()
	done = meta.Catalog().Version > 0 && len(meta.Missing()) == 0 && d.cfg.Trackers.Current()
	for _, hash := range d.cfg.Store.List() {
		listed := len(meta.Refs(hash)) > 0
		select {
		case <-changed: // so the list of manifests may have had gaps
			return false
		default:
		}
		switch {
		case listed:
			d.cfg.Store.SetObsolete(hash, false)
		case !done:
		case now.Sub(d.obsoleteSince(hash)) < KeepObsolete || d.ofOtherSwarm(hash):
			d.cfg.Store.SetObsolete(hash, true)
		default:
			d.cfg.Store.Remove(hash)
		}
	}
	return done
}

func (d *Donor) ofOtherSwarm(hash manifest.Hash) bool {
	return d.cfg.OfOtherSwarm != nil && d.cfg.OfOtherSwarm(hash)
}

// obsoleteSince returns when a slice's last model was retired. If its manifest has been lost, the days count from
// the donor's start.
func (d *Donor) obsoleteSince(hash manifest.Hash) time.Time {
	for _, r := range d.cfg.Metadata.Retired() {
		if len(r.Refs(hash)) > 0 {
			return r.Since
		}
	}
	return d.started
}
