package schedule

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// endDials notes new dials in dialled, and ends those that have rung for long enough.
func (b *bench) endDials(dialled map[wire.PeerID]time.Time, after time.Duration, end func(wire.PeerID)) {
	for _, p := range b.dials {
		dialled[p] = b.clock
	}
	b.dials = nil
	for p, at := range dialled {
		if b.clock.Sub(at) >= after {
			delete(dialled, p)
			end(p)
		}
	}
}

// answerLookups gives every lookup that is out the same sources.
func (b *bench) answerLookups(sources ...wire.Source) {
	for len(b.lookups) > 0 {
		r := b.lookups[0]
		b.lookups = b.lookups[1:]
		b.Found([]manifest.Ref{r}, [][]wire.Source{sources})
		b.Act()
	}
}

func holderOf(i int, uplink int64) wire.Source {
	s := holder(i)
	s.UpBytesPerS = 100 * uplink
	return s
}

func TestHoldersThatNeverAnswerADialDoNotHideOneThatWould(t *testing.T) {
	const dialTimeout, alive = 4 * time.Second, 99
	for _, c := range []struct {
		name  string
		class wire.Class
		dead  int
	}{
		{"a repair, two dead", wire.ClassRepair, 2},
		{"a repair, four dead", wire.ClassRepair, 4},
		{"a chat, four dead", wire.ClassDemand, 4},
		{"a chat, eight dead", wire.ClassDemand, 8},
	} {
		t.Run(c.name, func(t *testing.T) {
			b := newBench(t, wire.Donor)
			sources := []wire.Source{holderOf(alive, 10)}
			for i := 1; i <= c.dead; i++ {
				sources = append(sources, holderOf(i, 200))
			}
			b.Want(ref(0), c.class)
			start, dialled := b.clock, map[wire.PeerID]time.Time{}
			for b.clock.Sub(start) < 5*time.Minute && !slices.Contains(b.dials, id(alive)) {
				b.endDials(dialled, dialTimeout, b.DialFailed)
				b.wait(100 * time.Millisecond)
				b.answerLookups(sources...)
			}
			if took := b.clock.Sub(start); took > 2*stalledS*time.Second {
				t.Errorf("after %v the live holder has been dialled: %v", took, slices.Contains(b.dials, id(alive)))
			}
		})
	}
}

// The exchange cannot check chunks whose hashes never came, and reports them as not kept.
func TestAPeerThatWithholdsTheHashesDoesNotHideAnHonestHolder(t *testing.T) {
	b := newBench(t, wire.Chatter)
	b.connect(1)
	b.want(0, holderOf(1, 200))
	junk := 0
	for step := range int(time.Minute / trip) {
		b.wait(trip)
		if chunks := b.asked(1, 0); b.connected[id(1)] && !chunks.Empty() {
			delete(b.standing[id(1)], ref(0))
			b.Arrived(id(1), ref(0), chunks, 0, false)
			junk += chunks.Len()
		}
		if step > 10 {
			b.answerLookups(holderOf(1, 200), holder(2))
		}
	}
	if !slices.Contains(b.dials, id(2)) {
		t.Errorf("after a minute and %d unchecked chunks, the honest holder has not been dialled", junk)
	}
}

func TestUnservedAsksOfALowerClassDoNotKeepAnUrgentOneFromItsSource(t *testing.T) {
	for _, c := range []struct {
		name   string
		role   wire.Role
		source int
		urgent wire.Class
		fill   func(*bench)
	}{
		{"extra copies before a repair", wire.Donor, 1, wire.ClassRepair, func(b *bench) {
			for i := range 8 {
				b.Want(ref(i), wire.ClassExtra)
			}
		}},
		{"prefetching before a chat's miss", wire.Chatter, seedID, wire.ClassDemand, func(b *bench) {
			b.Prefetch(benchModel, []uint32{0, 1, 2, 3, 4, 5, 6, 7})
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			b := newBench(t, c.role)
			b.connect(c.source)
			busy := func(d time.Duration) { // the source is alive, and has better things to send
				for range d / trip {
					b.wait(trip)
					b.answerLookups(holder(c.source))
					b.say(c.source, &wire.Ping{Reply: true})
				}
			}
			c.fill(b)
			busy(time.Second)
			b.Want(ref(30), c.urgent)
			if busy(12 * time.Second); b.asked(c.source, 30).Empty() {
				t.Errorf("after 12 s it has not been asked for; %d chunks of lower classes have", b.down.pipeline)
			}
		})
	}
}

