// Package placement decides which donor should keep which slice.
//
// Slices with the fewest copies go first, across all models. Copies up to wire.Floor, the promised number, are
// made as fast as the donors can. Those up to Policy.Headroom yield to every chat, and further ones are made
// slowly. When disks are full, surplus copies are deleted to make room, if the operator allows that.
//
// If the operator has enrolled donors, those keep the promised copies. The other donors
// are planned separately, by the same rules but with no promise.
//
// It is pure: a Planner reads an index, records tasks in it and returns them as
// orders for the caller to send.
package placement

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Policy says how many copies to make where there is room.
type Policy struct {
	// Headroom is the number of copies at which losing a donor seldom leaves a slice with fewer than promised.
	Headroom int
	// Ample is the number of copies that an ordinary slice slowly grows to, so that many uplinks can serve a chat.
	Ample int
	// Hot is the number of copies that a slice grows to, instead of Ample, if every chat uses it.
	Hot int
	// UplinkShare is how much of the donors' upload speed all copying may use together, before copies beyond Headroom are put off.
	UplinkShare float64
	// ColdUplinkShare is like UplinkShare, for the slices that few chats use. It bounds what an idle swarm costs its donors.
	ColdUplinkShare float64
	// UpkeepShare is how much of the donors' upload speed may go, in the long run, to replacing lost copies (upkeep.go).
	UpkeepShare float64
	// GraceS is for how many seconds a donor that has gone has only its promised copies replaced, since it may be restarting.
	GraceS float64
	// OutageGraceS is like GraceS, for donors of which many have gone together. Those have seldom died.
	OutageGraceS float64

	// Unpaced makes all copies as fast as donors can take them, which suits a
	// swarm that is being filled before anyone chats.
	Unpaced bool
	// KeepsSurplus means that no donor is trusted, so no copy is ever deleted to make room for another. Room that is
	// spent then stays spent, and thrift.go has the rules that save it.
	KeepsSurplus bool
}

// DefaultPolicy returns the policy that trackers follow.
func DefaultPolicy() Policy {
	return Policy{Headroom: 5, Ample: 12, Hot: 36, UplinkShare: 0.07, ColdUplinkShare: 0.03, UpkeepShare: 0.031, GraceS: 120, OutageGraceS: 900}
}

// forgetAbsent ends the grace of the donors that have been away for too long.
func (p Policy) forgetAbsent(x *index.Index, now time.Time) {
	if p.Unpaced {
		p = Policy{}
	}
	x.ForgetAbsent(now, time.Duration(p.GraceS)*time.Second, time.Duration(p.OutageGraceS)*time.Second)
}

// An Order is a new task for a donor. For an eviction, it also names the
// witnesses: donors that can prove that they have other copies.
type Order struct {
	index.Task
	Witnesses []*index.Peer
	// For is the slice that an eviction makes room for. It is set only if the donor follows another tracker, and so wants to know.
	For *index.Slice
}

// A Planner makes the orders that one tracker gives to its donors.
type Planner struct {
	Policy Policy
	// Spreading lists the models that have never had all their promised copies. Plan replaces the list. A tracker that restarts
	// should give its new Planner the last one, or those models' missing copies count as repairs, and take the reserve.
	Spreading []manifest.ModelID

	rng             *rand.Rand
	countedBudget   budget
	uncountedBudget budget
	foreign         foreignWaits
	neglect         neglect
	// began means that Plan has been called.
	began bool
	// assumedSpread lists the models that had copies then, and were not known to be spreading.
	assumedSpread []manifest.ModelID

	// The buffers below are kept between rounds only to save allocations.

	// needs lists the slices that need another copy, indexed by priority.
	needs  [][]*index.Slice
	roster []taker
}

// New returns a Planner that makes its random choices with rng.
func New(policy Policy, rng *rand.Rand) *Planner {
	return &Planner{Policy: policy, rng: rng, foreign: foreignWaits{waits: make(map[*index.Slice]wait)}}
}

// These constants limit one round of planning, because the tracker answers no lookups while it plans.
const (
	maxOrders = 4096
	// maxMisses is how many slices of one priority may find no donor before the rest are skipped.
	maxMisses = 32
)

