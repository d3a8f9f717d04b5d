package maxprocs

import (
	"testing"
	"time"
)

func TestOneProcessorIsUsedOnlyUnderALightAndSteadyLoad(t *testing.T) {
	var p policy
	for _, step := range []struct {
		what  string
		load  float64
		lasts time.Duration
		// late is how late each measurement of the load comes.
		late       time.Duration
		wantSingle bool
	}{
		{what: "an idle node", load: 0.001, lasts: time.Minute},
		{what: "a fast link", load: 0.9, lasts: time.Minute},
		{what: "the start of a home link's transfer", load: 0.2, lasts: time.Second},
		{what: "more of that", load: 0.2, lasts: time.Second, wantSingle: true},
		{what: "a busy moment", load: 0.7, lasts: quickCheck, wantSingle: true},
		{what: "verifying a layer's slices", load: 1, lasts: quickCheck},
		{what: "the transfer again", load: 0.2, lasts: time.Minute, wantSingle: true},
		{what: "a disk that blocks", load: 0.1, lasts: quickCheck, late: 40 * time.Millisecond},
		{what: "the transfer once more", load: 0.2, lasts: time.Minute, wantSingle: true},
		{what: "its end", load: 0.001, lasts: 2 * steadyTime},
	} {
		for left := step.lasts; left > 0; {
			elapsed := p.interval() + step.late
			p.observe(elapsed, time.Duration(step.load*float64(elapsed)))
			left -= elapsed
		}
		if p.single != step.wantSingle {
			t.Fatalf("after %s, one processor: %v", step.what, p.single)
		}
	}
}
