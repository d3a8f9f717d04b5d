package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	restAfterFailure = 3 * time.Second
	// sampledTakers is how many random donors are compared for each new copy.
	sampledTakers = 8
	// choosyWorth is how many times as likely a donor that leaves other models out is to be drawn.
	choosyWorth = 8
)

// lanes is the number of separate limits on a donor's tasks. Repairs have their
// own, so that they never queue behind extra copies, nor behind a new model's, which may come from a slow source.
const lanes = 6

const (
	repairLane = iota
	extraLane
	// newLane is for the promised copies of slices that have never had them all, except while they yield to chats.
	newLane
	// originLane is for first copies, so that the origin does not idle while donors wait for each other's uplinks.
	originLane
	// webLane is for the first copies that come from a web server, which a slow seed would otherwise keep waiting.
	webLane
	// webRepairLane is for the repairs that need a web server. That may be down, which its donors take a minute to find out.
	webRepairLane
)

func lane(class wire.Class) int {
	if class == wire.ClassRepair {
		return repairLane
	}
	return extraLane
}

// copyLane returns the lane for fetching a copy of s, from an origin or from volunteers.
func (r *round) copyLane(s *index.Slice, class wire.Class, fromOrigin bool) int {
	fromWeb := fromOrigin && s.OnWeb()
	switch {
	case class == wire.ClassRepair && r.pool.PeakCopies(s) < r.floor:
		return newLane
	case class == wire.ClassRepair && fromWeb:
		return webRepairLane
	case class == wire.ClassExtra && fromWeb:
		return webLane
	case class == wire.ClassExtra && fromOrigin:
		return originLane
	case r.spreadsFreely(s) && (!s.Staged() || !r.stagedYields):
		return newLane
	}
	return lane(class)
}

func (r *round) taskLane(t *index.Task) int {
	if t.Evict {
		return lane(t.Class)
	}
	return r.copyLane(t.Slice, t.Class, t.FromSeed)
}

// taker is a donor that takes this tracker's orders.
type taker struct {
	*index.Peer
	// roomBytes is the donor's free disk space, less what its orders will fill.
	roomBytes int64
	slots     [lanes]int
	// reserved means that the donor's room is kept for needier slices than those that are being served.
	reserved bool
	// evictionRests means that the donor has just failed an eviction. It may still fetch.
	evictionRests bool
	// lacksStaged means that this round has found no staged copy that the donor may evict.
	lacksStaged bool
	// searched records, for each restriction, that this round has found nothing that the donor may evict.
	searched [restrictions]bool
}

type takers struct {
	all []taker
	// idle lists, for each lane, the donors that probably have a free slot and disk space.
	idle [lanes][]*taker
	// roomy lists the donors that have empty room, including those that can take no order just now. If anyObsolete is set,
	// those with the most come first.
	roomy []*taker
	// anyObsolete means that some donor, in the pool or not, keeps a retired model.
	anyObsolete bool
	anyDialable bool
}