// fanOut is how many donors may be fetching a slice from each of its holders
// at once. The seed supplies only the first copy.
const fanOut = 2

// round is the state of one call of Plan, for one pool of donors.
type round struct {
	*Planner
	x   *index.Index
	now time.Time

	pool  *index.Pool
	scope scope
	// missed holds the models of which some slice has found no donor, and belowFloor those that lack a promised copy.
	missed, belowFloor map[manifest.ModelID]bool
	// floor is the number of copies of each slice that the pool must keep.
	floor  int
	budget *budget

	catalog size
	takers  takers
	surplus surplus
	// affordable is how many copies of every slice the donors' disks have room for.
	affordable int
	// largestBytes is the size of the largest slice. It is known once trialSlices has run.
	largestBytes int64
	// roomIsOwed means that nothing may be evicted, and that spare copies could take room that promised ones will need.
	roomIsOwed bool
	// booksRoom means that the missing copies have room booked for them (booking.go).
	booksRoom bool
	bookings  [claims]*bookings
	window    window
	launch    launch
	// missingBytes is the size of all the promised copies that have yet to be made.
	missingBytes int64
	// largestMissingBytes and smallestMissingBytes are the sizes of the largest and the smallest of them.
	largestMissingBytes, smallestMissingBytes int64
	// unorderedBytes is the size of the lost copies that are not yet on order.
	unorderedBytes int64
	// bareBytes is the room that is set aside for bare slices (bare.go), and spareBytes is what that leaves for other copies.
	bareBytes, spareBytes int64
	// promised counts the evictions under way whose disk space has not yet been set aside for some slice's new
	// copy.
	promised int

	orders []Order
	// unmet is the lowest level (roughly, number of copies) at which a slice is still waiting for another copy.
	unmet int
	// roomless is the lowest level at which a slice has found no room, and cannot just wait on its origin.
	roomless int
	// rescuing means that this round is for donors that follow another tracker, which may see copies that this one does not.
	rescuing bool
	// crowding means that a copy may go to a network that has all the copies that count there.
	crowding bool
	// sparesRetired means that the copy that is being placed may not take a retired model's room yet.
	sparesRetired bool
	// keepsAll means that this round may evict nothing to make room.
	keepsAll bool
	// mayRelay means that the search for room now allows witnesses that need a tracker's relay.
	mayRelay bool
	// guessesPinned means that it now allows witnesses of lower rank that hold a whole model.
	guessesPinned bool
	// servesLeftovers means that needier slices than those that are being served have found no room.
	servesLeftovers bool
	// foundNoRoom means that some promised copy has no room, and that none can be made for it.
	foundNoRoom bool
	// anyInUse means that chats are using some model.
	anyInUse bool
	// inOutage means that many donors have gone together, and may yet come back.
	inOutage bool
	// waiting means that some order was put off, and will become possible just by waiting.
	waiting bool
	// cramped means that copies are being deleted to make room for others.
	cramped bool
	// clearsInVain means that some promised copy would have any new spare ones evicted, and still not fit.
	clearsInVain bool
	// backlog means that some repairs are waiting for a donor to be free.
	backlog bool
	// stagedWaits means that some model is staged, and gets no copies in this round.
	stagedWaits bool
	// stagedYields means that some model is staged, and that its copies must leave the links to the released ones.
	stagedYields bool
}

