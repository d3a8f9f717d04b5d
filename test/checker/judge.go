//go:build linux

package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// A promise is numbered as in the README.
type promise int

const (
	verified promise = iota + 1
	exact
	offline
	copies
	survives
	// caps is the guides' promise that an owner's limits on traffic hold.
	caps
)

func (p promise) String() string {
	if p == caps {
		return "the caps on rates"
	}
	return fmt.Sprint("promise ", int(p))
}

const (
	copyFloor       = 3
	noticeDeath     = 15 * time.Second
	defaultPatience = 60 * time.Second
	noHolder        = "no reachable holder"
	engineKilled    = "llama.cpp stopped unexpectedly (signal: killed)"
)

// A verdict is the result of judging a record: which promises were broken, and counts of what happened.
type verdict struct {
	broken map[promise][]string
	counts map[string]int
	notes  []string
	// took holds the duration of each turn whose reply was right.
	took []time.Duration
	// excessS holds how much longer than its least possible time each right turn took, by group, where that time is known.
	// labExcessS holds the lab's figures for the same scenario, if they were given.
	excessS, labExcessS map[string][]float64
	// upgradedAt is when the last node began to run the program under test. It is zero if all ran it from the start.
	upgradedAt time.Time
	// gaps lists what the record should show and does not. A check with gaps has not passed, although no promise may be broken.
	gaps []string
}

func judgeVerb(ctx context.Context, args []string) error {
	flags := flag.NewFlagSet("judge RECORD...", flag.ExitOnError)
	program := flags.String("kestrel", "kestrel", "the `program` that computes references")
	file := flags.String("file", "", "the model's `GGUF`, for turns that were recorded without a reference")
	lab := flags.String("lab", "", "the turns.jsonl `file` of the lab's run of the same scenario and seed, to compare the excess with")
	slack := flags.Duration("slack", 15*time.Second, "how much longer than its patience a chat may take to give up")
	flags.Parse(args) //nolint:errcheck // Parse exits if the flags are wrong.

	full := &fullCopy{program: *program, file: *file}
	var record []event
	for _, path := range flags.Args() {
		events, err := readRecord(path)
		if err != nil {
			return err
		}
		record = append(record, events...)
	}
	var references errgroup.Group
	references.SetLimit(min(8, runtime.NumCPU()))
	for _, e := range record {
		if e.Turn != nil && e.Turn.Reference == "" && e.Turn.Versions == nil {
			references.Go(func() error { return full.answer(ctx, e.Turn) })
		}
	}
	err := references.Wait()
	if err != nil {
		return err
	}
	v := judge(record, *slack)
	if *lab != "" {
		v.labExcessS, err = readLabExcess(*lab)
	}
	return errors.Join(err, v.report(os.Stdout))
}

// judge holds a record against the promises. Each node's events must be in the order of their recording.
func judge(record []event, slack time.Duration) *verdict {
	v := &verdict{broken: map[promise][]string{}, counts: map[string]int{}, excessS: map[string][]float64{}}
	faults := map[string][]event{}
	genuine := map[string]string{}
	for _, e := range record {
		switch {
		case e.Fault != nil:
			faults[e.Node] = append(faults[e.Node], e)
			if e.Fault.Kind == upgrade && e.Ended.After(v.upgradedAt) {
				v.upgradedAt = e.Ended
			}
			v.counts["faults"]++
			v.counts["faults: "+e.Fault.Kind]++
			v.counts["faults on a "+e.Fault.Role]++
			if e.Fault.Role == botnet {
				v.counts["hits of the "+e.Fault.Kind] += int(e.Fault.Hits)
			}
		case e.Disk != nil && e.Disk.Genuine:
			maps.Copy(genuine, e.Disk.Slices)
		}
	}
	history := newHistory(record)
	listed := map[string]*disk{}
	for _, e := range record {
		switch {
		case e.Turn != nil:
			v.turn(e, faults[e.Node], slack)
			if err := history.check(e, slack); err != nil {
				v.breaks(exact, e, "%q: %v", e.Turn.Prompt, err)
			}
		case e.Fault != nil && e.Began.Before(v.upgradedAt):
			v.counts["faults, before the last node was upgraded"]++
		case e.Rate != nil:
			v.rate(e)
		case e.Claim != nil:
			v.claim(e)
		case e.Exit != nil:
			v.breaks(survives, e, "it ended by itself: %s: %s", e.Exit.Status, e.Exit.Said)
		case e.Forgery != nil:
			v.breaks(verified, e, "it stored wrong bytes as %s", e.Forgery.Slice)
		case e.Deletion != nil:
			v.deletion(e)
		case e.Wait != nil && !e.Wait.Met:
			v.breaks(e.Wait.Promise, e, "%v was not enough until %s", e.Wait.Bound, e.Wait.Until)
		case e.Wait != nil:
			v.notes = append(v.notes, fmt.Sprintf("%5.1f s of %3.0f until %s", e.took().Seconds(), e.Wait.Bound.Seconds(), e.Wait.Until))
		case e.Disk != nil && e.Disk.Listed:
			listed[e.Node] = e.Disk
		case e.Disk != nil && !e.Disk.Genuine:
			v.disk(e, listed[e.Node], genuine)
		}
	}
	v.machines(record, genuine)
	return v
}

