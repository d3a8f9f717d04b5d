package node

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// lentFilesPeriod is how often a donor looks for its owner's new imports, and for changes to the imported files.
const lentFilesPeriod = 5 * time.Second

// lendImports has a donor hold this swarm's slices in the files that its owner has imported. As in donorFetcher.Fetch, it takes
// nothing from a private chatter.
func lendImports(v *Volunteer) *store.LentFiles {
	ofThisSwarm := func(h manifest.Hash) bool {
		return slices.ContainsFunc(v.metadata.All(), func(m *manifest.Manifest) bool { return m.Contains(h) })
	}
	lent := store.NewLentFiles(v.store, ofThisSwarm, func() bool { return !MayBePrivate(v.cfg.SiblingDir) })
	v.tasks.Go(func() { lent.Follow(v.ctx, lentFilesPeriod) })
	return lent
}
