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
