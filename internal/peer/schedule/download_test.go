package schedule

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const trip = 60 * time.Millisecond

func TestOneSliceComesFromSeveralPeersOnce(t *testing.T) {
	b := newBench(t, wire.Chatter)
	b.want(0, holder(1), holder(2), holder(3))
	if len(b.dials) != 3 {
		t.Fatalf("dialled %v, want all three holders", b.dials)
	}
	b.connect(1, 2, 3)

	var got manifest.ChunkSet
	senders := map[int]bool{}
	for range benchChunks {
		b.wait(trip)
		for peer := 1; peer <= 3; peer++ {
			chunks := b.deliver(peer, 0)
			if !chunks.Intersect(got).Empty() {
				t.Fatal("a chunk was asked for twice")
			}
			got, senders[peer] = got.Union(chunks), senders[peer] || !chunks.Empty()
		}
	}
	if got != whole || !senders[1] || !senders[2] || !senders[3] {
		t.Errorf("got %d chunks from %v", got.Len(), senders)
	}
}

func TestChunksAreTakenBackFromASilentPeer(t *testing.T) {
	b := newBench(t, wire.Chatter)
	b.connect(1, 2)
	b.want(0, holder(1), holder(2))
	if b.asked(2, 0).Empty() {
		t.Fatal("peer 2 was asked for nothing")
	}
	var got manifest.ChunkSet
	for range time.Second / trip {
		b.wait(trip)
		got = got.Union(b.deliver(1, 0))
	}
	if got != whole || !b.asked(2, 0).Empty() {
		t.Errorf("after a second, got %d chunks, and peer 2 still owes %d", got.Len(), b.asked(2, 0).Len())
	}
}

func TestChunksOfADepartedPeerAreAskedAgain(t *testing.T) {
	b := newBench(t, wire.Chatter)
	b.connect(1, 2)
	b.want(0, holder(1), holder(2))
	delete(b.connected, id(2))
	b.Disconnected(id(2))
	var got manifest.ChunkSet
	for range benchChunks {
		b.wait(trip)
		got = got.Union(b.deliver(1, 0))
	}
	if got != whole {
		t.Errorf("got %d chunks", got.Len())
	}
}

func TestALiarIsTheLastResort(t *testing.T) {
	b := newBench(t, wire.Chatter)
	b.connect(1)
	b.Cheated(id(1))
	if b.connected[id(1)] {
		t.Error("the liar is still connected")
	}
	if b.want(0, holder(1)); len(b.dials) > 0 {
		t.Error("the liar was dialled at once")
	}
	if b.wait(2 * stalledS * time.Second); !slices.Contains(b.dials, id(1)) {
		t.Error("the only holder was never tried")
	}
}

func TestALiarThatComesBackIsServedButNotAsked(t *testing.T) {
	b := newBench(t, wire.Chatter)
	b.has[ref(9)] = true
	b.connect(1)
	b.Cheated(id(1))
	b.connect(1)
	b.want(0, holder(1))
	b.say(1, &wire.Have{Model: benchModel, Whole: []uint32{0}})
	if b.wait(time.Second); !b.asked(1, 0).Empty() {
		t.Error("the liar was asked for chunks")
	}
	if b.say(1, request(9, wire.ClassDemand, 0)); len(b.uploads) == 0 {
		t.Error("the liar's own chat was not served")
	}
}

func TestAPeerThatOnlyRefusesIsDropped(t *testing.T) {
	b := newBench(t, wire.Chatter)
	b.connect(1)
	b.want(0, holder(1))
	for i := 0; i < 200 && b.connected[id(1)]; i++ {
		b.say(1, &wire.Refuse{Ref: ref(0), Chunks: whole, Busy: true})
		b.wait(trip)
	}
	if b.connected[id(1)] {
		t.Error("it is still a neighbour")
	}
}

func TestTheSeedIsSparedWhileOthersWillDo(t *testing.T) {
	b := newBench(t, wire.Chatter)
	b.connect(seedID)
	sources := []wire.Source{holder(seedID)}
	for peer := 1; peer <= enoughHolders; peer++ {
		b.connect(peer)
		sources = append(sources, holder(peer))
	}
	if b.want(0, sources...); !b.asked(seedID, 0).Empty() {
		t.Error("the seed was asked for a common slice")
	}
	// They all turn out to have lied.
	if b.wait(2 * stalledS * time.Second); b.asked(seedID, 0).Empty() {
		t.Error("the seed was not asked when nobody else delivered")
	}
}

