//go:build linux

package kernel

import (
	"sync/atomic"
	"time"
)

// lateness counts packets by how many milliseconds late they were, up to a second.
type lateness [1000]atomic.Int64

func (l *lateness) add(late time.Duration) { l[min(int(late.Milliseconds()), len(l)-1)].Add(1) }

func (l *lateness) reset() {
	for ms := range l {
		l[ms].Store(0)
	}
}

// p99 returns the 99th percentile of the packets' lateness, rounded up to a millisecond.
func (l *lateness) p99() time.Duration {
	var total, later int64
	for ms := range l {
		total += l[ms].Load()
	}
	for ms := len(l) - 1; ms >= 0; ms-- {
		later += l[ms].Load()
		if later > total/100 {
			return time.Duration(ms+1) * time.Millisecond
		}
	}
	return 0
}
