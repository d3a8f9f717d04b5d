package schedule

// webTrial finds out whether volunteers alone are as fast as volunteers and the web server together, by trying both.
// Nothing less will do: while the server is in use it fills the link, and volunteers give way to it.
//
// It counts in steps of trialStepS, and only time in which some want could come from either.
type webTrial struct {
	sparing   bool
	steps     int     // since the last switch. The first is not measured, because the sources are still adjusting.
	holdSteps int     // for how many more than two the server is used before the next trial
	withWeb   float64 // bytes a second

	at           instant
	arrivedBytes float64 // in all, at the last look
	bytes, timeS float64 // of this step
}

const (
	trialStepS = 1.5
	// trialShare is how much of the speed volunteers must reach alone for the server to be spared.
	// While a chat waits, they must reach more.
	trialShare        = 0.8
	waitingTrialShare = 0.92
	// Trials are spaced so that those which fail cost this share of the time,
	trialCost = 0.02
	// and a spared server is tried again after this many steps, in case the link has become faster.
	maxSparedSteps = 60
)

// allows reports whether the server is in use now, given the bytes that have ever arrived from anywhere.
func (t *webTrial) allows(now instant, arrivedBytes float64, chatWaits bool) bool {
	if elapsedS := now.since(t.at); elapsedS < trialStepS/3 {
		t.bytes = t.bytes + arrivedBytes - t.arrivedBytes
		t.timeS = t.timeS + elapsedS
	}
	t.at = now
	t.arrivedBytes = arrivedBytes
	if t.timeS >= trialStepS {
		t.endStep(t.bytes/t.timeS, chatWaits)
		t.bytes = 0
		t.timeS = 0
	}
	return !t.sparing
}

func (t *webTrial) endStep(rate float64, chatWaits bool) {
	enough := trialShare * t.withWeb
	if chatWaits {
		enough = waitingTrialShare * t.withWeb
	}
	t.steps++
	switch {
	case t.steps == 1:
	case !t.sparing:
		t.withWeb = rate
		if t.steps >= 2+t.holdSteps {
			t.sparing = true
			t.steps = 0
		}
	case rate < enough:
		// After a long success, one slow step is more likely a passing trouble, so the next trial comes sooner.
		lostSteps := 2 * (1 - rate/t.withWeb)
		t.sparing = false
		t.holdSteps = int(lostSteps/trialCost) / (t.steps - 1)
		t.steps = 0
	case t.steps >= maxSparedSteps:
		t.sparing = false
		t.holdSteps = 0
		t.steps = 0
	}
}
