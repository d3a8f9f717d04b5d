package schedule

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// lone is a donor with one model, of which it has the even slices, and one neighbour.
type lone struct {
	*Scheduler
	clock    time.Time
	governed LinkRates
	uploaded uint64
	hungUp   bool
	dialled  []wire.PeerID
	lookedUp []manifest.Ref
	sent     []wire.Message
}

const loneChunks, loneChunkBytes = 40, 100

var other = wire.PeerID{1}

func newLone() *lone {
	l := &lone{clock: time.Unix(1e9, 0)}
	l.Scheduler = New(Config{Effects: loneWorld{l}, Facts: loneWorld{l}, Rand: rand.New(rand.NewPCG(1, 2)), Tuning: DefaultTuning()}, l.clock)
	l.Connected(other, netip.MustParsePrefix("192.0.2.0/24"))
	return l
}

func (l *lone) pass(d time.Duration) {
	l.Act()
	l.clock = l.clock.Add(d)
	l.At(l.clock)
}

type loneWorld struct{ *lone }

func (w loneWorld) Upload(_ wire.PeerID, a wire.Ask, _ int) { w.uploaded += uint64(a.Chunks.Len()) }
func (w loneWorld) Send(_ wire.PeerID, m wire.Message)      { w.sent = append(w.sent, m) }
func (w loneWorld) Rates() LinkRates                        { return w.governed }
func (w loneWorld) Dial(p wire.Peer, _ bool)                { w.dialled = append(w.dialled, p.ID) }
func (w loneWorld) Lookup(refs []manifest.Ref, _ wire.Class) {
	w.lookedUp = append(w.lookedUp, refs...)
}
func (w loneWorld) HangUp(wire.PeerID) { w.hungUp = true }

func (loneWorld) Forget(manifest.Ref)              {}
func (loneWorld) Discover(manifest.ModelID, int)   {}
func (loneWorld) Self() wire.Peer                  { return wire.Peer{Role: wire.Donor} }
func (loneWorld) Slices(manifest.ModelID) int      { return 64 }
func (loneWorld) Has(ref manifest.Ref) bool        { return ref.Index%2 == 0 }
func (loneWorld) Layer(ref manifest.Ref) int       { return int(ref.Index / 8) }
func (loneWorld) Fits(int64) bool                  { return true }
func (loneWorld) IsReplaced(manifest.ModelID) bool { return false }
func (loneWorld) IsSeed(wire.PeerID) bool          { return false }
func (loneWorld) Reaches(wire.Peer) bool           { return true }

func (loneWorld) NetworkOf(p wire.Peer) netip.Prefix {
	if len(p.Addrs) == 0 {
		return netip.Prefix{}
	}
	return netip.PrefixFrom(netip.MustParseAddrPort(p.Addrs[0]).Addr(), 24).Masked()
}

func (loneWorld) Slice(manifest.Ref) manifest.Slice {
	return manifest.Slice{Bytes: loneChunks * loneChunkBytes, ChunkBytes: loneChunkBytes}
}

// last returns the last message of a kind that was sent, or nil.
func last[M wire.Message](l *lone) (m M) {
	for _, sent := range l.sent {
		if sent, ok := sent.(M); ok {
			m = sent
		}
	}
	return m
}

func TestNeighboursHearOfASliceThatIsGivenUp(t *testing.T) {
	l := newLone()
	ref := manifest.Ref{Index: 1}
	first := manifest.ChunkRange(0, 1)
	l.Receive(other, &wire.Follow{})
	l.Want(ref, wire.ClassDemand)
	l.pass(time.Second)
	l.Opened(ref, first)
	l.pass(time.Second)
	if got, want := last[*wire.Have](l).Parts, []wire.Part{{Index: 1, Chunks: first}}; !slices.Equal(got, want) {
		t.Fatalf("with one chunk, it tells of %v", got)
	}
	l.Unwant(ref, wire.ClassDemand)
	l.pass(time.Second)
	if got, want := last[*wire.Have](l).Parts, []wire.Part{{Index: 1}}; !slices.Equal(got, want) {
		t.Errorf("having given it up, it tells of %v", got)
	}
}

