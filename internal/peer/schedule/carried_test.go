package schedule

import (
	"math"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestATurnInheritsOnlyALittleOfALongWait(t *testing.T) {
	for waited, wantS := range map[time.Duration]float64{10 * time.Second: 4, 200 * time.Second: 10} {
		l := newLone()
		l.BeginTurn()
		l.Want(manifest.Ref{Index: 1}, wire.ClassDemand)
		l.pass(waited)
		l.Unwant(manifest.Ref{Index: 1}, wire.ClassDemand)
		l.EndTurn()
		l.BeginTurn()
		if gotS := l.download.urgencyS(); math.Abs(gotS-wantS) > 0.1 {
			t.Errorf("after a wait of %v, the next turn starts with %v s, want %v", waited, gotS, wantS)
		}
	}
}
