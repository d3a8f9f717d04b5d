package placement_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/index/indextest"
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const sliceBytes = 1000

// world is an index whose donors do as they are told, at once.
type world struct {
	*index.Index
	t       *testing.T
	planner *placement.Planner
	models  []index.Layout
	seed    *index.Peer
	now     time.Time
	peers   int
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{Index: index.New(rand.New(rand.NewPCG(seed, 1))), t: t, now: time.Unix(0, 0)}
	w.planner = placement.New(placement.DefaultPolicy(), rand.New(rand.NewPCG(seed, 2)))
	w.seed = w.join(wire.Seed, wire.ReachDialable, 0)
	return w
}

func (w *world) join(role wire.Role, reach wire.Reach, network int) *index.Peer {
	w.peers++
	return w.Join(indextest.Peer(w.peers, role, reach), indextest.Network(network))
}

func (w *world) publish(slices int) indextest.Model { return w.publishSized(slices, sliceBytes) }

func (w *world) publishSized(slices, bytesEach int) indextest.Model {
	m := indextest.Model{Name: 1, Slices: slices, SliceBytes: bytesEach}
	for range w.models {
		m.Name++
	}
	w.models = append(w.models, m)
	w.SetModels(w.models...)
	w.tell(w.seed, wire.News{Model: m.Name, Held: m.All()})
	return m
}

// donors adds n donors with room for some slices each, in networks of their own.
func (w *world) donors(n, slices int, reach wire.Reach) (donors []*index.Peer) {
	for range n {
		donors = append(donors, w.donor(slices, reach, w.peers+1000))
	}
	return donors
}

func (w *world) donor(slices int, reach wire.Reach, network int) *index.Peer {
	p, bytes := w.join(wire.Donor, reach, network), int64(slices)*sliceBytes
	w.Report(p, &wire.Report{Vitals: wire.Vitals{Standing: wire.Keeping, Following: true, DiskBytes: bytes, FreeBytes: bytes}}, w.now)
	return p
}

func (w *world) tell(p *index.Peer, news wire.News) {
	vitals := p.Vitals
	vitals.FreeBytes += int64(len(news.Dropped)-len(news.Held)) * sliceBytes
	if p.Role == wire.Donor && vitals.FreeBytes < 0 {
		w.t.Fatal("a donor was given more than it has room for")
	}
	w.Report(p, &wire.Report{Vitals: vitals, News: []wire.News{news}, Unwanted: p.Unwanted}, w.now)
}

func (w *world) plan() []placement.Order {
	orders, _ := w.planner.Plan(w.Index, w.now)
	return orders
}

func (w *world) pass(d time.Duration) {
	w.now = w.now.Add(d)
	w.Tick(w.now)
}

func (w *world) obey(orders []placement.Order) {
	for _, o := range orders {
		ref := o.Slice.Ref()
		if !o.Evict {
			w.tell(o.Donor, wire.News{Model: ref.Model, Held: []uint32{ref.Index}})
			continue
		}
		w.tell(o.Donor, wire.News{Model: ref.Model, Dropped: []uint32{ref.Index}})
		if copies := w.Copies(o.Slice); copies < wire.Floor {
			w.t.Fatalf("an eviction left slice %v with %d copies", ref, copies)
		}
	}
}

// settle runs until placement has been at rest for a while, and returns how
// many orders that took.
func (w *world) settle() (count int) {
	w.t.Helper()
	for round, quiet := 0, 0; quiet < 20; round++ {
		if round == 20_000 {
			w.t.Fatal("placement never came to rest")
		}
		orders, atRest := w.planner.Plan(w.Index, w.now)
		quiet++
		if !atRest {
			quiet = 0
		}
		count += len(orders)
		w.obey(orders)
		w.pass(time.Second)
	}
	return count
}

func (w *world) status(model int) wire.ModelStatus {
	return placement.Diagnose(w.Index, w.Models()[model])
}
