package workload

import (
	"context"

	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/lab/plan"
)

// Needs returns what each turn of a plan needs, indexed by node and then by
// turn. It leaves the models in dir.
func Needs(ctx context.Context, p *plan.Plan, dir string) ([][]plan.Need, error) {
	ref, err := GenerateReference(ctx, p, dir)
	if err != nil {
		return nil, err
	}
	return ref.Needs, nil
}

// GenerateReference writes a plan's models into dir, and plays every chatter's turns on them.
func GenerateReference(ctx context.Context, p *plan.Plan, dir string) (*Reference, error) {
	paths, err := Generate(p, dir)
	if err != nil {
		return nil, err
	}
	return NewReference(ctx, p, paths)
}

// Slices lists the slices of a need, as layout numbers them.
func Slices(layout synth.Layout, need plan.Need) (indexes []int) {
	for _, miss := range need {
		if miss.Layer == plan.DenseLayer {
			for i := range layout.Dense() {
				indexes = append(indexes, i)
			}
			continue
		}
		for _, expert := range miss.Slices {
			i, _ := layout.Expert(miss.Layer, expert)
			indexes = append(indexes, i)
		}
	}
	return indexes
}
