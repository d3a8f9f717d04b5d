package store

import "github.com/kestrel-commons/kestrel/internal/model/manifest"

// Copy is like Add, but makes sure that the store has an intact file of its own for the slice, even
// if that lies in an imported file. If it fails, the imported file is used as before.
func (im *Imports) Copy(slice manifest.Slice, data []byte) error {
	s := im.store
	h := slice.Hash
	im.copies.RLock()
	defer im.copies.RUnlock()
	s.namesMu.Lock()
	s.drop(func() []*entry {
		im.copying[h]++
		if e := s.index.entries[h]; e != nil && e.link != nil {
			return []*entry{e}
		}
		return nil
	})
	s.namesMu.Unlock()
	defer im.endCopy(h)

	if err := s.Verify(h); Inconclusive(err) {
		return err
	}
	return s.Add(slice, data)
}

// IsCopying reports whether Copy is storing a slice.
func (im *Imports) IsCopying(h manifest.Hash) bool {
	im.store.mu.Lock()
	defer im.store.mu.Unlock()
	return im.copying[h] > 0
}

// HasOrIsCopying is like Has, but is also true while Copy is replacing a slice's link with a file.
func (im *Imports) HasOrIsCopying(h manifest.Hash) bool {
	s := im.store
	s.mu.Lock()
	defer s.mu.Unlock()
	e := s.index.entries[h]
	return (e != nil && e.isWhole()) || im.copying[h] > 0
}

// awaitCopy reports whether the store has a slice, once any call of Copy for it has ended.
func (im *Imports) awaitCopy(h manifest.Hash) bool {
	if !im.HasOrIsCopying(h) {
		return false
	}
	if im.store.Has(h) {
		return true
	}
	im.copies.Lock()
	defer im.copies.Unlock()
	return im.store.Has(h)
}

func (im *Imports) endCopy(h manifest.Hash) {
	s := im.store
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	s.drop(func() []*entry {
		im.copying[h]--
		if im.copying[h] == 0 {
			delete(im.copying, h)
		}
		e := s.index.entries[h]
		if e == nil {
			im.linkLocked(h)
		} else if !e.isWhole() && im.bestLinkLocked(h) != nil {
			return []*entry{e}
		}
		return nil
	})
}
