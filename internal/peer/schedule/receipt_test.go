package schedule

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Once all has been asked for, no new ask carries a receipt.
func TestAFastSourceIsNeverLeftWaitingForAReceipt(t *testing.T) {
	l := newLone()
	n := l.byID[other]
	for index := uint32(1); index < 64; index += 2 {
		ref := manifest.Ref{Index: index}
		l.Receive(other, &wire.Have{Whole: []uint32{index}})
		l.Want(ref, wire.ClassPrefetch)
		l.Opened(ref, manifest.ChunkSet{})
		w := l.download.wants.byRef[ref]
		l.download.ask(n, w, w.all)
	}
	if n.askedChunks <= maxUnacked {
		t.Fatalf("only %d chunks were asked for", n.askedChunks)
	}
	for len(n.asks) > 0 {
		l.pass(time.Millisecond)
		if unacked := n.receivedChunks - last[*wire.Request](l).Received; unacked >= maxUnacked/2 {
			t.Fatalf("%d chunks have had no receipt", unacked)
		}
		l.Arrived(other, n.asks[0].want.ref, takeChunks(n.asks[0].chunks, 0, maxBatchChunks), 0, true)
	}
}
