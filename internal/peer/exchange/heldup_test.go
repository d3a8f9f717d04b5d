package exchange

import "testing"

func TestAnswersToPingsBehindAGapAreNoSignOfWeights(t *testing.T) {
	for name, c := range map[string]struct {
		before, now int64
		want        bool
	}{
		"nothing more":                 {100_000, 100_000, false},
		"answers to pings":             {100_000, 100_200, false},
		"control messages alone":       {0, 2000, false},
		"one more packet of weights":   {100_000, 101_200, true},
		"an earlier gap has been read": {100_000, 50_000, true},
	} {
		if got := weightsKeepComing(c.before, c.now); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
