package index_test

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/index/indextest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// world is an index of one model.
type world struct {
	*index.Index
	model indextest.Model
	now   time.Time
	peers int
}

func newWorld(slices int) *world {
	w := &world{Index: index.New(rand.New(rand.NewPCG(1, 2))), model: indextest.Model{Name: 1, Slices: slices, SliceBytes: 10}, now: time.Unix(0, 0)}
	w.SetModels(w.model)
	return w
}

// add joins a peer, in a network of its own, that has some slices.
func (w *world) add(role wire.Role, reach wire.Reach, held ...uint32) *index.Peer {
	w.peers++
	p := w.Join(indextest.Peer(w.peers, role, reach), indextest.Network(w.peers))
	w.tell(p, wire.Vitals{Standing: wire.Keeping}, wire.News{Held: held})
	return p
}

func (w *world) tell(p *index.Peer, vitals wire.Vitals, news wire.News) {
	news.Model = w.model.Name
	w.Report(p, &wire.Report{Vitals: vitals, News: []wire.News{news}}, w.now)
}

func (w *world) lookup(asker *index.Peer, slice int) []wire.Source {
	return w.Lookup(asker, w.model.Ref(slice), w.now)
}

func names(sources []wire.Source, p *index.Peer) bool {
	return slices.ContainsFunc(sources, func(s wire.Source) bool { return s.ID == p.ID })
}

func TestOnlyAKeepingDonorsReportedCopyCounts(t *testing.T) {
	w := newWorld(4)
	s := w.Slice(w.model.Ref(1))
	w.add(wire.Seed, wire.ReachDialable, 1)
	w.add(wire.Chatter, wire.ReachDialable, 1)
	donor := w.add(wire.Donor, wire.ReachDialable)
	keeping := donor.Vitals
	for _, step := range []struct {
		what   string
		do     func()
		copies int
	}{
		{"takes it", func() { w.tell(donor, keeping, wire.News{Taken: []uint32{1}}) }, 0},
		{"reports it", func() { w.tell(donor, keeping, wire.News{Held: []uint32{1}}) }, 1},
		{"reports it again", func() { w.tell(donor, keeping, wire.News{Held: []uint32{1}}) }, 1},
		{"checks its disk", func() { w.tell(donor, wire.Vitals{Standing: wire.Checking}, wire.News{}) }, 0},
		{"has checked", func() { w.tell(donor, keeping, wire.News{}) }, 1},
		{"fails an audit", func() { w.SetSuspect(donor, true) }, 0},
		{"is cleared", func() { w.SetSuspect(donor, false) }, 1},
		{"misses a heartbeat", func() { w.SetQuiet(donor) }, 0},
		{"is heard again", func() { w.tell(donor, keeping, wire.News{}) }, 1},
		{"joins afresh", func() { w.Join(donor.Peer, donor.Network) }, 0},
		{"reports on its old stream", func() { w.tell(donor, keeping, wire.News{Held: []uint32{1}}) }, 0},
	} {
		step.do()
		if w.Copies(s) != step.copies {
			t.Fatalf("after the donor %s there are %d copies, want %d", step.what, w.Copies(s), step.copies)
		}
	}
}

// Whatever peers say, in whatever order, the running counts equal a recount.
func FuzzCounts(f *testing.F) {
	for seed := range uint64(20) {
		script, rng := make([]byte, 3000), rand.New(rand.NewPCG(seed, 0))
		for i := range script {
			script[i] = byte(rng.Uint32())
		}
		f.Add(script)
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		w := newWorld(200)
		peers := make([]*index.Peer, 12)
		for ; len(script) >= 3; script = script[3:] {
			n, arg := int(script[1])%len(peers), script[2]
			// Some of these slice indexes are out of range.
			p, which := peers[n], []uint32{uint32(arg % 8), uint32(arg)}
			switch op := script[0] % 16; {
			case p == nil || op == 0:
				role := [...]wire.Role{wire.Donor, wire.Donor, wire.Donor, wire.Chatter, wire.Seed}[arg%5]
				peers[n] = w.Join(indextest.Peer(n, role, wire.Reach(arg%4)), indextest.Network(n%4))
			case op == 1:
				w.Leave(p)
			case op == 2:
				w.SetSuspect(p, arg%4 == 0)
			case op == 3:
				w.Move(p, wire.Reach(arg%4), nil)
			case op == 4:
				w.tell(p, wire.Vitals{Standing: wire.Standing(arg % 3), UpBytesPerS: int64(arg) << (arg % 55)}, wire.News{Failed: which})
			case op == 5:
				w.tell(p, p.Vitals, wire.News{Dropped: which, Used: which})
			case op == 6:
				w.now = w.now.Add(time.Duration(arg) * time.Second)
				w.Tick(w.now)
			case op == 7:
				w.lookup(p, int(arg))
				w.Neighbours(p, w.model.Name, int(arg), w.now)
			default:
				w.tell(p, wire.Vitals{Standing: wire.Keeping}, wire.News{Held: which, Taken: []uint32{uint32(arg / 8)}})
			}
		}
		recount(t, w)
	})
}

func recount(t *testing.T, w *world) {
	for i := range w.model.Slices {
		s := w.Slice(w.model.Ref(i))
		var copies, spread, dialable, incoming, volunteers int
		networks := make(map[netip.Prefix]int)
		for p := range w.Peers() {
			if task := p.Task(s); task != nil && !task.Overdue {
				incoming++
			}
			if p.Holds(s) && p.Role != wire.Seed && !p.Suspect() {
				volunteers++
			}
			if p.Role != wire.Donor || p.Standing != wire.Keeping || p.Suspect() {
				continue
			}
			networks[p.Network] += 0
			if !p.Holds(s) {
				continue
			}
			copies++
			networks[p.Network]++
			if networks[p.Network] <= index.PerNetwork {
				spread++
			}
			if p.Reach == wire.ReachDialable {
				dialable++
			}
		}
		if len(networks) >= index.SpreadNetworks {
			copies = spread
		}
		got, want := [...]int{w.Copies(s), w.Counted().Dialable(s), w.Counted().Incoming(s), s.Volunteers(100)}, [...]int{copies, dialable, incoming, volunteers}
		if got != want {
			t.Fatalf("slice %d has copies, dialable, incoming, volunteers = %v; a recount gives %v", i, got, want)
		}
	}
}

func TestWithdrawnModelIsForgotten(t *testing.T) {
	w := newWorld(4)
	donor := w.add(wire.Donor, wire.ReachDialable, 1)
	w.tell(donor, donor.Vitals, wire.News{Taken: []uint32{2}})
	w.SetModels()
	if donor.Claims() != 0 || w.Tasks() != 0 || w.lookup(donor, 1) != nil {
		t.Errorf("the donor still has %d claims and %d tasks", donor.Claims(), w.Tasks())
	}
}
