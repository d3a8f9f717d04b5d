package placement

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Where no copy can be moved and the missing ones only just fit, the last room must not be left with donors that hold the needy slices
// already. So each round books a donor's room for each missing copy, and the copy may go elsewhere only into room that no other has
// booked. A donor that is refused a copy therefore has others to fetch, and never idles for a slow one (journal/room-without-trust.md).
//
// Only empty room is booked. A donor also offers a retired model's, but finds out only when it needs that whether it may delete any.

const (
	// maxBookingSteps bounds the search for one set of bookings. The copies that it leaves without one may go to any donor.
	maxBookingSteps = 1 << 18
	// maxBookedSlices is how many slices those steps are enough for. While more are needy, none is booked.
	maxBookedSlices = maxBookingSteps / sampledTakers / wire.Floor

	// A slice that is down to one copy waits for a busy donor only if that finishes each repair within promptRepair, and has at most
	// maxBatches times as many such slices booked as it has orders. Together they bound the wait at about 40 s.
	promptRepair = 4 * time.Second
	maxBatches   = 10
)

// A claim says why a slice lacks a promised copy. Each kind is booked as if there were no other, so that no repair yields to a new model.
type claim int

const (
	repairClaim claim = iota
	newClaim
	stagedClaim
	claims
)

func (r *round) claimOf(s *index.Slice) claim {
	switch {
	case s.Staged():
		return stagedClaim
	case r.lostCopy(s):
		return repairClaim
	}
	return newClaim
}

// bookings matches the missing copies that are not on order to the donors' room.
type bookings struct {
	pool   *index.Pool
	disks  []*bookedDisk
	diskOf map[*taker]*bookedDisk
	places map[*index.Slice][]*bookedDisk
	// next is the position in disks at which the search for unbooked room goes on.
	next  int
	steps int
	// searched holds the disks whose bookings have been tried elsewhere, since a copy was last booked.
	searched map[*bookedDisk]bool
	// complete means that every missing copy has found a place.
	complete bool
}

type bookedDisk struct {
	*taker
	// booked lists the copies while the bookings are being made, and next is the position of the one that was last tried elsewhere.
	booked []*index.Slice
	next   int
	// keptBytes is the size of the booked copies, and of the room that they may not use.
	keptBytes int64
	// endangered counts the booked slices that have at most one copy.
	endangered int
}

func (d *bookedDisk) unbookedBytes() int64 { return d.roomBytes - d.keptBytes }

// isPrompt reports whether d will soon have come to all its endangered slices.
func (d *bookedDisk) isPrompt(now time.Time) bool {
	slow := func(t *index.Task) bool { return t.Class == wire.ClassRepair && t.Age(now) >= promptRepair }
	shortQueue := d.slots[repairLane] > 0 || d.endangered <= maxBatches*len(d.Tasks())
	return shortQueue && !slices.ContainsFunc(d.Tasks(), slow)
}

// mayStrandRoom reports whether a missing copy could be left with no place, if each donor had only some of its room. None can if they
// would all fit without the two roomiest donors or networks, since no more than those can be ruled out for a slice.
func (r *round) mayStrandRoom(roomBytes func(*index.Peer) int64) bool {
	if !r.Policy.KeepsSurplus || r.missingBytes == 0 {
		return false
	}
	var rooms []int64
	byNetwork := make(map[netip.Prefix]int64)
	for _, t := range r.takers.all {
		if r.scope.choosy(t.Peer) {
			continue
		}
		sureBytes := max(min(t.roomBytes-t.ObsoleteBytes, roomBytes(t.Peer))-r.largestMissingBytes, 0)
		rooms = append(rooms, sureBytes)
		byNetwork[t.Network] += sureBytes
	}
	if r.pool.Networks() >= index.SpreadNetworks {
		rooms = slices.Collect(maps.Values(byNetwork))
	}
	slices.Sort(rooms)
	unsureBytes := r.missingBytes
	for i := 0; i < len(rooms)-(r.floor-1) && unsureBytes > 0; i++ {
		unsureBytes -= rooms[i]
	}
	return unsureBytes > 0
}

// bookingsFor returns the round's bookings for the slices with a claim like that of s. It makes them when they are first needed.
func (r *round) bookingsFor(s *index.Slice) *bookings {
	kind := r.claimOf(s)
	if r.bookings[kind] != nil {
		return r.bookings[kind]
	}
	b := &bookings{
		pool: r.pool, diskOf: make(map[*taker]*bookedDisk),
		places: make(map[*index.Slice][]*bookedDisk), searched: make(map[*bookedDisk]bool),
	}
	r.bookings[kind] = b
	// The order differs in each round, so that no copy waits long for a slow donor if another will do.
	for _, i := range r.rng.Perm(len(r.takers.all)) {
		d := &bookedDisk{taker: &r.takers.all[i]}
		d.keptBytes = d.ObsoleteBytes
		if kind != repairClaim && r.x.ReserveIsKept {
			d.keptBytes = max(d.keptBytes, reserveBytes(d.Peer))
		}
		b.diskOf[d.taker] = d
		if d.unbookedBytes() > 0 {
			b.disks = append(b.disks, d)
		}
	}
	needy := slices.DeleteFunc(belowFloor(r.x), func(s *index.Slice) bool {
		return r.claimOf(s) != kind || !r.x.HasSource(s) || !r.scope.has(s.Ref().Model)
	})
	if len(needy) > maxBookedSlices {
		return b
	}
	slices.SortFunc(needy, func(a, b *index.Slice) int { return cmp.Compare(b.Bytes(), a.Bytes()) })
	b.complete = true
	for _, s := range needy {
		for range r.floor - r.pool.Copies(s) - r.pool.Incoming(s) {
			if b.find(s) {
				clear(b.searched)
			} else {
				b.complete = false
			}
		}
	}
	return b
}

