package schedule

// webTrial finds out whether volunteers alone are as fast as volunteers and the web server together, by alternating between the two.
// No passive measurement could tell, because the server fills the link while it is in use, and volunteers' congestion control yields to it.
//
// It measures in steps of trialStepS, and counts only time in which some want could come from either kind of source.
type webTrial struct {
	// sparing means that the server is not being used, so that volunteers are measured alone.
	sparing bool
	// steps counts the measuring steps since the web server was last turned on or off. The first of them is not measured, because
	// the sources are still adjusting.
	steps int
	// holdSteps is for how many measuring steps, beyond trialSteps, the web server stays in use before volunteers are tried
	// alone again.
	holdSteps int
	// withWeb is the download rate in the last step in which the server was used.
	withWeb float64

	// at is the time of the last call of allows, and arrivedBytes is how many bytes had arrived in all by then.
	at           instant
	arrivedBytes float64
	// bytes and timeS are what has arrived in the current step, and how long that step has lasted.
	bytes, timeS float64
}

const (
	trialStepS = 1.5
	// trialSteps is how many steps a trial takes: one for the sources to adjust, and one that is measured.
	trialSteps = 2
	// trialShare is the share of the rate with the web server that volunteers must reach alone for the server to stay spared.
	trialShare = 0.8
	// waitingTrialShare is the share of the rate with the web server that volunteers must reach alone, while a chat is waiting, for
	// the server to stay unused.
	waitingTrialShare = 0.92
	// trialCost is the share of the time that may be lost to trying volunteers without the web server, when they turn out slower.
	// It sets how far apart those trials are.
	trialCost = 0.02
	// maxSparedSteps is how long a web server is spared before it is tried again, in case the link has become faster.
	maxSparedSteps = 60
)

// allows reports whether the web server may be used now. It takes the total of the bytes that have ever arrived from any source.
func (t *webTrial) allows(now instant, arrivedBytes float64, chatWaits bool) bool {
	if elapsedS := now.since(t.at); elapsedS < trialStepS/3 {
		t.bytes = t.bytes + arrivedBytes - t.arrivedBytes
		t.timeS += elapsedS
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

// endStep takes the download rate of a finished step, and decides whether the web server is used in the next one.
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
		if t.steps >= trialSteps+t.holdSteps {
			t.sparing = true
			t.steps = 0
		}
	case rate < enough:
		// If volunteers had kept up for many steps, one slow step is probably a passing trouble, so the next trial comes sooner.
		lostSteps := trialSteps * (1 - rate/t.withWeb)
		t.sparing = false
		t.holdSteps = int(lostSteps/trialCost) / (t.steps - 1)
		t.steps = 0
	case t.steps >= maxSparedSteps:
		t.sparing = false
		t.holdSteps = 0
		t.steps = 0
	}
}
