package sim

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
	"github.com/kestrel-commons/kestrel/lab/plan"
)

// bench is a world of bare processes, whose links are given in MB/s up and down, each with 10 ms of delay.
type bench struct {
	*world
	processes []*process
	arrived   map[string]time.Duration
}

func newBench(links ...[2]float64) *bench {
	b := &bench{world: &world{}, arrived: map[string]time.Duration{}}
	for _, l := range links {
		h := &host{Node: &plan.Node{}, w: b.world, delay: 10 * time.Millisecond}
		h.lossRand = rand.New(rand.NewPCG(1, 1))
		h.up.nominalBytesPerS = l[0] * 1e6
		h.down.nominalBytesPerS = l[1] * 1e6
		h.process = &process{host: h}
		b.hosts = append(b.hosts, h)
		b.processes = append(b.processes, h.process)
	}
	b.trackers = b.hosts // Any may relay.
	b.installPorts()
	b.startClock()
	return b
}

func (b *bench) connect(from, to int) *socket {
	s := connect(b.processes[from], b.processes[to])
	s.far.receive = func(payload any) { b.arrived[payload.(string)] = s.far.owner.now() }
	b.processes[from].at(0, call(func() {})) // A host finds what has been written when it next runs.
	return s
}

// expect runs for ten seconds, and checks when each payload arrived, in milliseconds.
func (b *bench) expect(t *testing.T, wantMs map[string]int) {
	t.Helper()
	b.runUntil(func() bool { return b.now >= 10*time.Second })
	for name, ms := range wantMs {
		if off := b.arrived[name] - time.Duration(ms)*time.Millisecond; off.Abs() > step {
			t.Errorf("%s arrived at %v, not at %d ms", name, b.arrived[name], ms)
		}
	}
}

func TestAMessageWaitsOnlyForItsOwnConnection(t *testing.T) {
	b := newBench([2]float64{1, 1}, [2]float64{1, 10}, [2]float64{1, 10})
	busy := b.connect(0, 1)
	idle := b.connect(0, 2)
	busy.write("chunks", 500e3)
	busy.write("behind", 50)
	idle.write("beside", 50)
	b.expect(t, map[string]int{"chunks": 520, "behind": 520, "beside": 20})
}

func TestAShortMessagePassesWeights(t *testing.T) {
	b := newBench([2]float64{1, 1}, [2]float64{1, 10})
	s := b.connect(0, 1)
	s.far.receive = func(payload any) { b.arrived[fmt.Sprintf("%T", payload)] = s.far.owner.now() }
	s.write(&frame{}, 500e3)
	s.write(&wire.Ping{}, 50)
	s.write(&wire.Have{}, 10e3)
	s.write(&wire.Request{}, 50)
	b.expect(t, map[string]int{"*wire.Ping": 20, "*sim.frame": 520, "*wire.Have": 530, "*wire.Request": 530})
}

func TestWhatOneConnectionCannotUseGoesToTheOthers(t *testing.T) {
	b := newBench([2]float64{9, 1}, [2]float64{1, 1}, [2]float64{1, 100}, [2]float64{1, 100})
	b.connect(0, 1).write("narrow", 3e6) // 1 MB/s throughout
	b.connect(0, 2).write("short", 4e6)  // 4 MB/s
	b.connect(0, 3).write("long", 12e6)  // 4 MB/s, and then 8
	b.expect(t, map[string]int{"narrow": 3020, "short": 1020, "long": 2020})
}

func TestABatchThatOvertakesGetsAllThatItCanTake(t *testing.T) {
	b := newBench([2]float64{10, 1}, [2]float64{1, 8}, [2]float64{1, 100}, [2]float64{1, 100})
	for to, bytes := range map[int]int{1: 8e6, 2: 6e6, 3: 6e6} {
		s := b.connect(0, to)
		s.written = func() {}
		s.far.receive = func(any) { b.arrived[strconv.Itoa(to)] = s.far.owner.now() }
		s.writeBatch(&frame{}, bytes)
		if to == 1 {
			s.place = -1
		}
	}
	b.expect(t, map[string]int{"1": 1020, "2": 2020, "3": 2020}) // The first gets 8 MB/s, and the others 1 MB/s each meanwhile.
}

func TestWhatAnOvertakingBatchLeavesUnusedGoesToThoseBehind(t *testing.T) {
	b := newBench([2]float64{10, 1}, [2]float64{1, 100}, [2]float64{1, 100})
	for to := 1; to <= 2; to++ {
		s := b.connect(0, to)
		s.written = func() {}
		s.far.receive = func(any) { b.arrived[strconv.Itoa(to)] = s.far.owner.now() }
		s.writeBatch(&frame{}, 4e6)
		if to == 1 {
			s.place = -1
			s.relay = b.hosts[2] // The relay carries 1 MB/s, which the sender's pacer does not know.
		}
	}
	b.expect(t, map[string]int{"1": 4020, "2": 464})
}

func TestACutHoldsAConnectionStill(t *testing.T) {
	b := newBench([2]float64{1, 1}, [2]float64{1, 1})
	b.connect(0, 1).write("chunks", 1e6)
	b.after(500*time.Millisecond, func() { b.processes[1].side = 1 })
	b.after(2500*time.Millisecond, func() { b.processes[1].side = 0 })
	b.expect(t, map[string]int{"chunks": 3020})
}

func TestCalibratedLinksCost(t *testing.T) {
	// sendUp times 1 MB up a narrow uplink, with so many bytes coming down meanwhile.
	sendUp := func(isCalibrated bool, lossPercent float64, downBytes int) time.Duration {
		b := newBench([2]float64{1, 30}, [2]float64{30, 30})
		b.hosts[0].Link = plan.Link{LossPercent: lossPercent, BufferMs: 100}
		b.links.calibrated = isCalibrated
		b.connect(0, 1).write("up", 1e6)
		b.connect(1, 0).write("down", downBytes)
		b.expect(t, nil)
		return b.arrived["up"]
	}
	plain := sendUp(false, 0, 0)
	bare := sendUp(true, 0, 0)
	lossy := sendUp(true, 5, 0)
	acking := sendUp(true, 0, 100e6)
	if bare <= plain || lossy <= bare || acking <= bare {
		t.Errorf("emulated %v, calibrated %v, with loss %v, beside a download %v", plain, bare, lossy, acking)
	}
}
