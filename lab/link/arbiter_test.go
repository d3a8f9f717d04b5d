//go:build linux

package link

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// These tests step the arbiter in virtual time, so their times are exact.

const testScale = 1000

// home returns a node with so many megabytes a second each way, 10 ms from the internet.
func home(upMB, downMB float64) plan.Node {
	return plan.Node{Role: scenario.Chatter, NAT: scenario.Open, Link: plan.Link{UpMbit: 8 * upMB, DownMbit: 8 * downMB, DelayMs: 10}}
}

func testPlan(scale int, nodes ...plan.Node) *plan.Plan {
	return &plan.Plan{Scenario: &scenario.Scenario{Scale: float64(scale)}, Seed: 1, Nodes: nodes}
}

// bench plays the nodes' parts.
type bench struct {
	*arbiter
	stepTime func() time.Duration
	written  map[uint64]int64
	arrived  map[uint64]int64
	arrival  map[uint64]time.Duration // the latest
	admitted map[uint64]time.Duration
}

func newBench(nodes ...plan.Node) *bench {
	s := &shared{settings: new(settings), nodes: make([]node, len(nodes)), mailboxes: make([]mailbox, len(nodes))}
	s.describe(testPlan(testScale, nodes...))
	s.limited.Store(true)
	b := &bench{
		arbiter:  newArbiter(s, newLedger(nodes), 0),
		stepTime: func() time.Duration { return tick },
		written:  map[uint64]int64{}, arrived: map[uint64]int64{},
		arrival: map[uint64]time.Duration{}, admitted: map[uint64]time.Duration{},
	}
	for id := range int32(len(nodes)) {
		b.start(id)
	}
	return b
}

// along returns the route through two nodes, or three with the relay in the middle.
func (b *bench) along(ids ...int32) route {
	r := route{from: b.current(ids[0]), to: b.current(ids[len(ids)-1])}
	if len(ids) == 3 {
		r.via = b.current(ids[1])
	}
	return r
}

// megabytes is the size of so many megabytes of real weights.
func megabytes(mb float64) size { return size{weights: uint32(mb * 1e6 / testScale)} }

func (b *bench) write(conn uint64, r route, s size) {
	b.written[conn] += int64(s.weights + s.control)
	b.mailboxes[r.from.id].segments.push(segment{conn: conn, route: r, at: b.now, end: b.written[conn], size: s, blocked: true})
}

// run steps for so long, and calls admit, if it is set, as a Write would return.
func (b *bench) run(d time.Duration, admit func(conn uint64)) {
	for end := b.now + d; b.now < end; {
		for _, id := range b.step(b.now + b.stepTime()) {
			m := &b.mailboxes[id]
			m.woken.Store(false)
			for n, ok := m.notices.pop(); ok; n, ok = m.notices.pop() {
				if n.kind != admitted {
					b.arrived[n.conn] = n.value
					b.arrival[n.conn] = n.due
					continue
				}
				b.admitted[n.conn] = n.due
				if admit != nil {
					admit(n.conn)
				}
			}
		}
	}
}

func near(t *testing.T, what string, got time.Duration, wantS float64, within time.Duration) {
	t.Helper()
	if math.Abs(got.Seconds()-wantS) > within.Seconds() {
		t.Errorf("%s at %v, want %.3f s", what, got, wantS)
	}
}

