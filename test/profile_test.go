//go:build unix

package test

import (
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/model/popularity"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestTheSwarmKnowsThePopularSlicesBeforeAnyoneChats(t *testing.T) {
	t.Parallel()
	for name, file := range map[string]func(*testing.T) string{
		"synthetic": func(t *testing.T) string { return generate(t, 2) },
		"llama.cpp": func(t *testing.T) string {
			return llamatest.Model{Arch: llamatest.Qwen3MoE, Quantised: true, Layers: 2}.Write(t)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSwarm(t)
			s.operator.run("publish", file(t), "--name", "profiled", "--threads", "1")
			s.awaitCatalog()
			asker := s.insider(node.Config{})
			m, err := asker.TrackerClient().Model(t.Context(), "profiled")
			check(t, err)
			demand, err := asker.TrackerClient().Demand(t.Context(), m.ID())
			check(t, err)
			// Each chat counts, although the later ones find such an expert in the engine's memory.
			expertOfEveryChat := func(d wire.Demand) bool { return int(d.Index) >= m.Dense() && d.Asked == popularity.MaxChats }
			if !slices.ContainsFunc(demand, expertOfEveryChat) {
				t.Errorf("the demand is %v", demand)
			}

			s.operator.run("withdraw", "profiled")
			if profiles := s.catalog().Profiles; len(profiles) > 0 {
				t.Errorf("the catalogue still has %d profiles", len(profiles))
			}
		})
	}
}

func TestAMachineThatCannotRunAModelStillPublishesIt(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	file := llamatest.Model{Arch: llamatest.Qwen3MoE, Layers: 1}.Write(t)
	publish := s.operator.begin("publish", file, "--name", "unprofiled", "--llama-dir", t.TempDir())
	publish.succeed()
	wantWords(t, publish.stderr.String(), "without a usage profile", "engine install")
	if _, ok := s.catalog().Named("unprofiled"); !ok {
		t.Error("the model is not listed")
	}
}
