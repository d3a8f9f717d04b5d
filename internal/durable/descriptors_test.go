package durable

import (
	"context"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestAProcessThatIsStoppingWaitsForDescriptorsOnlyOnce(t *testing.T) {
	t.Cleanup(func() { waitsEnded.Store(false) })
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		WaitForDescriptorsUntil(ctx)
		stop()
		began := time.Now()
		for range 10 {
			if _, err := AwaitDescriptors(func() (any, error) { return nil, syscall.EMFILE }); !LacksDescriptors(err) {
				t.Fatalf("got %v", err)
			}
		}
		if waited := time.Since(began); waited < lastWait || waited >= 2*lastWait {
			t.Errorf("it waited for %v of simulated time", waited)
		}
	})
}
