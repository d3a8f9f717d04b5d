//go:build linux

package run

import (
	"errors"
	"fmt"

	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/report"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// injectFault carries out the scenario's i'th event, and schedules its undoing.
func (s *swarm) injectFault(i int) {
	e := s.plan.Scenario.Events[i]
	var live []int
	for _, h := range s.nodes {
		if h.Group == e.Who && h.live() {
			live = append(live, h.ID)
		}
	}
	var victims []*host
	for _, id := range s.plan.Victims(i, live, func(id int) int64 { return s.bytes(id).Sent }) {
		victims = append(victims, s.nodes[id])
	}
	mark := report.Mark{AtS: s.clock.nowS(), What: fmt.Sprintf("%s %d %s", e.Do, len(victims), e.Who)}
	s.record.Marks = append(s.record.Marks, mark)
	s.printf("%4.0f s: %s %v", mark.AtS, mark.What, ids(victims))

	var undo func()
	switch e.Do {
	case scenario.Kill, scenario.Leave, scenario.Wipe, scenario.Rewind:
		undo = s.takeDown(e.Do, victims...)
		for _, h := range victims {
			h.gone = h.gone || e.ForS == nil
		}
	case scenario.Pause:
		undo = s.pause(victims)
	case scenario.Cut:
		undo = s.cut(victims)
	case scenario.Slow:
		s.slow(victims, *e.Factor)
		undo = func() { s.slow(victims, 1 / *e.Factor) }
	case scenario.Rot:
		s.rot(victims, i)
	}
	if e.ForS != nil && undo != nil {
		s.loop.await(e.AtS+*e.ForS, undo)
	}
}

// churn takes a host for good, and brings in its successor. Churn stops once
// the chats and events are over, so that the last repairs can finish.
func (s *swarm) churn(h *host) {
	if !h.arrived || h.gone || !s.busy() {
		return
	}
	if h.live() {
		s.takeDown(s.plan.Scenario.Group(h.Group).Churn.How, h)
	}
	h.gone = true
	if h.Successor >= 0 {
		s.arrive(s.nodes[h.Successor])
	}
}

// takeDown ends the victims' processes, and holds them down until restart is called.
func (s *swarm) takeDown(how scenario.Action, victims ...*host) (restart func()) {
	s.lose(how, victims...)
	for _, h := range victims {
		h.holds++
		h.outages = append(h.outages, outage{s.clock.nowS(), plan.Never})
		switch {
		case how == scenario.Rewind && h.Early:
			h.diskChanges = append(h.diskChanges, func() error { return restore(h.dir, h.snapshotDir()) })
		case how == scenario.Rewind || how == scenario.Wipe: // A node that joined late began with an empty disk.
			h.diskChanges = append(h.diskChanges, func() error { return wipe(h.dir) })
		}
		s.stop(h, how)
		s.census.Doubt(h.ID)
	}
	return func() {
		for _, h := range victims {
			h.holds--
			s.bringUp(h)
		}
	}
}

func (s *swarm) pause(victims []*host) (resume func()) {
	paused := map[*host]*process{}
	for _, h := range victims {
		paused[h] = h.process
		h.outages = append(h.outages, outage{s.clock.nowS(), plan.Never})
		h.process.pauses++
		s.setPaused(h, true)
		s.recount(h)
	}
	return func() {
		for h, p := range paused {
			p.pauses--
			if p.pauses > 0 || p != h.process {
				continue
			}
			if !p.stopping {
				h.endOutages(s.clock.nowS())
			}
			s.setPaused(h, false)
			s.recount(h)
		}
	}
}

func (s *swarm) cut(victims []*host) (heal func()) {
	s.lose(scenario.Cut, victims...)
	reconnect := s.fabric.Cut(ids(victims))
	for _, h := range victims {
		h.cuts++
	}
	return func() {
		reconnect()
		for _, h := range victims {
			h.cuts--
			s.recount(h)
		}
	}
}

func (s *swarm) slow(victims []*host, factor float64) {
	for _, h := range victims {
		h.rate *= factor
		s.fabric.Slow(h.ID, h.rate)
	}
}

// rot carries out the scenario's i'th event, by flipping bytes on the victims' disks.
func (s *swarm) rot(victims []*host, i int) {
	share := *s.plan.Scenario.Events[i].Factor
	for _, h := range victims {
		rng := s.plan.Rand("rot", i, h.ID)
		s.loop.offload(func() error {
			if h.Role == scenario.Seed {
				return flip(s.operator.places(h.ID), share, rng)
			}
			places, err := stored(h.storeDir(), s.virtual != nil)
			return errors.Join(err, flip(places, share, rng))
		}, func() { s.census.Doubt(h.ID) })
	}
}

func ids(hosts []*host) []int {
	ids := make([]int, len(hosts))
	for i, h := range hosts {
		ids[i] = h.ID
	}
	return ids
}