// enlist finds the donors that can be given orders, among those that heed them. It skips any that has just failed a
// task or is late with a repair, so that no slice waits for it. An origin or a chatter promises no speed, so a donor is
// not blamed for being late with a slice that only those have. Nor is it for a new slice, whose few holders have many to pass on.
func (r *round) enlist(heeds func(*index.Peer) bool) {
	r.roster = slices.Grow(r.roster[:0], len(r.x.Donors()))
	r.takers.all = r.roster
	for _, p := range r.x.Donors() {
		r.takers.anyObsolete = r.takers.anyObsolete || p.ObsoleteBytes > 0
		if !r.pool.Has(p) {
			continue
		}
		if !heeds(p) {
			if r.rescuing { // The leader may be waiting for this donor's free room.
				r.noteRoom(&taker{Peer: p, roomBytes: p.FreeBytes})
			}
			continue
		}
		t := taker{Peer: p, roomBytes: p.FreeBytes, slots: r.Policy.slots(p.Pace(r.now))}
		t.evictionRests = r.now.Sub(p.EvictionFailedAt()) < restAfterFailure
		r.waiting = r.waiting || t.evictionRests
		more := r.firstCopySlots(p)
		t.slots[originLane] += more
		t.slots[webLane] += more
		late := false
		for _, task := range p.Tasks() {
			if !task.Evict {
				t.roomBytes -= task.Slice.Bytes()
			}
			if !task.Evict && !r.x.HasSource(task.Slice) { // The donor can only wait, so it is neither busy nor to blame.
				continue
			}
			t.slots[r.taskLane(task)]--
			isRepair := !task.Evict && task.Class == wire.ClassRepair
			fromDonors := !task.FromSeed && r.pool.PeakCopies(task.Slice) > 0
			late = late || (task.Overdue && isRepair && fromDonors && !task.New && !task.Raised)
		}
		if late || r.now.Sub(p.FailedAt()) < restAfterFailure {
			r.waiting = true
			r.noteRoom(&taker{Peer: p, roomBytes: t.roomBytes})
			continue
		}
		r.takers.all = append(r.takers.all, t)
		r.noteRoom(&r.takers.all[len(r.takers.all)-1])
		r.takers.anyDialable = r.takers.anyDialable || dialable(p)
		for lane, slots := range t.slots {
			if slots > 0 {
				r.takers.idle[lane] = append(r.takers.idle[lane], &r.takers.all[len(r.takers.all)-1])
			}
		}
	}
	if r.takers.anyObsolete {
		slices.SortFunc(r.takers.roomy, func(a, b *taker) int { return cmp.Compare(b.emptyBytes(), a.emptyBytes()) })
	}
}

// emptyBytes returns the room that t has reported, less what a retired model fills.
func (t *taker) emptyBytes() int64 { return t.FreeBytes - t.ObsoleteBytes }

func (r *round) noteRoom(t *taker) {
	if t.emptyBytes() > 0 {
		r.takers.roomy = append(r.takers.roomy, t)
	}
}

// A vacancy says which donors may take a copy.
type vacancy struct {
	onlyDialable bool
	// inReserve means that the copy may use the disk space that is kept for repairs.
	inReserve bool
	// displaces means that the copy may take the place of a withdrawn or replaced model's slices.
	displaces bool
	// halfFree means that the copy must leave half of the disk free.
	halfFree bool
}

func (t *taker) fits(s *index.Slice, v vacancy) bool {
	var keptBytes int64
	if !v.inReserve {
		keptBytes = reserveBytes(t.Peer)
	}
	if !v.displaces {
		keptBytes = max(keptBytes, t.ObsoleteBytes)
	}
	if v.halfFree {
		keptBytes = max(keptBytes, t.DiskBytes/2)
	}
	return t.roomBytes-keptBytes >= s.Bytes()
}

// choose returns a donor for another copy of s. If there is none, full says whether that is
// because the disks are full, and not because the donors are busy.
func (r *round) choose(s *index.Slice, class wire.Class, level int) (chosen *taker, full bool) {
	// Every slice should have a copy on a donor that can be dialled, since any peer can fetch from that. While no chat needs
	// it, that may be the second copy, so that the uplinks behind NAT pass slices on too.
	secondWillDo := r.spreadsFreely(s) && s.Volunteers(1) == 0
	needDialable := r.takers.anyDialable && !r.hasDialable(s) && !secondWillDo
	// A repair prefers a donor that can be dialled, because it can fetch from every holder,
	// while one behind NAT may reach only a slow one.
	wantDialable := r.takers.anyDialable && r.lostCopy(s) && r.pool.Dialable(s) < r.pool.Copies(s)
	if needDialable || wantDialable {
		chosen, full = r.chooseRoom(s, class, level, true)
		noOtherWillDo := needDialable && (!full || r.pool.Copies(s)+r.pool.Incoming(s) >= r.Policy.Ample)
		if chosen != nil || noOtherWillDo {
			return chosen, full
		}
	}
	return r.chooseRoom(s, class, level, false)
}

