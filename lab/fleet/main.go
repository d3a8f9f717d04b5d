//go:build linux

package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"runtime/debug"
	"strings"
	"syscall"

	"github.com/kestrel-commons/kestrel/internal/tracker"
	"github.com/kestrel-commons/kestrel/lab/link"
	"github.com/kestrel-commons/kestrel/lab/member"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

func main() {
	if err := execute(os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func execute(args []string) error {
	usage := errors.New("usage: fleet play|judge [FLAGS]; see `go doc ./lab/fleet`")
	if len(args) == 0 {
		return usage
	}
	flags := flag.NewFlagSet(args[0], flag.ExitOnError)
	if args[0] == "node" {
		return beNode(flags, args[1:])
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	out := flags.String("out", "", "the `folder` for the results")
	switch args[0] {
	case "play":
		o := playFlags(flags)
		_ = flags.Parse(args[1:]) // Parse exits if the flags are wrong.
		o.out = *out
		return play(ctx, *o)
	case "judge":
		_ = flags.Parse(args[1:])
		return judge(ctx, flags.Args(), *out, os.Stdout)
	}
	return usage
}

func playFlags(flags *flag.FlagSet) *options {
	o := new(options)
	flags.StringVar(&o.Scenario, "scenario", "", "the scenario's `file`")
	flags.Int64Var(&o.Seed, "seed", 1, "the random seed")
	flags.Float64Var(&o.Fraction, "fraction", 1, "run only this share of the donors and chatters")
	flags.IntVar(&o.Idle, "idle", 0, "add this many chatters who came earlier, and ask nothing")
	flags.Float64Var(&o.UntilS, "until", 0, "end after this many `seconds`, and leave out the turns that are not over")
	flags.BoolVar(&o.Weightless, "weightless", false, "let weights take only the time of their real, tiny size, under the real governor")
	flags.IntVar(&o.ChunkKiB, "chunk-kib", 256, "the size of a chunk in KiB, before the scenario's scale shrinks it")
	flags.Func("kill", "`NODE@AT+FOR`: kill the node with that number at AT seconds, and start it FOR seconds later; may be repeated", func(text string) error {
		var k outage
		_, err := fmt.Sscanf(text, "%d@%g+%g", &k.Node, &k.AtS, &k.ForS)
		o.Kills = append(o.Kills, k)
		return err
	})
	flags.Func("machines", "every machine's `HOST:PORT`, with commas between, and in the same order on all", func(text string) error {
		o.machines = strings.Split(text, ",")
		return nil
	})
	flags.IntVar(&o.Apart, "apart", 0, "keep the first `N` machines for the seed and the trackers")
	flags.IntVar(&o.nth, "nth", 0, "which of the machines this is, counting from 0")
	flags.StringVar(&o.data, "data", "", "an empty `folder` for the nodes' disks and logs")
	flags.IntVar(&o.profileEvery, "profile", 0, "write profiles of the seed, the trackers and every `N`th node")
	return o
}

// beNode is the process of one node.
func beNode(flags *flag.FlagSet, args []string) error {
	downMbit := flags.Float64("down", 0, "")
	upMbit := flags.Float64("up", 0, "")
	scale := flags.Float64("scale", 0, "")
	_ = flags.Parse(args)
	return member.Main(os.Stderr, func(spec member.Spec) (member.System, error) {
		if spec.Role == scenario.Tracker {
			debug.SetGCPercent(tracker.GCPercent) // The command `kestrel tracker` does so.
		}
		if *scale == 0 {
			return member.Observed(nil), nil
		}
		return member.Observed(link.NewPacer(*downMbit, *upMbit, *scale)), nil
	})
}
