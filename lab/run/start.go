//go:build linux

package run

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-commons/kestrel/lab/member"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

const (
	// The start phase ends once every slice has enoughCopies.
	enoughCopies = 12

	// Placement is at rest once no copy has been made for quietS. While some
	// slice has under three, that may be a tracker's warm-up or a time-out on
	// a liar, and it is given patientS.
	quietS, patientS = 5, 30

	// readyS is how long the early nodes may take to join.
	readyS = 120
)

// settle is the start phase: the early nodes run on unlimited links until the
// models that were published before are spread.
func (s *swarm) settle(ctx context.Context) error {
	for _, role := range []scenario.Role{scenario.Tracker, scenario.Seed, scenario.Donor} {
		if err := s.join(ctx, role); err != nil {
			return err
		}
	}
	s.tellTrackers(member.Hurry)
	if err := s.loop.run(ctx, s.atRest()); err != nil {
		return err
	}
	s.tellTrackers(member.Pace)
	s.fabric.StartClock()
	if s.opaqueLinks() {
		var err error
		s.heldAtStart, err = held(s.nodes...)
		if err != nil {
			return err
		}
	}
	return s.snapshot()
}

func (s *swarm) tellTrackers(order member.Order) {
	for _, h := range s.nodes {
		if h.Role == scenario.Tracker && h.live() {
			s.order(h, order)
		}
	}
}

// join starts the early nodes of a role, and waits until they are ready.
func (s *swarm) join(ctx context.Context, role scenario.Role) error {
	var waiting []*host
	for _, h := range s.nodes {
		if h.Early && h.Role == role {
			waiting = append(waiting, h)
			s.arrive(h)
		}
	}
	deadlineS := s.clock.nowS() + readyS
	err := s.loop.run(ctx, func() bool {
		waiting = slices.DeleteFunc(waiting, func(h *host) bool { return h.live() && h.process.ready })
		return len(waiting) == 0 || len(s.record.Crashes) > 0 || s.clock.nowS() > deadlineS
	})
	if err == nil && len(waiting) > 0 {
		i := max(0, slices.IndexFunc(waiting, func(h *host) bool { return h.crashed }))
		err = fmt.Errorf("%s did not join the swarm: see %s", waiting[i].Name(), s.logPath(waiting[i]))
	}
	return err
}

// atRest returns a test for the end of the start phase, to be called often.
func (s *swarm) atRest() func() bool {
	donors := slices.ContainsFunc(s.nodes, func(h *host) bool { return h.Early && h.Role == scenario.Donor })
	most := 0.0
	changedS := s.clock.nowS()
	shownS := s.clock.nowS()
	changedSweep := s.census.Sweeps()
	return func() bool {
		sweep := s.census.Sweeps()
		least := enoughCopies
		made := 0.0
		nowS := s.clock.nowS()
		for i, m := range s.plan.Scenario.Models {
			if !m.Published.Timed && donors {
				fewest, mean := s.census.Copies(i)
				least = min(least, fewest)
				made += mean
			}
		}
		if made > most {
			most = made
			changedS = nowS
			changedSweep = sweep
		}
		// On a busy machine one sweep can outlast the patience, so silence counts only once whole sweeps have found nothing new.
		swept := sweep > changedSweep+1
		done := least >= enoughCopies || swept && (nowS-changedS > patientS || least >= 3 && nowS-changedS > quietS)
		if made > 0 && (done || nowS-shownS > progressS) {
			s.printf("start phase: at least %d copies of each slice after %.0f s", least, nowS)
			shownS = nowS
		}
		return done
	}
}

// snapshot keeps the disks of the early nodes that a rewind may hit.
func (s *swarm) snapshot() error {
	var g errgroup.Group
	g.SetLimit(diskWorkers)
	for _, h := range s.nodes {
		if h.Early && s.mayHit(scenario.Rewind, h) {
			g.Go(func() error { return copyTree(h.snapshotDir(), h.dir) })
		}
	}
	return g.Wait()
}
