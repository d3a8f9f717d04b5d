//go:build linux

// Machines lays a scenario out for separate machines, one for each node, so that the lab's figures can be set beside real ones.
//
//	machines kit SCENARIO SEED FOLDER HOST...   write a folder for each node; name a host for each, in order
//	machines model SCENARIO SEED FILE           write the scenario's model, on the seed's machine
//
// Each machine then runs machine.sh on its folder, and test/checker judges their records.
// docs/contributing/lab.md has the steps.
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
