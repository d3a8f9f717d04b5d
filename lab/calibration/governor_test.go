package calibration_test

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/lab/calibration"
)

const mbit = 1e6 / 8

// uplink feeds a model governor, in steps of 10 ms.
type uplink struct {
	calibration.Governor
	now time.Duration
}

func (u *uplink) carry(bytesPerS float64, full bool, span time.Duration) {
	const step = 10 * time.Millisecond
	for range span / step {
		u.now += step
		u.Observe(u.now, step, bytesPerS*step.Seconds(), full)
	}
}

func TestTheGovernorFindsAFullUplinksRate(t *testing.T) {
	for _, rate := range []float64{5 * mbit, 25 * mbit, 600 * mbit} {
		u := uplink{Governor: calibration.NewUpGovernor(false)}
		u.carry(rate, true, 3*time.Second)
		if u.CapacityBytesPerS != rate || u.BytesPerS < rate || u.BytesPerS > 1.1*rate {
			t.Errorf("at %v bytes a second, it believes %+v", rate, u.Governor)
		}
	}
}

func TestTheGovernorLearnsNoFasterThanItMaySend(t *testing.T) {
	u := uplink{Governor: calibration.NewUpGovernor(false)}
	u.carry(600*mbit, true, 100*time.Millisecond)
	if u.CapacityBytesPerS != 0 || u.BytesPerS > 50*mbit {
		t.Errorf("after a tenth of a second, it believes %+v", u.Governor)
	}
}

func TestAnUplinkThatNeverQueuedHasNoKnownCapacity(t *testing.T) {
	u := uplink{Governor: calibration.NewUpGovernor(false)}
	u.carry(25*mbit, true, 3*time.Second)
	u.carry(200*mbit, false, 3*time.Second)
	if u.CapacityBytesPerS != 0 || u.BytesPerS < 200*mbit {
		t.Errorf("on a link that has become faster, it believes %+v", u.Governor)
	}
}

func TestTheGovernorLearnsFromBurstsThatItWouldHavePaced(t *testing.T) {
	const linkRate, burst = 500 * mbit, 4 * time.Millisecond
	g := calibration.NewUpGovernor(false)
	for now := burst; now < time.Second; now += 200 * time.Millisecond {
		g.Observe(now, burst, linkRate*burst.Seconds(), true)
	}
	if g.BytesPerS < 15*mbit || g.BytesPerS > linkRate/5 {
		t.Errorf("after a second of short bursts at its first rate, it believes %+v", g)
	}
}

// On kernel links with a round trip of 60 ms, `go run ./lab/household -model` measures a mean rate of about 70 Mbit/s in the first second.
func TestTheGovernorClimbsAsSlowlyAsTheRealOne(t *testing.T) {
	const samples = 20
	u := uplink{Governor: calibration.NewUpGovernor(false)}
	mean := 0.0
	for range samples {
		mean += u.BytesPerS / mbit / samples
		u.carry(500*mbit, true, time.Second/samples)
	}
	if mean < 0.8*70 || mean > 1.2*70 {
		t.Errorf("in the first second, it allows %.0f Mbit/s on average", mean)
	}
}
