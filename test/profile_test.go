//go:build unix

package test

import (
	"path/filepath"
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

			saved := func() []string {
				files, _ := filepath.Glob(filepath.Join(s.operator.data, "tracker", "library", "*.profile"))
				return files
			}
			if len(saved()) != 1 || asker.Metadata().Profiles.Of(m.ID()) == nil {
				t.Errorf("the tracker has saved %q, or the chatter has no profile", saved())
			}
			s.operator.run("withdraw", "profiled")
			eventually(t, "the tracker has deleted the profile", func() bool { return len(saved()) == 0 })
		})
	}
}

func TestAProfileThatIsAddedLaterReachesTheTracker(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	file := generate(t, 2)
	s.operator.run("publish", file, "--name", "late", "--no-profile")
	asker := s.insider(node.Config{})
	m, err := asker.TrackerClient().Model(t.Context(), "late")
	check(t, err)
	s.operator.run("publish", file, "--name", "late")
	eventually(t, "the tracker has the profile", func() bool {
		demand, _ := asker.TrackerClient().Demand(t.Context(), m.ID())
		return slices.ContainsFunc(demand, func(d wire.Demand) bool { return d.Asked == popularity.MaxChats })
	})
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