// fetchingExtra returns a donor that has s on order as an extra copy, which waits behind every chat, or nil.
func (r *round) fetchingExtra(s *index.Slice) *taker {
	for i := range r.takers.all {
		t := &r.takers.all[i]
		task := t.Task(s)
		abandonedExtra := task != nil && task.Overdue && task.Class == wire.ClassExtra && !task.Evict && !task.Foreign
		if abandonedExtra && wouldCount(r.pool, t.Peer, s) {
			return t
		}
	}
	return nil
}

// lostCopy reports whether s is released, once had its promised copies, and now has fewer.
func (r *round) lostCopy(s *index.Slice) bool {
	return r.pool.Copies(s) < r.floor && r.pool.PeakCopies(s) >= r.floor && !s.Staged()
}

// chooseRoom returns a donor with space for s. A new model's first copies use the space kept for repairs only as a
// last resort, because they would fill the best donors first, which repairs need most.
func (r *round) chooseRoom(s *index.Slice, class wire.Class, level int, onlyDialable bool) (chosen *taker, full bool) {
	v := vacancy{onlyDialable: onlyDialable, inReserve: level < r.floor && r.pool.PeakCopies(s) >= r.floor}
	v.displaces = r.mayDisplace(s, level)
	// A surplus copy that can never be deleted takes its room for good, so it must leave enough for repairs and new models.
	v.halfFree = r.Policy.KeepsSurplus && level >= r.floor
	chosen, full = r.chooseAmong(s, class, level, v)
	mayTryReserve := level < r.floor && !v.inReserve && mayUseReserve(r.x, s, level)
	if full && mayTryReserve {
		v.inReserve = true
		return r.chooseAmong(s, class, level, v)
	}
	return chosen, full
}

// chooseAmong draws a donor for s from a sample of the idle ones, and looks
// at all donors only if none of the sample will do.
func (r *round) chooseAmong(s *index.Slice, class wire.Class, level int, v vacancy) (chosen *taker, full bool) {
	best := math.Inf(1)
	weigh := func(t *taker) {
		// Each donor gets a random value. Taking the donor with the lowest is the same as a random draw that is
		// weighted by each donor's suitability.
		if lot := r.rng.ExpFloat64() / r.worth(t, s); lot < best {
			chosen = t
			best = lot
		}
	}
	suits := func(t *taker) bool {
		allowed := mayHold(r.pool, t.Peer, s) || (r.crowding && lacks(t.Peer, s))
		wouldEvictAgain := r.clearsInVain && level >= r.floor && t.HasEvicted()
		return allowed && !t.reserved && !wouldEvictAgain && (!v.onlyDialable || dialable(t.Peer)) && !r.isBookedForOthers(t, s, level, v)
	}

	picky := r.mayPickAndChoose(s)
	passedOver := func(t *taker) bool { return picky && (r.isBehind(t) || r.wouldHoard(t, s) || r.wouldHoldUp(t, s)) }

	lane := r.copyLane(s, class, s.Volunteers(1) == 0)
	idle := &r.takers.idle[lane]
	for tries := 0; tries < sampledTakers && len(*idle) > 0; {
		i := r.rng.IntN(len(*idle))
		t := (*idle)[i]
		if t.slots[lane] <= 0 || !t.fits(s, v) {
			(*idle)[i] = (*idle)[len(*idle)-1]
			*idle = (*idle)[:len(*idle)-1]
			continue
		}
		tries++
		if suits(t) && !passedOver(t) && !r.wouldHoldUp(t, s) {
			weigh(t)
		}
	}
	if chosen != nil {
		return chosen, false
	}

	full = true
	for i := range r.takers.all {
		t := &r.takers.all[i]
		free := t.slots[lane] > 0 && !passedOver(t)
		isCandidate := (free || full) && t.fits(s, v) && suits(t)
		if isCandidate {
			full = false
			if free {
				weigh(t)
			}
		}
	}
	return chosen, full
}

