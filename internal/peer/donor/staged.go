package donor

import (
	"maps"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// judgeEviction is like judge, for a tracker's order. It measures the donor's room only for a staged slice, where that matters.
func (d *Donor) judgeEviction(hash manifest.Hash) retain.Step {
	now := d.situation()
	slice := d.about(hash)
	now.Full = slice.Staged && d.isFull(now.Catalog)
	return now.Judge(slice, retain.Evict)
}

// isFull works out retain.Donor.Full. As a tracker does, it sets aside the reserve and the room for the copies that are on order.
func (d *Donor) isFull(signed catalog.Catalog) bool {
	space := d.offeredSpace()
	spareBytes := space.LimitBytes - space.UsedBytes - wire.ReserveBytes(space.LimitBytes) - d.orderedBytes()
	for _, m := range d.cfg.Metadata.Models() {
		if !signed.IsReleased(m.ID()) {
			continue
		}
		for i := range m.Len() {
			if slice := m.Slice(i); int64(slice.Bytes) > spareBytes && !d.cfg.Store.Has(slice.Hash) {
				return true
			}
		}
	}
	return false
}

// orderedBytes returns the size of the slices that the donor has been ordered to fetch.
func (d *Donor) orderedBytes() (bytes int64) {
	d.mu.Lock()
	ordered := slices.Collect(maps.Keys(d.busy))
	d.mu.Unlock()
	for _, ref := range ordered {
		if slice, _ := d.cfg.Metadata.Slice(ref); !d.cfg.Store.Has(slice.Hash) {
			bytes += int64(slice.Bytes)
		}
	}
	return bytes
}
