//go:build linux

package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/network/loopback"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	trackerCores = 4
	// crowdCores is how many cores each crowd's process may use.
	crowdCores = 2

	// catchUpLimit is how long to wait for a tracker to catch up. Only a run that has gone wrong reaches it.
	catchUpLimit = 5 * time.Minute
	// allShare is the share of the peers that counts as everyone, since a few are always being replaced.
	allShare = 0.995
	// settleTime lets the tracker get over the joining, and stragglerTime is how much longer a peer that it has turned away may wait.
	settleTime    = 15 * time.Second
	stragglerTime = 45 * time.Second
	// crowdLag is how long the crowds may take to report a second.
	crowdLag = 2 * time.Second
)

// A trial is some trackers and their crowds, on this machine.
type trial struct {
	options
	out    io.Writer
	invite catalog.Invite
	// visitor is the host from which the trial asks the tracker for its status.
	visitor *network.Host
	fail    context.CancelCauseFunc
	// running lists the trackers that have not been killed for good. Stalls, restarts and overload befall the first.
	running []trackerProcess
	// lookupRates holds the standard input of each crowd, to which new rates of lookups are written.
	lookupRates []io.Writer
	// crowdPIDs receives the id of each crowd's process. It has room for them all.
	crowdPIDs chan int
	timeline  *timeline
	// began is when the crowds were started.
	began time.Time
	// printed is when the last printed row of the timeline ends, in Unix seconds.
	printed int64
}

type trackerProcess struct {
	pid  int
	kill func()
}

// run prints its figures, and then returns an error if the tracker has got anything wrong. Being slow is no error.
func run(ctx context.Context, o options, out io.Writer) (err error) {
	needsOneTracker := o.restarts > 0 || o.overload
	if o.trackers < 1 || (o.kill && o.trackers == 1) || (needsOneTracker && o.trackers > 1) {
		return errors.New("-trackers must be at least 1, at least 2 with -kill, and exactly 1 with -restarts or -overload")
	}
	o.dir, err = os.MkdirTemp("", "kestrel-load-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(o.dir)
	var crowds sync.WaitGroup
	defer crowds.Wait()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)

	t := &trial{options: o, out: out, fail: fail, timeline: newTimeline(), printed: time.Now().Unix()}
	if err := t.prepare(ctx); err != nil {
		return err
	}
	defer t.visitor.Close()
	defer func() {
		for _, tracker := range t.running {
			tracker.kill()
		}
	}()
	for nth := range o.trackers {
		if err := t.startTracker(ctx, nth); err != nil {
			return err
		}
	}
	t.crowdPIDs = make(chan int, 1+o.peers/o.crowdPeers())
	for first := 0; first < o.peers; first += o.crowdPeers() {
		rates, w, err := os.Pipe()
		if err != nil {
			return err
		}
		defer rates.Close()
		defer w.Close()
		t.lookupRates = append(t.lookupRates, w)
		crowds.Go(func() { fail(t.runCrowd(ctx, first, rates)) })
	}
	printHeading(out)
	t.began = time.Now()
	if _, err := t.awaitCatchUp(ctx, o.joinWithin); err != nil {
		return err
	}
	settle := min(settleTime, o.joinWithin) // A small crowd is checked as soon as the tracker is ready.
	if err := t.wait(ctx, time.Until(t.began.Add(o.joinWithin+settle))); err != nil {
		return err
	}
	if err := t.awaitStragglers(ctx); err != nil {
		return err
	}
	return t.measureAll(ctx)
}

// crowdPeers returns how many peers each crowd has. A peer's cost grows with its sessions, of which it has three at most.
func (o options) crowdPeers() int { return peersPerProcess / min(o.trackers, 3) }

