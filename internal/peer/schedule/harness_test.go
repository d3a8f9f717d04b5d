package schedule

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// The bench has one model, of benchSlices slices of benchChunks chunks.
const (
	benchModel  = 7
	benchSlices = 40
	benchChunks = 20
)

const seedID = 200

var whole = manifest.ChunkRange(0, benchChunks)

func ref(i int) manifest.Ref { return manifest.Ref{Model: benchModel, Index: uint32(i)} }
func id(i int) wire.PeerID   { return wire.PeerID{byte(i)} }

func holder(i int) wire.Source {
	return wire.Source{Peer: wire.Peer{ID: id(i), Reach: wire.ReachDialable}, Whole: true}
}

// bench is one Scheduler among scripted peers. It records what is ordered.
type bench struct {
	*Scheduler
	t     *testing.T
	self  wire.Peer
	clock time.Time
	has   map[manifest.Ref]bool

	connected map[wire.PeerID]bool
	standing  map[wire.PeerID]map[manifest.Ref]manifest.ChunkSet // asks, as each peer sees them
	requests  map[wire.PeerID]*wire.Request                      // the last
	refusals  map[wire.PeerID][]*wire.Refuse
	watches   []wire.PeerID
	uploads   []upload
	dials     []wire.PeerID
	lookups   []manifest.Ref
}

type upload struct {
	to wire.PeerID
	wire.Ask
}

func newBench(t *testing.T, role wire.Role) *bench {
	b := &bench{
		t: t, self: wire.Peer{ID: id(255), Role: role}, clock: time.Unix(1e9, 0),
		has: map[manifest.Ref]bool{}, connected: map[wire.PeerID]bool{},
		standing: map[wire.PeerID]map[manifest.Ref]manifest.ChunkSet{},
		requests: map[wire.PeerID]*wire.Request{}, refusals: map[wire.PeerID][]*wire.Refuse{},
	}
	b.Scheduler = New(Config{Effects: recorder{b}, Facts: recorder{b}, Rand: rand.New(rand.NewPCG(1, 2))}, b.clock)
	return b
}

func (b *bench) holdAll() *bench {
	for i := range benchSlices {
		b.has[ref(i)] = true
	}
	return b
}

// wait lets time pass, calling Act as often as it asks to be.
func (b *bench) wait(d time.Duration) {
	for end := b.clock.Add(d); ; b.At(b.clock) {
		next := b.Act()
		if !next.After(b.clock) {
			b.t.Fatalf("Act asked to be called at %v, which is not in the future", next)
		}
		if b.clock.Equal(end) {
			return
		}
		if b.clock = next; next.After(end) {
			b.clock = end
		}
	}
}

func (b *bench) connect(peers ...int) {
	for _, i := range peers {
		b.connected[id(i)], b.standing[id(i)] = true, map[manifest.Ref]manifest.ChunkSet{}
		if !b.Connected(id(i)) {
			delete(b.connected, id(i))
		}
		b.Act()
	}
}

func (b *bench) say(from int, m wire.Message) {
	b.Receive(id(from), m)
	b.Act()
}

// want wants a slice for a chat, and answers the lookup with these sources.
func (b *bench) want(i int, sources ...wire.Source) {
	b.Want(ref(i), wire.ClassDemand)
	b.Act()
	b.Found([]manifest.Ref{ref(i)}, [][]wire.Source{sources})
	b.Act()
}

// deliver has a peer send all that it has been asked for of a slice.
func (b *bench) deliver(from, i int) (chunks manifest.ChunkSet) {
	chunks = b.standing[id(from)][ref(i)]
	delete(b.standing[id(from)], ref(i))
	if !chunks.Empty() {
		b.Arrived(id(from), ref(i), chunks, 0, true)
		b.Act()
	}
	return chunks
}

func (b *bench) asked(of, i int) manifest.ChunkSet { return b.standing[id(of)][ref(i)] }

