package store

import "github.com/kestrel-commons/kestrel/internal/model/manifest"

// DurableAs reports whether r has a durable slice with the hash and the sizes that a manifest gives. A hash covers no sizes, so a
// hostile publisher can name another model's slice with false ones, and whoever claimed to hold that would fail every audit of it.
func DurableAs(r Reader, claimed manifest.Slice) bool {
	if !r.Durable(claimed.Hash) {
		return false
	}
	finder, knowsSizes := r.(interface {
		Find(manifest.Hash) (manifest.Slice, bool)
	})
	if !knowsSizes {
		return true
	}
	held, _ := finder.Find(claimed.Hash) // One that has just been dropped has no bytes.
	return held.Bytes == claimed.Bytes && min(held.ChunkBytes, held.Bytes) == min(claimed.ChunkBytes, claimed.Bytes)
}

// Find returns the slice that has a hash, as the operator's files have it.
func (o *Origin) Find(h manifest.Hash) (manifest.Slice, bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, s := range o.sources {
		if refs := s.Manifest.Refs(h); len(refs) > 0 {
			return s.Manifest.Slice(int(refs[0].Index)), true
		}
	}
	return manifest.Slice{}, false
}