func TestASliceThatANeighbourGaveUpIsNotAskedOfIt(t *testing.T) {
	l := newLone()
	l.Receive(other, &wire.Have{Parts: []wire.Part{{Index: 1, Chunks: manifest.ChunkRange(0, loneChunks)}}})
	l.Receive(other, &wire.Have{Parts: []wire.Part{{Index: 1}}})
	if parts := l.byID[other].views[0].parts; len(parts) > 0 {
		t.Errorf("it still remembers %v", parts)
	}
}

func TestAChatterWithIdleUplinkGoesBeforeThoseWhoWaitOnIt(t *testing.T) {
	const theirsMs = 40_000
	for uplink, first := range map[float64]bool{20 * loneChunkBytes: false, 400 * loneChunkBytes: true} {
		l := newLone()
		l.governed = LinkRates{UpAllowedBytesPerS: uplink, UpCapacityBytesPerS: uplink}
		l.BeginTurn()
		for i := range byte(8) {
			l.Connected(wire.PeerID{2, i}, netip.MustParsePrefix("192.0.2.0/24"))
			l.Receive(wire.PeerID{2, i}, &wire.Wish{Likely: []uint32{1}, UrgencyMs: theirsMs})
		}
		l.pass(time.Second)
		l.Want(manifest.Ref{Index: 1}, wire.ClassDemand)
		l.Receive(other, &wire.Have{Whole: []uint32{1}})
		l.pass(time.Second)
		if claimedMs := last[*wire.Request](l).UrgencyMs; (claimedMs > theirsMs) != first {
			t.Errorf("with an uplink of %v bytes a second, it claims %d ms", uplink, claimedMs)
		}
	}
}

func TestChunksWithoutHashesTellAgainstTheirSourceUnlessTheDiskIsFull(t *testing.T) {
	for _, full := range []bool{false, true} {
		l := newLone()
		ref := manifest.Ref{Index: 1}
		l.Receive(other, &wire.Have{Whole: []uint32{ref.Index}})
		if full {
			l.NoRoom(ref)
		}
		l.Want(ref, wire.ClassDemand)
		l.pass(time.Millisecond)
		l.Arrived(other, ref, last[*wire.Request](l).Asks[0].Chunks, 0, false)
		if rested := l.byID[other].penalties > 0; rested == full {
			t.Errorf("the disk is full: %v; the source is rested: %v", full, rested)
		}
	}
}

func TestChunksThatAnswerNoAskEndTheConnection(t *testing.T) {
	wanted := manifest.Ref{Index: 1}
	unasked := manifest.Ref{Index: 3}
	for name, cancelled := range map[string]bool{"of another slice": false, "of a cancelled ask": true} {
		t.Run(name, func(t *testing.T) {
			l := newLone()
			l.Want(wanted, wire.ClassDemand)
			l.Receive(other, &wire.Have{Whole: []uint32{wanted.Index}})
			l.pass(time.Millisecond)
			sent := unasked
			if cancelled {
				l.Unwant(wanted, wire.ClassDemand)
				sent = wanted
			}
			l.Arrived(other, sent, manifest.ChunkRange(0, 1), 0, false)
			if l.hungUp == cancelled {
				t.Errorf("hung up: %v", l.hungUp)
			}
		})
	}
}