func TestWithoutTrackersADoubtedNeighbourIsBelievedInNeed(t *testing.T) {
	b := newBench(t, wire.Chatter)
	b.connect(1)
	b.want(5, holder(1))
	b.say(1, &wire.Refuse{Ref: ref(5), Chunks: whole}) // it has just evicted that one
	b.Unwant(ref(5), wire.ClassDemand)
	b.connect(1)
	b.Want(ref(0), wire.ClassDemand)
	for range time.Minute / time.Second {
		b.wait(time.Second)
		if refs := b.lookups; len(refs) > 0 {
			b.lookups = nil
			b.Found(refs, nil)
		}
		b.say(1, &wire.Have{Model: benchModel, Whole: []uint32{0}})
	}
	if b.asked(1, 0).Empty() {
		t.Error("after a minute, the only holder has not been asked")
	}
}

func TestOnlyAWantThatWaitsItsTurnSharesTheProgressAheadOfIt(t *testing.T) {
	for name, c := range map[string]struct {
		offered, delivered, busy bool // of the one neighbour
		behind, moves            bool
	}{
		"its source is busy with an earlier one":   {true, true, true, true, true},
		"it is ahead of the one that finishes":     {true, true, true, false, false},
		"nobody offers it":                         {false, true, true, true, false},
		"its source has never delivered":           {true, false, true, true, false},
		"its source has been asked, and is silent": {true, true, false, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			const earlier, before, tested, after = 0, 1, 2, 3
			b := newBench(t, wire.Chatter)
			b.connect(1)
			if c.delivered {
				b.byID[id(1)].received = 1
			}
			offers := map[int]bool{earlier: c.busy, tested: c.offered}
			for i := earlier; i <= after; i++ {
				if offers[i] {
					b.want(i, holder(1))
				} else {
					b.want(i)
				}
			}
			b.wait(5 * time.Second)
			if c.behind {
				b.Gained(ref(before))
			} else {
				b.Gained(ref(after))
			}
			if moved := b.clock.Sub(b.Progress(ref(tested))) < time.Second; moved != c.moves {
				t.Errorf("it has just moved: %v", moved)
			}
		})
	}
}

func TestHoldersThatAnswerAreNotAllDialledAtOnce(t *testing.T) {
	b := newBench(t, wire.Chatter)
	var sources []wire.Source
	for i := 1; i <= 16; i++ {
		sources = append(sources, holderOf(i, 200))
	}
	b.Want(ref(0), wire.ClassPrefetch)
	for start := b.clock; b.clock.Sub(start) < 2*stalledS*time.Second; {
		b.wait(100 * time.Millisecond)
		b.answerLookups(sources...)
		dials := b.dials
		if b.dials = nil; len(dials) > fewHolders {
			t.Fatalf("after %v, %d holders were dialled at once", b.clock.Sub(start), len(dials))
		}
		for _, p := range dials {
			b.connect(int(p[0]))
		}
	}
}

func TestHoldersThatAnswerSlowlyAndLieDoNotHideAnHonestOne(t *testing.T) {
	const handshake, honest = 3 * time.Second, 99
	b := newBench(t, wire.Donor)
	sources := []wire.Source{holderOf(honest, 10)}
	for i := 1; i <= 8; i++ {
		sources = append(sources, holderOf(i, 200))
	}
	b.Want(ref(0), wire.ClassRepair)
	dialled := map[wire.PeerID]time.Time{}
	for start := b.clock; !slices.Contains(b.dials, id(honest)); {
		if b.clock.Sub(start) > 2*stalledS*time.Second {
			t.Fatal("the honest holder has not been dialled")
		}
		b.endDials(dialled, handshake, func(p wire.PeerID) {
			b.connect(int(p[0]))
			b.Cheated(p)
		})
		b.wait(100 * time.Millisecond)
		b.answerLookups(sources...)
	}
}
