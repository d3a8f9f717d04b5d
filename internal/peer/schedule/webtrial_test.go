package schedule

import "testing"

// playTrials downloads for ten minutes on a link of speed 1, which the web server always fills.
// It returns the mean speed, and the share of the time for which the server was in use.
func playTrials(volunteers func(atS float64) float64, chatWaits bool) (speed, inUse float64) {
	const tickS, totalS = 0.1, 600
	var trial webTrial
	var arrived, usedS float64
	for atS := 0.0; atS < totalS; atS += tickS {
		if trial.allows(instant(1000+atS), arrived, chatWaits) {
			arrived = arrived + tickS
			usedS = usedS + tickS
		} else {
			arrived += tickS * volunteers(atS)
		}
	}
	return arrived / totalS, usedS / totalS
}

func TestTheWebServerIsUsedOnlyWhileItHelps(t *testing.T) {
	steady := func(speed float64) func(float64) float64 { return func(float64) float64 { return speed } }
	for name, test := range map[string]struct {
		volunteers       func(float64) float64
		chatWaits        bool
		minSpeed, maxUse float64
	}{
		"volunteers fill the link":       {steady(1), true, 0.99, 0.05},
		"they nearly fill it for a pull": {steady(0.85), false, 0.85, 0.05},
		"but a chat wants all of it":     {steady(0.85), true, 0.97, 1},
		"they deliver nothing":           {steady(0), false, 0.97, 1},
		"they leave half way":            {func(atS float64) float64 { return float64(1 - int(atS)/300) }, false, 0.97, 0.55},
		"they come half way":             {func(atS float64) float64 { return float64(int(atS) / 300) }, false, 0.97, 0.8},
	} {
		if speed, use := playTrials(test.volunteers, test.chatWaits); speed < test.minSpeed || use > test.maxUse {
			t.Errorf("%s: the speed was %.3f, with the server in use for %.3f of the time", name, speed, use)
		}
	}
}
