//go:build linux

package main

import (
	"context"
	"slices"
	"syscall"
	"time"
)

// upgradeIfDue moves an outdated node to the program under test, once its turn has come.
func (m *machine) upgradeIfDue() {
	if m.outdated.Load() && m.upgradeDue.Load() {
		m.duringFault(upgrade, func() {
			m.stop(syscall.SIGTERM)
			m.outdated.Store(false)
			m.start()
		})
	}
}

// rollUpgrade has every other node upgraded, among its other faults, and then the rest.
// In between, the swarm stays mixed for longer than a chat waits, so that no chat can merely outlast that.
func (s *swarm) rollUpgrade(ctx context.Context) {
	if s.older == "" {
		return
	}
	upgradeEvery := func(nth int) {
		for i, m := range s.nodes() {
			m.upgradeDue.Store(i%nth == 0)
		}
		until(ctx, func() bool {
			return !slices.ContainsFunc(s.nodes(), func(m *machine) bool { return m.upgradeDue.Load() && m.outdated.Load() })
		})
	}
	upgradeEvery(2)
	over := time.Now().Add(outageTime(s.patience))
	s.await(survives, "an upgraded tracker has donors of both programs", defaultPatience+s.slack, func() bool {
		builds := map[string]bool{}
		for _, v := range s.ask(0).Versions {
			if v.Role == donor && v.Build != "" { // The liars name no build, and must not pass for one of the two programs.
				builds[v.Build] = true
			}
		}
		return len(builds) > 1
	})
	sleep(ctx, time.Until(over))
	upgradeEvery(1)
}
