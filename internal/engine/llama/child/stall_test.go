//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"fmt"
	"testing"
	"time"
)

func TestOnlyAComputationThatHasStoppedIsStalled(t *testing.T) {
	const never = 2 * spinHeartbeats
	busy := func(second int) activity { return activity{cpu: time.Duration(second) * time.Second} }
	for name, test := range map[string]struct {
		at      func(p *progress, second int) activity
		stalled int
	}{
		"idle":     {func(*progress, int) activity { return activity{} }, stallHeartbeats + 1},
		"spinning": {func(_ *progress, second int) activity { return busy(second) }, spinHeartbeats},
		"spinning for a stuck thread": {func(_ *progress, second int) activity {
			return activity{cpu: busy(second).cpu, blocked: []string{"same"}}
		}, stallHeartbeats + 1},
		"slow layers": {func(p *progress, second int) activity {
			p.steps.Store(int64(second / 600))
			return activity{cpu: busy(second).cpu, blocked: []string{fmt.Sprint(second)}}
		}, never},
		"reading a whole file from a slow disk": {func(p *progress, second int) activity {
			p.byLayer.Store(false)
			return activity{pagesRead: int64(second)}
		}, never},
		"waiting for the swarm": {func(p *progress, _ int) activity {
			p.busy.Store(false)
			return activity{}
		}, never},
	} {
		var now activity
		w := &stallWatch{progress: new(progress), observe: func() activity { return now }}
		w.busy.Store(true)
		w.byLayer.Store(true)
		second := 1
		for ; second < never; second++ {
			if now = test.at(w.progress, second); w.stalled() {
				break
			}
		}
		if second != test.stalled {
			t.Errorf("%s: stalled after %d heartbeats, want %d", name, second, test.stalled)
		}
	}
}