// recorder is a bench's Effects and Facts.
type recorder struct{ *bench }

func (r recorder) check(to wire.PeerID) {
	if !r.connected[to] {
		r.t.Fatalf("an effect on %v, which is not connected", to)
	}
}

func (r recorder) Send(to wire.PeerID, m wire.Message) {
	r.check(to)
	switch m := m.(type) {
	case *wire.Request:
		r.requests[to] = m
		for _, a := range m.Cancels {
			r.standing[to][a.Ref] = r.standing[to][a.Ref].Minus(a.Chunks)
		}
		for _, a := range m.Asks {
			r.standing[to][a.Ref] = r.standing[to][a.Ref].Union(a.Chunks)
		}
	case *wire.Refuse:
		r.refusals[to] = append(r.refusals[to], m)
	case *wire.Watch:
		r.watches = append(r.watches, to)
	}
}

func (r recorder) Upload(to wire.PeerID, a wire.Ask, _ int) {
	r.check(to)
	r.uploads = append(r.uploads, upload{to, a})
}

func (r recorder) HangUp(to wire.PeerID) {
	r.check(to)
	delete(r.connected, to)
}

func (r recorder) Lookup(refs []manifest.Ref, _ wire.Class) { r.lookups = append(r.lookups, refs...) }
func (r recorder) Dial(p wire.Peer, _ bool)                 { r.dials = append(r.dials, p.ID) }
func (r recorder) Forget(manifest.Ref)                      {}
func (r recorder) Discover(manifest.ModelID, int)           {}

func (r recorder) Self() wire.Peer           { return r.self }
func (r recorder) Has(ref manifest.Ref) bool { return r.has[ref] }
func (r recorder) IsSeed(p wire.PeerID) bool { return p == id(seedID) }
func (r recorder) Reaches(wire.Peer) bool    { return true }

func (r recorder) Slices(model manifest.ModelID) int {
	if model != benchModel {
		return 0
	}
	return benchSlices
}

func (r recorder) Slice(ref manifest.Ref) manifest.Slice {
	if ref.Model != benchModel || ref.Index >= benchSlices {
		r.t.Fatalf("asked about %v, which does not exist", ref)
	}
	return manifest.Slice{Bytes: 100 * benchChunks, ChunkBytes: 100}
}

// audit checks the scheduler's books against each other.
func (b *bench) audit() error {
	pipeline, asked := 0, map[*want]manifest.ChunkSet{}
	copies := make([]uint8, benchSlices)
	for _, n := range b.neighbours {
		own := 0
		for _, a := range n.asks {
			if !asked[a.want].Union(a.want.have).Intersect(a.chunks).Empty() || b.wants.byRef[a.want.ref] != a.want {
				return fmt.Errorf("chunks of %v are asked for twice, or needlessly", a.want.ref)
			}
			asked[a.want], own = asked[a.want].Union(a.chunks), own+a.chunks.Len()
		}
		if pipeline += own; own != n.pipeline || len(n.queue) > maxQueue {
			return fmt.Errorf("%v has %d chunks asked but %d booked, and %d queued", n.peer.ID, own, n.pipeline, len(n.queue))
		}
		for _, v := range n.views {
			for _, i := range v.holds.minus(nil) {
				copies[i]++
			}
		}
	}
	for _, w := range b.wants.order {
		if w.asked != asked[w] {
			return fmt.Errorf("%v is booked with the wrong asks", w.ref)
		}
	}
	if m := b.models[benchModel]; m != nil && !slices.Equal(m.copies, copies) {
		return fmt.Errorf("copies are booked as %v, but are %v", m.copies, copies)
	}
	if pipeline != b.down.pipeline || len(b.neighbours) != len(b.connected) || b.up.inFlight < 0 {
		return fmt.Errorf("%d chunks asked but %d booked; %d neighbours of %d; %g in flight",
			pipeline, b.down.pipeline, len(b.neighbours), len(b.connected), b.up.inFlight)
	}
	return nil
}
