package placement

import (
	"net/netip"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Lack returns the disk space that donors must add before modelBytes of weights can have the
// promised copies. A donor's disk counts only up to one copy of everything, and a network's only
// up to index.PerNetwork copies where that limit applies. Surplus copies count as room only if they can be evicted.
func (p Policy) Lack(x *index.Index, modelBytes int64) (lack wire.Lack) {
	var disks []int64
	inNetwork := make(map[netip.Prefix]int64)
	for _, d := range x.Donors() {
		if d.Counted() && d.DiskBytes > 0 {
			usable := min(d.DiskBytes, modelBytes)
			disks = append(disks, usable)
			inNetwork[d.Network] += usable
		}
	}
	missing := wire.Floor * modelBytes
	for _, bytes := range inNetwork {
		if x.Counted().Networks() >= index.SpreadNetworks {
			bytes = min(bytes, index.PerNetwork*modelBytes)
		}
		missing -= bytes
	}
	if p.KeepsSurplus {
		missing = max(missing, unplaceableBytes(x))
	}
	// Just after the last model is withdrawn, the index still has slices although modelBytes is zero.
	if missing <= 0 || modelBytes <= 0 {
		return wire.Lack{}
	}
	lack = wire.Lack{Bytes: missing, DonorBytes: modelBytes}
	if len(disks) > 0 {
		slices.Sort(disks)
		lack.DonorBytes = disks[len(disks)/2]
	}
	lack.Donors = int((missing + lack.DonorBytes - 1) / lack.DonorBytes)
	return lack
}

// unplaceableBytes returns how much of the missing copies cannot fit in the room that is free now. A donor's room is of use
// only for the slices that it lacks.
func unplaceableBytes(x *index.Index) int64 {
	var missingBytes, shortBytes int64
	anyRepair := false
	heldBytes := make(map[*index.Peer]int64)
	for _, m := range x.Models() {
		missingBytes += MissingBytes(x, m)
		for i := range m.Slices {
			s := &m.Slices[i]
			if x.Copies(s) >= wire.Floor {
				continue
			}
			shortBytes += s.Bytes()
			anyRepair = anyRepair || mayUseReserve(x, s, x.Copies(s))
			for _, p := range s.Donors() {
				heldBytes[p] += s.Bytes()
			}
		}
	}
	// A slice that several models list is stored once.
	missingBytes -= wire.Floor * x.RepeatedBytes()
	for _, p := range x.Donors() {
		freeBytes := p.FreeBytes
		if !anyRepair {
			freeBytes = max(freeBytes-reserveBytes(p), 0)
		}
		if p.Counted() {
			missingBytes -= min(freeBytes, shortBytes-heldBytes[p])
		}
	}
	return missingBytes
}

// LackFor estimates from a tracker's status how much disk would be lacking for a new model's promised copies. A model that it
// replaces keeps one copy for a week. Slices that two models share are counted twice.
func LackFor(status *wire.Status, modelBytes int64, replaces string) int64 {
	roomBytes := status.DiskBytes
	if status.KeepsSurplus {
		roomBytes = status.FreeBytes
		if len(status.Models) > 1 || (len(status.Models) == 1 && status.Models[0].Name != replaces) {
			roomBytes -= wire.ReserveBytes(status.DiskBytes)
		}
	}
	for _, m := range status.Models {
		switch replaced := m.Name == replaces; {
		case replaced && status.KeepsSurplus:
			roomBytes += int64(max(m.MinCopies-1, 0)) * m.Bytes
		case replaced:
			roomBytes -= m.Bytes
		case !status.KeepsSurplus:
			roomBytes -= wire.Floor * m.Bytes
		}
	}
	return max(wire.Floor*modelBytes-roomBytes, 0)
}
