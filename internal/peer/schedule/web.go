package schedule

import (
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A model's weights come either from the operator's seeds or from a web server. The caller presents that server as a
// seed that holds one model. Unlike a seed it has uplink for everyone, so it is not rationed. It is spared all
// the same, and used only for what volunteers cannot deliver in time.

// Origin says what a seed is to a model.
type Origin int

// The kinds of Origin.
const (
	SeedOrigin Origin = iota // the operator's seed, which has the model
	WebOrigin                // the model's web server
	NoOrigin                 // it does not have the model
)

// OriginFunc is the type of Config.Origin.
type OriginFunc func(seed wire.PeerID, model manifest.ModelID) Origin

// usesOrigin reports whether a seed or a web server is a source of a want.
func (d *downloader) usesOrigin(w *want, id wire.PeerID, uplink float64) bool {
	origin := SeedOrigin
	if d.Origin != nil {
		origin = d.Origin(id, w.ref.Model)
	}
	return (origin == SeedOrigin && d.usesSeed(w, uplink)) || (origin == WebOrigin && d.usesWeb(w))
}

func (d *downloader) usesWeb(w *want) bool {
	unstarted := w.have.Empty() && w.asked.Empty() && w.idleS(d.now) < firstRetryS
	// A pull wants many slices at once, and the last of them wait a long time without being stuck.
	queued := !w.awaited() && w.supply >= w.chunkBytes && d.link.full()
	switch h := &w.search; {
	case w.inTransit:
		return false // whoever wished for it can ask the server itself
	case d.SeedOnly || (w.lastResort && !queued):
		return true
	case w.relayReason != notRelayed && !w.hasCaller():
		return false // likewise
	case w.class == wire.ClassRepair || (w.class == wire.ClassExtra && d.role == wire.Donor):
		// Donors take only the first copy from it.
		return h.lookups > 0 && w.holders() == 0
	case w.nearby.Empty():
		// No neighbour has any of it. A lookup and a dial get a moment to find a volunteer who does.
		mayBeHeld := h.reachable > 0 || (h.lookups == 0 && len(d.neighbours) > len(d.origins))
		return !(w.hasCaller() && unstarted && mayBeHeld)
	case !w.missing().Minus(w.nearby).Empty():
		return true // neighbours have only a part of it
	case w.awaited() && w.bytes(w.missing()) > w.uplinks*(d.downlinkS+slackS):
		return true // its holders' uplinks would hold the chat up
	default:
		return d.webTrial.allows(d.now, d.link.bytes, d.wants.awaited > 0)
	}
}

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
