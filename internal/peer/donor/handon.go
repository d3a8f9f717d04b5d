package donor

import (
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A donor that is over its cap with no anchor in reach keeps its files, but its owner may force the deletion at any time. So it has
// the slices that are to go copied first. The trackers are already at work on those that are below the floor. For one that is at the
// floor only with this donor's copy, the donor stops reporting that copy, until another has been made.

// A handOn chooses the copies that the trackers are not to count. Where donors are trusted it chooses none, since another holder is
// then an anchor.
type handOn struct {
	donor *Donor
	// excessBytes is how far the donor would still be over its cap without the holdings that have been added.
	excessBytes int64
	unreported  map[manifest.Hash]bool
}

func newHandOn(d *Donor) *handOn {
	h := &handOn{donor: d, unreported: make(map[manifest.Hash]bool)}
	if usedBytes, capBytes := d.cfg.Store.Room.Usage(); !d.cfg.Metadata.Catalog().Evicts() {
		h.excessBytes = usedBytes - capBytes
	}
	return h
}

// add takes the next holdings in the order of deletion.
func (h *handOn) add(held []holding) {
	for ; len(held) > 0 && h.excessBytes > 0; held = held[1:] {
		h.excessBytes -= int64(held[0].Slice.Bytes)
		if sources := h.donor.sourcesIfProved(held[0]); len(sources.Donors) == wire.Floor-1 && !sources.Doubled {
			h.unreported[held[0].Slice.Hash] = true
		}
	}
}