// Plan returns the donors' next orders, and records them in x. Call it a few times a second, and only
// on an index that has heard from the whole swarm. The result atRest means that some donors take this
// tracker's orders, and that it has no work left for them.
func (p *Planner) Plan(x *index.Index, now time.Time) (orders []Order, atRest bool) {
	idle := x.Tasks() == 0

	p.recall(x)
	p.Policy.forgetAbsent(x, now)
	p.Policy.keepReserve(x)
	x.TrustsDonors = !p.Policy.KeepsSurplus
	p.foreign.forget(now)
	counted := p.newRound(x, x.Counted(), now, nil)
	counted.floor = wire.Floor
	counted.budget = &p.countedBudget
	counted.orderCopies()
	counted.orderTrials()
	orderForChoosy(counted)
	p.foreign.surveyed = now

	// The donors that the operator has not enrolled keep none of the promised copies, so all their copies are
	// extras. They are planned second, and use only the seed's capacity that the counted donors leave.
	uncounted := p.newRound(x, x.Uncounted(), now, nil)
	uncounted.budget = &p.uncountedBudget
	uncounted.orderCopies()
	orderForChoosy(uncounted)

	orders = slices.Concat(counted.orders, uncounted.orders, p.rescue(x, now))
	followed := len(counted.takers.all)+len(uncounted.takers.all) > 0
	x.OutOfRoom = counted.foundNoRoom && x.Tasks() == 0
	waiting := counted.waiting || uncounted.waiting
	return orders, followed && idle && !waiting && len(orders) == 0
}

func (p *Planner) newRound(x *index.Index, pool *index.Pool, now time.Time, setAside map[manifest.ModelID]bool) *round {
	sc := newScope(x, pool, setAside)
	return &round{
		Planner: p, x: x, pool: pool, now: now, scope: sc, catalog: sc.size(x),
		missed: make(map[manifest.ModelID]bool), belowFloor: make(map[manifest.ModelID]bool),
		window:   p.Policy.newWindow(x, now),
		launch:   newLaunch(),
		promised: pool.Clearing(),
		unmet:    p.Policy.Ample,
		roomless: p.Policy.Ample,
		inOutage: x.InOutage(),
		keepsAll: p.Policy.KeepsSurplus,
	}
}

// orderCopies gives orders to the pool's donors, for the neediest slices first.
func (r *round) orderCopies() {
	r.budget.refill(r.x, r.pool, r.Policy, r.now)
	r.enlist(func(p *index.Peer) bool { return p.Following && r.scope.admits(p) })
	if len(r.takers.all) == 0 {
		return
	}
	r.survey()
	r.roomIsOwed = r.Policy.KeepsSurplus && (r.nearlyFull() || r.sparesCouldCrowdOut())
	r.booksRoom = r.mayStrandRoom(unreservedBytes)
	r.measureRoom()
	r.measureDebts()
	for priority := range r.needs {
		if priority == heats*r.floor && r.pool == r.x.Counted() {
			r.serveStranded()
		}
		if priority/heats < r.floor && slices.ContainsFunc(r.needs[priority], r.lostCopy) {
			// Repairs get a search of their own, since one that meets too many new slices with no room gives up.
			others := slices.DeleteFunc(slices.Clone(r.needs[priority]), r.lostCopy)
			r.needs[priority] = slices.DeleteFunc(r.needs[priority], func(s *index.Slice) bool { return !r.lostCopy(s) })
			r.serveInTurn(priority)
			r.needs[priority] = others
		}
		r.serveInTurn(priority)
	}
	r.crowdIn()
	if !r.keepsAll {
		r.relieveSearches()
		r.restoreReserves()
	}
}

// serveInTurn serves the slices of one priority, as far as needier ones allow. Either all of them have lost a copy, or none has.
func (r *round) serveInTurn(priority int) {
	switch level := priority / heats; {
	case len(r.needs[priority]) == 0:
	case r.mayGrow(level):
		r.serve(priority)
	case level >= r.floor:
	case level > r.roomless:
		r.serveLeftovers(priority)
	case r.lostCopy(r.needs[priority][0]): // A repair is not held back by needier slices that only wait for a source.
		r.serve(priority)
	}
}

// serveLeftovers is like serve, for slices below the floor while needier ones lack room. It uses only the donors that can take none
// of those, now or after the evictions that are under way.
func (r *round) serveLeftovers(priority int) {
	defer r.reserveBelow(priority / heats)()
	r.servesLeftovers = true
	r.serve(priority)
	r.servesLeftovers = false
}

