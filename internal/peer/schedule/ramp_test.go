package schedule

import (
	"net/netip"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestTheUploadClockFollowsARisingRate(t *testing.T) {
	const slow, fast = 5 * loneChunkBytes, 500 * loneChunkBytes
	l := newLone()
	second := wire.PeerID{2}
	l.Connected(second, netip.MustParsePrefix("198.51.100.0/24"))
	l.governed = LinkRates{UpAllowedBytesPerS: slow}
	l.pass(time.Millisecond)
	for _, id := range []wire.PeerID{other, second} {
		l.Receive(id, &wire.Request{Batch: 1, Asks: []wire.Ask{{Chunks: manifest.ChunkRange(0, loneChunks)}}})
	}
	l.pass(time.Millisecond)
	if l.uploaded != 1 {
		t.Fatalf("at the slow rate, it handed over %d chunks at once", l.uploaded)
	}

	// The first chunk's receiver is slow, and holds it up in the transport. At the new rate, a chunk takes 2 ms.
	l.governed = LinkRates{UpAllowedBytesPerS: fast}
	for range 10 {
		l.pass(time.Millisecond)
	}
	if l.uploaded == 1 {
		t.Error("10 ms after the rate rose, the clock has admitted nothing more")
	}
}

func TestASourceThatSpeedsUpIsAskedForMoreAtOnce(t *testing.T) {
	const fastChunks = 20
	// owedAfterBurst returns how many chunks a source owes after two seconds of sending slowly, and a tenth of a second of sending fast.
	owedAfterBurst := func(heldMs int) float64 {
		l := newLone()
		l.governed = LinkRates{DownCapacityBytesPerS: 1000 * loneChunkBytes}
		for _, index := range []uint32{1, 3, 5} {
			l.Receive(other, &wire.Have{Whole: []uint32{index}})
			l.Want(manifest.Ref{Index: index}, wire.ClassPrefetch)
			l.Opened(manifest.Ref{Index: index}, manifest.ChunkSet{})
		}
		n := l.byID[other]
		deliver := func(chunks int, each time.Duration) {
			for range chunks {
				l.pass(each)
				l.Arrived(other, n.asks[0].want.ref, takeChunks(n.asks[0].chunks, 0, 1), heldMs, true)
			}
		}
		deliver(10, 200*time.Millisecond)
		deliver(fastChunks, 5*time.Millisecond)
		l.pass(time.Millisecond)
		return n.pendingBytes / loneChunkBytes
	}
	if owed := owedAfterBurst(0); owed < fastChunks/2 {
		t.Errorf("a source that serves nobody else is asked for only %v chunks", owed)
	}
	if owed := owedAfterBurst(500); owed >= fastChunks/2 {
		t.Errorf("a source that keeps asks waiting is asked for %v chunks", owed)
	}
}

func TestAnIdlePullDialsAHolderWithoutWaitingForATick(t *testing.T) {
	l := newLone()
	refs := []manifest.Ref{{Index: 1}}
	l.Want(refs[0], wire.ClassPrefetch)
	l.pass(time.Millisecond)
	holder := wire.Peer{ID: wire.PeerID{2}, Reach: wire.ReachDialable, Addrs: []string{"198.51.100.1:1"}}
	l.Found(refs, [][]wire.Source{{{Peer: holder, Whole: true}}})
	for range 5 {
		l.pass(10 * time.Millisecond)
	}
	if len(l.dialled) != 1 {
		t.Errorf("it has dialled %v", l.dialled)
	}
}
