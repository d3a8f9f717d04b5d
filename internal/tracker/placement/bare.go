package placement

import "github.com/kestrel-commons/kestrel/internal/tracker/index"

// A bare slice has lost all its copies. It comes back through one origin's uplink, while other repairs draw on every donor's. So
// those would take all the room first, and a copy within the floor is never evicted.

// noteBare sets room aside for s, which has lost a copy, if it is bare and can be fetched.
func (r *round) noteBare(s *index.Slice) {
	if r.pool.Copies(s)+r.pool.Incoming(s) > 0 || s.Staged() {
		return
	}
	onWeb := s.OnWeb() && !r.pool.Origin(s, true).Failing()
	if onWeb || r.x.OnSeed(s) {
		r.bareBytes += s.Bytes()
	}
}

// measureRoom adds up the room that repairs could use, without the ends of disks that no slice would fit in.
func (r *round) measureRoom() {
	for _, t := range r.takers.roomy {
		if !r.scope.choosy(t.Peer) {
			r.spareBytes += max(t.roomBytes-t.ObsoleteBytes-r.catalog.sliceBytes(), 0)
		}
	}
	for i := range r.takers.all {
		r.spareBytes += r.takers.all[i].ObsoleteBytes
	}
	if !r.keepsAll {
		r.spareBytes += r.surplus.bytes
	}
	r.spareBytes -= r.bareBytes
}

// leavesRoomToBare reports whether the next copy of s, which has level copies, must wait until the bare slices have theirs. It
// need not if those can use none of the room.
func (r *round) leavesRoomToBare(s *index.Slice, level int) bool {
	isBare := level == 0 && r.lostCopy(s)
	return r.bareBytes > 0 && !isBare && r.roomless > 0 && r.spareBytes < s.Bytes()
}