func TestOnlyTheSeedCanBuyTimeByBeingBusy(t *testing.T) {
	for peer, buys := range map[int]bool{1: false, seedID: true} {
		b := newBench(t, wire.Chatter)
		b.connect(peer)
		b.want(0, holder(peer))
		before := b.Progress(ref(0))
		b.wait(time.Second)
		b.say(peer, &wire.Refuse{Ref: ref(0), Chunks: whole, Busy: true})
		if got := b.Progress(ref(0)).After(before); got != buys {
			t.Errorf("peer %d's refusal counted as progress: %v", peer, got)
		}
	}
}

func TestWithoutTrackersTheNeighboursAreAsked(t *testing.T) {
	b := newBench(t, wire.Chatter)
	b.connect(1)
	b.Want(ref(3), wire.ClassDemand)
	b.Act()
	b.Found(b.lookups, nil)
	if !slices.Contains(b.watches, id(1)) {
		t.Fatal("the neighbour was not asked what it has")
	}
	if b.say(1, &wire.Have{Model: benchModel, Whole: []uint32{3}}); b.asked(1, 3).Empty() {
		t.Error("its answer was not used")
	}
}

func TestUnwantedChunksAreCancelled(t *testing.T) {
	b := newBench(t, wire.Chatter)
	b.connect(1)
	b.want(0, holder(1))
	b.Want(ref(0), wire.ClassDemand) // a second chat
	b.Unwant(ref(0), wire.ClassDemand)
	if b.Act(); b.asked(1, 0).Empty() {
		t.Error("one chat's leaving ended the other's fetch")
	}
	b.Unwant(ref(0), wire.ClassDemand)
	if b.Act(); !b.asked(1, 0).Empty() {
		t.Error("asks outlived both chats")
	}
}

func TestNeighboursAreBoundedAndTheDeadDropped(t *testing.T) {
	b := newBench(t, wire.Chatter)
	for peer := range 2 * volunteerNeighbours {
		b.connect(peer)
		b.wait(trip)
	}
	if len(b.connected) != volunteerNeighbours {
		t.Errorf("%d neighbours, want %d", len(b.connected), volunteerNeighbours)
	}
	if b.wait(time.Minute); len(b.connected) > 0 {
		t.Errorf("%d neighbours that never answered are still here", len(b.connected))
	}
}

func TestLikely(t *testing.T) {
	sure := func(from, to uint32) (demand []wire.Demand) {
		for i := from; i < to; i++ {
			demand = append(demand, wire.Demand{Index: i, Asked: 100, Of: 100})
		}
		return demand
	}
	for _, c := range []struct {
		name   string
		demand []wire.Demand
		want   int
	}{
		{"nothing known", nil, 0},
		{"one pioneer is believed", []wire.Demand{{Asked: 1, Of: 1}}, 1},
		{"a toss-up alone is not worth it", []wire.Demand{{Asked: 55, Of: 100}}, 0},
		{"but fits the waste allowed by sure ones", append(sure(1, 40), wire.Demand{Asked: 55, Of: 100}), 40},
		{"a long shot never does", append(sure(1, 400), wire.Demand{Asked: 30, Of: 100}), 399},
	} {
		if got := Likely(c.demand); len(got) != c.want {
			t.Errorf("%s: got %d slices, want %d", c.name, len(got), c.want)
		}
	}
}

func TestGaugeIsNotFooledByChunksThatFinishTogether(t *testing.T) {
	// Fifty chunks share a link of fifty a second, and all arrive at its end.
	var g gauge
	for second := instant(1); second < 20; second++ {
		for range 50 {
			g.add(second+1, second, 1)
		}
	}
	if g.peak < 49 || g.peak > 50 {
		t.Errorf("capacity %.1f, want 50", g.peak)
	}
}

