//go:build linux

// Machines lays a scenario out for separate machines, one for each node, so that the lab's figures can be set beside real ones.
//
// Give each machine a core for every 50 Mbit/s of its link. The delays are those between the machines. Put kestrel, checker,
// machines and machine.sh on each one's PATH, and give machine number N the folder kits/N. Number 0 is the seed, and 1 and 2 the
// trackers. The scenario sixty-machines takes 18 minutes. Try nine-machines first, which takes 9.
//
//	go build -o bin/ ./cmd/... ./test/checker ./lab/machines && cp lab/machines/machine.sh bin/
//	machines kit scenarios/sixty-machines.yaml 11 kits HOST0 ... HOST63    # once, anywhere
//	machines model scenarios/sixty-machines.yaml 11 /data/model.gguf       # on the seed's machine, and where you will judge
//	machine.sh set-up kits/N /data/scratch records eth0 /data/model.gguf   # on each, as root
//	machine.sh play kits/N /data/scratch records TIME --set-clock          # on each; TIME is a minute or more away, in Unix seconds
//
// Then gather the records, and judge them beside the lab's run of the same swarm.
//
//	kestrel-lab run scenarios/sixty-machines.yaml --seed 11 --links virtual --no-profile --out out/lab
//	checker judge --file /data/model.gguf --lab out/lab/turns.jsonl records/*.jsonl
//
// The judge checks every reply, and looks for every finished slice after each power cut. Every machine must have played to the end,
// every turn must have been answered, and the living donors must end with three copies of every slice.
//
// Each machine causes its own faults:
//
//   - A power cut hits the victims of each kill, and everybody at limit_s. The machine falls silent, and its file system loses all
//     that was not synced. A chatter that is to go for good finishes its turns first.
//   - The victims of a cut do not hear the other machines. In every second cut, they are not heard instead.
//   - The disk of every fourth node, but only of every twelfth chatter, is full for 30 s.
//   - The clock of every third node is 1 to 30 hours off, either from the start or after a jump.
//
// A turn that a power cut or a full disk ends is asked again, and is left out of the excess. The lab has the same victims, but its
// partitions are two-way, and it has no full disks or wrong clocks.
//
// With only one machine, this does all of that in network namespaces, apart from the wrong clocks:
//
//	sudo lab/machines/namespaces.sh scenarios/nine-machines.yaml 11 9 out/nine
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"

	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
	"github.com/kestrel-commons/kestrel/lab/workload"
)

func main() {
	if err := run(context.Background(), os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "machines:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, args []string) error {
	if len(args) < 4 || (args[0] != "kit" && args[0] != "model") {
		return errors.New("say kit SCENARIO SEED FOLDER HOST..., or model SCENARIO SEED FILE")
	}
	p, err := draw(args[1], args[2])
	if err != nil {
		return err
	}
	if args[0] == "model" {
		return synth.Generate(args[3], workload.Spec(p, 0))
	}
	return writeKits(ctx, p, args[3], args[4:])
}

// draw makes the plan that the lab would, but at the model's real size. It refuses what the machines cannot play.
func draw(path, seedText string) (*plan.Plan, error) {
	s, err := scenario.Load(path)
	if err != nil {
		return nil, err
	}
	seed, err := strconv.ParseInt(seedText, 10, 64)
	if err != nil {
		return nil, fmt.Errorf("the seed: %w", err)
	}
	s.Scale = 1
	p := plan.New(s, seed)
	unplayable := func(e scenario.Event) bool {
		return (e.Do != scenario.Kill && e.Do != scenario.Cut) || e.Pick == scenario.Busiest
	}
	switch {
	case slices.ContainsFunc(s.Events, unplayable):
		return nil, errors.New("real machines play only the events kill and cut, on victims that are drawn at random")
	case !slices.IsSortedFunc(s.Events, func(a, b scenario.Event) int { return cmp.Compare(a.AtS, b.AtS) }):
		return nil, errors.New("list the events in the order of their times")
	case len(s.Models) != 1 || !s.Models[0].Published.Timed || s.Models[0].Routing.Conversations != nil:
		return nil, errors.New("the scenario must have one model, with drawn routing, published at 0")
	case slices.ContainsFunc(p.Nodes, func(n plan.Node) bool { return n.Misbehaviour != scenario.Honest || n.Replacement }):
		return nil, errors.New("real machines neither misbehave nor churn")
	}
	return p, nil
}
