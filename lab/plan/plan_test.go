package plan

import (
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/lab/scenario"
)

func example(t *testing.T, seed int64) *Plan {
	s, err := scenario.Parse([]byte(`
name: example
scale: 1000
limit_s: 3600
models:
  - {name: big, slice_mb: 20, dense_mb: 50, layers: 2, experts: 4, top_k: 1, routing: {topics: 2}}
groups:
  - {name: seed, role: seed, count: 1, links: [{down: 1000, up: 1000}]}
  - {name: trackers, role: tracker, count: 1, links: [{down: 1000, up: 1000}]}
  - name: donors
    role: donor
    count: 1000
    disk_gb: [1, 100]
    links: [{share: 0.7, down: 200, up: 20}, {share: 0.3, down: 500, up: 500}]
    nat: {cone: 0.3, symmetric: 0.1}
    misbehave: {corrupt: 0.05, leech: 0.2}
    churn: {per_hour: 1, how: kill, replaced: true}
  - name: crowd
    role: chatter
    count: 1000
    links: [{down: 200, up: 20}]
    nat: {cone: 1}
    arrive: {from_s: 100, over_s: 100, shape: front}
    chat: {model: big, turns: 2, prompt_tokens: [20, 200], reply_tokens: 7, think_s: 1}
events:
  - {at_s: 20, do: kill, who: donors, share: 0.25}
  - {at_s: 20, do: kill, who: donors, count: 2, pick: busiest}
`), "")
	if err != nil {
		t.Fatal(err)
	}
	return New(s, seed)
}

func TestTheSeedFixesEverything(t *testing.T) {
	if !reflect.DeepEqual(example(t, 1), example(t, 1)) {
		t.Error("one seed gave two plans")
	}
	if reflect.DeepEqual(example(t, 1).Nodes, example(t, 2).Nodes) {
		t.Error("two seeds gave one plan")
	}
}

func TestDrawsFollowTheirLaws(t *testing.T) {
	p := example(t, 1)
	donor := func(n Node) bool { return n.Role == scenario.Donor && n.Early }
	for _, tc := range []struct {
		what       string
		is         func(Node) bool
		want, give float64
	}{
		{"fast links", func(n Node) bool { return donor(n) && n.Link.UpMbit == 500 }, 300, 1},
		{"cones", func(n Node) bool { return donor(n) && n.NAT == scenario.Cone }, 300, 1},
		{"symmetric NATs", func(n Node) bool { return donor(n) && n.NAT == scenario.Symmetric }, 100, 1},
		{"leeches", func(n Node) bool { return donor(n) && n.Misbehaviour == scenario.Leech }, 200, 1},
		{"cones on fast links", func(n Node) bool { return donor(n) && n.NAT == scenario.Cone && n.Link.UpMbit == 500 }, 90, 25},
		{"disks under 10 GB, at scale", func(n Node) bool { return donor(n) && n.DiskBytes < 10e6 }, 500, 50},
		{"arrivals in the first half", func(n Node) bool { return n.Chat != nil && n.StartS < 150 }, 750, 50},
		{"replacements in an hour", func(n Node) bool { return n.Replacement }, 1000, 100},
		{"punchable neighbours", func(n Node) bool { return n.Chat != nil && p.Punchable(n.ID, n.ID-1) }, 700, 50},
	} {
		got := len(slices.DeleteFunc(slices.Clone(p.Nodes), func(n Node) bool { return !tc.is(n) }))
		if math.Abs(float64(got)-tc.want) > tc.give {
			t.Errorf("%s: %d, want about %v", tc.what, got, tc.want)
		}
	}
	for _, n := range p.Nodes {
		if n.Successor >= 0 && p.Nodes[n.Successor].StartS != n.ChurnS {
			t.Fatalf("%s is not replaced when it goes", n.Name())
		}
	}
}

func TestVictims(t *testing.T) {
	p := example(t, 1)
	live := []int{2, 3, 4, 5, 6, 7, 8, 9, 10, 11}
	sent := func(id int) int64 { return map[int]int64{4: 2, 9: 1}[id] }
	if got := p.Victims(0, live, sent); len(got) != 3 {
		t.Errorf("a quarter of ten is %v", got)
	}
	if got := p.Victims(1, live, sent); !slices.Equal(got, []int{4, 9}) {
		t.Errorf("the busiest are %v", got)
	}
	if got := p.Victims(1, live[:1], sent); len(got) != 1 {
		t.Errorf("two of one are %v", got)
	}
}

func TestFloorCountsTheLastDenseSliceAsSmaller(t *testing.T) {
	m := example(t, 1).Scenario.Model("big")
	need := Need{DenseMiss(m), {Layer: 1, Slices: []int{0, 3}}}
	if got := need.FloorS(m, Link{DownMbit: 80}); got != 9 {
		t.Errorf("50 + 2 x 20 MB at 80 Mbit/s take %v s", got)
	}
}