func TestSpeedShownOnlyInCopyingIsNotPromisedToChats(t *testing.T) {
	l := newLone()
	ask := func(class wire.Class) {
		l.Receive(other, &wire.Request{Received: l.uploaded, Batch: maxBatchChunks, Asks: []wire.Ask{{Chunks: manifest.ChunkRange(0, loneChunks), Class: class}}})
		l.pass(time.Millisecond)
		l.Written(other)
	}
	for range 3000 {
		ask(wire.ClassExtra)
	}
	const most = 100 * loneChunkBytes
	if measured := l.Stats().UpBytesPerS; measured < 10*most {
		t.Fatalf("copying ran at only %d bytes a second", measured)
	}
	if promised, _ := l.Load(); promised > most {
		t.Errorf("after copying, it promises %d bytes a second", promised)
	}
	ask(wire.ClassDemand)
	if promised, _ := l.Load(); promised > most {
		t.Errorf("when a chat first asks, it promises %d bytes a second", promised)
	}
}

func TestAChatAtALayerThatNoOtherHasReachedGoesFirst(t *testing.T) {
	const firstOfLayer0, firstOfLayer1 = 1, 9
	for index, leads := range map[uint32]bool{firstOfLayer0: false, firstOfLayer1: true} {
		l := newLone()
		l.Counted(0, []wire.Demand{{Index: 2, Asked: 1, Of: 100}})
		l.BeginTurn()
		l.Receive(other, &wire.Have{Whole: []uint32{index}})
		l.Want(manifest.Ref{Index: index}, wire.ClassDemand)
		l.pass(time.Millisecond)
		claimedS := float64(last[*wire.Request](l).UrgencyMs) / 1000
		if (claimedS >= l.LeaderS) != leads {
			t.Errorf("waiting for slice %d, it claims to be %v s late", index, claimedS)
		}
	}
}

func TestAChatIsNotExcusedByADownlinkThatItsSourcesNeverFilled(t *testing.T) {
	const chunksPerS = 10
	for capacity, late := range map[float64]bool{0: true, chunksPerS * loneChunkBytes: false} {
		l := newLone()
		ref := manifest.Ref{Index: 1}
		l.governed = LinkRates{DownCapacityBytesPerS: capacity}
		l.BeginTurn()
		l.Receive(other, &wire.Have{Whole: []uint32{ref.Index}})
		l.Want(ref, wire.ClassDemand)
		l.Opened(ref, manifest.ChunkSet{})
		for range loneChunks - 1 {
			l.pass(time.Second / chunksPerS)
			l.Arrived(other, ref, takeChunks(l.byID[other].asks[0].chunks, 0, 1), 0, true)
		}
		if lateS := l.download.turn.lateS(); (lateS > 1) != late {
			t.Errorf("with a known capacity of %v, it is %v s late", capacity, lateS)
		}
	}
}

// runLate lets some time pass, in which every wake-up of the scheduler comes late by the given lag.
func (l *lone) runLate(d, late time.Duration) {
	for end := l.clock.Add(d); l.clock.Before(end); {
		l.clock = l.Act().Add(late)
		l.At(l.clock)
	}
	l.Act()
}

// newAwaiting returns a node whose chat awaits the last chunks of a slice from its one neighbour.
func newAwaiting(late time.Duration) (*lone, manifest.Ref) {
	l := newLone()
	ref := manifest.Ref{Index: 1}
	l.Want(ref, wire.ClassDemand)
	l.Opened(ref, manifest.ChunkRange(2, loneChunks-2))
	l.runLate(time.Second, late)
	l.Receive(other, &wire.Have{Whole: []uint32{ref.Index}})
	l.runLate(time.Millisecond, late)
	return l, ref
}

func TestAReceiptGoesAloneOnlyWhileAsksStand(t *testing.T) {
	for arrived, want := range map[int]uint64{1: 1, 2: 0} {
		l, ref := newAwaiting(0)
		l.Arrived(other, ref, manifest.ChunkRange(0, arrived), 0, true)
		l.runLate(time.Second, 0)
		if got := last[*wire.Request](l).Received; got != want {
			t.Errorf("after %d of the 2 chunks asked for, %d were acknowledged; want %d", arrived, got, want)
		}
	}
}

