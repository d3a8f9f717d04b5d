package sweep_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
	"github.com/kestrel-commons/kestrel/lab/sim"
	"github.com/kestrel-commons/kestrel/lab/sweep"
)

// made returns a swarm whose i'th chatter has one turn with the i'th excess. The ideal's is 10 s, and the best's 8 s.
func made(name string, excessS ...float64) sweep.Outcome {
	o := sweep.Outcome{Name: name}
	for i, s := range excessS {
		o.Turns = append(o.Turns, sweep.Turn{Turn: sim.Turn{Node: i, FloorS: 5, StallS: 5 + s}, IdealStallS: 15, BestStallS: 13})
	}
	return o
}

func change(t *testing.T, before, after []sweep.Outcome, name string) sweep.Change {
	t.Helper()
	c, err := sweep.Compare(before, after)
	if err != nil {
		t.Fatal(err)
	}
	return c.Changes[slices.IndexFunc(c.Changes, func(ch sweep.Change) bool { return ch.Name == name })]
}

func TestRatiosAreOfSums(t *testing.T) {
	before := []sweep.Outcome{made("a", 10, 30), made("b", 2), made("only before", 1000)}
	after := []sweep.Outcome{made("b", 4), made("a", 8, 12)}
	if c := change(t, before, after, "p99 ratio"); c.Before != 32.0/16 || c.After != 16.0/16 {
		t.Errorf("%+v", c)
	}
	if c := change(t, before, after, "mean ratio"); c.Before != 22.0/20 || c.After != 14.0/20 {
		t.Errorf("%+v", c)
	}
	if _, err := sweep.Compare(before[2:], after); err == nil {
		t.Error("sweeps with no swarm in common were compared")
	}
}

func TestLiarsAreLeftOutOfBothSides(t *testing.T) {
	honest := made("a", 10, 50)
	lying := made("a", 14, 1)
	lying.Turns[1].Liar = true
	if c := change(t, []sweep.Outcome{honest}, []sweep.Outcome{lying}, "margin, s"); c.After-c.Before != 4 {
		t.Errorf("the liar cost the other chatter 4 s: %+v", c)
	}
}

// Swarms differ far more from each other than policies do, so only pairing shows a small gain.
func TestIntervalsArePaired(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	var before, same, better []sweep.Outcome
	for i := range 100 {
		name := fmt.Sprint(i)
		excessS := 20 * math.Exp(rng.NormFloat64())
		before = append(before, made(name, excessS+rng.NormFloat64()))
		same = append(same, made(name, excessS+rng.NormFloat64()))
		better = append(better, made(name, excessS+rng.NormFloat64()-1))
	}
	if c := change(t, before, same, "margin, s"); c.Low > 0 || c.High < 0 {
		t.Errorf("noise was taken for a change: %+v", c)
	}
	if c := change(t, before, better, "margin, s"); c.Low > -1 || c.High < -1 || c.High >= 0 {
		t.Errorf("a gain of 1 s was missed: %+v", c)
	}
}

func TestASweepIsTheSameFromTheCacheAndFromItsFile(t *testing.T) {
	s, err := scenario.Parse([]byte(`
name: few
scale: 1000
limit_s: 300
models: [{name: m, layers: 2, experts: 8, top_k: 2, slice_mb: 10, dense_mb: 20, token_ms: 50, published: 0, routing: {topics: 1}}]
groups:
  - {name: seed, role: seed, count: 1, links: [{down: 200, up: 200, delay_ms: 10}]}
  - {name: tracker, role: tracker, count: 1, links: [{down: 200, up: 200, delay_ms: 10}]}
  - {name: crowd, role: chatter, count: 4, links: [{down: 200, up: 20, delay_ms: 10}], exaggerate: 0.25,
     arrive: {over_s: 5, shape: even}, chat: {model: m, turns: 1, prompt_tokens: 3, reply_tokens: 3, think_s: 1}}
`), "")
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	run := func() []sweep.Outcome {
		swarms, err := sweep.PrepareAll(t.Context(), []*plan.Plan{plan.New(s, 1), plan.New(s, 2)}, dir)
		if err != nil {
			t.Fatal(err)
		}
		outcomes, err := sweep.Run(t.Context(), swarms, sim.DefaultOptions())
		if err != nil {
			t.Fatal(err)
		}
		outcomes[0].TookS = 0
		outcomes[1].TookS = 0
		return outcomes
	}
	first := run()
	path := filepath.Join(dir, "results.jsonl")
	if err := sweep.Save(path, run()); err != nil {
		t.Fatal(err)
	}
	again, err := sweep.Load(path)
	if err != nil || !reflect.DeepEqual(first, again) || first[0].Traffic == first[1].Traffic {
		t.Errorf("%+v\nthen %+v: %v", first, again, err)
	}
	if honest := slices.DeleteFunc(first[0].Turns, func(t sweep.Turn) bool { return t.Liar }); len(honest) != 3 {
		t.Errorf("%d of four chatters were honest", len(honest))
	}
}
