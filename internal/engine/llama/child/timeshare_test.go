//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestAShortCommandGoesFirstButAStreamOfThemStarvesNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const step = 10 * time.Millisecond
		var cpu timeshare
		compute := func(steps int) (tookSteps int) {
			began := time.Now()
			cpu.join()
			defer cpu.leave()
			for range steps {
				time.Sleep(step)
				cpu.yield()
			}
			return int(time.Since(began) / step)
		}
		var commands sync.WaitGroup
		commands.Go(func() {
			if took := compute(1000); took > 6000 {
				t.Errorf("1,000 steps took as long as %d", took)
			}
		})
		time.Sleep(5 * step)
		if took := compute(50); took > 52 {
			t.Errorf("50 steps took as long as %d", took)
		}
		for range 2 {
			commands.Go(func() {
				for range 100 {
					compute(50)
				}
			})
		}
		commands.Wait()
	})
}
