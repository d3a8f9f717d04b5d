package donor

import (
	"context"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Unled is what a donor can be asked to do while no tracker gives it orders. It can add copies, and cannot delete any.
type Unled struct{ Donor *Donor }

// Offer returns the donor's standing, the empty room that its owner's limits leave for copies, and the models that it does not want.
func (u Unled) Offer() wire.RollCall {
	d := u.Donor
	space := d.offeredSpace()
	return wire.RollCall{
		Standing:  d.cfg.Trackers.Standing(),
		DiskBytes: space.LimitBytes,
		FreeBytes: max(space.LimitBytes-space.UsedBytes-space.ObsoleteBytes, 0),
		Unwanted:  d.cfg.Choice.unwanted(d.cfg.Metadata.Catalog()),
	}
}

// Keeps reports whether the donor has a slice on its disk, and has verified it.
func (u Unled) Keeps(slice manifest.Slice) bool {
	return store.DurableAs(u.Donor.cfg.Store, slice) && !u.Donor.cfg.Trackers.AwaitsCheck(slice.Hash)
}

// Fetch makes one copy, as if a tracker had ordered it, and returns when that has succeeded or failed.
func (u Unled) Fetch(ctx context.Context, a wire.Assignment) {
	if d := u.Donor; !d.keeps(a.Ref) && d.claim(a.Ref) {
		d.fetch(ctx, max(a.Class, wire.ClassRepair), []manifest.Ref{a.Ref})
	}
}
