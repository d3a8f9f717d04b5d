package portmap

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// withRouter keeps a port for a while, from a router that answers only at some times since the start.
// It returns how often the router was asked, and when the port changed.
func withRouter(t *testing.T, period time.Duration, answers func(at time.Duration) bool) (asked int, changes []time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), period)
		defer cancel()
		began := time.Now()
		k := &keeper{port: 4100, changed: func(uint16) { changes = append(changes, time.Since(began)) }}
		k.persist(ctx, func() {
			_ = k.keep(ctx, func() (uint16, error) {
				asked++
				if !answers(time.Since(began)) {
					return 0, errors.New("no answer")
				}
				return 20_000, nil
			})
		})
	})
	return asked, changes
}

func TestARouterThatMissesARequestIsSoonAskedAgain(t *testing.T) {
	const s = time.Second
	_, changes := withRouter(t, time.Hour, func(at time.Duration) bool {
		// The router is busy at first, and again at the first renewal.
		return at > 2*s && at != 3*s+renewEvery
	})
	if want := []time.Duration{3 * s, 3*s + renewEvery, 4*s + renewEvery}; !slices.Equal(changes, want) {
		t.Errorf("the port was granted, lost and granted at %v, want %v", changes, want)
	}
}

func TestARouterThatMapsNothingIsSeldomAsked(t *testing.T) {
	if asked, changes := withRouter(t, time.Hour, func(time.Duration) bool { return false }); asked > 15 || len(changes) > 0 {
		t.Errorf("it was asked %d times in an hour, and the port changed at %v", asked, changes)
	}
}
