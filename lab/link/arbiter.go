//go:build linux

package link

import (
	"math"
	"time"
)

// tick is how often the arbiter steps. Times are computed to the nanosecond and
// announced at the nearest tick, so a node that is busy wakes once for all that
// a tick brings, and the rounding has no bias.
const tick = 4 * time.Millisecond

// queueLimit is the most traffic that a connection takes in without blocking.
const queueLimit = 100 * time.Millisecond

// arbiter emulates the links: it decides when each write, announced to it as a segment, arrives. It has no clock of its own: a
// step that comes late covers all the time since the one before, so lateness
// costs no capacity.
type arbiter struct {
	*shared
	ledger ledger
	now    time.Duration

	flows  map[flowID]*flow
	order  []*flow
	spare  []*flow
	sharer sharer
	claims []claim
	// owners holds the flow that made each entry of claims.
	owners []*flow
	// woken lists the nodes that have new notices, and must be woken.
	woken []int32

	governors governors
}

func newArbiter(s *shared, l ledger, now time.Duration) *arbiter {
	return &arbiter{
		shared: s, ledger: l, now: now,
		governors: newGovernors(s),
		flows:     make(map[flowID]*flow),
		sharer:    sharer{states: make([]pipeState, 2*len(s.nodes))},
	}
}

// step advances to now. It returns the nodes that have notices to wake up for,
// in a slice that the next step reuses.
func (a *arbiter) step(now time.Duration) (woken []int32) {
	for id := range int32(len(a.nodes)) {
		a.collect(id)
	}
	a.serve(now)
	a.governors.step(a.now, now)
	a.now = now
	a.woken = a.woken[:0]

	order := a.order[:0]
	for _, f := range a.order {
		a.admit(f)
		a.deliver(f)
		a.countWaiting(f)
		if len(f.segments) > 0 || f.blocked {
			order = append(order, f)
			continue
		}
		delete(a.flows, f.flowID)
		a.spare = append(a.spare, f)
	}
	a.order = order
	return a.woken
}

// collect takes in the segments that node id has written.
func (a *arbiter) collect(id int32) {
	if !a.alive(a.current(id)) {
		return
	}
	for range ringSlots {
		p, ok := a.mailboxes[id].segments.pop()
		if !ok {
			return
		}
		if a.alive(p.route.from) && a.leadsSomewhere(p.route) {
			a.flowOf(p).add(p, p.size.cost(a.scale))
		}
	}
}

func (a *arbiter) flowOf(p segment) *flow {
	id := flowID{p.conn, p.route.from.id}
	f := a.flows[id]
	if f != nil {
		return f
	}
	if n := len(a.spare); n > 0 {
		f = a.spare[n-1]
		a.spare = a.spare[:n-1]
	} else {
		f = new(flow)
	}
	*f = flow{flowID: id, route: p.route, segments: f.segments[:0], free: a.now}
	a.flows[id] = f
	a.order = append(a.order, f)
	return f
}

// serve shares the time from a.now to now among the flows that have bytes waiting.
func (a *arbiter) serve(now time.Duration) {
	a.claims = a.claims[:0]
	a.owners = a.owners[:0]
	limited := a.limited.Load()
	for _, f := range a.order {
		switch {
		case !a.moves(f.route):
			f.hold(now)
		case f.sent == len(f.segments) || f.free >= now:
		case !limited:
			f.bytesPerS = math.Inf(1)
			for _, p := range f.route.pipes(make([]pipe, 0, 4)) {
				a.governors.count(p, f.queued, false)
			}
			f.send(f.queued, now, 0)
		default:
			a.claims = append(a.claims, a.claim(f, now))
			a.owners = append(a.owners, f)
		}
	}
	seconds := (now - a.now).Seconds()
	a.sharer.share(a.claims, func(p pipe) float64 { return a.bytesPerS(p) * seconds })
	for i, f := range a.owners {
		c := &a.claims[i]
		f.bytesPerS = max(c.level/seconds, c.got/(now-f.free).Seconds())
		const crumbs = 1e-3 // Rounding may leave this share of a full pipe unused.
		for _, p := range c.pipes[:c.hops] {
			a.governors.count(p, c.got, a.sharer.states[p].room < crumbs*a.bytesPerS(p)*seconds)
		}
		f.send(c.got, now, a.delay(f.route))
	}
}

// claim returns the most that f could send by now if it were alone.
func (a *arbiter) claim(f *flow, now time.Duration) claim {
	seconds := (now - f.free).Seconds()
	c := claim{want: f.queued}
	c.hops = len(f.route.pipes(c.pipes[:0]))
	for _, p := range c.pipes[:c.hops] {
		c.want = min(c.want, a.bytesPerS(p)*seconds)
	}
	return c
}

// admit lets f's writer go on if little enough is queued.
func (a *arbiter) admit(f *flow) {
	if !f.blocked {
		return
	}
	if backlog := transferTime(f.queued, f.bytesPerS); backlog <= queueLimit {
		f.blocked = !a.notify(f.from, notice{conn: f.conn, kind: admitted, due: a.now, value: int64(backlog)})
	}
}

// deliver lets f's reader have what has arrived.
func (a *arbiter) deliver(f *flow) {
	n := f.arrivals(a.now + tick/2)
	if n == 0 || !a.moves(f.route) {
		return
	}
	news := notice{conn: f.conn, kind: arrived, due: f.segments[0].at, value: f.segments[n-1].end}
	if f.closing && n == len(f.segments) {
		news.kind = ended
	}
	if !a.notify(f.route.to.id, news) {
		return
	}
	for _, t := range f.segments[:n] {
		a.ledger.add(f.route, t.size)
	}
	f.forget(n)
	if back := a.flows[flowID{f.conn, f.route.to.id}]; news.kind == ended && back != nil {
		back.drop() // The other end has closed, so nobody would read these bytes.
	}
}

// notify posts a notice, and reports whether the node had room for it.
func (a *arbiter) notify(id int32, n notice) bool {
	m := &a.mailboxes[id]
	if !m.notices.push(n) {
		return false
	}
	if !m.woken.Swap(true) {
		a.woken = append(a.woken, id)
	}
	return true
}

// countWaiting keeps the nodes' counts of waiting connections up to date.
func (a *arbiter) countWaiting(f *flow) {
	waiting := f.sent < len(f.segments)
	if waiting == f.waiting {
		return
	}
	f.waiting = waiting
	change := int32(-1)
	if waiting {
		change = 1
	}
	for _, p := range f.route.pipes(make([]pipe, 0, 4)) {
		a.nodes[p/2].waiting[p%2].Add(change)
	}
}

// start begins a new life of node id, whose last process must be gone.
func (a *arbiter) start(id int32) {
	a.silence(id)
	m := &a.mailboxes[id]
	m.segments.clear()
	m.notices.clear()
	m.woken.Store(false)
	a.governors.reset(id)
	a.nodes[id].paused.Store(false)
	a.nodes[id].life.Add(1)
}

// silence ends the life of node id. What it sent on connections that it had
// closed still arrives, as a kernel would see to; all else is lost.
func (a *arbiter) silence(id int32) {
	if !a.alive(a.current(id)) {
		return
	}
	a.collect(id)
	a.nodes[id].life.Add(1)
	for _, f := range a.order {
		if !a.leadsSomewhere(f.route) || (f.from == id && !f.closing) {
			f.drop()
		}
	}
}
