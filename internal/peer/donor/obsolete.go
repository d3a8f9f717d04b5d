package donor

import (
	"context"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

const (
	// KeepObsolete is how long a donor keeps the slices of a replaced or withdrawn model, if nothing else needs
	// their disk space. Within that time an operator can undo a mistake by publishing the model again.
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
	done = meta.Catalog().Version > 0 && len(meta.Missing()) == 0 && d.cfg.Trackers.Current()
	for _, hash := range d.cfg.Store.List() {
		listed := len(meta.Refs(hash)) > 0
		select {
		case <-changed: // The models changed during the sweep, so some manifest may have been missing.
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

// obsoleteSince returns when the last model that had a slice was retired. If that model's manifest has been lost, it returns when this donor started.
func (d *Donor) obsoleteSince(hash manifest.Hash) time.Time {
	for _, r := range d.cfg.Metadata.Retired() {
		if r.Contains(hash) {
			return r.Since
		}
	}
	return d.started
}
