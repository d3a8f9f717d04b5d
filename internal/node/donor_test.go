package node

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTimeForWhichALeavingDonorWasStoppedDoesNotUseUpItsPatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		polls := 0
		whileChanging(t.Context(), time.Minute, func() (int64, bool) {
			if polls++; polls == 2 {
				time.Sleep(time.Hour)
			}
			return 0, true
		})
		if waited := time.Since(began) - time.Hour; waited < time.Minute {
			t.Errorf("it waited for only %v while it was running", waited)
		}
	})
}
