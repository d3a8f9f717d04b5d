package transport

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/governor"
)

func isTimed(m governor.Probe) bool { return m != untimed(m) }

func TestProbesThatTCPHasHeldUpAreNotTimed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		heard := make(chan governor.Probe, 10)
		sieve := &probeSieve{heard: func(m governor.Probe) { heard <- m }}
		const ms = time.Millisecond
		for _, together := range [][]time.Duration{{0}, {25 * ms, 50 * ms, 75 * ms}, {100 * ms, 101 * ms}} {
			for _, sentAt := range together {
				sieve.add(governor.Probe{SentAt: sentAt, Allowance: 7})
			}
			time.Sleep(25 * ms)
		}
		var timed []bool
		for len(heard) > 0 {
			m := <-heard
			timed = append(timed, isTimed(m))
			if m.Allowance != 7 {
				t.Errorf("a probe lost its allowance: %+v", m)
			}
		}
		if want := []bool{true, false, false, false, true, true}; !slices.Equal(timed, want) {
			t.Errorf("timed %v, and not %v", timed, want)
		}
	})
}

func TestAProbeBehindWeightsIsNotTimedWhileLanesAreAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		here, _ := pipedStreams(t, 0)
		b := newBond(here, testWindowBytes, nil)
		defer b.abort()
		timed := []bool{isTimed(b.vet(governor.Probe{}))}
		go b.Write(randomBytes(testWindowBytes))
		for _, wait := range []time.Duration{wishPatience / 2, 2 * wishPatience} {
			time.Sleep(wait)
			timed = append(timed, isTimed(b.vet(governor.Probe{})))
		}
		if want := []bool{true, false, true}; !slices.Equal(timed, want) {
			t.Errorf("timed %v, and not %v", timed, want)
		}
	})
}