func TestLateChunksAreMovedAndEitherSourceMayAnswer(t *testing.T) {
	l := newLone()
	ref := manifest.Ref{Index: 1}
	idle := wire.PeerID{2}
	l.governed = LinkRates{DownCapacityBytesPerS: 1000 * loneChunkBytes}
	l.Connected(idle, netip.MustParsePrefix("198.51.100.0/24"))
	l.Receive(other, &wire.Have{Whole: []uint32{ref.Index}, UpBytesPerS: 20 * loneChunkBytes})
	l.Want(ref, wire.ClassDemand)
	l.Opened(ref, manifest.ChunkRange(0, loneChunks-3))
	l.pass(10 * time.Millisecond)
	l.Receive(idle, &wire.Have{Whole: []uint32{ref.Index}, UpBytesPerS: 200 * loneChunkBytes})
	for range 5 { // The first source's batch becomes overdue.
		l.pass(61 * time.Millisecond)
	}

	if len(l.byID[idle].asks) == 0 {
		t.Fatal("no chunk was moved to the idle source")
	}
	moved := l.byID[idle].asks[0].chunks
	l.Arrived(other, ref, moved, 0, true)
	for _, a := range l.byID[idle].asks {
		if still := a.chunks.Intersect(moved); !still.Empty() {
			t.Errorf("the second source is still asked for %v", still)
		}
	}
	l.Arrived(idle, ref, moved, 0, true)
	if l.hungUp {
		t.Error("a source was dropped for an answer that was already on its way")
	}
}

func TestTheFillLeavesASourceWhereAsksWaitBehindOthers(t *testing.T) {
	for held, wantFill := range map[time.Duration]bool{0: true, time.Second: false} {
		l, ref := newAwaiting(0)
		l.runLate(time.Second, 0)
		l.Arrived(other, ref, manifest.ChunkRange(0, 2), int(held.Milliseconds()), true)
		l.Gained(ref)

		const rest = 3
		l.Receive(other, &wire.Have{Whole: []uint32{rest}})
		l.Fill(ref.Model, []uint32{rest})
		l.runLate(time.Second, 0)
		if fills, _ := l.Wanted(manifest.Ref{Index: rest}); fills != wantFill {
			t.Errorf("after the source had kept an ask waiting for %v, the fill used it: %v; want %v", held, fills, wantFill)
		}
	}
}

func TestStarvationWinsOneChunkAndNotTheWholeAsk(t *testing.T) {
	l := newLone()
	starved := wire.PeerID{2}
	l.governed = LinkRates{UpAllowedBytesPerS: 10 * loneChunkBytes, UpCapacityBytesPerS: 10 * loneChunkBytes}
	l.Connected(starved, netip.MustParsePrefix("198.51.100.0/24"))
	asks := []wire.Ask{{Chunks: manifest.ChunkRange(0, loneChunks)}}
	l.Receive(other, &wire.Request{Asks: asks, UrgencyMs: 20_000})
	l.Receive(starved, &wire.Request{Asks: asks, UrgencyMs: 40_000, StarvationMs: 35_000})
	for range 5 {
		l.pass(time.Millisecond)
		l.Written(other)
		l.Written(starved)
	}
	if l.byID[starved].sent != 1 || l.byID[other].sent != 4 {
		t.Errorf("the starved chat was sent %d chunks, and the later one %d; want 1 and 4", l.byID[starved].sent, l.byID[other].sent)
	}
}

func TestAStarvedChatSaysHowMuchOfItsUrgencyThatIs(t *testing.T) {
	l := newLone()
	ref := manifest.Ref{Index: 1}
	l.BeginTurn()
	l.Want(ref, wire.ClassDemand)
	l.pass((starvedS + 5) * time.Second)
	l.Receive(other, &wire.Have{Whole: []uint32{ref.Index}})
	l.pass(time.Millisecond)
	if r := last[*wire.Request](l); r.StarvationMs == 0 || r.UrgencyMs <= r.StarvationMs || r.Batch != 1 {
		t.Errorf("it sends %+v", r)
	}
}