func TestTransferTimes(t *testing.T) {
	type transfer struct {
		path  []int32
		size  size
		wantS float64
	}
	tests := map[string]struct {
		nodes     []plan.Node
		transfers []transfer
	}{
		"alone, bytes over the slower rate plus the delay": {
			[]plan.Node{home(2, 50), home(1, 4)},
			[]transfer{{[]int32{0, 1}, megabytes(10), 5.020}},
		},
		"equal rates do not serialise twice": {
			[]plan.Node{home(2, 2), home(2, 2)},
			[]transfer{{[]int32{0, 1}, megabytes(10), 5.020}},
		},
		"directions are independent": {
			[]plan.Node{home(1, 1), home(1, 1)},
			[]transfer{{[]int32{0, 1}, megabytes(1), 1.020}, {[]int32{1, 0}, megabytes(1), 1.020}},
		},
		"control bytes are not scaled": {
			[]plan.Node{home(1, 1), home(1, 1)},
			[]transfer{{[]int32{0, 1}, size{control: 500_000}, 0.520}},
		},
		"an uplink is shared equally, and then handed on": {
			[]plan.Node{home(2, 2), home(9, 9), home(9, 9)},
			[]transfer{{[]int32{0, 1}, megabytes(1), 1.020}, {[]int32{0, 2}, megabytes(5), 3.020}},
		},
		"a downlink is shared equally": {
			[]plan.Node{home(1, 4), home(9, 9), home(90, 9)},
			[]transfer{{[]int32{1, 0}, megabytes(4), 2.020}, {[]int32{2, 0}, megabytes(4), 2.020}},
		},
		"a share that the far end cannot use goes to the others": {
			[]plan.Node{home(10, 1), home(1, 1), home(1, 99)},
			[]transfer{{[]int32{0, 1}, megabytes(2), 2.020}, {[]int32{0, 2}, megabytes(9), 1.020}},
		},
		"a small message passes another connection's bulk": {
			[]plan.Node{home(1, 1), home(9, 9)},
			[]transfer{{[]int32{0, 1}, megabytes(2), 2.020}, {[]int32{0, 1}, size{control: 50}, 0.020}},
		},
		"a circuit takes the relay's uplink, at full scale": {
			[]plan.Node{home(9, 9), home(2, 9), home(9, 9)},
			[]transfer{{[]int32{0, 1, 2}, megabytes(2), 2.040}, {[]int32{1, 0}, megabytes(2), 2.020}},
		},
		"a circuit takes the relay's downlink too": {
			[]plan.Node{home(9, 9), home(9, 2), home(9, 9)},
			[]transfer{{[]int32{0, 1, 2}, megabytes(2), 2.040}, {[]int32{2, 1}, megabytes(2), 2.020}},
		},
	}
	for name, tt := range tests {
		t.Run(name, func(t *testing.T) {
			b := newBench(tt.nodes...)
			for conn, tr := range tt.transfers {
				b.write(uint64(conn), b.along(tr.path...), tr.size)
			}
			b.run(10*time.Second, nil)
			for conn, tr := range tt.transfers {
				near(t, "arrived", b.arrival[uint64(conn)], tr.wantS, time.Millisecond)
			}
			if len(b.flows) != 0 || b.nodes[0].waiting[up].Load() != 0 {
				t.Errorf("%d flows remain", len(b.flows))
			}
		})
	}
}

func TestOrderAndQueueLimit(t *testing.T) {
	b := newBench(home(1, 1), home(1, 1))
	b.write(1, b.along(0, 1), megabytes(1))
	b.write(1, b.along(0, 1), size{control: 10})
	b.run(time.Second, nil)
	near(t, "admitted", b.admitted[1], 0.902, tick) // the first step after 0.90001 s
	if b.arrived[1] != 0 {
		t.Errorf("%d bytes passed the frame before them", b.arrived[1])
	}
	b.run(time.Second, nil)
	if b.arrived[1] != b.written[1] {
		t.Errorf("%d of %d bytes arrived", b.arrived[1], b.written[1])
	}
}

func TestLateStepsCostNoCapacity(t *testing.T) {
	b := newBench(home(1, 37.5), home(1.25, 1), home(3.125, 1), home(6.25, 1), home(62.5, 1))
	random := rand.New(rand.NewPCG(1, 2))
	b.stepTime = func() time.Duration { return tick + time.Duration(random.Int64N(int64(40*time.Millisecond))) }
	send := func(conn uint64) { b.write(conn, b.along(int32(conn), 0), megabytes(0.262*float64(1+random.IntN(8)))) }
	for conn := range uint64(4) {
		send(conn + 1)
	}
	b.run(5*time.Minute, send)
	used := float64(b.ledger.counts[0].WeightsReceived*testScale) / (37.5e6 * b.now.Seconds())
	if used < 0.999 || used > 1 {
		t.Errorf("the downlink carried %.4f of its rate", used)
	}
}

