//go:build linux

package member

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/lab/link"
	"github.com/kestrel-commons/kestrel/lab/scenario"
	"github.com/kestrel-commons/kestrel/lab/workload"
)

// GaugeEvery is how often an observed node notes its Gauges.
const GaugeEvery = 5 * time.Second

const (
	// An observed node tells of one miss in missesPerSample, since a large run has tens of millions.
	missesPerSample = 100
	// One chatter in chattersPerSample times its lookups. That wraps its sessions, which then work a little otherwise.
	chattersPerSample = 10
)

// Gauges is a node's state at one time, by its own word.
type Gauges struct {
	// SentBytes, ReceivedBytes and Dials count from the start of the process.
	SentBytes, ReceivedBytes, Dials int64
	Neighbours                      int
	// Trackers is how many trackers the node has a session with.
	Trackers int
	// Peers, MinCopies and CaughtUp are a tracker's: the peers that it has, the copies of the rarest slice, and whether it gives orders.
	Peers, MinCopies int
	CaughtUp         bool
}

// Course says what an observed node adds to a turn's Lap, and where its process's time went.
type Course struct {
	// Joined is when the node first had a tracker, and FirstLookup when one first answered it in this turn.
	Joined, FirstLookup Instant
	// Running, Runnable and OnDisk add up the time that the process's threads ran, waited for a core, and waited for the disk.
	// Linux counts the last only if kernel.task_delayacct is set.
	Running, Runnable, OnDisk time.Duration
	// LookupMs holds how long the trackers took over each lookup, if the chatter times them.
	LookupMs []int32
}

// Observed returns the System that runs the product's own node on the system's sockets, and tells more of it than Kestrel does.
// If pacer is nil, the node has its real governor.
func Observed(pacer *link.Pacer) System {
	return func(ctx context.Context, spec Spec, log *slog.Logger) (Peer, error) {
		invite, err := catalog.ParseInvite(spec.Invite)
		if err != nil {
			return nil, err
		}
		o := &observed{kestrel: &kestrel{spec: spec, log: log, closeLink: func() error { return nil }}, pacer: pacer}
		cfg := node.Config{
			DataDir: spec.DataDir, Invite: invite, Listen: spec.Listen, DiskBytes: spec.DiskBytes,
			OperatorDir: spec.OperatorDir, NewSwarm: spec.NewSwarm, Log: log,
		}
		cfg.Hosting.NoBirthday = true
		if pacer != nil {
			cfg.Edge = pacer
			cfg.Rates = pacer.Rates
			if len(spec.Turns) > 0 && spec.ID%chattersPerSample == 0 {
				pacer.OnLookup = o.noteLookup
			}
		}
		return o, o.start(ctx, cfg)
	}
}

type observed struct {
	*kestrel
	pacer *link.Pacer

	mu     sync.Mutex
	course Course
	// spent holds the process's times as of the end of the last turn.
	spent Course
}

// Join waits until the node has a tracker.
func (o *observed) Join(ctx context.Context) error {
	for o.spec.Role == scenario.Chatter && o.peer.TrackerClient().Connected() == 0 {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(20 * time.Millisecond):
		}
	}
	o.update(func(c *Course) { c.Joined = Now() })
	return o.kestrel.Join(ctx)
}

func (o *observed) update(change func(*Course)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	change(&o.course)
}

func (o *observed) noteLookup(took time.Duration) {
	o.update(func(c *Course) {
		if len(c.LookupMs) == 0 {
			c.FirstLookup = Now()
		}
		c.LookupMs = append(c.LookupMs, int32(took.Milliseconds()))
	})
}

func (o *observed) Chat(ctx context.Context, turn workload.Turn) (outcome Outcome, err error) {
	outcome, err = o.kestrel.Chat(ctx, turn)
	var sample []Miss
	for i := o.spec.ID % missesPerSample; i < len(outcome.Misses); i += missesPerSample {
		sample = append(sample, outcome.Misses[i])
	}
	outcome.Misses = sample

	spent := threadTimes()
	o.update(func(c *Course) {
		c.Running = spent.Running - o.spent.Running
		c.Runnable = spent.Runnable - o.spent.Runnable
		c.OnDisk = spent.OnDisk - o.spent.OnDisk
		outcome.Course = *c
		*c = Course{}
	})
	o.spent = spent
	return outcome, err
}

func (o *observed) gauges() *Gauges {
	stats := o.Stats()
	g := &Gauges{SentBytes: stats.SentBytes, ReceivedBytes: stats.ReceivedBytes, Neighbours: stats.Neighbours}
	if o.pacer != nil {
		g.Dials = o.pacer.Dials()
	}
	if o.tracker == nil {
		g.Trackers = o.peer.TrackerClient().Connected()
		return g
	}
	status := o.tracker.Tracker().Status()
	g.CaughtUp = status.Ready
	for _, census := range status.Peers {
		g.Peers += census.Count
	}
	if len(status.Models) > 0 {
		g.MinCopies = status.Models[0].MinCopies
	}
	return g
}

// reportGauges notes an observed node's Gauges until ctx ends.
func (m *member) reportGauges(ctx context.Context, o *observed) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(GaugeEvery):
			m.note(Note{Kind: Gauged, Gauges: o.gauges()})
		}
	}
}

// threadTimes returns the times of this process so far.
func threadTimes() (c Course) {
	const diskField, diskTick = 41, 10 * time.Millisecond
	threads, _ := filepath.Glob("/proc/self/task/*")
	for _, thread := range threads {
		// A thread that has just ended counts for nothing.
		schedstat, _ := os.ReadFile(thread + "/schedstat")
		stat, _ := os.ReadFile(thread + "/stat")
		var running, runnable time.Duration
		_, _ = fmt.Sscan(string(schedstat), &running, &runnable)
		c.Running += running
		c.Runnable += runnable
		if fields := strings.Fields(string(stat)); len(fields) > diskField {
			ticks, _ := strconv.Atoi(fields[diskField])
			c.OnDisk += time.Duration(ticks) * diskTick
		}
	}
	return c
}
