package schedule

import (
	"net/netip"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestASourceWithUplinkToSpareIsDealtMostOfAStop(t *testing.T) {
	const downBytesPerS = 400 * loneChunkBytes
	l := newLone()
	ref := manifest.Ref{Index: 1}
	ample := wire.PeerID{2}
	l.governed = LinkRates{DownCapacityBytesPerS: downBytesPerS}
	l.Connected(ample, netip.MustParsePrefix("198.51.100.0/24"))
	l.Receive(other, &wire.Have{Whole: []uint32{ref.Index}, UpBytesPerS: 3 * downBytesPerS / 2})
	l.Receive(ample, &wire.Have{Whole: []uint32{ref.Index}, UpBytesPerS: 10 * downBytesPerS})
	l.pass(time.Millisecond)
	l.BeginTurn()
	l.Prompt(ref.Model, 20)
	l.Token(ref.Model)
	l.Want(ref, wire.ClassDemand)
	l.pass(time.Millisecond)

	w := l.download.wants.byRef[ref]
	if most, rest := l.byID[ample].owes(w).Len(), l.byID[other].owes(w).Len(); most+rest != loneChunks || most < 2*rest {
		t.Errorf("of %d chunks, the ample source was dealt %d and the other %d", loneChunks, most, rest)
	}
}
