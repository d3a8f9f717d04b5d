package schedule

import (
	"net/netip"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestAMoveMustGainMoreOnASlowerDownlink(t *testing.T) {
	for downChunksPerS, pays := range map[float64]bool{1000: true, 30: false} {
		l := newLone()
		ref := manifest.Ref{Index: 1}
		idle := wire.PeerID{2}
		l.governed = LinkRates{DownCapacityBytesPerS: downChunksPerS * loneChunkBytes}
		l.Connected(idle, netip.MustParsePrefix("198.51.100.0/24"))
		l.Receive(other, &wire.Have{Whole: []uint32{ref.Index}, UpBytesPerS: 20 * loneChunkBytes})
		l.BeginTurn()
		l.Prompt(0, 10)
		l.Token(0)
		l.Want(ref, wire.ClassDemand)
		l.Opened(ref, manifest.ChunkRange(0, loneChunks-1))
		l.pass(10 * time.Millisecond)
		l.Receive(idle, &wire.Have{Whole: []uint32{ref.Index}, UpBytesPerS: 60 * loneChunkBytes})
		l.pass(150 * time.Millisecond)

		d := l.download
		second := backlog{lane: d.laneOf(l.byID[idle], wire.ClassDemand)}
		first := backlog{lane: d.laneOf(l.byID[other], wire.ClassDemand), lastS: second.nextS(loneChunkBytes) + 0.1}
		d.hedger.backlogs = []backlog{second}
		if moved := d.hedger.taker(&first, d.wants.byRef[ref], manifest.ChunkRange(loneChunks-1, loneChunks), 0) != nil; moved != pays {
			t.Errorf("at %v chunks a second, it would move a chunk to gain 0.1 s: %v", downChunksPerS, moved)
		}
	}
}

func TestInACrowdAnAskThatWillComeBeforeTheRestOfItsLayerIsNotMoved(t *testing.T) {
	for restSlices, moved := range map[uint32]bool{0: true, 20: false} {
		l := newLone()
		ref := manifest.Ref{Index: 1}
		l.governed = LinkRates{DownCapacityBytesPerS: 40 * loneChunkBytes}
		l.Receive(other, &wire.Have{Whole: []uint32{ref.Index}, UpBytesPerS: 20 * loneChunkBytes, Load: 0.8})
		for i := range 1 + restSlices {
			l.Want(manifest.Ref{Index: 1 + 2*i}, wire.ClassDemand)
		}
		l.Opened(ref, manifest.ChunkRange(0, loneChunks-1))
		l.pass(10 * time.Millisecond)
		second := wire.PeerID{2}
		l.Connected(second, netip.MustParsePrefix("198.51.100.0/24"))
		l.Receive(second, &wire.Have{Whole: []uint32{ref.Index}, UpBytesPerS: 200 * loneChunkBytes, Load: 0.8})
		l.runLate(900*time.Millisecond, 0)
		if asked := l.byID[second].askedChunks > 0; asked != moved {
			t.Errorf("with %d more slices to wait for, it asked a second source: %v", restSlices, asked)
		}
	}
}

func TestOnlyInACrowdDoesAChatAskFarMoreThanItsDownlinkNeeds(t *testing.T) {
	const downChunksPerS = 100
	askedChunks := func(load float64) (chunks uint64) {
		l := newLone()
		l.governed = LinkRates{DownCapacityBytesPerS: downChunksPerS * loneChunkBytes}
		slices := []uint32{1, 3, 5, 7, 9, 11, 13, 15}
		for i := range byte(30) {
			id := wire.PeerID{2 + i}
			l.Connected(id, netip.PrefixFrom(netip.AddrFrom4([4]byte{198, 51, i, 0}), 24))
			l.Receive(id, &wire.Have{Whole: slices, UpBytesPerS: downChunksPerS * loneChunkBytes, Load: load})
		}
		l.pass(time.Millisecond)
		l.BeginTurn()
		for _, index := range slices {
			l.Want(manifest.Ref{Index: index}, wire.ClassDemand)
		}
		l.pass(time.Millisecond)
		for _, n := range l.neighbours {
			chunks += n.askedChunks
		}
		return chunks
	}
	if idle, busy := askedChunks(0), askedChunks(1); idle > downChunksPerS || busy < downChunksPerS || busy > 3*downChunksPerS {
		t.Errorf("it asked idle sources for %d chunks, and busy ones for %d", idle, busy)
	}
}

func TestAFastDownlinkExpectsToLoseMoreAtEachStop(t *testing.T) {
	stopsS := func(downChunksPerS float64) float64 {
		l := newLone()
		l.HeaderShare = 0
		l.BulkLossShare = 0
		l.governed = LinkRates{DownCapacityBytesPerS: downChunksPerS * loneChunkBytes}
		l.pass(time.Millisecond)
		l.Receive(other, &wire.Have{UpBytesPerS: 1000 * loneChunkBytes})
		l.Counted(0, []wire.Demand{{Index: 1, Asked: 5, Of: 10}})
		l.BeginTurn()
		l.Prompt(0, 20)
		l.Want(manifest.Ref{Index: 1}, wire.ClassDemand)
		l.pass(time.Millisecond)
		return l.download.turn.unavoidableS
	}
	if fast, slow := stopsS(500), stopsS(50); fast < 1.3*slow {
		t.Errorf("a fast downlink expects to lose %.2f s, and a slow one %.2f s", fast, slow)
	}
}

func TestASlowDownlinkClaimsWhatItWillLoseInBulk(t *testing.T) {
	// claimS returns the urgency of a prompt that has not waited yet, and that needs 400 chunks now and some popular slices later.
	claimS := func(downChunksPerS float64, popular uint32) float64 {
		l := newLone()
		l.NewcomerS = 0
		l.LeaderS = 0
		l.governed = LinkRates{DownCapacityBytesPerS: downChunksPerS * loneChunkBytes}
		l.pass(time.Millisecond)
		l.BeginTurn()
		l.Prompt(0, 10)
		var demand []wire.Demand
		for i := range popular {
			demand = append(demand, wire.Demand{Index: 63 - 2*i, Asked: 24, Of: 24})
		}
		l.Prefetch(0, demand)
		for i := range uint32(10) {
			l.Want(manifest.Ref{Index: 1 + 2*i}, wire.ClassDemand)
		}
		l.Receive(other, &wire.Have{Whole: []uint32{1}})
		l.Act()
		return float64(last[*wire.Request](l).UrgencyMs) / 1000
	}
	fast, slow, longer := claimS(100, 0), claimS(10, 0), claimS(10, 10)
	if fast <= 0 || slow < 9*fast || longer < 1.5*slow {
		t.Errorf("a fast downlink claims %.1f s, a slow one %.1f s, and with twice as much to fetch %.1f s", fast, slow, longer)
	}
	if crawling, most := claimS(1, 20), DefaultTuning().HeavyGapS; crawling > most {
		t.Errorf("a downlink that needs 20 minutes claims %.0f s, and is doubted from %.0f s on", crawling, most)
	}
}

func TestAChunkThatWaitsAtABusySourceIsNotMovedInBulk(t *testing.T) {
	for waited, moved := range map[time.Duration]bool{5 * time.Second: false, 15 * time.Second: true} {
		l := newLone()
		l.governed = LinkRates{DownCapacityBytesPerS: 10 * loneChunkBytes}
		busy := l.addVolunteer(2, 10, 1, 1)
		for i := range uint32(20) {
			l.Want(manifest.Ref{Index: 1 + 2*i}, wire.ClassDemand)
		}
		l.pass(time.Millisecond)
		l.Receive(busy.peer.ID, &wire.Ping{Reply: true})
		l.runLate(waited, 0)
		l.addVolunteer(3, 10, 1, 1)
		l.runLate(time.Second, 0)
		if cancelled := busy.cancelledChunks > 0; cancelled != moved {
			t.Errorf("after %v, the source has lost an ask: %t", waited, cancelled)
		}
	}
}