// awaitStragglers waits for every peer to be in. Any that are still out when it gives up will have their lookups counted as failed.
func (t *trial) awaitStragglers(ctx context.Context) (err error) {
	for end := time.Now().Add(min(stragglerTime, t.joinWithin)); err == nil && time.Now().Before(end); err = t.wait(ctx, time.Second) {
		reported := time.Now().Add(-crowdLag).Unix()
		if t.timeline.between(reported-1, reported).InTouch >= t.present(time.Unix(reported-1, 0).Sub(t.began)) {
			break
		}
	}
	return err
}

func (t *trial) prepare(ctx context.Context) (err error) {
	addrs := make([]string, t.trackers)
	for i := range addrs {
		if addrs[i], err = loopback.FreeAddr(); err != nil {
			return err
		}
	}
	if err := prepare(ctx, t.options, addrs); err != nil {
		return err
	}
	t.invite, err = readInvite(t.dir)
	if err != nil {
		return err
	}
	_, key, _ := ed25519.GenerateKey(nil)
	t.visitor, err = network.New(network.Config{Key: key, Listen: "127.0.0.1:0"})
	return err
}

// startTracker starts the real program, with its default settings and nothing on its disk but its key.
func (t *trial) startTracker(ctx context.Context, nth int) error {
	data, err := os.MkdirTemp(t.dir, "data-")
	if err != nil {
		return err
	}
	home := filepath.Join(data, wire.Tracker.String())
	if err := os.Mkdir(home, 0o700); err != nil {
		return err
	}
	if err := os.Link(filepath.Join(trackerDir(t.dir, nth), node.KeyFile), filepath.Join(home, node.KeyFile)); err != nil {
		return err
	}
	life, kill := context.WithCancel(ctx)
	cmd := command(life, t.program, "tracker", "--data", data, "--join", t.invite.String(), "--http", "127.0.0.1:0")
	if !t.overload { // Go would then not follow the change to one core
		setCores(cmd, trackerCores)
	}
	if err := cmd.Start(); err != nil {
		kill()
		return err
	}
	var waiting sync.WaitGroup
	waiting.Go(func() {
		if err := cmd.Wait(); life.Err() == nil {
			t.fail(errors.Join(errors.New("the tracker has stopped"), err))
		}
	})
	t.running = append(t.running, trackerProcess{pid: cmd.Process.Pid, kill: func() { kill(); waiting.Wait() }})
	if !t.overload {
		return nil
	}
	cores, _, err := splitCores(trackerCores)
	return errors.Join(err, pin(t.running[0].pid, cores))
}

// runCrowd runs this program as a crowd, and says why that has ended.
func (t *trial) runCrowd(ctx context.Context, first int, lookupRates *os.File) error {
	cmd := command(ctx, t.self, "crowd", "-dir", t.dir, "-join", t.joinWithin.String(), fmt.Sprint("-busy=", t.busy),
		fmt.Sprint("-release=", t.release), fmt.Sprint("-elapsed=", t.elapsed),
		fmt.Sprint("-peers=", t.peers), fmt.Sprint("-first=", first), fmt.Sprint("-count=", min(t.crowdPeers(), t.peers-first)))
	setCores(cmd, crowdCores)
	cmd.Stdin = lookupRates
	lines, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	// On a machine that is short of cores, the crowd must not take the tracker's. Its own delays still count in the waits.
	// A small crowd cannot take them, and at a low priority any other busy program would starve it.
	if t.peers > t.crowdPeers() {
		lower(cmd.Process.Pid)
	}
	t.crowdPIDs <- cmd.Process.Pid
	return errors.Join(errors.New("a process that runs simulated peers has stopped"), t.timeline.read(lines), cmd.Wait())
}

// wait sleeps for d, and meanwhile prints each new row of the timeline.
func (t *trial) wait(ctx context.Context, d time.Duration) error {
	for end := time.Now().Add(d); time.Now().Before(end); {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(min(time.Until(end), time.Second)):
		}
		if time.Since(time.Unix(t.printed+rowS, 0)) > crowdLag {
			t.printed += rowS
			t.timeline.printRow(t.out, t.printed)
		}
	}
	return nil
}

