// Package placement decides which donor should keep which slice.
//
// Slices with the fewest copies go first, across all models: up to the Floor as
// fast as the donors can, then to the headroom behind every chat, and from
// there on slowly. When disks are full, surplus copies make way.
//
// Where the operator has enrolled donors, those keep the Floor. The others are
// planned apart from them, by the same rules but with no floor.
//
// It is pure: a Planner reads an index, records tasks in it and returns them as
// orders for the caller to send.
package placement

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Policy says how many copies to make where there is room.
type Policy struct {
	Headroom int // so that a death seldom takes a slice below the Floor
	Ample    int // so that many uplinks can serve a chat; made at a measured pace
	Hot      int // in place of Ample, for a slice that every chat uses

	// Unpaced makes all copies as fast as donors can take them, which suits a
	// swarm that is being filled before anyone chats.
	Unpaced bool
}

// DefaultPolicy returns the policy that trackers follow.
func DefaultPolicy() Policy { return Policy{Headroom: 5, Ample: 12, Hot: 36} }

// Order is a new task, and for an eviction, the donors that can vouch for it.
type Order struct {
	index.Task
	Witnesses []*index.Peer
}

// Planner makes orders for the donors that follow one tracker.
type Planner struct {
	Policy Policy

	rng             *rand.Rand
	countedBudget   budget
	uncountedBudget budget
	foreign         foreignWaits

	// These are kept between rounds only to spare the allocator.
	needs  [][]*index.Slice // by priority
	roster []taker
}

// New returns a Planner that makes its random choices with rng.
func New(policy Policy, rng *rand.Rand) *Planner {
	return &Planner{Policy: policy, rng: rng, foreign: foreignWaits{waits: make(map[*index.Slice]wait)}}
}

// Limits on one round, which holds up the tracker's answers.
const (
	maxOrders = 4096
	maxMisses = 32 // slices of one priority that no donor can take, before the rest are skipped
)

// fanOut is how many new copies a holder feeds at a time. The seed feeds only the first.
const fanOut = 2

// round is the state of one call of Plan, for one pool of donors.
type round struct {
	*Planner
	x   *index.Index
	now time.Time

	pool   *index.Pool
	floor  int // copies of each slice that the pool must keep
	budget *budget

	catalog    size
	takers     takers
	surplus    surplus
	affordable int // copies of everything that the disks have room for
	seedSlots  int // further slices that may be ordered from the seed
	promised   int // places being cleared that no slice has yet laid claim to

	orders  []Order
	unmet   int  // the lowest level at which a slice is still waiting
	waiting bool // something was put off that time alone will allow
	cramped bool // room is being made
	backlog bool // repairs are queueing for donors
}

// Plan records in x, and returns, what donors should do next. Call it a few
// times a second, and only on an index that has caught up with the swarm.
// AtRest says that there are followers, and that it has nothing left for them.
func (p *Planner) Plan(x *index.Index, now time.Time) (orders []Order, atRest bool) {
	idle := x.Tasks() == 0

	p.foreign.forget(now)
	counted := p.newRound(x, x.Counted(), now)
	counted.floor = wire.Floor
	counted.budget = &p.countedBudget
	counted.orderCopies()
	counted.orderTrials()
	p.foreign.surveyed = now

	// The uncounted donors have no floor to keep, so every copy of theirs is an extra.
	// They go second, and have only as much of the seed as the counted donors leave.
	uncounted := p.newRound(x, x.Uncounted(), now)
	uncounted.budget = &p.uncountedBudget
	uncounted.seedSlots -= x.Counted().Work(now).FromSeed
	uncounted.orderCopies()

	orders = append(counted.orders, uncounted.orders...)
	followed := len(counted.takers.all)+len(uncounted.takers.all) > 0
	waiting := counted.waiting || uncounted.waiting
	return orders, followed && idle && !waiting && len(orders) == 0
}

func (p *Planner) newRound(x *index.Index, pool *index.Pool, now time.Time) *round {
	work := pool.Work(now)
	return &round{
		Planner: p, x: x, pool: pool, now: now, catalog: sizeOf(x),
		seedSlots: p.Policy.seedWindow(work.SeedPace) - work.FromSeed,
		promised:  work.Clearing,
		unmet:     p.Policy.Ample,
	}
}

// orderCopies gives orders to the pool's donors, for the neediest slices first.
func (r *round) orderCopies() {
	r.budget.refill(r.x, r.pool, r.now)
	r.enlist()
	if len(r.takers.all) == 0 {
		return
	}
	r.survey()
	for priority := range r.needs {
		if level := priority / heats; len(r.needs[priority]) > 0 && r.mayGrow(level) {
			r.serve(priority)
		}
	}
	r.restoreReserves()
}

