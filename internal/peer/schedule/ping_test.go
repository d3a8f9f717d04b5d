package schedule_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/peer/schedule"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// watched is a node whose pings and dials are noted.
type watched struct {
	*node
	pings map[wire.PeerID]int
	dials []time.Time
}

func newWatched(t *testing.T) *watched {
	w := &watched{node: newNode(t, wire.Peer{Role: wire.Chatter, Reach: wire.ReachDialable}, 1, false), pings: map[wire.PeerID]int{}}
	w.Scheduler = schedule.New(schedule.Config{
		Effects: w, Facts: w, Transport: w, Rand: rand.New(rand.NewPCG(1, 0)), Tuning: schedule.DefaultTuning(),
	}, w.now)
	return w
}

func (w *watched) Send(to wire.PeerID, m wire.Message) {
	if _, isPing := m.(*wire.Ping); isPing {
		w.pings[to]++
	}
	w.node.Send(to, m)
}

func (w *watched) Dial(to wire.Peer, allowRelay bool) {
	w.dials = append(w.dials, w.now)
	w.node.Dial(to, allowRelay)
}

// addHolder adds a peer that has the whole model.
func (w *watched) addHolder(role wire.Role) *peer {
	p := w.addPeer(role.String())
	p.Role = role
	for i := range p.has {
		p.has[i] = true
	}
	return p
}

// chatFor has a chat wait for a layer, and lets some time pass.
func (w *watched) chatFor(d time.Duration) {
	w.BeginTurn()
	for i := range layerSlices {
		w.Want(ref(i), wire.ClassDemand)
	}
	w.run(d, never)
}

func TestASilentSourceIsPingedSteadilyOnlyWhileItDoesNotAnswer(t *testing.T) {
	for _, c := range []struct {
		manner             manner
		minPings, maxPings int
	}{{honest, 0, 0}, {silent, 2, 5}, {dead, 7, 10}} {
		w := newWatched(t)
		seed := w.addHolder(wire.Seed)
		w.chatFor(2 * time.Second)
		seed.manner = c.manner
		clear(w.pings)
		w.run(10*time.Second, never)
		if pings := w.pings[seed.ID]; pings < c.minPings || pings > c.maxPings {
			t.Errorf("a seed that is %s was pinged %d times in 10 s; want %d to %d", c.manner, pings, c.minPings, c.maxPings)
		}
	}
}

func TestASourceWhoseAsksHaveMovedIsPingedOnce(t *testing.T) {
	w := newWatched(t)
	dying := w.addHolder(wire.Donor)
	w.addHolder(wire.Donor).uplink.chunksPerS = 100
	w.chatFor(time.Second)
	dying.manner = dead
	clear(w.pings)
	w.run(9*time.Second, never)
	if len(w.completed) < layerSlices || w.pings[dying.ID] != 1 {
		t.Errorf("%d slices came, and the dead donor was pinged %d times; want %d, and once", len(w.completed), w.pings[dying.ID], layerSlices)
	}
}

func TestARestartedSeedIsDialledAtOnce(t *testing.T) {
	w := newWatched(t)
	seed := w.addHolder(wire.Seed)
	w.chatFor(6 * time.Second)
	seed.link = nil
	w.Disconnected(seed.ID)
	w.run(time.Second/4, never)
	if seed.link == nil {
		t.Error("the seed was not dialled again")
	}
}

func TestAnAbsentSeedIsDialledAtASteadyPace(t *testing.T) {
	w := newWatched(t)
	w.addHolder(wire.Seed).manner = dead
	w.chatFor(40 * time.Second)
	if len(w.dials) < 8 || len(w.dials) > 10 {
		t.Errorf("the seed was dialled %d times in 40 s; want about every 5 s", len(w.dials))
	}
	for i, at := range w.dials[1:] {
		if gap := at.Sub(w.dials[i]) - dialTimeout; gap > 3*time.Second/2 {
			t.Errorf("for %v the seed was not being dialled", gap)
		}
	}
}
