//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"
)

const (
	// A starved tracker runs for starvedRun in every starvedPeriod.
	starvedRun    = 5 * time.Millisecond
	starvedPeriod = 100 * starvedRun

	// goodP99Ms is the p99 of a tracker that has recovered.
	goodP99Ms = 50
	// recoveryLimit is how long to wait for lookups to succeed again. Only a run that has gone wrong reaches it.
	recoveryLimit = time.Minute
)

// measureStall pauses the tracker and then starves it of CPU. That may cost lookups, but no peer may be dropped.
func (t *trial) measureStall(ctx context.Context) error {
	began := time.Now()
	fmt.Fprintf(t.out, "pausing the tracker for %v, and then starving it for %v\n", t.pause, t.starve)
	if err := t.suspend(ctx, t.pause); err != nil {
		return err
	}
	for end := time.Now().Add(t.starve); time.Now().Before(end); time.Sleep(starvedRun) {
		if err := t.suspend(ctx, starvedPeriod-starvedRun); err != nil {
			return err
		}
	}

	ended := time.Now()
	served, quick, err := t.awaitRecovery(ctx)
	drops := t.timeline.between(began.Unix(), time.Now().Unix()).Drops
	fmt.Fprintf(t.out, "peers dropped: %d; every lookup was served again after %s, and p99 was under %d ms after %s\n",
		drops, secondsBetween(ended, served), goodP99Ms, secondsBetween(ended, quick))
	if drops > 0 {
		err = errors.Join(err, fmt.Errorf("%d peers were dropped by a tracker that was only late", drops))
	}
	return err
}

func (t *trial) suspend(ctx context.Context, d time.Duration) error {
	if err := syscall.Kill(t.running[0].pid, syscall.SIGSTOP); err != nil {
		return err
	}
	return errors.Join(t.wait(ctx, d), syscall.Kill(t.running[0].pid, syscall.SIGCONT))
}

// awaitRecovery returns the starts of the first row of the timeline in which all the peers were served, and of the
// first in which p99 was good. The second is zero if there is none soon after the first.
func (t *trial) awaitRecovery(ctx context.Context) (served, quick time.Time, _ error) {
	const graceForSpeed = 15 * time.Second
	began := time.Now()
	for from := began.Unix() + 1; ; from++ {
		if err := t.wait(ctx, time.Until(time.Unix(from+rowS, 0).Add(crowdLag))); err != nil {
			return served, quick, err
		}
		start := time.Unix(from, 0)
		row := t.timeline.between(from, from+rowS)
		allServed := row.Found > 0 && row.Failed == 0 && float64(row.InTouch) >= allShare*float64(t.peers)
		if allServed && served.IsZero() {
			served = start
		}
		if row.p99Ms() < goodP99Ms && quick.IsZero() {
			quick = start
		}
		switch {
		case !served.IsZero() && (!quick.IsZero() || start.Sub(served) > graceForSpeed):
			return served, quick, nil
		case served.IsZero() && start.Sub(began) > recoveryLimit:
			return served, quick, fmt.Errorf("lookups were still failing after %v", recoveryLimit)
		}
	}
}

func secondsBetween(from, to time.Time) string {
	if to.IsZero() {
		return "too long"
	}
	return fmt.Sprintf("%.0f s", to.Sub(from).Seconds())
}
