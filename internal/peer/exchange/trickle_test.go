package exchange

import "testing"

func TestASeedsTrickleLeavesThrottlingSuspectedAndItsBusyDoesNot(t *testing.T) {
	for _, c := range []struct {
		name     string
		news     func(*patience)
		suspects bool
	}{{"trickle", (*patience).seedSending, true}, {"busy", (*patience).seedBusy, false}} {
		var p patience
		for range hurryTicks {
			p.tick()
			c.news(&p)
		}
		if got := p.suspectsThrottling(0); got != c.suspects || p.sinceProgress != 0 {
			t.Errorf("%s: throttling is suspected: %v, and %d ticks count against the deadline", c.name, got, p.sinceProgress)
		}
	}
}
