//go:build linux

package run

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/report"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// play starts the clock, and runs the scenario to its end.
func (s *swarm) play(ctx context.Context, needs [][]plan.Need) error {
	sc := s.plan.Scenario
	s.clock.restart()
	s.zeroTime = time.Now()
	for i, m := range sc.Models {
		if m.StagedS > 0 {
			s.loop.at(m.CopiedFromS(), func() { s.loop.fail(s.operator.stage(i)) })
		}
		if m.Published.Timed {
			s.loop.at(m.Published.AtS, func() { s.loop.fail(s.operator.publish(i)) })
		}
	}
	for _, h := range s.nodes {
		if h.live() {
			h.cost.CPU = -h.process.cpuSoFar() // CPU time used in the start phase is not counted.
		}
		if !h.Early && !h.Replacement {
			s.loop.at(h.StartS, func() { s.arrive(h) })
		}
		if h.ChurnS != plan.Never {
			s.loop.at(h.ChurnS, func() { s.churn(h) })
		}
	}
	for i, e := range sc.Events {
		s.loop.await(e.AtS, func() { s.injectFault(i) })
	}
	s.loop.every(1, s.sample)
	if log, ok := s.fabric.(deliveryLog); ok {
		a := &accountant{s: s, needs: needs, firstTurn: map[int]map[manifest.Ref]int{}}
		s.loop.every(1, func() { a.look(log.TakeDeliveries(), s.clock.nowS()) })
	}
	s.loop.every(progressS, s.showProgress)
	return s.loop.run(ctx, func() bool {
		return s.clock.nowS() >= sc.LimitS || !s.busy() && !s.census.Repairing()
	})
}

// busy reports whether any chat or event is still to come.
func (s *swarm) busy() bool {
	return s.loop.pending > 0 || slices.ContainsFunc(s.nodes, (*host).chatting)
}

// maxLinksSampled is the size of the largest swarm whose links are each sampled every second.
const maxLinksSampled = 250

// sample notes the traffic and the copies so far, for the plots.
func (s *swarm) sample() {
	sample := report.Sample{AtS: s.clock.nowS(), ToChatters: map[scenario.Role]int64{}}
	for _, h := range s.nodes {
		c := s.fabric.Counts(h.ID)
		sample.ToChatters[h.Role] += c.WeightsSentToChatters
		if len(s.nodes) <= maxLinksSampled || h.Role == scenario.Seed || h.Role == scenario.Tracker {
			q := s.fabric.Queues(h.ID)
			sample.Links = append(sample.Links, report.LinkSample{
				Node: h.ID, Sent: c.WeightsSent + c.Relayed, Received: c.WeightsReceived, Control: c.ControlSent,
				UpBacklog: q.UpBacklog, DownBacklog: q.DownBacklog,
			})
		}
	}
	for i := range s.plan.Scenario.Models {
		least, mean := s.census.Copies(i)
		sample.Copies = append(sample.Copies, report.Copies{Least: least, Mean: mean})
	}
	s.record.Samples = append(s.record.Samples, sample)
}
