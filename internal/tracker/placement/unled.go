package placement

import (
	"encoding/binary"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// While no tracker answers, every donor plans for the whole swarm from an index of its own, and carries out only its own share.
// The rules for room and for networks are a tracker's. But the draw of a donor is a hash, so that donors who see the same swarm make
// the same plan, and nothing is evicted (journal/repair-without-trackers.md).

// An Unled plans copies for donors that have no tracker.
type Unled struct {
	Policy Policy
	// Draw selects the lots. Donors must agree on it, and change it now and then, so that no slice waits long for a donor that does
	// not take its share.
	Draw uint64
	// Settled means that every donor has had time to get into the index.
	Settled bool
}

// Plan returns the copies that a pool's donors should make, the neediest first, and records them in x. A copy has wire.ClassRepair
// only if the shortage is credible enough to be given room that can never be had back.
func (u Unled) Plan(x *index.Index, pool *index.Pool) []Order {
	r := &round{Planner: &Planner{Policy: u.Policy}, x: x, pool: pool, catalog: sizeOf(x)}
	if pool == x.Counted() {
		r.floor = wire.Floor
	}
	for _, p := range x.Donors() {
		if pool.Has(p) && p.FreeBytes > u.KeptBytes(wire.ClassRepair, p.DiskBytes) {
			r.takers.all = append(r.takers.all, taker{Peer: p, roomBytes: p.FreeBytes})
			r.takers.anyDialable = r.takers.anyDialable || dialable(p)
		}
	}
	credible := make(map[*index.Model]bool)
	for _, m := range x.Models() {
		before := r.missingBytes
		for i := range m.Slices {
			r.noteMissing(&m.Slices[i])
		}
		// A model that lacks over a third of its promised copies is more likely cut off from them than bereft of them.
		credible[m] = u.Settled && r.missingBytes-before <= m.Bytes
	}
	levels := u.Policy.Headroom
	if u.Policy.KeepsSurplus && r.floor > 0 && r.nearlyFull() {
		levels = r.floor
	}
	for level := range levels {
		for _, m := range x.Models() {
			class := wire.ClassExtra
			if level < r.floor && credible[m] {
				class = wire.ClassRepair
			}
			for i := range m.Slices {
				if s := &m.Slices[i]; u.level(r, s) == level && len(s.Donors()) > 0 && !pool.TwinIncoming(s) {
					u.place(r, s, class)
				}
			}
		}
	}
	return r.orders
}

// level returns the copies of s, made and planned. A slice that is only behind NAT always has room for one more.
func (u Unled) level(r *round, s *index.Slice) int {
	copies := r.pool.Copies(s) + r.pool.Incoming(s)
	if r.takers.anyDialable && !r.hasDialable(s) {
		return min(copies, u.Policy.Headroom-1)
	}
	return copies
}

// place plans one more copy of s, for the donor with the best lot among those that may take it.
func (u Unled) place(r *round, s *index.Slice, class wire.Class) {
	hash := s.Hash()
	seed := mix(fold(hash[:]) ^ mix(u.Draw) ^ uint64(r.pool.Copies(s)+r.pool.Incoming(s)))
	needsDialable := !r.hasDialable(s)
	var chosen *taker
	var best uint64
	for i := range r.takers.all {
		t := &r.takers.all[i]
		// A network is drawn first, and then a donor in it, so that many names gain no more lots than one.
		network := t.Network.Addr().As16()
		lot := mix(seed^fold(network[:]))>>33<<32 | mix(seed^fold(t.ID[:]))>>32
		if needsDialable && dialable(t.Peer) {
			lot |= 1 << 63
		}
		hasRoom := len(t.Tasks()) < wire.MaxOrders && t.roomBytes-s.Bytes() >= u.KeptBytes(class, t.DiskBytes)
		if lot >= best && hasRoom && mayHold(r.pool, t.Peer, s) {
			chosen = t
			best = lot
		}
	}
	if chosen == nil || (r.pool.Copies(s)+r.pool.Incoming(s) >= u.Policy.Headroom && !dialable(chosen.Peer)) {
		return
	}
	chosen.roomBytes -= s.Bytes()
	task := index.Task{Donor: chosen.Peer, Slice: s, Class: class}
	r.x.Begin(task, time.Time{})
	r.orders = append(r.orders, Order{Task: task})
}

// KeptBytes returns how much of a disk a copy must leave free. Where nothing is evicted, the reserve is left for a tracker, which sees
// more. Elsewhere a tracker has filled all the rest with spare copies, and can have the reserve back, so a repair may take it.
func (u Unled) KeptBytes(class wire.Class, diskBytes int64) int64 {
	switch repairs := class == wire.ClassRepair; {
	case u.Policy.KeepsSurplus && !repairs:
		return diskBytes / 2
	case !u.Policy.KeepsSurplus && repairs:
		return 0
	}
	return wire.ReserveBytes(diskBytes)
}

// fold makes one number of the first 16 bytes of a hash, an id or an address.
func fold(b []byte) uint64 {
	return mix(binary.LittleEndian.Uint64(b)) ^ binary.LittleEndian.Uint64(b[8:])
}

// mix scatters the bits of a number, so that numbers which differ in one bit give unrelated lots.
func mix(n uint64) uint64 {
	const odd = 0x9e3779b97f4a7c15 // 2^64 divided by the golden ratio
	for range 2 {
		n = (n ^ n>>32) * odd
	}
	return n ^ n>>32
}
