package retain

import "github.com/kestrel-commons/kestrel/internal/model/manifest"

// SparedForTurns returns the whole slices that some permits of Evict have passed over only because a turn holds them.
func (c Cache) SparedForTurns(permits []Permit) (spared []File) {
	going := make(map[manifest.Hash]bool)
	for _, p := range permits {
		if c.Whole(p.Hash()) {
			going[p.Hash()] = true
		}
	}
	for el := c.Finished.Front(); el != nil && len(going) > 0; el = el.Next() {
		f := el.Value.(File)
		if hash := f.Slice().Hash; going[hash] {
			delete(going, hash)
		} else if c.Ledger.rank(hash) == Turn {
			spared = append(spared, f)
		}
	}
	return spared
}