// A catchUp records how a newly started tracker rebuilt its index of the swarm.
type catchUp struct {
	// everyone and ready are how long it took until all the peers had joined, and until the tracker said that it had caught up.
	everyone, ready time.Duration
	donorsAtReady   int
	// earlyOrders is the most orders for copies that the tracker had outstanding before it had caught up.
	earlyOrders int
}

func (t *trial) awaitCatchUp(ctx context.Context, extra time.Duration) (c catchUp, _ error) {
	began := time.Now()
	for c.everyone == 0 || c.ready == 0 {
		if time.Since(began) > catchUpLimit+extra {
			return c, fmt.Errorf("the tracker has not caught up after %v", catchUpLimit+extra)
		}
		if err := t.wait(ctx, time.Second/2); err != nil {
			return c, err
		}
		status, err := trackerclient.Status(ctx, t.visitor, t.invite.Trackers)
		if err != nil {
			continue // The tracker is still starting, or is refusing new connections.
		}
		if c.everyone == 0 && t.hasEveryone(status) {
			c.everyone = time.Since(began)
		}
		if c.ready == 0 && status.Ready {
			c.ready = time.Since(began)
			c.donorsAtReady = status.Donors + status.Newcomers
		} else if c.ready == 0 {
			c.earlyOrders = max(c.earlyOrders, status.Orders)
		}
	}
	return c, nil
}

func (t *trial) hasEveryone(status *wire.Status) bool {
	peers := 0
	for _, census := range status.Peers {
		peers += census.Count
	}
	return float64(peers) >= allShare*float64(t.present(time.Since(t.began))) && len(status.Models) > 0 && status.Models[0].MinCopies >= wire.Floor
}

func (t *trial) measureAll(ctx context.Context) error {
	fmt.Fprintf(t.out, "the tracker has caught up with the peers; measuring for %v\n", t.measure)
	if err := t.wait(ctx, time.Second); err != nil { // The second that is under way is not to count.
		return err
	}
	seen, err := t.measureLookups(ctx, t.measure)
	if err != nil {
		return err
	}
	status, err := trackerclient.Status(ctx, t.visitor, t.invite.Trackers)
	if err != nil {
		return err
	}
	var wrong error
	if seen.Waits.count() == 0 || seen.Failed+seen.Drops+status.Suspects > 0 {
		wrong = fmt.Errorf("%d of %d lookups found no holder, %d peers were dropped, and %d honest ones are suspected",
			seen.Failed, seen.Waits.count(), seen.Drops, status.Suspects)
	}
	if t.pause+t.starve > 0 {
		wrong = errors.Join(wrong, t.measureStall(ctx))
	}
	if t.kill {
		wrong = errors.Join(wrong, t.measureKill(ctx, slices.Index(seen.cores, slices.Max(seen.cores))))
	}
	for range t.restarts {
		wrong = errors.Join(wrong, t.measureRestart(ctx))
	}
	if t.overload {
		wrong = errors.Join(wrong, t.measureOverload(ctx))
	}
	fmt.Fprintf(t.out, "p99 lookup: %.1f ms; memory: %d MB; cores: %.2f\n", seen.Waits.quantileMs(0.99), seen.peakMB, slices.Max(seen.cores))
	return wrong
}

// A measurement is what the crowds saw in some time, and what that cost the trackers.
type measurement struct {
	figures
	// cores holds the cores that each running tracker used.
	cores []float64
	// peakMB is the most memory that any of them has had.
	peakMB int64
}