func TestFaults(t *testing.T) {
	const never = 0
	tests := map[string]struct {
		fault, undo func(*bench) // at 1 s and at 3 s
		wantS       float64      // for 2 MB at 1 MB/s, by way of node 1
	}{
		"cut": {
			func(b *bench) { b.nodes[2].side.Store(7) },
			func(b *bench) { b.nodes[2].side.Store(0) }, 4.040,
		},
		"paused relay": {
			func(b *bench) { b.nodes[1].paused.Store(true) },
			func(b *bench) { b.nodes[1].paused.Store(false) }, 4.040,
		},
		"slow": {
			func(b *bench) { b.nodes[0].setRates(home(1, 1).Link, 0.25) },
			func(b *bench) { b.nodes[0].setRates(home(1, 1).Link, 1) }, 3.540,
		},
		"sender restarts":   {func(b *bench) { b.silence(0) }, func(b *bench) { b.start(0) }, never},
		"relay restarts":    {func(b *bench) { b.silence(1) }, func(b *bench) { b.start(1) }, never},
		"receiver restarts": {func(b *bench) { b.silence(2) }, func(b *bench) { b.start(2) }, never},
	}
	for name, tt := range tests {
		t.Run(name, func(t *testing.T) {
			b := newBench(home(1, 1), home(1, 1), home(1, 1))
			b.write(1, b.along(0, 1, 2), megabytes(2))
			b.run(time.Second, nil)
			tt.fault(b)
			b.run(2*time.Second, nil)
			tt.undo(b)
			b.run(5*time.Second, nil)
			near(t, "arrived", b.arrival[1], tt.wantS, time.Millisecond)
		})
	}
}

func TestStalledConnectionHoldsNoShare(t *testing.T) {
	b := newBench(home(1, 1), home(1, 1), home(1, 1))
	b.nodes[1].paused.Store(true)
	b.write(1, b.along(0, 1), megabytes(1))
	b.write(2, b.along(0, 2), megabytes(1))
	b.run(2*time.Second, nil)
	near(t, "arrived", b.arrival[2], 1.020, time.Millisecond)
}

func TestFullMailboxLosesNothing(t *testing.T) {
	b := newBench(home(1, 1), home(1, 1))
	for b.mailboxes[1].notices.push(notice{}) {
	}
	b.mailboxes[1].woken.Store(true) // and the node does not wake
	b.write(1, b.along(0, 1), size{control: 10})
	b.run(time.Second, nil)
	b.mailboxes[1].notices.clear()
	b.mailboxes[1].woken.Store(false)
	b.run(tick, nil)
	if b.arrived[1] != 10 {
		t.Errorf("%d bytes arrived, want 10", b.arrived[1])
	}
}

func TestLedger(t *testing.T) {
	seed := home(9, 9)
	donor := home(9, 9)
	seed.Role = scenario.Seed
	donor.Role = scenario.Donor
	b := newBench(seed, donor, home(9, 9))
	ref := manifest.Ref{Model: 1, Index: 2}
	b.write(1, b.along(0, 1), size{weights: 400, control: 10, ref: ref, first: 0, count: 4})
	b.run(time.Second, nil)
	b.write(2, b.along(0, 1, 2), size{weights: 400, control: 20, ref: ref, first: 3, count: 4})
	b.run(time.Second, nil)

	want := []Counts{
		{WeightsSent: 800, WeightsSentToChatters: 400, DistinctSent: 700, ControlSent: 30},
		{WeightsReceived: 400, Relayed: 400, ControlSent: 20},
		{WeightsReceived: 400},
	}
	for id, got := range b.ledger.counts {
		if got != want[id] {
			t.Errorf("node %d: %+v, want %+v", id, got, want[id])
		}
	}
}

// BenchmarkStep times a step of a swarm in which each of 3,000 uplinks is busy
// with three connections, to 400 chatters.
func BenchmarkStep(bb *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	b := newBench(homes(3000)...)
	var routes []route
	send := func(conn uint64) { b.write(conn, routes[conn], megabytes(0.524)) }
	for conn := range 9000 {
		routes = append(routes, b.along(int32(conn/3), random.Int32N(400)))
		send(uint64(conn))
	}
	b.run(time.Second, send)
	for bb.Loop() {
		b.run(tick, send)
	}
}

// homes returns nodes with the mix of links of the standard scenarios.
func homes(n int) (nodes []plan.Node) {
	for id := range n {
		node := home(62.5, 62.5)
		switch share := id % 20; {
		case share < 3:
			node = home(1.25, 12.5)
		case share < 12:
			node = home(3.125, 37.5)
		case share < 16:
			node = home(6.25, 62.5)
		}
		nodes = append(nodes, node)
	}
	return nodes
}
