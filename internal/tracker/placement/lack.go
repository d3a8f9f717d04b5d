package placement

import (
	"net/netip"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Lack returns the disk space that donors must add before modelBytes of weights can have the
// promised copies. A donor's disk counts only up to one copy of everything, and a network's only
// up to index.PerNetwork copies where that limit applies.
func Lack(x *index.Index, modelBytes int64) (lack wire.Lack) {
	var disks []int64
	inNetwork := make(map[netip.Prefix]int64)
	for _, p := range x.Donors() {
		if p.Counted() && p.DiskBytes > 0 {
			usable := min(p.DiskBytes, modelBytes)
			disks = append(disks, usable)
			inNetwork[p.Network] += usable
		}
	}
	missing := wire.Floor * modelBytes
	for _, bytes := range inNetwork {
		if x.Counted().Networks() >= index.SpreadNetworks {
			bytes = min(bytes, index.PerNetwork*modelBytes)
		}
		missing -= bytes
	}
	if missing <= 0 {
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