// reserveBelow keeps for the slices below a level the donors that could take any of them, until release is called.
func (r *round) reserveBelow(level int) (release func()) {
	needier := slices.DeleteFunc(r.short(), func(s *index.Slice) bool { return r.pool.Copies(s)+r.pool.Incoming(s) >= level })
	for i := range r.takers.all {
		t := &r.takers.all[i]
		mayGainRoom := r.pool.Clearing() > 0 || t.evictionRests
		t.reserved = (t.roomBytes > 0 || mayGainRoom) && slices.ContainsFunc(needier, func(s *index.Slice) bool {
			anyRoom := vacancy{inReserve: mayUseReserve(r.x, s, r.pool.Copies(s)), displaces: true}
			return (mayGainRoom || t.fits(s, anyRoom)) && r.worthClearing(t.Peer, s)
		})
	}
	return func() {
		for i := range r.takers.all {
			r.takers.all[i].reserved = false
		}
	}
}

// mayGrow reports whether the slices at a level, which is roughly their number of copies, may have another copy
// now. They get no disk space that a needier slice would have to take back, and no bandwidth while repairs are
// waiting for it.
func (r *round) mayGrow(level int) bool {
	if level >= r.floor && (r.backlog || r.roomIsOwed) {
		return false
	}
	return level <= r.unmet || (level < r.affordable && !r.cramped)
}

// serve finds donors for the slices of one priority, in random order.
func (r *round) serve(priority int) {
	level := priority / heats
	queue := r.needs[priority]
	for misses := 0; len(queue) > 0; queue = queue[1:] {
		roundIsOver := misses == maxMisses || len(r.orders) >= maxOrders
		if roundIsOver || r.overBudget(priority) {
			r.unmet = min(r.unmet, level)
			return
		}
		i := r.rng.IntN(len(queue))
		queue[0], queue[i] = queue[i], queue[0]
		s := queue[0]
		if r.makesDo(s, level) {
			continue
		}

		switch r.place(s, level) {
		case placed:
			if next, wanted := r.priority(s); wanted && next > priority {
				r.needs[next] = append(r.needs[next], s)
			}
		case deferred:
			r.unmet = min(r.unmet, level)
		case missed:
			r.unmet = min(r.unmet, level)
			r.missed[s.Ref().Model] = true
			misses++
		case sourceless:
		}
	}
}

// overBudget reports whether the bandwidth allowed for making extra copies is used up, if that limit applies to
// slices of this priority.
func (r *round) overBudget(priority int) bool {
	left := r.budget.used
	if grade := heats - 1 - priority%heats; grade < usedHeat && !r.anyInUse {
		left = r.budget.cold
	}
	held := priority/heats >= r.Policy.Headroom && !r.Policy.Unpaced && left <= 0
	r.waiting = r.waiting || held
	return held
}

type outcome int

const (
	placed outcome = iota
	// deferred means that the slice must wait for a free source, or for disk space that is being freed.
	deferred
	// missed means that no donor can take the slice now.
	missed
	// sourceless means that no connected peer has the slice, and no web server that works, so it cannot be copied.
	sourceless
)

