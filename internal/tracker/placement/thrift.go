package placement

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Where no donor is trusted, any witness may be a stranger with no disk, so no copy is evicted or moved. A copy that is put in the
// wrong place then stays there. So surplus copies fill only half of each disk, none is made once the disks are nearly full,
// and the last of the room is booked for the copies that need it (booking.go).

// nearlyFull reports whether the pool lacks the empty room for one more copy of everything, beside the promised ones that are missing.
func (r *round) nearlyFull() bool {
	var freeBytes int64
	for _, p := range r.x.Donors() {
		if r.pool.Has(p) && r.scope.admits(p) {
			freeBytes += min(p.FreeBytes-p.ObsoleteBytes, r.catalog.distinctBytes)
		}
	}
	return freeBytes-r.missingBytes < r.catalog.distinctBytes
}

// sparesCouldCrowdOut reports whether fewer of the missing promised copies would fit, once spare ones had filled half of each disk.
func (r *round) sparesCouldCrowdOut() bool {
	afterSpares := func(p *index.Peer) int64 { return min(unreservedBytes(p), p.DiskBytes/2-reserveBytes(p)) }
	if !r.mayStrandRoom(afterSpares) {
		return false
	}
	short := slices.DeleteFunc(belowFloor(r.x), func(s *index.Slice) bool { return !r.scope.has(s.Ref().Model) })
	return unplaceableBytes(r.x, short, afterSpares) > max(unplaceableBytes(r.x, short, unreservedBytes), 0)
}

// keepReserve decides whether each disk's reserve is for repairs alone. It is, where the room could never be had back, once
// some model has had all its copies. Until then there is nothing to keep it for.
func (p Policy) keepReserve(x *index.Index) {
	x.ReserveIsKept = p.KeepsSurplus && slices.ContainsFunc(x.Models(), x.Counted().HasSpread)
}

// recall makes up for what a tracker that has just started cannot see, and then keeps p.Spreading up to date.
func (p *Planner) recall(x *index.Index) {
	pool := x.Counted()
	if !p.began {
		p.began = true
		for _, m := range x.Models() {
			hasCopies := MissingBytes(x, m) < wire.Floor*m.Bytes
			if hasCopies && !slices.Contains(p.Spreading, m.Layout.ID()) {
				pool.AssumeFloorWasReached([]*index.Model{m})
				p.assumedSpread = append(p.assumedSpread, m.Layout.ID())
			}
		}
	}
	p.Spreading = nil
	for _, m := range x.Models() {
		if id := m.Layout.ID(); !slices.Contains(p.assumedSpread, id) && !pool.HasSpread(m) {
			p.Spreading = append(p.Spreading, id)
		}
	}
}

// mayUseReserve reports whether the next promised copy of s, which has some made or on order, may go into a disk's reserve.
func mayUseReserve(x *index.Index, s *index.Slice, copies int) bool {
	return !x.ReserveIsKept || copies < x.Counted().PeakCopies(s)
}

// roomFor returns how much of p's free room the next promised copy of s may use.
func roomFor(x *index.Index, p *index.Peer, s *index.Slice) int64 {
	if mayUseReserve(x, s, x.Copies(s)) {
		return p.FreeBytes
	}
	return unreservedBytes(p)
}

func unreservedBytes(p *index.Peer) int64 { return max(p.FreeBytes-reserveBytes(p), 0) }