func (t *trial) measureLookups(ctx context.Context, span time.Duration) (m measurement, _ error) {
	before, err := t.usages()
	if err != nil {
		return m, err
	}
	from := time.Now().Unix()
	if err := t.wait(ctx, span+crowdLag); err != nil {
		return m, err
	}
	after, err := t.usages()
	if err != nil {
		return m, err
	}
	for i, used := range after {
		m.cores = append(m.cores, used.coresSince(before[i]))
		m.peakMB = max(m.peakMB, used.peakMB)
	}
	to, err := t.awaitReport(ctx, from+int64(span.Seconds()))
	if err != nil {
		return m, err
	}
	span = time.Duration(to-from) * time.Second
	m.figures = t.timeline.between(from, to)
	fmt.Fprintf(t.out, "%d peers, %.0f lookups a second: p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, max %.1f ms; failed: %d; cores: %.2f\n",
		m.InTouch, float64(m.Waits.count())/span.Seconds(),
		m.Waits.quantileMs(0.5), m.Waits.quantileMs(0.99), m.Waits.quantileMs(0.999), m.Waits.quantileMs(1), m.Failed, m.cores)
	fmt.Fprintf(t.out, "%.0f calls a second: p50 %.1f ms, p99 %.1f ms; lost: %d\n",
		float64(m.Calls.count())/span.Seconds(), m.Calls.quantileMs(0.5), m.Calls.quantileMs(0.99), m.LostCalls)
	return m, nil
}

// awaitReport returns the first second, from the given one on, at which a crowd has reported. A crowd that is short of processor
// time skips reports, and its next one has what happened meanwhile.
func (t *trial) awaitReport(ctx context.Context, earliest int64) (int64, error) {
	for time.Since(time.Unix(earliest, 0)) < recoveryLimit {
		if at, ok := t.timeline.firstFrom(earliest); ok {
			return at, nil
		}
		if err := t.wait(ctx, time.Second); err != nil {
			return 0, err
		}
	}
	return 0, fmt.Errorf("no crowd has reported for %v", recoveryLimit)
}

func (t *trial) usages() (all []usage, _ error) {
	for _, tracker := range t.running {
		used, err := usageOf(tracker.pid)
		if err != nil {
			return nil, err
		}
		all = append(all, used)
	}
	return all, nil
}

// measureKill kills the nth running tracker. That may slow lookups down, but none may fail.
func (t *trial) measureKill(ctx context.Context, nth int) error {
	fmt.Fprintf(t.out, "killing the busiest tracker; measuring for %v\n", t.measure)
	t.running[nth].kill()
	t.running = slices.Delete(t.running, nth, nth+1)
	seen, err := t.measureLookups(ctx, t.measure)
	if err == nil && (seen.Found == 0 || seen.Failed > 0) {
		err = fmt.Errorf("after a tracker was killed, %d lookups found a holder and %d did not", seen.Found, seen.Failed)
	}
	return err
}

func (t *trial) measureRestart(ctx context.Context) error {
	fmt.Fprintln(t.out, "killing the tracker, and starting it with an empty disk")
	t.running[0].kill()
	t.running = nil
	killed := time.Now()
	if err := t.startTracker(ctx, 0); err != nil {
		return err
	}
	c, err := t.awaitCatchUp(ctx, 0)
	if err != nil {
		return err
	}
	if err := t.wait(ctx, crowdLag); err != nil {
		return err
	}
	used, err := usageOf(t.running[0].pid)
	if err != nil {
		return err
	}
	seen := t.timeline.between(killed.Unix()-1, time.Now().Unix())
	fmt.Fprintf(t.out, "%.1f%% of the peers were back after %.0f s; it had caught up after %.0f s, with %d donors of %d; orders before then: %d; memory: %d MB\n",
		100*allShare, c.everyone.Seconds(), c.ready.Seconds(), c.donorsAtReady, t.donorsAmong(t.peers), c.earlyOrders, used.peakMB)
	switch {
	case float64(seen.Drops) < allShare*float64(t.peers):
		return fmt.Errorf("the kill dropped all %d peers, but only %d drops were counted", t.peers, seen.Drops)
	case c.earlyOrders > 0:
		return fmt.Errorf("the tracker ordered %d copies before it had caught up", c.earlyOrders)
	case seen.Repairs > 0:
		// Every slice has far more copies than the floor, so only a tracker with an incomplete index would repair one.
		return fmt.Errorf("the tracker ordered %d repairs of slices that needed none", seen.Repairs)
	}
	return nil
}
