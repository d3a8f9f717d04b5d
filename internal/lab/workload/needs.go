package workload

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/lab/plan"
)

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

// Needs returns what each turn of a plan needs, indexed by node and then by
// turn. It leaves the models in dir.
func Needs(ctx context.Context, p *plan.Plan, dir string) ([][]plan.Need, error) {
	paths, err := Generate(p, dir)
	if err != nil {
		return nil, err
	}
	ref, err := Refer(ctx, p, paths)
	if err != nil {
		return nil, err
	}
	return ref.Needs, nil
}
