package schedule

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestAChatterKeepsUpWithTheCrowdUntilItsUplinkIsNearlyFull(t *testing.T) {
	const uplink, theirsS = 60 * loneChunkBytes, 100
	for usedShare, keepsUp := range map[float64]bool{0.5: true, 0.75: true, 0.95: false} {
		l := newLone()
		l.governed = LinkRates{UpAllowedBytesPerS: uplink, UpCapacityBytesPerS: uplink}
		l.BeginTurn()
		l.Want(manifest.Ref{Index: 1}, wire.ClassDemand)
		l.pass(time.Second)
		for number := range byte(8) {
			n := l.addVolunteer(2+number, 1, 0)
			l.Receive(n.peer.ID, &wire.Wish{Likely: []uint32{1}, UrgencyMs: 1000 * theirsS})
		}
		l.pass(time.Second)
		l.Act()
		l.upload.link.recent.add(l.now, usedShare*uplink*recentS)
		if claimS := l.urgencyS(); (claimS >= theirsS) != keepsUp {
			t.Errorf("with %v of its uplink in use, it claims %.1f s", usedShare, claimS)
		}
	}
}
