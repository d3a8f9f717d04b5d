package sim_test

import (
	"math"
	"reflect"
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
  - {name: old, layers: 2, experts: 10, top_k: 2, slice_mb: 5, dense_mb: 5, token_ms: 50, published: before,
     routing: {hot: 0, zipf: 0.8, topics: 2, reuse: 0.35}}
groups:
  - {name: seed, role: seed, count: 1, links: [{down: 200, up: 200, delay_ms: 10}]}
  - {name: trackers, role: tracker, count: 2, links: [{down: 200, up: 200, delay_ms: 10}]}
  - {name: donors, role: donor, count: 8, disk_gb: 1, links: [{down: 200, up: 50, delay_ms: 15}]}
  - name: crowd
    role: chatter
    count: 40
    disk_gb: 10
    links: [{share: 0.8, down: 200, up: 25, delay_ms: 15}, {share: 0.2, down: 500, up: 500, delay_ms: 8}]
    nat: {cone: 0.3, symmetric: 0.1}
    misbehave: {corrupt: 0.05, boast: 0.05, stall: 0.05, leech: 0.05}
    arrive: {from_s: 0, over_s: 20, shape: even}
    chat: {model: m, turns: 2, prompt_tokens: 30, reply_tokens: 20, think_s: 2}
events: []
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

func run(t *testing.T, opts sim.Options, oldNew ...string) sim.Result {
	t.Helper()
	p, needs := draw(t, oldNew...)
	r, err := sim.Run(p, needs, opts)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// tally counts the turns that failed, and those that were left out.
func tally(r sim.Result) (failed, struck int) {
	for _, turn := range r.Turns {
		switch {
		case turn.Struck:
			struck++
		case turn.Failed:
			failed++
		}
	}
	return failed, struck
}

func TestACrowdServesItself(t *testing.T) {
	r := run(t, sim.DefaultOptions())
	var excessS float64
	for _, turn := range r.Turns {
		if turn.Turn == 0 {
			excessS = 0
		}
		excessS += turn.ExcessS()
		// Prefetching can hide a floor behind computing and thinking, but no more of it than that.
		if hiddenS := 2*21*0.05 + 2; turn.Failed || excessS < -hiddenS {
			t.Errorf("%+v", turn)
		}
	}
	if r.ChatterBytes < r.NeededBytes || float64(r.ChatterBytes) > 1.3*float64(r.NeededBytes) {
		t.Errorf("chatters needed %d bytes, and received %d", r.NeededBytes, r.ChatterBytes)
	}
	if r.SeedToChatterBytes > r.ChatterBytes/3 {
		t.Errorf("the seed sent %d of %d bytes", r.SeedToChatterBytes, r.ChatterBytes)
	}
}

func TestARunRepeatsExactly(t *testing.T) {
	troubles := []string{"count: 40", "count: 16", "events: []", `events:
  - {at_s: 5, do: kill, who: donors, count: 2, pick: busiest, for_s: 20}
  - {at_s: 6, do: cut, who: trackers, count: 1, for_s: 30}
  - {at_s: 7, do: leave, who: crowd, count: 2}`}
	opts := sim.DefaultOptions()
	first := run(t, opts, troubles...)
	if again := run(t, opts, troubles...); !reflect.DeepEqual(first, again) {
		t.Errorf("the traffic was %+v, and then %+v", first.Traffic, again.Traffic)
	}
	opts.Explain = true
	if explained := run(t, opts, troubles...); explained.Traffic != first.Traffic {
		t.Errorf("explaining changed the traffic from %+v to %+v", first.Traffic, explained.Traffic)
	}
	opts.Luck++
	if other := run(t, opts, troubles...); other.Traffic == first.Traffic {
		t.Error("luck changed nothing")
	}
}

func TestEvents(t *testing.T) {
	for _, tc := range []struct {
		event          string
		failed, struck bool
		repairs        int
	}{
		{event: "do: kill, who: donors, count: 2", repairs: 2},
		{event: "do: leave, who: donors, count: 2", repairs: 2},
		{event: "do: wipe, who: donors, count: 1, for_s: 5", repairs: 1},
		{event: "do: rewind, who: donors, count: 1, for_s: 5", repairs: 1},
		{event: "do: cut, who: donors, count: 1, for_s: 30", repairs: 1},
		{event: "do: rot, who: donors, count: 4, factor: 0.5"},
		{event: "do: slow, who: seed, count: 1, factor: 0.5"},
		{event: "do: kill, who: trackers, count: 2, for_s: 10"},
		{event: "do: pause, who: seed, count: 1, for_s: 20"},
		{event: "do: pause, who: crowd, share: 1, for_s: 20", struck: true},
		{event: "do: kill, who: crowd, share: 1", struck: true},
		{event: "do: kill, who: seed, count: 1", failed: true},
		{event: "do: cut, who: seed, count: 1", failed: true},
	} {
		t.Run(tc.event, func(t *testing.T) {
			r := run(t, sim.DefaultOptions(), "count: 40", "count: 6", "shape: even", "shape: at-once", "events: []", "events: [{at_s: 2, "+tc.event+"}]")
			if failed, struck := tally(r); (failed > 0) != tc.failed || (struck > 0) != tc.struck || len(r.RepairsS) != tc.repairs {
				t.Errorf("%d turns failed, %d were left out, and the repairs took %v s", failed, struck, r.RepairsS)
			}
			if tc.repairs > 0 && r.RunS >= 600 {
				t.Errorf("the repairs never ended: %v", r.RepairsS)
			}
		})
	}
}

func TestALoneChatIsAsSlowAsTheSeed(t *testing.T) {
	r := run(t, explained(), lone...)
	turn := r.Turns[0]
	leastS := float64(r.NeededBytes) * 8 / 20e6
	if turn.StallS < leastS-1 || turn.StallS > 1.2*leastS {
		t.Errorf("the seed needs %.1f s, and the stall was %.1f s", leastS, turn.StallS)
	}
	if lostS := turn.LostS[sim.OnlySeed]; math.Abs(lostS-turn.ExcessS()) > 2 {
		t.Errorf("of %.1f s of excess, %.1f s were put down to the seed", turn.ExcessS(), lostS)
	}
}

func TestChurnBringsReplacements(t *testing.T) {
	r := run(t, sim.DefaultOptions(), "count: 40", "count: 4\n    churn: {per_hour: 120, how: kill, replaced: true}")
	if failed, _ := tally(r); len(r.Turns) <= 4*2 || failed > 0 || r.RunS >= 600 {
		t.Errorf("%d of %d turns failed, in %.0f s", failed, len(r.Turns), r.RunS)
	}
}

func TestDonorsKeepToTheirDisks(t *testing.T) {
	opts := sim.DefaultOptions()
	opts.Settings.Schedule.Helpers = 0 // or they would pass slices on from memory
	r := run(t, opts, "count: 40", "count: 4", "count: 8, disk_gb: 1", "count: 8, disk_gb: 0.005")
	if r.DonorBytes > r.NeededBytes/10 {
		t.Errorf("donors with no room for a slice received %d bytes", r.DonorBytes)
	}
}

func TestASmallCacheFetchesAgainWhatItHasEvicted(t *testing.T) {
	overfetch := func(diskGB string) float64 {
		p, needs := draw(t, "count: 40", "count: 1", "disk_gb: 10", "disk_gb: "+diskGB, "prompt_tokens: 30", "prompt_tokens: 1")
		ref, err := workload.GenerateReference(t.Context(), p, t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		opts := sim.DefaultOptions()
		opts.Asks = ref.Asks
		r, err := sim.Run(p, needs, opts)
		if failed, _ := tally(r); err != nil || failed > 0 {
			t.Fatalf("%d turns failed: %v", failed, err)
		}
		return float64(r.ChatterBytes) / float64(r.NeededBytes)
	}
	// The hot experts and the dense weights take 140 MB.
	if roomy, small := overfetch("0.2"), overfetch("0.1"); roomy > 1.5 || small < 3 {
		t.Errorf("the chatter fetched %.1f times its needs with room for them, and %.1f times without", roomy, small)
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
		opts := sim.DefaultOptions()
		opts.ChunkKiB = tc.chunkKiB
		r, err := sim.Run(p, needs, opts)
		if (err == nil) != tc.fits || slices.ContainsFunc(r.Turns, func(t sim.Turn) bool { return t.Failed }) {
			t.Errorf("%+v: turns of %+v: %v", tc, r.Turns, err)
		}
	}
}

func TestSettings(t *testing.T) {
	s := sim.DefaultSettings()
	want := s
	want.Placement.Hot = 99
	if err := s.Set("placement.hot=99"); err != nil || s != want {
		t.Errorf("%+v: %v", s, err)
	}
	for _, wrong := range []string{"placement.hot", "placement.cold=1", "placement.hot=many"} {
		if s.Set(wrong) == nil {
			t.Errorf("%s was accepted", wrong)
		}
	}
}

func TestAChatGoesOnSoonAfterItsSeedRestarts(t *testing.T) {
	steady := run(t, sim.DefaultOptions(), lone...).Turns[0].StallS
	for _, atS := range []string{"10", "30"} {
		killed := run(t, sim.DefaultOptions(), append(lone, "events: []", "events: [{at_s: "+atS+", do: kill, who: seed, count: 1, for_s: 5}]")...).Turns[0].StallS
		if killed < steady+5 || killed > steady+15 {
			t.Errorf("five seconds without the seed, from %s s on, took the stall from %.1f to %.1f s", atS, steady, killed)
		}
	}
}

func TestLinksThatCarryOnlyTCPAreRefused(t *testing.T) {
	p, needs := draw(t, "up: 50, delay_ms: 15", "up: 50, delay_ms: 15, tcp_only: true")
	if _, err := sim.Run(p, needs, sim.DefaultOptions()); err == nil || !strings.Contains(err.Error(), "tcp_only") {
		t.Errorf("got %v", err)
	}
}
