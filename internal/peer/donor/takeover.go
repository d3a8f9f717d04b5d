package donor

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
)

// A plan deals equal shares, but an anchor with a slow disk or a low max-upload may need a hundred times as long as the others. So the
// slices that are still unproved are dealt again, to the anchors that are idle. Each stays in its first share too, so an anchor that
// takes over and then fails keeps no other from proving it. The plan ends with its first shares, so taking over never prolongs it.

const (
	takeOverEvery = time.Second
	// costlyTakeOverAfter is how long a plan runs before a relayed anchor may take over. A web origin may then too, but only while
	// less than crawlBytesPerS has been proved, since each of its proofs is a download.
	costlyTakeOverAfter = 10 * time.Second
	crawlBytesPerS      = 1_000_000
)

// A dispatcher runs the errands of one plan. Only refused and progress are for concurrent use.
type dispatcher struct {
	donor    *Donor
	census   *census
	rounds   *shedding
	progress *progress
	began    time.Time
	// earlierFailures is what shedding.failures was at the start.
	earlierFailures map[retain.AnchorID]int

	running map[retain.AnchorID]*job
	ended   chan *job
	// sharesLeft counts the first shares that have not ended.
	sharesLeft int
	// failed holds the anchors that have stopped answering, and refused each refusal by any anchor.
	failed  map[retain.AnchorID]bool
	refused sync.Map
}

// A job is an errand that has been started.
type job struct {
	retain.Anchor
	hashes    []manifest.Hash
	takesOver bool
	cancel    context.CancelFunc

	// provedAny and err are set when the job ends.
	provedAny bool
	err       error
}

// shedOntoAnchors deletes the slices that their anchors prove, and counts a failure for each anchor that proves none of its share.
func (d *Donor) shedOntoAnchors(ctx context.Context, plan []retain.Deletion, known *census, rounds *shedding) {
	x := &dispatcher{
		donor: d, census: known, rounds: rounds, progress: newProgress(), began: time.Now(), earlierFailures: maps.Clone(rounds.failures),
		running: make(map[retain.AnchorID]*job), ended: make(chan *job), failed: make(map[retain.AnchorID]bool),
	}
	ticks := time.NewTicker(takeOverEvery)
	defer ticks.Stop()
	shares := errandsOf(plan)
	x.sharesLeft = len(shares)
	for shares = x.startSome(ctx, shares, false); len(x.running) > 0; shares = x.startSome(ctx, shares, false) {
		select {
		case j := <-x.ended:
			x.finish(j)
		case <-ticks.C:
			x.startSome(ctx, x.dealAgain(plan), true)
		}
		x.cancelNeedless()
	}
}

// startSome starts as many errands as may run at once, and returns the rest.
func (x *dispatcher) startSome(ctx context.Context, errands []errand, takeOver bool) []errand {
	for ; len(errands) > 0 && len(x.running) < witnessesAtOnce; errands = errands[1:] {
		x.start(ctx, errands[0], takeOver)
	}
	return errands
}

func (x *dispatcher) start(ctx context.Context, e errand, takesOver bool) {
	ctx, cancel := context.WithCancel(ctx)
	j := &job{Anchor: e.Anchor, takesOver: takesOver, cancel: cancel}
	for _, s := range e.samples {
		j.hashes = append(j.hashes, s.Slice.Hash)
	}
	x.running[j.ID()] = j
	patience := witnessTimeout
	if x.earlierFailures[j.ID()] > 0 {
		patience = challengeTimeout
	}
	e.census = x.census
	e.progress = x.progress
	e.refuses = func(hash manifest.Hash) {
		x.refused.Store(refusal{j.ID(), hash}, true)
		if x.donor.isSeed(j.Peer.ID) {
			x.rounds.refusals.Store(refusal{j.ID(), hash}, true)
			x.census.outdate()
		}
	}
	go func() {
		defer cancel()
		j.provedAny, j.err = x.donor.deleteProved(ctx, e, retain.Shed, patience)
		x.ended <- j
	}()
}

func (x *dispatcher) finish(j *job) {
	delete(x.running, j.ID())
	if !j.takesOver {
		x.sharesLeft--
	}
	if !x.needs(j) {
		return
	}
	_, excused := errors.AsType[*audit.ExcusedError](j.err)
	x.failed[j.ID()] = j.err != nil && !excused
	onlyRefused := j.err == nil && x.donor.isSeed(j.Peer.ID)
	if failedItsShare := !j.provedAny && !onlyRefused && !j.takesOver; failedItsShare {
		x.donor.cfg.Log.Debug("a holder did not prove that it has the slices that this donor wants to delete", "holder", j.Anchor, "error", j.err)
		x.rounds.failures[j.ID()]++
	}
}

func (x *dispatcher) needs(j *job) bool {
	return x.donor.sheddableBytes() > 0 && slices.ContainsFunc(j.hashes, x.progress.isUnproved)
}

func (x *dispatcher) cancelNeedless() {
	for _, j := range x.running {
		if x.sharesLeft == 0 || !x.needs(j) {
			j.cancel()
		}
	}
}

// dealAgain returns errands in which idle anchors take over the unproved slices.
func (x *dispatcher) dealAgain(plan []retain.Deletion) []errand {
	if x.sharesLeft == 0 {
		return nil
	}
	elapsed := time.Since(x.began)
	mayRelay := elapsed > costlyTakeOverAfter
	mayDownload := mayRelay && float64(x.progress.bytes()) < crawlBytesPerS*elapsed.Seconds()
	var unproved []retain.Deletion
	var bytes int64
	for _, deletion := range plan {
		if !x.progress.isUnproved(deletion.Slice.Hash) {
			continue
		}
		deletion.Anchors = slices.DeleteFunc(slices.Clone(deletion.Possible), func(a retain.Anchor) bool {
			_, refused := x.refused.Load(refusal{a.ID(), deletion.Slice.Hash})
			tooCostly := (a.Relayed && !mayRelay) || (a.OnWeb() && !mayDownload)
			available := x.running[a.ID()] == nil && !x.failed[a.ID()]
			return refused || tooCostly || !available
		})
		unproved = append(unproved, deletion)
		bytes += int64(deletion.Slice.Bytes)
	}
	return errandsOf(retain.Plan(slices.Values(unproved), bytes, x.earlierFailures))
}
