package workload

import (
	"fmt"
	"math"
	"path/filepath"

	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/lab/plan"
)

// Spec describes the plan's i'th model, at the run's scale.
func Spec(p *plan.Plan, i int) synth.Spec {
	m := p.Scenario.Models[i]
	r := p.Scenario.Models[i].Routing
	scaled := func(mb float64) int { return int(math.Round(mb * 1e6 / p.Scenario.Scale)) }
	return synth.Spec{
		Name: m.Name, Seed: p.Rand("weights", i).Uint64(),
		Layers: m.Layers, Experts: m.Experts, TopK: m.TopK,
		SliceBytes: scaled(m.SliceMB), DenseBytes: scaled(m.DenseMB),
		Routing: synth.Routing{Hot: r.Hot, HotShare: r.HotShare, Zipf: r.Zipf, Topics: max(1, r.Topics), Reuse: r.Reuse},
	}
}

// Generate writes the plan's models into dir, and returns their paths.
func Generate(p *plan.Plan, dir string) (paths []string, err error) {
	for i, m := range p.Scenario.Models {
		paths = append(paths, filepath.Join(dir, fmt.Sprintf("model-%d.gguf", i)))
		if err := synth.Generate(paths[i], Spec(p, i)); err != nil {
			return nil, fmt.Errorf("model %q: %w", m.Name, err)
		}
	}
	return paths, nil
}