// find books one more copy of s, if need be by moving other bookings, and reports whether it could.
func (b *bookings) find(s *index.Slice) bool {
	if d := b.roomyDisk(s); d != nil {
		b.book(d, s)
		d.booked = append(d.booked, s)
		return true
	}
	for i := 0; i < len(b.disks) && b.step(); i++ {
		if d := b.disks[i]; !b.searched[d] && b.mayBook(d, s) && b.displace(d, s) {
			return true
		}
	}
	return false
}

// roomyDisk returns the one with the most unbooked room, of a few disks that could take s, or nil. That leaves the planner most choice.
func (b *bookings) roomyDisk(s *index.Slice) (best *bookedDisk) {
	for i, found := 0, 0; i < len(b.disks) && found < sampledTakers && b.step(); i++ {
		b.next = (b.next + 1) % len(b.disks)
		if d := b.disks[b.next]; d.unbookedBytes() >= s.Bytes() && b.mayBook(d, s) {
			found++
			if best == nil || d.unbookedBytes() > best.unbookedBytes() {
				best = d
			}
		}
	}
	return best
}

// displace books s on d in place of a copy that can be booked elsewhere, and reports whether there is one.
func (b *bookings) displace(d *bookedDisk, s *index.Slice) bool {
	b.searched[d] = true
	// The search goes on where the last one ended, since the bookings before that could not be moved.
	for i := 0; i < len(d.booked) && b.step(); i++ {
		d.next = (d.next + 1) % len(d.booked)
		other := d.booked[d.next]
		if d.unbookedBytes()+other.Bytes() < s.Bytes() {
			continue
		}
		b.cancel(d, other)
		b.book(d, s)
		if b.find(other) {
			d.booked[d.next] = s
			return true
		}
		b.cancel(d, s)
		b.book(d, other)
	}
	return false
}

func (b *bookings) step() bool {
	b.steps++
	return b.steps <= maxBookingSteps
}

// mayBook reports whether a copy of s on d would count, beside those that are booked.
func (b *bookings) mayBook(d *bookedDisk, s *index.Slice) bool {
	neighbours := inNetwork(b.pool, s, d.Peer)
	for _, other := range b.places[s] {
		if other.Network == d.Network {
			neighbours++
		}
	}
	counts := neighbours < index.PerNetwork || b.pool.Networks() < index.SpreadNetworks
	return counts && lacks(d.Peer, s) && !slices.Contains(b.places[s], d)
}

func (b *bookings) book(d *bookedDisk, s *index.Slice) {
	b.tally(d, s, 1)
	b.places[s] = append(b.places[s], d)
}

func (b *bookings) cancel(d *bookedDisk, s *index.Slice) {
	b.tally(d, s, -1)
	b.places[s] = slices.DeleteFunc(b.places[s], func(other *bookedDisk) bool { return other == d })
}

func (b *bookings) tally(d *bookedDisk, s *index.Slice, change int) {
	d.keptBytes += int64(change) * s.Bytes()
	if b.pool.Copies(s) <= 1 {
		d.endangered += change
	}
}

// isBookedForOthers reports whether the next copy of s, which is at a level, must leave t's empty room to other slices. That is so only
// if it can have a place of its own instead. A slice that is down to one copy yields only briefly, and only if every repair then fits.
func (r *round) isBookedForOthers(t *taker, s *index.Slice, level int, v vacancy) bool {
	if !r.booksRoom || level >= r.floor {
		return false
	}
	v.inReserve = mayUseReserve(r.x, s, level)
	v.displaces = false
	if !t.fits(s, v) {
		return false
	}
	b := r.bookingsFor(s)
	if d := b.diskOf[t]; d.unbookedBytes() >= s.Bytes() || slices.Contains(b.places[s], d) {
		return false
	}
	endangered := r.lostCopy(s) && level < r.floor-1
	return slices.ContainsFunc(b.places[s], func(d *bookedDisk) bool {
		worthWaiting := !endangered || (b.complete && d.isPrompt(r.now))
		return worthWaiting && d.fits(s, v) && !d.reserved && mayHold(r.pool, d.Peer, s)
	})
}

// noteOrder ends one booking of s, which t has been ordered to fetch.
func (b *bookings) noteOrder(t *taker, s *index.Slice) {
	if b != nil && len(b.places[s]) > 0 {
		b.cancel(b.places[s][max(slices.Index(b.places[s], b.diskOf[t]), 0)], s)
	}
}
