package governor

import (
	"testing"
	"time"
)

func TestABufferThatHasHeldALongQueueIsNotTakenForAShallowOne(t *testing.T) {
	for earlierQueue, wantShallow := range map[time.Duration]bool{10 * ms: true, 80 * ms: false} {
		c := newController(uplinkPolicy(Polite))
		c.steer(s, reading{queue: earlierQueue, at: s}, c.rate)
		c.steer(5*s, reading{queue: 10 * ms, at: 5 * s}, c.rate)
		c.overflow(5 * s)
		if got := c.shallow.known(5 * s); got != wantShallow {
			t.Errorf("after a queue of %v, heavy loss marks the buffer as shallow: %v", earlierQueue, got)
		}
	}
}
