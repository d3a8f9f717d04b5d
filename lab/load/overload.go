//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// Each rate of lookups is offered for overloadStep, of which the start is not measured.
const (
	overloadStep   = 20 * time.Second
	overloadSettle = 5 * time.Second
)

// measureOverload holds the tracker to one core, and offers it ever more lookups, up to one a second from each peer.
func (t *trial) measureOverload(ctx context.Context) error {
	if err := t.giveTrackerOneCore(); err != nil {
		return err
	}
	began := time.Now()
	var bestPerS, foundPerS float64
	for _, perPeerS := range []float64{0.1, 0.2, 0.3, 0.4, 0.6, 1} {
		offeredPerS := perPeerS * float64(t.peers)
		for _, crowd := range t.lookupRates {
			if _, err := fmt.Fprintln(crowd, offeredPerS); err != nil {
				return err
			}
		}
		from := time.Now().Add(overloadSettle).Unix()
		if err := t.wait(ctx, overloadStep); err != nil {
			return err
		}
		span := overloadStep - overloadSettle - crowdLag
		foundPerS = float64(t.timeline.between(from, from+int64(span.Seconds())).Found) / span.Seconds()
		bestPerS = max(bestPerS, foundPerS)
		fmt.Fprintf(t.out, "on one core, offered %.0f lookups a second, it served %.0f\n", offeredPerS, foundPerS)
	}
	fmt.Fprintf(t.out, "at the most that it was offered, it served %.0f%% of its best; peers dropped: %d\n",
		100*foundPerS/bestPerS, t.timeline.between(began.Unix(), time.Now().Unix()).Drops)
	return nil
}

// giveTrackerOneCore also keeps the crowds off that core. The kernel would otherwise run them there whenever the tracker wakes them.
func (t *trial) giveTrackerOneCore() error {
	one, others, err := splitCores(1)
	for range t.lookupRates {
		err = errors.Join(err, pin(<-t.crowdPIDs, others))
	}
	return errors.Join(err, pin(t.running[0].pid, one))
}
