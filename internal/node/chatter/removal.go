package chatter

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// A removal sorts out the slices that the models being removed share with those that stay.
type removal struct {
	store   *store.Store
	removed []*manifest.Manifest
}

// isHere reports whether a model counts as being on this machine. It does unless it has slices that the removed models
// lack, and none of those has been fetched.
func (r removal) isHere(m *manifest.Manifest) bool {
	own := slices.DeleteFunc(m.HashesOf(allSlices(m)), func(h manifest.Hash) bool { return inventory.AnyContains(r.removed, h) })
	return len(own) == 0 || r.store.Has(m.Slice(0).Hash) || slices.ContainsFunc(own, r.store.Imports.Knows)
}

// dropDoubles deletes the cache's copies of the removed models' slices that are kept only for models which run from imported
// files, as a moved one does. It returns how much disk that has freed.
func (r removal) dropDoubles(kept, givenUp []*manifest.Manifest) (freedBytes int64) {
	s := r.store
	needCache := slices.DeleteFunc(slices.Clone(kept), func(m *manifest.Manifest) bool {
		hashes := m.HashesOf(allSlices(m))
		return slices.ContainsFunc(hashes, s.Imports.Linked) && len(slices.DeleteFunc(hashes, s.Imports.Imported)) == 0
	})
	for _, m := range r.removed {
		for _, h := range m.HashesOf(allSlices(m)) {
			isDouble := s.Imports.Imported(h) && !s.Imports.Linked(h)
			if isDouble && !inventory.AnyContains(needCache, h) {
				freeableBytes := s.Room.FreeableBytes(h)
				s.Cache.DropImported([]manifest.Hash{h}, givenUp...)
				if s.Imports.Linked(h) {
					freedBytes += freeableBytes
				}
			}
		}
	}
	return freedBytes
}
