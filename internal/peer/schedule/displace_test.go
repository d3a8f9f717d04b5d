package schedule

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestAFullDownlinkTakesOnlyGuessesThatAreAllButCertain(t *testing.T) {
	const awaited, popular = 1, 63
	const downBytesPerS = 10 * loneChunkBytes
	for name, c := range map[string]struct {
		usedBy        int
		full, guessed bool
	}{
		"likely, on an idle downlink": {usedBy: 88, guessed: true},
		"likely, on a full downlink":  {usedBy: 88, full: true},
		"certain, on a full downlink": {usedBy: 100, full: true, guessed: true},
	} {
		l := newLone()
		l.governed = LinkRates{DownCapacityBytesPerS: downBytesPerS}
		l.pass(time.Millisecond)
		l.BeginTurn()
		l.Want(manifest.Ref{Index: awaited}, wire.ClassDemand)
		if c.full {
			l.download.link.add(downBytesPerS, 0)
		}
		l.Receive(other, &wire.Have{Whole: []uint32{popular}})
		l.Prefetch(0, []wire.Demand{{Index: popular, Asked: c.usedBy, Of: 100}})
		l.pass(time.Millisecond)
		if guessed, _ := l.Wanted(manifest.Ref{Index: popular}); guessed != c.guessed {
			t.Errorf("%s: guessed = %t", name, guessed)
		}
	}
}
