package run

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/lab/census"
	"github.com/kestrel-commons/kestrel/internal/lab/member"
	"github.com/kestrel-commons/kestrel/internal/lab/plan"
	"github.com/kestrel-commons/kestrel/internal/lab/report"
	"github.com/kestrel-commons/kestrel/internal/lab/scenario"
	"github.com/kestrel-commons/kestrel/internal/manifest"
)

// tick is how often the loop asks whether it is done, when nothing else wakes it.
const tick = 100 * time.Millisecond

// swarm is a run in progress. One goroutine owns it, and runs its loop; others
// reach it through post.
type swarm struct {
	Options
	plan     *plan.Plan
	operator *operator
	fabric   Fabric
	census   *census.Census
	linksDir string
	clock    clock
	zeroTime time.Time // when the clock started; zero during the start phase
	nodes    []*host

	agenda  []task // by time
	inbox   chan func()
	over    chan struct{} // closed once no process is left
	pending int           // events, undoings and disk work still to come
	err     error         // the first failure of the lab itself

	record      report.Record
	losses      []loss
	heldAtStart map[manifest.Slice]bool // only if the links are sealed
}

type task struct {
	atS float64
	do  func()
}

// at schedules do for a time on the run's clock, after all else that is due then.
func (s *swarm) at(atS float64, do func()) {
	i := sort.Search(len(s.agenda), func(i int) bool { return s.agenda[i].atS > atS })
	s.agenda = slices.Insert(s.agenda, i, task{atS, do})
}

// await is at for a task that the run must not end without.
func (s *swarm) await(atS float64, do func()) {
	s.pending++
	s.at(atS, func() {
		do()
		s.pending--
	})
}

// every schedules do from now on, at intervals.
func (s *swarm) every(intervalS float64, do func()) {
	do()
	s.at(s.clock.nowS()+intervalS, func() { s.every(intervalS, do) })
}

// post has the loop call do. Any goroutine may use it.
func (s *swarm) post(do func()) {
	select {
	case s.inbox <- do:
	case <-s.over:
	}
}

// offload does slow work beside the loop, which calls then when it is done.
func (s *swarm) offload(work func() error, then func()) {
	s.pending++
	go func() {
		err := work()
		s.post(func() {
			s.fail(err)
			then()
			s.pending--
		})
	}()
}

func (s *swarm) fail(err error) {
	if s.err == nil {
		s.err = err
	}
}

// loop runs tasks as they come due, and what is posted, until done says to stop.
func (s *swarm) loop(ctx context.Context, done func() bool) error {
	poll, due := time.NewTicker(tick), time.NewTimer(0)
	defer poll.Stop()
	defer due.Stop()
	for s.err == nil {
		if len(s.agenda) > 0 {
			due.Reset(time.Duration(min(s.agenda[0].atS-s.clock.nowS(), 1) * float64(time.Second)))
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case do := <-s.inbox:
			do()
		case <-due.C:
			if len(s.agenda) > 0 && s.agenda[0].atS <= s.clock.nowS() {
				next := s.agenda[0]
				s.agenda = s.agenda[1:]
				next.do()
			}
		case <-poll.C:
			if done() {
				return nil
			}
		}
	}
	return s.err
}

// play starts the clock, and runs the scenario to its end.
func (s *swarm) play(ctx context.Context) error {
	sc := s.plan.Scenario
	s.clock.restart()
	s.zeroTime = time.Now()
	for i, m := range sc.Models {
		if m.Published.Timed {
			s.at(m.Published.AtS, func() { s.fail(s.operator.publish(i)) })
		}
	}
	for _, h := range s.nodes {
		if h.live() {
			h.cost.CPU = -h.process.cpuSoFar() // the start phase does not count
		}
		if !h.Early && !h.Replacement {
			s.at(h.StartS, func() { s.arrive(h) })
		}
		if h.ChurnS != plan.Never {
			s.at(h.ChurnS, func() { s.churn(h) })
		}
	}
	for i, e := range sc.Events {
		s.await(e.AtS, func() { s.strike(i) })
	}
	s.every(1, s.sample)
	s.every(progressS, s.showProgress)
	return s.loop(ctx, func() bool {
		return s.clock.nowS() >= sc.LimitS || !s.busy() && !s.census.Repairing()
	})
}

// busy reports whether any chat or event is still to come.
func (s *swarm) busy() bool {
	return s.pending > 0 || slices.ContainsFunc(s.nodes, (*host).chatting)
}

// sample notes the traffic and the copies so far, for the plots.
func (s *swarm) sample() {
	sample := report.Sample{AtS: s.clock.nowS(), ToChatters: map[scenario.Role]int64{}}
	for _, h := range s.nodes {
		sample.ToChatters[h.Role] += s.fabric.Counts(h.ID).WeightsSentToChatters
	}
	for i := range s.plan.Scenario.Models {
		least, mean := s.census.Copies(i)
		sample.Copies = append(sample.Copies, report.Copies{Least: least, Mean: mean})
	}
	s.record.Samples = append(s.record.Samples, sample)
}

// progressS is the time between lines of progress.
const progressS = 10

func (s *swarm) showProgress() {
	var up, open, ended, failed, all int
	var received int64
	for _, h := range s.nodes {
		if h.process != nil {
			up++
		}
		if h.Replacement && !h.arrived {
			continue
		}
		if h.Chat != nil {
			received += s.fabric.Counts(h.ID).WeightsReceived
		}
		for i, t := range h.turns {
			all++
			switch {
			case t.end != nil && t.end.Error != "":
				ended, failed = ended+1, failed+1
			case t.end != nil:
				ended++
			case i == h.nextTurn()-1 && h.chatting():
				open++
			}
		}
	}
	s.sayf("%4.0f s: %d nodes up; %d of %d turns over (%d failed), %d open; %.0f GB to chatters; lag %v",
		s.clock.nowS(), up, ended, all, failed, open, float64(received)*s.plan.Scenario.Scale/1e9,
		s.fabric.Lag().Round(100*time.Microsecond))
}

func (o Options) sayf(format string, args ...any) {
	fmt.Fprintf(o.Progress, format+"\n", args...)
}

// clock is the run's clock, in seconds. It is safe for concurrent use.
type clock struct{ zero atomic.Int64 }

func (c *clock) restart()      { c.zero.Store(int64(member.Now())) }
func (c *clock) nowS() float64 { return c.seconds(member.Now()) }

func (c *clock) seconds(t member.Instant) float64 {
	return time.Duration(int64(t) - c.zero.Load()).Seconds()
}
