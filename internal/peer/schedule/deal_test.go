package schedule

import (
	"net/netip"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const replyChunksPerS = 400

// newReplyingAmong returns a node in a reply, with idle sources 40 ms away. Each has every missing slice, and a share of the downlink's rate.
func newReplyingAmong(shares ...float64) (l *lone, sources []*neighbour) {
	l = newLone()
	l.governed = LinkRates{DownCapacityBytesPerS: replyChunksPerS * loneChunkBytes}
	l.chunkBytes = loneChunkBytes
	l.pass(time.Millisecond)
	l.BeginTurn()
	l.Prompt(0, 10)
	l.Token(0)
	have := wire.Have{}
	for index := uint32(1); index < 64; index += 2 {
		have.Whole = append(have.Whole, index)
	}
	for i, share := range shares {
		id := wire.PeerID{2 + byte(i)}
		l.Connected(id, netip.PrefixFrom(netip.AddrFrom4([4]byte{198, 51, byte(i), 0}), 24))
		have.UpBytesPerS = int64(share * replyChunksPerS * loneChunkBytes)
		l.Receive(id, &have)
		l.byID[id].rttS = 0.04
		sources = append(sources, l.byID[id])
	}
	l.download.link.rttS = 0.04
	return l, sources
}

func TestAStopIsDealtSoThatItsSourcesEndTogether(t *testing.T) {
	for _, drafted := range []bool{false, true} {
		l, sources := newReplyingAmong(0.6, 0.6, 0.6, 0.6, 0.02)
		if drafted {
			l.Drafted(0, []uint32{1}, nil)
			l.pass(time.Second / 20)
		}
		l.Want(manifest.Ref{Index: 1}, wire.ClassDemand)
		l.Act()
		for i, want := range []uint64{10, 10, 10, 10, 0} {
			if n := sources[i]; n.askedChunks != want || n.cancelledChunks > 0 {
				t.Errorf("drafted %v: source %d was asked for %d chunks and lost %d, want %d", drafted, i, n.askedChunks, n.cancelledChunks, want)
			}
		}
	}
}

func TestAReplysGuessesAreSpreadOverItsSourcesAndFillOnlyItsGaps(t *testing.T) {
	l, sources := newReplyingAmong(0.6, 0.6, 0.6)
	l.Prefetch(0, []wire.Demand{{Index: 1, Asked: 24, Of: 24}, {Index: 3, Asked: 24, Of: 24}, {Index: 5, Asked: 24, Of: 24}})
	l.TurnPrice = 0.01
	l.pass(time.Second / 10)
	l.Act()
	var all, most uint64
	for _, n := range sources {
		all += n.askedChunks
		most = max(most, n.askedChunks)
	}
	if askedS := float64(all) / replyChunksPerS; askedS < 0.08 || askedS > 0.11 || 2*most > all {
		t.Errorf("%.3f s of the downlink are asked for, and %d of those %d chunks at one source", askedS, most, all)
	}
}

func TestAReplyAsksForShorterBatchesThanAPrompt(t *testing.T) {
	l, sources := newReplyingAmong(1)
	inReply := l.download.batch(sources[0])
	l.EndTurn()
	if afterwards := l.download.batch(sources[0]); inReply != 4 || afterwards != maxBatchChunks {
		t.Errorf("a batch has %d chunks in a reply, and %d after it", inReply, afterwards)
	}
}

func TestAGuessIsWorthTheStopThatItSavesALongerReply(t *testing.T) {
	soon := chances{inTurn: 0.6, inReply: 0.6, ever: 0.6}
	later := chances{inTurn: 0.1, inReply: 0.1, ever: 0.6}
	for _, replying := range []bool{false, true} {
		for _, alone := range []bool{false, true} {
			g := guesses{forecast: &forecast{replying: replying}, stopWorth: 1, alone: alone}
			if got, most := g.worth(later), g.worth(soon); (got > 0.99*most) != (replying && alone) {
				t.Errorf("replying %v, alone %v: a slice that a typical reply is unlikely to reach is worth %v, and a likelier one %v", replying, alone, got, most)
			}
		}
	}
}

func TestAReplyIsAloneUntilANeighbourChatsOrMostAreBusy(t *testing.T) {
	l, _ := newReplyingAmong(1)
	p := l.download.prefetch
	isAlone := func() bool {
		p.appraise(l.model(0))
		return l.model(0).alone
	}
	if !isAlone() {
		t.Error("a chat among idle donors is not alone")
	}
	p.market.crowded = true
	if isAlone() {
		t.Error("a chat among busy neighbours is alone")
	}
	p.market.crowded, p.rivalSeenAt = false, p.now
	if isAlone() {
		t.Error("a chat beside another is alone")
	}
}

func TestALostPacketDoesNotMakeABrieflyAskedSourceSeemSlow(t *testing.T) {
	l, sources := newReplyingAmong(0.5)
	n := sources[0]
	promised := l.download.rate(n)
	ref := manifest.Ref{Index: 1}
	for chunk := range 20 {
		w := l.download.open(l.model(0), ref.Index)
		w.class = wire.ClassExtra
		l.download.ask(n, w, manifest.ChunkRange(chunk, 1))
		l.clock = l.clock.Add(85 * time.Millisecond) // That is a round trip, another for a lost packet, and the chunk.
		l.At(l.clock)
		l.download.delivered(n, w, manifest.ChunkRange(chunk, 1), loneChunkBytes, 0)
	}
	if rate := l.download.rate(n); rate < 0.9*promised {
		t.Errorf("the source is taken for %.2f of its rate", rate/promised)
	}
}

func TestAMissWaitsForOnlyOneBatchOfItsChatsGuessesWhichInheritsItsRank(t *testing.T) {
	p := newPacedLink(1, 1)
	n := p.addVolunteer(2, 1, 0)
	ask := func(index uint32, class wire.Class) {
		asks := []wire.Ask{{Ref: manifest.Ref{Index: index}, Chunks: manifest.ChunkRange(0, loneChunks), Class: class}}
		p.Receive(n.peer.ID, &wire.Request{UrgencyMs: 1000, OwnUrgencyMs: 1000, Batch: 4, Asks: asks})
		p.pass(time.Millisecond)
	}
	ask(0, wire.ClassExtra)
	if len(n.unwritten) != 1 {
		t.Fatalf("%d batches of guesses wait in the transport", len(n.unwritten))
	}
	ask(2, wire.ClassDemand)
	if len(n.unwritten) != 2 || n.unwritten[0].rank.tier != tierChat {
		t.Errorf("after a miss, the batches are %+v", n.unwritten)
	}
}

func TestALoneChatsOwnLoadDoesNotKeepItFromGuessingAtASource(t *testing.T) {
	for name, c := range map[string]struct {
		receivedShare float64
		rival, spare  bool
	}{
		"it receives all of the uplink": {receivedShare: 1, spare: true},
		"it receives little":            {receivedShare: 0.2},
		"another chat is under way":     {receivedShare: 1, rival: true},
	} {
		l, sources := newReplyingAmong(1)
		n := sources[0]
		l.Want(manifest.Ref{Index: 1}, wire.ClassDemand)
		n.load = 0.9
		l.download.delivered(n, nil, manifest.ChunkSet{}, c.receivedShare*n.uplink*recentS, 0)
		if c.rival {
			l.download.prefetch.rivalSeenAt = l.now
		}
		if spare := l.download.prefetch.isSpare(n); spare != c.spare {
			t.Errorf("%s: the source is spare: %v", name, spare)
		}
	}
}
