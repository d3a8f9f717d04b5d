package schedule

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestBatchesOnTheLANAreNotSizedByTheUplink(t *testing.T) {
	for asked, want := range map[int]uint64{2: 2, 100: maxBatchChunks} {
		l := newLone()
		l.MarkOnLAN(other)
		l.governed = LinkRates{UpAllowedBytesPerS: 5 * loneChunkBytes}
		l.pass(time.Millisecond)
		l.Receive(other, &wire.Request{Batch: asked, Asks: []wire.Ask{{Chunks: manifest.ChunkRange(0, loneChunks)}}})
		l.pass(time.Millisecond)
		if l.uploaded != maxUnwritten*want {
			t.Errorf("asked for batches of %d, it handed over %d chunks", asked, l.uploaded)
		}
	}
}

func TestAFastSourceIsAskedForWholeBatches(t *testing.T) {
	l := newLone()
	l.governed = LinkRates{DownCapacityBytesPerS: 5000 * loneChunkBytes}
	l.pass(time.Millisecond)
	n := l.byID[other]
	for index := uint32(1); index < 64; index += 2 {
		ref := manifest.Ref{Index: index}
		l.Receive(other, &wire.Have{Whole: []uint32{index}})
		l.Want(ref, wire.ClassPrefetch)
		l.Opened(ref, manifest.ChunkSet{})
	}
	n.uplink = 500 * loneChunkBytes
	for range 50 {
		l.pass(19 * time.Millisecond)
		a := n.asks[0]
		if a.chunks.Len()%maxBatchChunks != 0 {
			t.Fatalf("it asked for %d chunks", a.chunks.Len())
		}
		l.Arrived(other, a.want.ref, takeChunks(a.chunks, 0, maxBatchChunks), 0, true)
	}
}
