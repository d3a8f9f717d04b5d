package node

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestALeaveOfManySlicesSpendsLittleOfItsTimeCountingThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const counting, patience = 80 * time.Millisecond, time.Minute
		var spent time.Duration
		began := time.Now()
		whileChanging(t.Context(), patience, func() (int64, bool) {
			time.Sleep(counting)
			spent += counting
			return 1, true
		})
		if waited := time.Since(began); waited < patience || spent > waited/8 {
			t.Errorf("it counted for %v of %v", spent, waited)
		}
	})
}
