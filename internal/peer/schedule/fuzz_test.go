package schedule

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// FuzzScheduler has peers say anything that decodes, in any order, and checks
// that the scheduler's books still balance and that it sends only what it has.
func FuzzScheduler(f *testing.F) {
	for seed := range uint64(12) {
		f.Add(seed, uint8(seed))
	}
	f.Fuzz(func(t *testing.T, seed uint64, role uint8) {
		b := newBench(t, wire.Role(role%3))
		m := mischief{b, rand.New(rand.NewPCG(seed, 0))}
		for i := range benchSlices / 2 {
			b.has[ref(i)] = true
		}
		for range 1000 {
			m.step()
			b.wait(time.Duration(m.rng.IntN(3)*m.rng.IntN(60)) * time.Millisecond)
			if err := b.audit(); err != nil {
				t.Fatal(err)
			}
		}
		for _, u := range b.uploads {
			if u.Chunks.Empty() || !u.Chunks.Minus(whole).Empty() || u.Ref.Index >= benchSlices {
				t.Fatalf("uploaded %+v", u)
			}
		}
	})
}

type mischief struct {
	*bench
	rng *rand.Rand
}

func (m mischief) peer() int { return []int{1, 2, 3, 4, 5, seedID}[m.rng.IntN(6)] }

func (m mischief) amount() int64 { return []int64{0, 1, 1e4, math.MaxInt64}[m.rng.IntN(4)] }

func (m mischief) ref() manifest.Ref {
	if m.rng.IntN(20) == 0 {
		return manifest.Ref{Model: manifest.ModelID(benchModel + m.rng.IntN(2)), Index: m.rng.Uint32()}
	}
	return ref(m.rng.IntN(benchSlices))
}

func (m mischief) chunks() manifest.ChunkSet {
	return manifest.ChunkRange(m.rng.IntN(benchChunks), m.rng.IntN(2*benchChunks))
}

func (m mischief) ask() wire.Ask {
	return wire.Ask{Ref: m.ref(), Chunks: m.chunks(), Class: wire.Class(m.rng.IntN(4)), Hashes: true, Common: m.rng.IntN(4) == 0}
}

func (m mischief) message() wire.Message {
	r := m.ref()
	return []wire.Message{
		&wire.Greeting{Self: holder(m.peer()).Peer, UpBytesPerS: m.amount()},
		&wire.Ping{Reply: m.rng.IntN(2) == 0},
		&wire.Follow{Model: r.Model, Stop: m.rng.IntN(4) == 0},
		&wire.Watch{Refs: []manifest.Ref{r}},
		&wire.Have{Model: r.Model, Whole: []uint32{r.Index}, Parts: []wire.Part{{Index: m.ref().Index, Chunks: m.chunks()}}},
		&wire.Refuse{Ref: r, Chunks: m.chunks(), Busy: m.rng.IntN(2) == 0, Others: []wire.Peer{holder(m.peer()).Peer}},
		&wire.Request{
			Received: uint64(m.amount()), UrgencyMs: int(m.amount()), UpBytesPerS: m.amount(), Batch: m.rng.IntN(4),
			DownBytesPerS: m.amount(), Cancels: []wire.Ask{m.ask()}, Asks: []wire.Ask{m.ask(), m.ask()},
		},
		&wire.Lead{Model: r.Model},
	}[m.rng.IntN(8)]
}

func (m mischief) step() {
	peer, r := m.peer(), ref(m.rng.IntN(benchSlices))
	switch m.rng.IntN(24) {
	case 0, 1, 2:
		if !m.connected[id(peer)] {
			m.connect(peer)
		}
	case 3:
		delete(m.connected, id(peer))
		m.Disconnected(id(peer))
		m.DialFailed(id(m.peer()))
	case 4:
		m.Want(r, wire.Class(m.rng.IntN(4)))
	case 5:
		m.Unwant(r, wire.Class(m.rng.IntN(4)))
	case 6:
		m.Prefetch(benchModel, []uint32{m.ref().Index, m.ref().Index, m.ref().Index})
	case 7, 8:
		source := holder(peer)
		source.Whole, source.UpBytesPerS = m.rng.IntN(2) == 0, m.amount()
		m.Found([]manifest.Ref{r}, [][]wire.Source{{source}}[:m.rng.IntN(2)])
	case 9:
		if m.has[r] = !m.has[r]; m.has[r] {
			m.Gained(r)
		} else {
			m.Lost(r, m.chunks())
		}
	case 10, 11, 12, 13:
		m.deliver(peer, int(r.Index))
	case 14:
		m.Arrived(id(peer), r, manifest.ChunkRange(m.rng.IntN(benchChunks), 1), int(m.amount()), m.rng.IntN(2) == 0)
	case 15:
		m.Rush(benchModel, []uint32{m.ref().Index, m.ref().Index}[:m.rng.IntN(3)])
	default:
		m.Receive(id(peer), m.message())
	}
}
