package sim_test

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
	"github.com/kestrel-commons/kestrel/lab/sim"
	"github.com/kestrel-commons/kestrel/lab/workload"
)

const launch = `
name: launch
seed: 1
scale: 1000
limit_s: 600
models:
  - {name: m, layers: 4, experts: 20, top_k: 2, slice_mb: 10, dense_mb: 20, token_ms: 50, published: 0,
     routing: {hot: 3, hot_share: 0.995, zipf: 0.8, topics: 2, reuse: 0.35}}
groups:
  - {name: seed, role: seed, count: 1, links: [{down: 200, up: 200, delay_ms: 10}]}
  - {name: trackers, role: tracker, count: 1, links: [{down: 200, up: 200, delay_ms: 10}]}
  - {name: donors, role: donor, count: 6, disk_gb: 1, links: [{down: 200, up: 50, delay_ms: 15}]}
  - name: crowd
    role: chatter
    count: 40
    disk_gb: 10
    links: [{share: 0.8, down: 200, up: 25, delay_ms: 15}, {share: 0.2, down: 500, up: 500, delay_ms: 8}]
    nat: {cone: 0.3, symmetric: 0.1}
    misbehave: {corrupt: 0.05, boast: 0.05, stall: 0.05, leech: 0.05}
    arrive: {from_s: 0, over_s: 20, shape: even}
    chat: {model: m, turns: 2, prompt_tokens: 30, reply_tokens: 20, think_s: 2}
`

// draw plans the launch, with some of its text replaced.
func draw(t *testing.T, oldNew ...string) (*plan.Plan, [][]plan.Need) {
	t.Helper()
	s, err := scenario.Parse([]byte(strings.NewReplacer(oldNew...).Replace(launch)), "")
	if err != nil {
		t.Fatal(err)
	}
	p := plan.New(s, s.Seed)
	needs, err := workload.Needs(t.Context(), p, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return p, needs
}

func TestACrowdServesItself(t *testing.T) {
	p, needs := draw(t)
	s := p.Scenario
	r, err := sim.Run(p, needs, 256)
	if err != nil {
		t.Fatal(err)
	}

	var neededBytes float64
	for id, stalls := range r.StallsS {
		var stallS, floorS float64
		for turn, need := range needs[id] {
			stallS, floorS = stallS+stalls[turn], floorS+need.FloorS(&s.Models[0], p.Nodes[id].Link)
			neededBytes += 1e6 * need.MB(&s.Models[0])
		}
		// Prefetching can hide a floor behind computing, but no more of it than that.
		if computeS := 2 * 21 * 0.05; math.IsInf(stallS, 1) || stallS < floorS-computeS {
			t.Errorf("node %d stalled for %.1f s on a floor of %.1f s", id, stallS, floorS)
		}
	}
	if received := float64(r.ReceivedBytes); received < neededBytes || received > 1.3*neededBytes {
		t.Errorf("chatters needed %.0f bytes, and received %.0f", neededBytes, received)
	}
	if r.SeedBytes > r.ReceivedBytes/3 {
		t.Errorf("the seed sent %d of %d bytes", r.SeedBytes, r.ReceivedBytes)
	}
}

func TestReplacementsAreNotWaitedFor(t *testing.T) {
	p, needs := draw(t, "count: 40", "count: 4\n    churn: {per_hour: 10, how: kill, replaced: true}")
	if !p.Nodes[len(p.Nodes)-1].Replacement {
		t.Fatal("the plan has no replacement")
	}
	r, err := sim.Run(p, needs, 256)
	if stalls := slices.Concat(r.StallsS...); err != nil || len(stalls) != 4*2 || slices.Contains(stalls, math.Inf(1)) {
		t.Errorf("four chatters of two turns stalled for %v s: %v", stalls, err)
	}
}

func TestChunksAreSizedAsInTheLab(t *testing.T) {
	for _, tc := range []struct {
		sliceMB  string
		chunkKiB int
		fits     bool
	}{
		{"100", 256, true}, // the default is doubled
		{"100", 128, false},
		{"10", 64, true},
		{"10", 32, false},
		{"10", 0, false},
		{"10", 8192, false},
	} {
		p, needs := draw(t, "count: 40", "count: 2", "slice_mb: 10, dense_mb: 20", "slice_mb: "+tc.sliceMB+", dense_mb: 100")
		r, err := sim.Run(p, needs, tc.chunkKiB)
		if (err == nil) != tc.fits || slices.Contains(slices.Concat(r.StallsS...), math.Inf(1)) {
			t.Errorf("%+v: stalls of %v s: %v", tc, r.StallsS, err)
		}
	}
}