// worth returns a donor's weight in the draw for a copy of s. Preferring emptier disks fills them all at
// about the same time, so that the last copies still have a choice of donors.
func (r *round) worth(t *taker, s *index.Slice) float64 {
	if r.wouldHoldUp(t, s) {
		return math.SmallestNonzeroFloat32
	}
	worth := float64(t.roomBytes) / float64(max(t.DiskBytes, t.roomBytes, 1))
	if r.lostCopy(s) {
		// A repair ignores how empty the disk is, or every repair would go to the few new donors.
		worth = 1
	}
	if copies := r.pool.Copies(s); copies > 0 && copies < r.floor {
		// A repair is as slow as its slowest copy, so prefer a donor that can
		// reach all the holders and has little else to do.
		worth *= math.Pow(r.reach(t, s), 6) / float64(1+len(t.Tasks())*len(t.Tasks()))
	} else {
		if s.Volunteers(1) == 0 {
			worth *= r.firstCopyWorth(t, s)
		} else {
			worth *= r.x.Uplink(t.Peer)
		}
		if dialable(t.Peer) {
			worth *= 2
		}
	}
	if r.scope.choosy(t.Peer) { // The others' room can also take the models that this donor leaves out.
		worth *= choosyWorth
	}
	if inNetwork(r.pool, s, t.Peer) > 0 {
		worth /= 8
	}
	return max(worth, math.SmallestNonzeroFloat32)
}

// reach returns the fraction of the total upload speed of s's donors that t can connect to.
func (r *round) reach(t *taker, s *index.Slice) float64 {
	// A holder that needs a hole punch counts half, because punching takes time and may fail.
	const punchWorth = 0.5
	var all, reached float64
	for _, holder := range s.Donors() {
		if !holder.Counted() {
			continue
		}
		up := r.x.Uplink(holder)
		all += up
		switch {
		case dialable(t.Peer) || dialable(holder):
			reached += up
		case t.Reach.Meets(holder.Reach):
			reached += punchWorth * up
		}
	}
	return reached / all
}

// mayHold reports whether a copy of s on p would add to the pool's count.
func mayHold(pool *index.Pool, p *index.Peer, s *index.Slice) bool {
	return lacks(p, s) && wouldCount(pool, p, s)
}

// wouldCount reports whether p's network has fewer copies of s than count there.
func wouldCount(pool *index.Pool, p *index.Peer, s *index.Slice) bool {
	return pool.Networks() < index.SpreadNetworks || inNetwork(pool, s, p) < index.PerNetwork
}

// lacks reports whether p knows of s and wants its model, and neither has it nor has an order for it.
func lacks(p *index.Peer, s *index.Slice) bool {
	knows := p.TakesStaged || !s.Staged()
	return knows && p.Wants(s) && !p.Holds(s) && p.Task(s) == nil
}

// inNetwork counts the pool's copies of s, made and on their way, in p's network.
func inNetwork(pool *index.Pool, s *index.Slice, p *index.Peer) (n int) {
	for _, holder := range s.Donors() {
		if holder.Network == p.Network && pool.Has(holder) {
			n++
		}
	}
	for t := range pool.Tasks(s) {
		if t.Donor.Network == p.Network && !t.Evict {
			n++
		}
	}
	return n
}

func dialable(p *index.Peer) bool { return p.Reach == wire.ReachDialable }

// hasDialable reports whether a donor that can be dialled has s, or soon will.
func (r *round) hasDialable(s *index.Slice) bool {
	if r.pool.Dialable(s) > 0 {
		return true
	}
	for t := range r.pool.Tasks(s) {
		if !t.Evict && dialable(t.Donor) {
			return true
		}
	}
	return false
}
