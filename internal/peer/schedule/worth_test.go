package schedule

import (
	"net/netip"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestASecondAskMustGainMoreOnASlowerDownlink(t *testing.T) {
	for downChunksPerS, pays := range map[float64]bool{1000: true, 50: false} {
		l := newLone()
		ref := manifest.Ref{Index: 1}
		idle := wire.PeerID{2}
		l.governed = LinkRates{DownCapacityBytesPerS: downChunksPerS * loneChunkBytes}
		l.Connected(idle, netip.MustParsePrefix("198.51.100.0/24"))
		l.Receive(other, &wire.Have{Whole: []uint32{ref.Index}, UpBytesPerS: 20 * loneChunkBytes})
		l.BeginTurn()
		l.Want(ref, wire.ClassDemand)
		l.Opened(ref, manifest.ChunkRange(0, loneChunks-1))
		l.pass(10 * time.Millisecond)
		l.Receive(idle, &wire.Have{Whole: []uint32{ref.Index}, UpBytesPerS: 60 * loneChunkBytes})
		l.pass(150 * time.Millisecond)

		d := l.download
		second := d.idleLane(l.byID[idle])
		first := d.busyLane(l.byID[other], loneChunkBytes)
		first.freeS = second.nextS(loneChunkBytes) + 0.1
		if asked := len(d.hedger.takeovers([]lane{first, second})) > 0; asked != pays {
			t.Errorf("at %v chunks a second, it asked again to gain 0.1 s: %v", downChunksPerS, asked)
		}
	}
}
