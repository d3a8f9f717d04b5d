package metadata

import (
	"errors"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

// Absorb takes from another Store of the same swarm its catalogue, if that is newer, and every
// version that it has of the model with the given name. An empty name stands for all models.
// A Store from OpenReleased takes none that the other has known only as staged.
func (l *Store) Absorb(other *Store, name string) error {
	theirs := other.current.Load()
	var offerErr error
	if theirs.envelope != nil {
		_, offerErr = l.Offer(theirs.envelope)
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	old := l.current.Load()
	added := slices.DeleteFunc(theirs.withProofs(), func(r Retired) bool {
		unwanted := name != "" && r.Name() != name
		fromRefusedCatalog := r.listedIn > old.catalog.Version
		return unwanted || fromRefusedCatalog || old.has(r.Hash()) || !l.folder.mayKnow(r, old.catalog.Root)
	})
	if len(added) == 0 || theirs.catalog.Root != old.catalog.Root {
		return offerErr
	}
	joined := *old
	joined.retired = slices.Concat(old.retired, added)
	joined.sortRetired()
	return errors.Join(offerErr, l.replace(joined.next(old.catalog, old.envelope)))
}

// mayKnow reports whether the folder's Store would find a version in the catalogue that proves it.
func (f *folder) mayKnow(r Retired, root catalog.Key) bool {
	if !f.releasedOnly {
		return true
	}
	then, err := f.verify(r.envelope, root)
	return err == nil && lists(then, r.Hash())
}