// Sources that are delivering renew their asks first, and so can keep the downlink's room for ever.
func TestAnAwaitedSliceWithManyIdleHoldersIsNotStarvedByPrefetching(t *testing.T) {
	busy := []int{50, 51, 52, 53, 54, 55}
	b := newBench(t, wire.Chatter)
	b.DownCapBytesPerS = 1000
	var likely []uint32
	for i := 1; i < benchSlices; i++ {
		likely = append(likely, uint32(i))
	}
	b.connect(busy...)
	b.Prefetch(benchModel, likely)
	for _, peer := range busy {
		b.say(peer, &wire.Have{Model: benchModel, Whole: likely})
	}
	for i := 1; i <= enoughHolders; i++ {
		b.connect(i)
		b.say(i, &wire.Have{Model: benchModel, Whole: []uint32{0}})
	}
	b.want(0)
	for range 20 {
		for _, i := range likely {
			for _, peer := range busy {
				b.deliver(peer, int(i))
			}
		}
		if !b.wants.byRef[ref(0)].asked.Empty() {
			return
		}
		b.wait(100 * time.Millisecond)
	}
	t.Error("in two seconds nobody was asked for it")
}

// A seed serves common slices last, which must not keep a chat behind boasters for long.
func TestStrangersWhoSayThatTheyHaveASliceAreBelievedForAMoment(t *testing.T) {
	b := newBench(t, wire.Chatter)
	b.want(0, holder(1), holder(2), holder(3), holder(4))
	w := b.wants.byRef[ref(0)]
	if !b.common(w) {
		t.Error("the seed would be told that a slice with four holders is rare")
	}
	if b.wait(2 * unbelievedS * time.Second); b.common(w) {
		t.Error("they have sent nothing, and are still believed")
	}
}

func TestOnlyALateChatInBulkAsksFurtherAhead(t *testing.T) {
	room := func(bulk bool, latenessS float64) int {
		var d downlink
		d.setAhead(bulk, latenessS)
		return d.room()
	}
	if onTime, late, later := room(true, 0), room(true, fullyLateS), room(true, 10*fullyLateS); late <= onTime || later != late {
		t.Errorf("room for %d chunks on time, %d when late and %d when later still", onTime, late, later)
	}
	if onTime, late := room(false, 0), room(false, fullyLateS); late != onTime {
		t.Errorf("for a lone miss, room for %d chunks on time and %d when late", onTime, late)
	}
}

// Chunks that share a downlink finish together. With their round trips timed under load, they seemed to have begun together too, just before.
func TestARoundTripTimedUnderLoadDoesNotInflateTheDownlink(t *testing.T) {
	const sources, takesS = 8, 2
	b := newBench(t, wire.Chatter)
	b.connect(99)
	b.wait(40 * time.Millisecond)
	b.say(99, &wire.Ping{Reply: true})
	for peer := 1; peer <= sources; peer++ {
		b.connect(peer)
	}
	b.wait(takesS * time.Second)
	for peer := 1; peer <= sources; peer++ {
		b.say(peer, &wire.Ping{Reply: true})
		b.want(peer, holder(peer))
	}
	b.wait(takesS * time.Second)
	chunks := 0
	for peer := 1; peer <= sources; peer++ {
		chunks += b.deliver(peer, peer).Len()
	}
	if rate := float64(chunks) / takesS; chunks == 0 || b.down.peak > 1.1*rate {
		t.Errorf("it believes in %.0f chunks a second, having had %.0f", b.down.peak, rate)
	}
}

func TestAnExtraCopyWaitsLongForItsHolderBeforeItAsksTheSeed(t *testing.T) {
	b := newBench(t, wire.Donor)
	b.connect(seedID, 1)
	b.Want(ref(0), wire.ClassExtra)
	b.Act()
	b.Found([]manifest.Ref{ref(0)}, [][]wire.Source{{holder(1), holder(seedID)}})
	if b.wait(4 * stalledS * time.Second); !b.asked(seedID, 0).Empty() {
		t.Error("the seed was asked, though the holder may only be busy with chats")
	}
	b.say(seedID, &wire.Ping{Reply: true})
	if b.wait(extraStalledS*time.Second - 3*stalledS*time.Second); b.asked(seedID, 0).Empty() {
		t.Error("the seed was never asked")
	}
}