func (v *verdict) lacks(format string, args ...any) {
	v.gaps = append(v.gaps, fmt.Sprintf(format, args...))
}

func (v *verdict) breaks(p promise, e event, format string, args ...any) {
	v.broken[p] = append(v.broken[p], fmt.Sprintf("%s %s: ", e.Began.Format("15:04:05.000"), e.Node)+fmt.Sprintf(format, args...))
}

func (v *verdict) turn(e event, faults []event, slack time.Duration) {
	t := e.Turn
	during := func(kinds ...string) bool {
		return slices.ContainsFunc(faults, func(f event) bool {
			return f.Began.Before(e.Ended) && e.Began.Before(f.Ended) && slices.Contains(kinds, f.Fault.Kind)
		})
	}
	says := func(words string) bool { return strings.Contains(t.Error, words) }
	references := t.Versions
	if references == nil {
		references = []string{t.Reference}
	}
	switch {
	case !slices.ContainsFunc(references, t.agreesWith):
		// From outside, a bad byte cannot be told from any other cause of a wrong reply.
		for _, p := range []promise{verified, exact} {
			v.breaks(p, e, "%q got %q, and the full file says %q", t.Prompt, t.Reply, references)
		}
	case t.Error == "":
		v.rightTurn(e)
	case t.StoppedAfter > 0 && strings.HasPrefix(t.Error, hungUp) && says(context.DeadlineExceeded.Error()):
		v.counts["turns stopped by their user"]++
	case t.Alone && t.Repeat:
		v.breaks(offline, e, "alone, it could not repeat %q: %s", t.Prompt, t.Error)
	case t.blamesTheOperator(): // history.check verifies that the model had really changed.
		v.counts["turns refused, since their model was replaced or withdrawn"]++
	case says("banned") && during(ban):
		v.counts["turns refused, under a ban"]++
	case says("paused") && during(suspend):
		v.counts["turns refused, under kestrel pause"]++
	case t.Alone:
		v.counts["turns refused, with nobody in reach"]++
		if !says(noHolder) || e.took() < t.Patience || e.took() > t.Patience+slack {
			v.breaks(exact, e, "with a patience of %v, it said after %v: %s", t.Patience, e.took(), t.Error)
		}
	case strings.HasPrefix(t.Error, hungUp) && during(upgrade, kill, leave, oldDisk, emptyDisk, rottenDisk, fullRestart, clock, powerCut),
		during(leave, upgrade) && says("is shutting down"):
		v.counts["turns cut short by their chatter's death"]++
	case says(engineKilled) && during(killEngine):
		v.counts["turns cut short by their engine's death"]++
	case (says("no room") || says("no space")) && during(fullDisk, fullRestart):
		v.counts["turns refused, on a full disk"]++
	default:
		// No fault keeps every holder of a slice out of a running chatter's reach for half as long as its patience.
		v.breaks(survives, e, "%q failed after %v: %s", t.Prompt, e.took().Round(time.Millisecond), t.Error)
	}
}

