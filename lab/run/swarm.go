//go:build linux

package run

import (
	"context"
	"slices"
	"sort"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/lab/census"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/report"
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
	// zeroTime is when the run's clock started. It is zero during the start phase.
	zeroTime time.Time
	nodes    []*host

	// tasks holds the scheduled tasks, the earliest first.
	tasks []task
	inbox chan func()
	// over is closed once no node's process is left.
	over chan struct{}
	// pending is how many events, ends of faults and jobs on disks must still happen before the run may end.
	pending int
	// err is the first failure of the lab itself, as opposed to one of the system under test.
	err error

	record report.Record
	losses []loss
	// heldAtStart is the set of slices that any volunteer had when the clock started. It is set only on kernel links.
	heldAtStart map[manifest.Slice]bool
}

type task struct {
	atS float64
	do  func()
}

// at schedules do for a time on the run's clock, after all else that is due then.
func (s *swarm) at(atS float64, do func()) {
	i := sort.Search(len(s.tasks), func(i int) bool { return s.tasks[i].atS > atS })
	s.tasks = slices.Insert(s.tasks, i, task{atS, do})
}

// await is like at, and keeps the run from ending until the task is done.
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
	poll := time.NewTicker(tick)
	due := time.NewTimer(0)
	defer poll.Stop()
	defer due.Stop()
	for s.err == nil {
		if len(s.tasks) > 0 {
			due.Reset(time.Duration(min(s.tasks[0].atS-s.clock.nowS(), 1) * float64(time.Second)))
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case do := <-s.inbox:
			do()
		case <-due.C:
			if len(s.tasks) > 0 && s.tasks[0].atS <= s.clock.nowS() {
				next := s.tasks[0]
				s.tasks = s.tasks[1:]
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
