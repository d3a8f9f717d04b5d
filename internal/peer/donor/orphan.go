package donor

import (
	"context"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
)

// keepManifestsSound writes again any damaged file of the catalogue or the manifests, at once and every sweepEvery, until ctx ends.
func (d *Donor) keepManifestsSound(ctx context.Context) {
	for {
		_ = d.cfg.Metadata.RewriteAllDamaged() // What cannot be written now is still in memory at the next try.
		if !ctxtime.Sleep(ctx, sweepEvery) {
			return
		}
	}
}

// findForWitness returns a slice that another donor has asked for by its hash. What was donated only to another swarm is no copy
// in this one, and is none of its members' business.
func (d *Donor) findForWitness(hash manifest.Hash) (manifest.Slice, bool) {
	slice, stored := d.cfg.Store.Find(hash)
	facts := d.about(hash)
	return slice, stored && (facts.Ours() || facts.Orphan())
}

// OrphansKept counts the slices, sound or damaged, that no manifest on this machine has.
func (d *Donor) OrphansKept() int {
	if !d.situation().KnowsOrphans() {
		return 0
	}
	return d.count(retain.Slice.Orphan)
}