// mayGrow reports whether slices at a level may have another copy now. Room is
// not given to a slice if a needier one would have to take it back, nor links
// while repairs are queueing for them.
func (r *round) mayGrow(level int) bool {
	if level >= r.floor && r.backlog {
		return false
	}
	return level <= r.unmet || (level < r.affordable && !r.cramped)
}

// serve finds donors for the slices of one priority, in random order.
func (r *round) serve(priority int) {
	level, queue := priority/heats, r.needs[priority]
	for misses := 0; len(queue) > 0; queue = queue[1:] {
		if misses == maxMisses || len(r.orders) >= maxOrders || r.overBudget(level) {
			r.unmet = min(r.unmet, level)
			return
		}
		i := r.rng.IntN(len(queue))
		queue[0], queue[i] = queue[i], queue[0]
		s := queue[0]

		switch r.place(s, level) {
		case placed:
			if next, wanted := r.priority(s); wanted && next > priority {
				r.needs[next] = append(r.needs[next], s)
			}
		case deferred:
			r.unmet = min(r.unmet, level)
		case missed:
			r.unmet = min(r.unmet, level)
			misses++
		case sourceless:
		}
	}
}

// overBudget reports whether the budget holds back copies at a level.
func (r *round) overBudget(level int) bool {
	held := level >= r.Policy.Headroom && !r.Policy.Unpaced && r.budget.bytes <= 0
	r.waiting = r.waiting || held
	return held
}

type outcome int

const (
	placed     outcome = iota
	deferred           // it waits for its sources, or for room that is being made
	missed             // no donor can take it now
	sourceless         // nothing can be done
)

// place orders one more copy of s, or makes room for one.
func (r *round) place(s *index.Slice, level int) outcome {
	underWay := r.underWay(s)
	volunteers := s.Volunteers(1 + underWay/fanOut)
	task := index.Task{Slice: s, Class: wire.ClassExtra, FromSeed: volunteers == 0}
	switch {
	case task.FromSeed && !r.x.Seeded(s):
		return sourceless
	case task.FromSeed && (underWay > 0 || r.seedSlots <= 0):
		return deferred
	case !task.FromSeed && underWay >= fanOut*volunteers:
		return deferred
	}
	// A copy below the Floor is a repair, which is sure of a share of any uplink.
	// Two kinds are not, since the seed has the slice and chats need the uplinks:
	// its very first copy, and while chats are using it, all of its first spread.
	spreading := r.pool.PeakCopies(s) < r.floor && r.x.Seeded(s) && s.InUse(r.now)
	if level < r.floor && !spreading && (!task.FromSeed || r.pool.PeakCopies(s) > 0) {
		task.Class = wire.ClassRepair
	}

	taker, full := r.choose(s, task.Class, level)
	if taker == nil && !full {
		r.backlog = r.backlog || task.Class == wire.ClassRepair
		// The only room may be on a few newcomers, and the rest need not stand idle.
		if r.lostCopy(s) && r.makeRoom(s, task.Class, level) {
			return deferred
		}
		return missed
	}
	if taker == nil && !r.makeRoom(s, task.Class, level) {
		return missed
	}
	if task.FromSeed {
		r.seedSlots--
	}
	if taker == nil {
		r.cramped = true
		return deferred
	}
	task.Donor = taker.Peer
	r.order(taker, Order{Task: task})
	return placed
}

// underWay returns how many copies of s are being made, of those that this round must leave
// its sources to. Counted donors never wait for uncounted ones, which could stall on purpose.
func (r *round) underWay(s *index.Slice) int {
	n := r.x.Counted().Incoming(s)
	if r.pool == r.x.Uncounted() {
		n += r.pool.Incoming(s)
	}
	return n
}

// order records o, and charges it to t and to the budget.
func (r *round) order(t *taker, o Order) {
	t.slots[lane(o.Class)]--
	if !o.Evict {
		t.roomBytes -= o.Slice.Bytes()
		r.budget.bytes -= float64(o.Slice.Bytes())
	}
	r.x.Begin(o.Task, r.now)
	r.orders = append(r.orders, o)
}

// Needed reports whether a donor that is leaving should stay a little, because
// one of its slices is below the Floor, and is being copied or soon will be.
func Needed(x *index.Index, p *index.Peer) bool {
	heir := slices.ContainsFunc(x.Donors(), func(d *index.Peer) bool {
		return d.OnProbation() && (d.Delivered() || len(d.Tasks()) > 0)
	})
	for s := range p.Holdings() {
		if x.Copies(s) < wire.Floor && (heir || x.Counted().Incoming(s) > 0) {
			return true
		}
	}
	return false
}
