//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"slices"
	"testing"
	"time"
)

func TestGuessesAreKeptInTheOrderOfUseUntilTheyArePassed(t *testing.T) {
	// In this test, each layer of the model has ten slices.
	var g guesses
	g.add(8, []int{5, 25})
	if fresh := g.add(7, []int{12, 13, 25}); !slices.Equal(fresh, []int{12, 13}) {
		t.Errorf("the new guesses are %v", fresh)
	}
	if got := g.slices(); !slices.Equal(got, []int{12, 13, 25, 5}) {
		t.Errorf("the guesses are %v", got)
	}
	if right, wrong := g.resolve(7, 20, []int{11, 12}); right != 1 || wrong != 1 || !slices.Equal(g.slices(), []int{25, 5}) {
		t.Errorf("%d were right and %d wrong, which left %v", right, wrong, g)
	}
}

func TestDraftsStopForAWhileWhenTheyDoNotPay(t *testing.T) {
	for _, test := range []struct {
		name         string
		right, wrong int
		// repeated is the computing that each draft wastes, for a wait of 100 ms.
		repeated time.Duration
		pays     bool
	}{
		{"mostly right", 4, 1, 20 * time.Millisecond, true},
		{"mostly wrong", 1, 3, 20 * time.Millisecond, false},
		{"right, but slower to compute than to wait", 4, 0, time.Second, false},
	} {
		var p payoff
		const passes = 1000
		drafts := 0
		for range passes {
			if p.allows() {
				drafts++
				p.drafted(test.repeated, 100*time.Millisecond)
				p.judged(test.right, test.wrong)
			}
		}
		triesNowAndThen := drafts > passes/pausePasses && drafts < passes/5
		asExpected := triesNowAndThen
		if test.pays {
			asExpected = drafts == passes
		}
		if !asExpected {
			t.Errorf("%s: %d of %d passes drafted", test.name, drafts, passes)
		}
	}
}
