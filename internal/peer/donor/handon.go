package donor

import (
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A donor that is over its cap with no anchor in reach keeps its files, but its owner may force the deletion at any time. So it has
// the slices that are to go copied first. The trackers are already at work on those that are below the floor. For one that is at the
// floor only with this donor's copy, the donor stops reporting that copy, until another has been made.

// handOn chooses the copies that the trackers are not to count, given the holdings in the order of deletion. Where donors are
// trusted it chooses none, since another holder is then an anchor.
func (d *Donor) handOn(held []holding) {
	unreported := make(map[manifest.Hash]bool)
	usedBytes, capBytes := d.cfg.Store.Room.Usage()
	if !d.vacating() && !d.cfg.Metadata.Catalog().Evicts() {
		for ; len(held) > 0 && usedBytes > capBytes; held = held[1:] {
			usedBytes -= int64(held[0].Slice.Bytes)
			if sources := d.sourcesIfProved(held[0]); len(sources.Donors) == wire.Floor-1 && !sources.Doubled {
				unreported[held[0].Slice.Hash] = true
			}
		}
	}
	d.cfg.Trackers.SetUnreported(unreported)
}
