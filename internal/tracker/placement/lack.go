package placement

import (
	"net/netip"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Lack returns the disk space that donors must add before modelBytes of weights can have the
// promised copies. A donor's disk counts only up to one copy of everything, and a network's only
// up to index.PerNetwork copies where that limit applies. Surplus copies count as room only while they are being evicted.
func (p Policy) Lack(x *index.Index, modelBytes int64) (lack wire.Lack) {
	missing := wire.Floor*modelBytes - capacityBytes(x, modelBytes, func(d *index.Peer) int64 { return d.DiskBytes })
	if missing > 0 { // Only then is it worth going over every copy.
		uncopiedBytes := wire.Floor * (modelBytes - sizeOf(x).distinctBytes) // The index may still lack a model.
		for _, m := range x.Models() {
			uncopiedBytes += MissingBytes(x, m)
		}
		missing = min(uncopiedBytes, wire.Floor*modelBytes-capacityBytes(x, modelBytes, diskWithImports))
	}
	if p.KeepsSurplus || x.OutOfRoom {
		// No surplus copy is evicted for a slice until that has a source.
		short := slices.DeleteFunc(belowFloor(x), func(s *index.Slice) bool { return !p.KeepsSurplus && !x.HasSource(s) })
		missing = max(missing, homelessBytes(x, short), unplaceableBytes(x, short, usableRoom(x, short)))
	}
	// Just after the last model is withdrawn, the index still has slices although modelBytes is zero.
	if missing <= 0 || modelBytes <= 0 {
		return wire.Lack{}
	}
	lack = wire.Lack{Bytes: missing, DonorBytes: modelBytes}
	var disks []int64
	for _, d := range x.Donors() {
		if d.Counted() && d.DiskBytes > 0 {
			disks = append(disks, min(d.DiskBytes, modelBytes))
		}
	}
	if len(disks) > 0 {
		slices.Sort(disks)
		lack.DonorBytes = disks[len(disks)/2]
	}
	// A new donor must have room for the largest needy slice, and can take only one copy of each.
	shortBytes := max(modelBytes-sizeOf(x).distinctBytes, 0)
	for _, s := range belowFloor(x) {
		shortBytes += s.Bytes()
		lack.DonorBytes = max(lack.DonorBytes, s.Bytes())
	}
	eachBytes := max(min(lack.DonorBytes, shortBytes), 1)
	lack.Donors = int((missing + eachBytes - 1) / eachBytes)
	if x.ReserveIsKept { // That is a share of the enlarged disk, which twice the share of the rest covers.
		lack.DonorBytes = max(lack.DonorBytes, eachBytes+2*wire.ReserveBytes(eachBytes))
	}
	return lack
}

// capacityBytes returns how much of the counted donors' disks could hold copies that count.
func capacityBytes(x *index.Index, modelBytes int64, diskBytes func(*index.Peer) int64) (total int64) {
	inNetwork := make(map[netip.Prefix]int64)
	for _, d := range x.Donors() {
		if d.Counted() {
			inNetwork[d.Network] += min(diskBytes(d), modelBytes)
		}
	}
	for _, bytes := range inNetwork {
		if x.Counted().Networks() >= index.SpreadNetworks {
			bytes = min(bytes, index.PerNetwork*modelBytes)
		}
		total += bytes
	}
	return total
}

// diskWithImports returns the disk that d gives, with the copies in its imported files, which take none of that.
func diskWithImports(d *index.Peer) int64 {
	bytes := d.FreeBytes
	for s := range d.Holdings() {
		if !s.HasTwin() { // A donor stores those once, so they could pass for an import.
			bytes += s.Bytes()
		}
	}
	return max(bytes, d.DiskBytes)
}

// homelessBytes returns the size of the missing copies of some slices for which no donor has room, even if it takes no other.
func homelessBytes(x *index.Index, short []*index.Slice) (bytes int64) {
	donors := Doubted{}.roomiestFirst(x)
	// A donor that does not know a staged model yet may well have room for it.
	someUnaware := slices.ContainsFunc(donors, func(p *index.Peer) bool { return !p.TakesStaged })
	for _, s := range short {
		if s.Staged() && someUnaware {
			continue
		}
		missing := max(wire.Floor-x.Copies(s)-x.Counted().Incoming(s), 0)
		bytes += int64(missing-countHomes(x, s, donors, missing)) * s.Bytes()
	}
	return bytes
}

// countHomes returns how many donors, up to limit, have room for a copy of s that would count, and no order for it that is still
// counted on. They must be sorted with the most free space first.
func countHomes(x *index.Index, s *index.Slice, donors []*index.Peer, limit int) (n int) {
	for _, p := range donors {
		if n == limit || p.FreeBytes < s.Bytes() {
			break
		}
		task := p.Task(s)
		isLate := task != nil && task.Overdue && !task.Evict
		if isLate || (roomFor(x, p, s) >= s.Bytes() && mayHold(x.Counted(), p, s)) {
			n++
		}
	}
	return n
}

// usableRoom returns a function that gives the most of a donor's free room that any of some slices may use.
func usableRoom(x *index.Index, short []*index.Slice) func(*index.Peer) int64 {
	if slices.ContainsFunc(short, func(s *index.Slice) bool { return mayUseReserve(x, s, x.Copies(s)) }) {
		return func(p *index.Peer) int64 { return p.FreeBytes }
	}
	return unreservedBytes
}

// unplaceableBytes returns how much of the missing copies of some slices cannot fit in the donors' room. A donor's room is of use
// only for the slices that it lacks.
func unplaceableBytes(x *index.Index, short []*index.Slice, roomBytes func(*index.Peer) int64) int64 {
	var missingBytes, shortBytes int64
	heldBytes := make(map[*index.Peer]int64)
	for _, s := range short {
		missingBytes += int64(wire.Floor-x.Copies(s)) * s.Bytes()
		shortBytes += s.Bytes()
		for _, p := range s.Donors() {
			heldBytes[p] += s.Bytes()
		}
	}
	for _, p := range x.Donors() {
		if p.Counted() {
			missingBytes -= min(roomBytes(p), shortBytes-heldBytes[p])
		}
	}
	return missingBytes
}

// LackFor estimates from a tracker's status how much disk would be lacking for the promised copies, with a new model. A model that it
// replaces keeps one copy. Slices that two models share are counted twice.
func LackFor(status *wire.Status, modelBytes int64, replaces string) int64 {
	roomBytes := roomBeside(status, wire.Floor, replaces)
	isReplaced := func(m wire.ModelStatus) bool { return m.Name == replaces || StagedName(m.Name) == replaces }
	if status.ChosenDiskBytes > 0 && !slices.ContainsFunc(status.Models, isReplaced) {
		roomBytes = min(roomBytes, roomForNewName(status))
	}
	anotherStays := slices.ContainsFunc(status.Models, func(m wire.ModelStatus) bool { return m.Name != replaces })
	if status.KeepsSurplus && anotherStays {
		roomBytes -= wire.ReserveBytes(status.DiskBytes)
	}
	return max(wire.Floor*modelBytes-roomBytes, 0)
}

// roomForNewName returns the most room that a model under a new name could get, from the donors that take any model.
func roomForNewName(status *wire.Status) int64 {
	if status.KeepsSurplus {
		return status.FreeBytes - status.ChosenFreeBytes
	}
	return status.DiskBytes - status.ChosenDiskBytes
}

// RestartLackFor is like LackFor, for the disk that lets a death be repaired after any number of restarts. Where nothing is evicted,
// each slice keeps the fourth copy that it gets while one holder is away. It then needs no more. There may be no new model.
func RestartLackFor(status *wire.Status, modelBytes int64, replaces string) int64 {
	if !status.KeepsSurplus || !status.Ready {
		return 0
	}
	return max((wire.Floor+1)*modelBytes-roomBeside(status, wire.Floor+1, replaces), 0)
}

// roomBeside estimates the room that is left once every listed model has some copies, except one that is being replaced.
func roomBeside(status *wire.Status, copies int, replaces string) int64 {
	roomBytes := status.DiskBytes
	if status.KeepsSurplus {
		roomBytes = status.FreeBytes
	}
	models := slices.Clone(status.Models)
	for _, m := range status.Staged {
		m.Name = StagedName(m.Name)
		models = append(models, m.ModelStatus)
	}
	for _, m := range models {
		switch replaced := m.Name == replaces; {
		case replaced && status.KeepsSurplus:
			roomBytes += spareBytes(m)
		case replaced:
			roomBytes -= m.Bytes
		case !status.KeepsSurplus:
			roomBytes -= int64(copies) * m.Bytes
		default:
			for has, count := range m.ByCopies[:min(copies, len(m.ByCopies))] {
				roomBytes -= int64((copies-has)*count) * (m.Bytes / int64(max(m.Slices, 1)))
			}
		}
	}
	return roomBytes
}

// StagedName returns the name by which LackFor and RestartLackFor know a model's staged version.
func StagedName(name string) string { return name + " (staged)" }
