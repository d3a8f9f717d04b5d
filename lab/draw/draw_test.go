package draw_test

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/kestrel-commons/kestrel/lab/draw"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
	"github.com/kestrel-commons/kestrel/lab/workload"
)

const maxGB = 10

func text(t *testing.T, number int64) []byte {
	t.Helper()
	s, err := draw.Swarm(t.Context(), number, draw.Options{MaxGB: maxGB})
	if err != nil {
		t.Fatal(err)
	}
	text, err := yaml.Marshal(s)
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func TestANumberAlwaysDrawsTheSameSwarm(t *testing.T) {
	if first := text(t, 1); !bytes.Equal(first, text(t, 1)) || bytes.Equal(first, text(t, 2)) {
		t.Errorf("swarm 1 must equal itself and differ from swarm 2:\n%s", first)
	}
}

func TestSwarmsCanBeReadKeepToTheirSizeAndVary(t *testing.T) {
	groups := func(has func(scenario.Group) bool) func(*scenario.Scenario) bool {
		return func(s *scenario.Scenario) bool { return slices.ContainsFunc(s.Groups, has) }
	}
	unseen := map[string]func(*scenario.Scenario) bool{
		"several models": func(s *scenario.Scenario) bool { return len(s.Models) > 1 },
		"events":         func(s *scenario.Scenario) bool { return len(s.Events) > 0 },
		"loss":           (*scenario.Scenario).NeedsRealLinks,
		"long replies":   groups(func(g scenario.Group) bool { return g.Chat != nil && g.Chat.ReplyTokens.Hi > 200 }),
		"small caches":   groups(func(g scenario.Group) bool { return g.Chat != nil && g.DiskGB.Lo < maxGB }),
		"leaving":        groups(func(g scenario.Group) bool { return g.StayS != nil }),
		"liars":          groups(func(g scenario.Group) bool { return g.Misbehave != scenario.Misbehave{} }),
		"churn":          groups(func(g scenario.Group) bool { return g.Churn != nil }),
	}
	for number := range int64(12) {
		s, err := scenario.Parse(text(t, number), "")
		if err != nil {
			t.Fatal(err)
		}
		p := plan.New(s, s.Seed)
		needs, err := workload.Needs(t.Context(), p, t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		gb := 0.0
		for id, turns := range needs {
			for _, need := range turns {
				gb += need.MB(s.Model(p.Nodes[id].Chat.Model)) / 1000
			}
		}
		if gb == 0 || gb > maxGB {
			t.Errorf("swarm %d needs %.1f GB", number, gb)
		}
		for name, has := range unseen {
			if has(s) {
				delete(unseen, name)
			}
		}
	}
	for name := range unseen {
		t.Errorf("no swarm had %s", name)
	}
}

func TestASizeThatNoSwarmFitsIsRefused(t *testing.T) {
	for _, gb := range []float64{0, -1, 0.1, math.NaN(), math.Inf(1)} {
		if _, err := draw.Swarm(t.Context(), 1, draw.Options{MaxGB: gb}); err == nil {
			t.Errorf("%v GB was accepted", gb)
		}
	}
}

func TestHardSwarmsKeepTheirSlicesAndHaveTheTroublesOfPackets(t *testing.T) {
	unseen := map[string]func(scenario.Link) bool{
		"a thin uplink":    func(l scenario.Link) bool { return l.UpMbit <= 3 },
		"a far link":       func(l scenario.Link) bool { return l.DelayMs > 80 },
		"a bloated buffer": func(l scenario.Link) bool { return l.BufferMs != nil && *l.BufferMs > 1000 },
		"no UDP":           func(l scenario.Link) bool { return l.TCPOnly },
		"a host at home":   func(l scenario.Link) bool { return l.SeedsUplink },
	}
	for number := range int64(10) {
		s, err := draw.Swarm(t.Context(), 1001+number, draw.Options{MaxGB: maxGB, Hard: true})
		if err != nil {
			t.Fatal(err)
		}
		for _, m := range s.Models {
			if m.SliceMB < 2 {
				t.Errorf("%s has slices of %v MB", s.Name, m.SliceMB)
			}
		}
		for _, g := range s.Groups {
			maps.DeleteFunc(unseen, func(_ string, has func(scenario.Link) bool) bool { return slices.ContainsFunc(g.Links, has) })
		}
	}
	for name := range unseen {
		t.Errorf("no swarm had %s", name)
	}
}
