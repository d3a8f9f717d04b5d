//go:build linux

package main

import (
	"context"
	"errors"
	"flag"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"
)

// options are the flags of all the verbs.
type options struct {
	dir    string
	peers  int
	slices int
	// release selects the crowd of release.go.
	release bool
	// elapsed is how long chatters have been arriving for the release when the crowd begins.
	elapsed time.Duration

	joinWithin time.Duration
	// busy multiplies the rates at which peers make queries and leave, which member.go defines.
	busy float64

	// These flags belong to the verb run.
	program string
	// self is the path of this program, which is started again for each crowd.
	self          string
	measure       time.Duration
	pause, starve time.Duration
	trackers      int
	restarts      int
	kill          bool
	overload      bool

	// These flags belong to the verb crowd.
	first, count int
	ip           string

	// These flags belong to the verb tracker.
	nth, crowding int
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := execute(ctx, os.Args[1:])
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func execute(ctx context.Context, args []string) error {
	usage := errors.New("usage: load run|prepare|tracker|crowd|report [FLAGS]; see `go doc ./lab/load`")
	if len(args) == 0 {
		return usage
	}
	var o options
	flags := flag.NewFlagSet(args[0], flag.ExitOnError)
	flags.StringVar(&o.dir, "dir", "", "the swarm's `folder`")
	flags.IntVar(&o.peers, "peers", 50_000, "peers in the whole swarm")
	flags.IntVar(&o.slices, "slices", 100_000, "slices in all the models")
	flags.BoolVar(&o.release, "release", false, "have 20 models, and 10 peers in 23 arrive within 30 minutes to chat with a new one")
	flags.DurationVar(&o.elapsed, "elapsed", 26*time.Minute, "with -release: begin this far into the 30 minutes")
	flags.DurationVar(&o.joinWithin, "join", 2*time.Minute, "the time in which the peers join")
	flags.Float64Var(&o.busy, "busy", 1, "multiplies the rates of queries and of churn")
	flags.StringVar(&o.program, "program", "bin/kestrel", "run: the built `kestrel`")
	flags.DurationVar(&o.measure, "for", 2*time.Minute, "run: how long to measure")
	flags.IntVar(&o.trackers, "trackers", 1, "run: how many trackers to start")
	flags.BoolVar(&o.kill, "kill", false, "run: after measuring, kill the busiest tracker, and measure again")
	flags.DurationVar(&o.pause, "pause", 0, "run: after measuring, pause the tracker's process for this long")
	flags.DurationVar(&o.starve, "starve", 0, "run: after measuring, let the tracker run only 1% of the time, for this long")
	flags.IntVar(&o.restarts, "restarts", 0, "run: after measuring, kill the tracker this many times, and restart it with an empty disk")
	flags.BoolVar(&o.overload, "overload", false, "run: last of all, hold the tracker to one core and offer it ever more lookups")
	flags.IntVar(&o.first, "first", 0, "crowd: the number of its first peer")
	flags.IntVar(&o.count, "count", peersPerProcess, "crowd: how many peers it has")
	flags.StringVar(&o.ip, "ip", "", "crowd: the IP address that its peers share (default: each has a network of its own on loopback)")
	flags.IntVar(&o.nth, "nth", 0, "tracker: which of the swarm's trackers to run, counting from 0")
	flags.IntVar(&o.crowding, "crowding", 1, "tracker: multiplies the limits on how many peers may share a subnet")
	_ = flags.Parse(args[1:]) // Parse exits if the flags are wrong.

	switch args[0] {
	case "run":
		self, err := os.Executable()
		if err != nil {
			return err
		}
		o.self = self
		return run(ctx, o, os.Stdout)
	case "prepare":
		return prepare(ctx, o, flags.Args())
	case "tracker":
		return beTracker(ctx, o)
	case "crowd":
		return beCrowd(ctx, o, os.Stdin, os.Stdout)
	case "report":
		return report(flags.Args(), os.Stdout)
	}
	return usage
}
