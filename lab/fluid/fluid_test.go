package fluid

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/report"
	"github.com/kestrel-commons/kestrel/lab/scenario"
	"github.com/kestrel-commons/kestrel/lab/workload"
)

// Each chatter needs the same ten slices of 80 Mbit, in one ask, with a round trip of 0.1 s.
func TestStallsByHand(t *testing.T) {
	const text = `
name: by-hand
limit_s: 100
models:
  - {name: m, layers: 1, experts: 10, top_k: 1, slice_mb: 10, routing: {topics: 1}, published: %s}
groups:
  - {name: seed, role: seed, count: 1, links: [{down: 100, up: 100}]}
  - {name: trackers, role: tracker, count: 1, links: [{down: 1000, up: 1000}]}
  - {name: donors, role: donor, count: 1, disk_gb: 1, links: [{down: 1, up: 700}], %s}
  - name: crowd
    role: chatter
    count: 2
    links: [{down: 200, up: 0.000001, delay_ms: 25}]
    nat: {symmetric: %d}
    arrive: {shape: at-once}
    chat: {model: m, turns: 1, prompt_tokens: 1, reply_tokens: 1, think_s: 1}
`
	for _, tc := range []struct {
		name, published, donor string
		symmetric              int
		wantS                  float64
	}{
		{"with uplinks to spare, the downlink is the limit", "before", "", 0, 4.1},
		{"a leech gives nothing, nor does a tracker", "before", "misbehave: {leech: 1}", 0, 16.1},
		{"a NATed donor serves dialable chatters", "before", "nat: {cone: 1}", 0, 4.1},
		{"but not those behind symmetric NAT", "before", "nat: {cone: 1}", 1, 16.1},
		{"a new model leaves the seed once", "0", "", 0, 8.1},
	} {
		t.Run(tc.name, func(t *testing.T) {
			s, err := scenario.Parse(fmt.Appendf(nil, text, tc.published, tc.donor, tc.symmetric), "")
			if err != nil {
				t.Fatal(err)
			}
			need := []plan.Need{{{Slices: []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}}}}
			stalls := Ideal(plan.New(s, 1), [][]plan.Need{3: need, 4: need})
			for _, got := range slices.Concat(stalls[3], stalls[4]) {
				if math.Abs(got-tc.wantS) > 0.001 {
					t.Errorf("stall = %v s, want %v", got, tc.wantS)
				}
			}
		})
	}
}

// Two chatters need 800 Mbit each from one seed. The one with the faster downlink falls behind sooner.
func TestBestServesWhoeverIsFurthestBehind(t *testing.T) {
	const text = `
name: by-hand
limit_s: 100
models:
  - {name: m, layers: 1, experts: 10, top_k: 1, slice_mb: 10, routing: {topics: 1}}
groups:
  - {name: seed, role: seed, count: 1, links: [{down: 100, up: 100}]}
  - {name: trackers, role: tracker, count: 1, links: [{down: 1000, up: 1000}]}
  - &crowd
    name: slow
    role: chatter
    count: 1
    links: [{down: 80, up: 0.000001}]
    arrive: {shape: at-once}
    chat: {model: m, turns: 1, prompt_tokens: 1, reply_tokens: 1, think_s: 1}
  - {<<: *crowd, name: fast, links: [{down: 800, up: 0.000001}]}
`
	s, err := scenario.Parse([]byte(text), "")
	if err != nil {
		t.Fatal(err)
	}
	need := []plan.Need{{{Slices: []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}}}}
	p := plan.New(s, 1)
	needs := [][]plan.Need{2: need, 3: need}
	const slow, fast = 2, 3
	// Shared evenly, the seed ends both turns at 16 s: an excess of 6 s for one, and 15 s for the other.
	if ideal := Ideal(p, needs); math.Abs(ideal[fast][0]-16) > 0.01 {
		t.Errorf("ideal stalls: %v", ideal)
	}
	if best := Best(p, needs); best[fast][0] > 10 || best[slow][0] < 16 {
		t.Errorf("best stalls: %v", best)
	}
}

