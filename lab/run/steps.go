//go:build linux

package run

import (
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/lab/member"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
	"github.com/kestrel-commons/kestrel/lab/virtual"
)

// Virtualize makes virtual links for a plan, with their shared state in the new folder dir.
// The nodes' command must have a virtual clock.
func Virtualize(dir string, p *plan.Plan) (Fabric, error) { return virtual.Create(dir, p) }

// keepVirtualTime puts the run on the clock of its virtual links, which moves only when the loop has nothing left to do.
func (s *swarm) keepVirtualTime(links *virtual.Net) error {
	s.virtual = links
	s.clock.source = func() member.Instant { return member.Instant(links.Now()) }
	s.loop.stepper = s
	return links.ShareWeights(s.operator.manifests, s.operator.shared.files)
}

// seedKeys makes the keys that this process creates depend only on the plan's seed, until restore is called.
// The nodes' own do already. None protects anything, since no virtual packet leaves the lab.
func (s *swarm) seedKeys() (restore func()) {
	system := cryptorand.Reader
	cryptorand.Reader = rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, "keys ", s.plan.Seed)))
	return func() { cryptorand.Reader = system }
}

// A stepper moves a virtual clock.
type stepper interface {
	// isSettled reports whether all that the nodes have done so far has been posted to the loop, and handled.
	isSettled() bool
	// step moves the clock on, by no more than it takes to reach limitS. It returns what was posted meanwhile.
	step(ctx context.Context, limitS float64) (posted []func())
}

// runInSteps is run, on a virtual clock.
func (l *eventLoop) runInSteps(ctx context.Context, done func() bool) error {
	for l.err == nil && ctx.Err() == nil {
		nowS := l.clock.nowS()
		limitS := nowS + tick.Seconds()
		if len(l.tasks) > 0 {
			limitS = min(limitS, l.tasks[0].atS)
		}
		switch {
		case l.offloaded > 0 || !l.stepper.isSettled():
			select {
			case do := <-l.inbox:
				do()
			case <-ctx.Done():
			}
		case limitS <= nowS:
			l.runFirstTask()
		case done():
			return nil
		default:
			for _, do := range l.stepper.step(ctx, limitS) {
				do()
			}
		}
	}
	if l.err != nil {
		return l.err
	}
	return context.Cause(ctx)
}

func (s *swarm) isSettled() bool {
	return !slices.ContainsFunc(s.nodes, func(h *host) bool {
		return h.process != nil && !s.virtual.IsHeard(h.ID, h.process.notesRead)
	})
}

func (s *swarm) step(ctx context.Context, limitS float64) (posted []func()) {
	if nowS := s.clock.nowS(); nowS >= s.sweptS+s.sweepRest(0).Seconds() || nowS < s.sweptS {
		s.sweptS = nowS
		s.census.Sweep()
	}
	stepped := make(chan struct{})
	go func() {
		defer close(stepped)
		s.virtual.Step(time.Duration(s.clock.zero.Load()) + time.Duration(math.Ceil(limitS*1e9)))
	}()
	for interrupted := ctx.Done(); ; {
		select {
		case <-stepped:
			return posted
		case do := <-s.loop.inbox: // A node may be waiting for its notes to be read.
			posted = append(posted, do)
		case <-interrupted: // A node may never finish the window.
			interrupted = nil
			s.stopAll(scenario.Kill)
		}
	}
}