// place orders one more copy of s, or makes room for one.
func (r *round) place(s *index.Slice, level int) outcome {
	underWay := r.underWay(s)
	volunteers := s.Volunteers(1 + underWay/fanOut)
	task := index.Task{Slice: s, Class: wire.ClassExtra, FromSeed: volunteers == 0, New: r.pool.PeakCopies(s) < r.floor}
	task.FromWeb = task.FromSeed && !r.x.OnSeed(s)
	origin := r.pool.Origin(s, task.FromWeb)
	originMustWait := task.FromSeed && (underWay > 0 || !r.window.hasPlace(r.pool, s, task.FromWeb) || r.waitsForTrial(s))
	switch {
	case task.FromWeb && !s.OnWeb(), originMustWait && origin.Failing():
		return sourceless
	case originMustWait, r.holdsBack(s, level), r.leavesRoomToBare(s, level), r.pool.TwinIncoming(s):
		return deferred
	case !task.FromSeed && underWay >= fanOut*volunteers:
		return deferred
	}
	// A copy of a slice that has fewer than three is a repair, which is guaranteed a share of any uplink. There are
	// two exceptions, in which an origin has the slice: its very first copy, and the others while they yield (launch.go).
	firstCopy := task.FromSeed && r.pool.PeakCopies(s) <= 0
	isRepair := level < r.floor && !r.yields(s) && !firstCopy
	// Donors take nothing but repairs from a tracker that they do not follow.
	if isRepair || r.rescuing {
		task.Class = wire.ClassRepair
	}

	// A surplus copy can be made again, so it makes way before a retired model does, unless evictions are failing.
	evicts := !r.keepsAll && r.now.Sub(r.pool.EvictionFailedAt()) >= evictionDoubt
	r.sparesRetired = level < r.floor && evicts && r.takers.anyObsolete && r.surplus.maxFiles > r.floor
	defer func() { r.sparesRetired = false }()
	taker, full := r.choose(s, task.Class, level)
	if taker == nil && r.lostCopy(s) {
		if taker = r.fetchingExtra(s); taker != nil {
			task.Raised = true
			taker.roomBytes += s.Bytes() // The earlier order has been charged already.
		}
	}
	makingRoom := taker == nil && full && r.sparesRetired && r.makeRoom(s, task.Class, level)
	// A repair waits for further evictions only if there are enough surplus copies to make room for all repairs.
	awaitsEvictions := r.pool.Clearing() > 0 && (!r.lostCopy(s) || r.unorderedBytes <= r.surplus.bytes)
	if taker == nil && full && r.sparesRetired && !makingRoom && !awaitsEvictions {
		r.sparesRetired = false
		taker, full = r.choose(s, task.Class, level)
	}
	if taker == nil && !full {
		r.backlog = r.backlog || task.Class == wire.ClassRepair
		// The only free disk space may be on a few new donors that are busy, so free some on the other donors
		// instead of waiting. But they may only be waiting for a web server.
		otherDonorWouldHelp := r.lostCopy(s) && !r.rescuing && !task.FromWeb
		if otherDonorWouldHelp && r.makeRoom(s, task.Class, level) {
			return deferred
		}
		return missed
	}
	if taker == nil && !firstCopy {
		r.roomless = min(r.roomless, level)
	}
	hasRoom := taker != nil || makingRoom || r.makeRoom(s, task.Class, level) || r.evictStaged(s, task.Class, level)
	if !hasRoom {
		r.foundNoRoom = r.foundNoRoom || level < r.floor
		r.clearsInVain = r.clearsInVain || (level < r.floor && r.couldClearFor(s))
		return missed
	}
	if task.FromSeed {
		r.window.take(r.pool, s, task.FromWeb)
	}
	if taker == nil {
		r.cramped = true
		return deferred
	}
	task.Donor = taker.Peer
	if r.lostCopy(s) {
		r.unorderedBytes -= s.Bytes()
	}
	if level > 0 {
		r.spareBytes -= s.Bytes()
	}
	r.noteFirstCopy(&task)
	r.order(taker, Order{Task: task})
	return placed
}

// waitsForTrial reports whether s, which only an origin has, is left to the donor that is fetching it as its trial. A slice that
// needs repair waits for no stranger.
func (r *round) waitsForTrial(s *index.Slice) bool { return !r.lostCopy(s) && r.x.AwaitsTrial(s) }

// underWay returns how many copies of s are being fetched that this round must wait for. Counted
// donors never wait for uncounted ones, which could stall on purpose.
func (r *round) underWay(s *index.Slice) int {
	n := r.x.Counted().Incoming(s)
	if r.pool == r.x.Uncounted() {
		n += r.pool.Incoming(s)
	}
	return n
}

// order records a new order, and charges it to the donor's slots and disk space, and to the copying budget if that applies.
func (r *round) order(t *taker, o Order) {
	t.slots[r.taskLane(&o.Task)]--
	if !o.Evict {
		t.roomBytes -= o.Slice.Bytes()
		r.bookings[r.claimOf(o.Slice)].noteOrder(t, o.Slice)
	}
	if !o.Evict && !r.Policy.Unpaced {
		r.budget.spend(o.Slice.Bytes(), r.replaces(o.Slice))
	}
	r.x.Begin(o.Task, r.now)
	r.orders = append(r.orders, o)
}