// The figures wanted are medians over seeds 1 to 20 from scripts/yardstick,
// which draws its own nodes, and its picks from the routing law with no engine.
// journal/lab-instrument.md tells what the comparison caught.
func TestAgreesWithTheYardstick(t *testing.T) {
	for _, tc := range []struct {
		scenario                       string
		gb, floorP50, floorP99         float64
		idealExcessP50, idealExcessP99 float64
		bestExcessP50, bestExcessP99   float64
	}{
		{"launch-small", 483, 6.7, 121.0, 1.4, 32.9, 6.15, 12.50},
		{"cold-tail", 233, 15.3, 115.1, 1.4, 2.8, 1.40, 2.80},
		{"true-size", 14, 10.6, 57.6, 16.05, 35.1, 16.05, 35.10},
	} {
		t.Run(tc.scenario, func(t *testing.T) {
			t.Parallel()
			figures := map[string][]float64{}
			for seed := range int64(20) {
				gb, floor, excess, best := ideal(t, tc.scenario, seed+1)
				for name, v := range map[string]report.Seconds{
					"GB": report.Seconds(gb), "p50 floor": floor.P50, "p99 floor": floor.P99,
					"p50 ideal excess": excess.P50, "p99 ideal excess": excess.P99,
					"p50 best excess": best.P50, "p99 best excess": best.P99,
				} {
					figures[name] = append(figures[name], float64(v))
				}
			}
			like := func(name string, want, tolerance float64) {
				sorted := slices.Sorted(slices.Values(figures[name]))
				got := (sorted[9] + sorted[10]) / 2
				t.Logf("%s: %.2f, against %.2f", name, got, want)
				if math.Abs(got-want) > tolerance*want {
					t.Errorf("%s is not within %.0f%%", name, 100*tolerance)
				}
			}
			like("GB", tc.gb, 0.1)
			like("p50 floor", tc.floorP50, 0.1)
			like("p99 floor", tc.floorP99, 0.1)
			like("p50 ideal excess", tc.idealExcessP50, 0.25)
			like("p99 ideal excess", tc.idealExcessP99, 0.25)
			like("p50 best excess", tc.bestExcessP50, 0.25)
			like("p99 best excess", tc.bestExcessP99, 0.25)
		})
	}
}

// play draws a scenario, and plays its turns on the real engine.
func play(t testing.TB, path string, seed int64) (*plan.Plan, [][]plan.Need) {
	s, err := scenario.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	s.Scale = 100_000 // routing does not depend on how large the weights are
	p := plan.New(s, seed)
	dir := t.TempDir()
	defer os.RemoveAll(dir) // a benchmark makes thousands
	needs, err := workload.Needs(t.Context(), p, dir)
	if err != nil {
		t.Fatal(err)
	}
	return p, needs
}

// ideal sums up a standard scenario's turns in the two fluids.
func ideal(t *testing.T, name string, seed int64) (gb float64, floor, excess, bestExcess report.Spread) {
	p, needs := play(t, filepath.Join("../../scenarios", name+".yaml"), seed)
	var floors, excesses, bestExcesses []report.Seconds
	best := Best(p, needs)
	for id, stalls := range Ideal(p, needs) {
		for i, stallS := range stalls {
			n := p.Nodes[id]
			need := needs[id][i]
			floorS := need.FloorS(p.Scenario.Model(n.Chat.Model), n.Link)
			floors = append(floors, report.Seconds(floorS))
			excesses = append(excesses, report.Seconds(stallS-floorS))
			bestExcesses = append(bestExcesses, report.Seconds(best[id][i]-floorS))
			gb += need.MB(p.Scenario.Model(n.Chat.Model)) / 1000
		}
	}
	return gb, report.SpreadOf(floors), report.SpreadOf(excesses), report.SpreadOf(bestExcesses)
}

// The chatter needs 800 Mbit, of which the seed can have sent 200 while the model was staged.
func TestAStagedModelHasLeftItsSeedOnlyAsFarAsTheSeedCouldSend(t *testing.T) {
	const text = `
name: by-hand
limit_s: 100
models:
  - {name: m, layers: 1, experts: 10, top_k: 1, slice_mb: 10, routing: {topics: 1}, published: 2, staged_s: 2}
groups:
  - {name: seed, role: seed, count: 1, links: [{down: 100, up: 100}]}
  - {name: trackers, role: tracker, count: 1, links: [{down: 1000, up: 1000}]}
  - {name: donors, role: donor, count: 1, disk_gb: 1, links: [{down: 1000, up: 1000}]}
  - name: crowd
    role: chatter
    count: 1
    links: [{down: 1000, up: 1}]
    arrive: {from_s: 2, shape: at-once}
    chat: {model: m, turns: 1, prompt_tokens: 1, reply_tokens: 1, think_s: 1}
`
	s, err := scenario.Parse([]byte(text), "")
	if err != nil {
		t.Fatal(err)
	}
	need := []plan.Need{{{Slices: []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}}}}
	if got := Ideal(plan.New(s, 1), [][]plan.Need{3: need})[3][0]; math.Abs(got-6) > 0.001 {
		t.Errorf("stall = %v s, want 6", got)
	}
}