// rightTurn counts a turn whose reply was whole and right, under each heading that fits it.
func (v *verdict) rightTurn(e event) {
	t := e.Turn
	v.took = append(v.took, e.took())
	if t.LeastS > 0 {
		addExcess(v.excessS, t.Group, e.took().Seconds()-t.LeastS)
	}
	for heading, fits := range map[string]bool{
		"":                                     true,
		", that had to fetch":                  t.FetchedBytes > 0,
		", with nobody in reach":               t.Alone,
		", on llama.cpp":                       t.Model == realModel,
		", on llama.cpp, that had to fetch":    t.Model == realModel && t.FetchedBytes > 0,
		", on llama.cpp, with nobody in reach": t.Model == realModel && t.Alone,
		", with a model that keeps changing":   t.Versions != nil,
		", with a JSON schema":                 t.Shape == asJSON,
		", with a call":                        t.Shape == asCall,
		", in a swarm with no donor":           t.Model == secondModel,
		", before the last node was upgraded":  e.Began.Before(v.upgradedAt),
	} {
		if fits {
			v.counts["turns right"+heading]++
		}
	}
}

// blamesTheOperator reports whether a turn with the side model failed, and said that the model had been replaced or withdrawn.
func (t *turn) blamesTheOperator() bool {
	return t.Versions != nil && (strings.Contains(t.Error, "replaced or withdrawn") || strings.Contains(t.Error, "unknown model"))
}

// agreesWith reports whether the reply is the reference, or the start of it if the turn failed.
func (t *turn) agreesWith(reference string) bool {
	return t.meaning() == reference || (t.Error != "" && strings.HasPrefix(reference, t.meaning()))
}

func (v *verdict) deletion(e event) {
	d := e.Deletion
	if d.NeedsOrigin && !d.OnOrigin {
		v.breaks(copies, e, "it gave up %s, although no donor is trusted, and neither the seed nor the web server could prove it", d.Slice)
	}
	if d.Damaged {
		v.counts["deletions by donors, of damaged files"]++
		if d.Others == 0 && !d.OnOrigin {
			v.breaks(copies, e, "it gave up its damaged file of %s, which nobody else had", d.Slice)
		}
		return
	}
	if !d.Passing {
		v.counts["deletions by donors"]++
		if d.Others == 0 || (d.Others < copyFloor && !d.Shrinking) {
			v.breaks(copies, e, "it gave up %s, which only %d others had", d.Slice, d.Others)
		}
		return
	}
	v.counts["deletions by donors, of versions that get retired"]++
	if d.OnOrigin {
		return
	}
	v.counts["deletions by donors, of versions that only donors have"]++
	if d.Others == 0 {
		v.breaks(copies, e, "it gave up the last copy of %s, which the operator had not discarded", d.Slice)
	}
}

func (v *verdict) claim(e event) {
	c := e.Claim
	v.counts["counts of copies"]++
	if c.AtMost != nil && exceeds(c.Counted, c.AtMost) {
		v.breaks(copies, e, "it counted %v slices by copies, and the disks allow %v", c.Counted, c.AtMost)
	}
	if len(c.Overcounted) > 0 {
		v.breaks(copies, e, "it counted too many copies of %v", c.Overcounted)
	}
	if least(c.Counted) < c.AtLeast {
		v.breaks(survives, e, "it said that it had caught up, but counted %v slices by copies", c.Counted)
	}
}

// disk checks a folder that was read in full, as after a power cut, against what it was last seen to hold.
func (v *verdict) disk(e event, before *disk, genuine map[string]string) {
	for name, digest := range e.Disk.Slices {
		v.counts["slices read from disks"]++
		if digest != genuine[name] {
			v.breaks(verified, e, "%s has the wrong bytes", name)
		}
	}
	if before == nil {
		return
	}
	for name := range before.Slices {
		v.counts["slices sought again on disks"]++
		if _, ok := e.Disk.Slices[name]; !ok {
			v.breaks(copies, e, "it had finished %s, which is gone", name)
		}
	}
}

// least returns the copies of the rarest slice.
func least(byCopies []int) int {
	return max(0, slices.IndexFunc(byCopies, func(n int) bool { return n > 0 }))
}

// exceeds reports whether, for some n, a has more slices with n copies or more than b has.
func exceeds(a, b []int) bool {
	surplus := 0
	for n := max(len(a), len(b)) - 1; n > 0; n-- {
		if n < len(a) {
			surplus += a[n]
		}
		if n < len(b) {
			surplus -= b[n]
		}
		if surplus > 0 {
			return true
		}
	}
	return false
}
