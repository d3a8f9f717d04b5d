package schedule

import (
	"net/netip"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestUnsureGuessesWaitWhileANeighboursChatIsLate(t *testing.T) {
	const rest = 3
	for urgencyMs, waits := range map[int]bool{1000: false, 100_000: true} {
		l := newLone()
		chatter := wire.PeerID{2}
		l.Connected(chatter, netip.MustParsePrefix("198.51.100.0/24"))
		l.Receive(chatter, &wire.Greeting{Self: wire.Peer{ID: chatter, Role: wire.Chatter}})
		l.Receive(chatter, &wire.Request{UrgencyMs: urgencyMs})
		l.Receive(other, &wire.Have{Whole: []uint32{rest}})
		l.Fill(0, []uint32{rest})
		l.runLate(time.Second, 0)
		if fills, _ := l.Wanted(manifest.Ref{Index: rest}); fills == waits {
			t.Errorf("beside a chat that is %d ms late, the fill began: %v", urgencyMs, fills)
		}
		for range evidenceS {
			l.Receive(other, &wire.Have{Whole: []uint32{rest}})
			l.runLate(time.Second, 0)
		}
		if l.byID[other].askedChunks == 0 {
			t.Errorf("the fill has not begun, long after a chat was last %d ms late", urgencyMs)
		}
	}
}
