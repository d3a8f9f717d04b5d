package draw

import (
	"context"
	"os"

	"go.yaml.in/yaml/v3"

	"github.com/kestrel-commons/kestrel/lab/fluid"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
	"github.com/kestrel-commons/kestrel/lab/workload"
)

const (
	// servingS is the longest that a turn may wait in the ideal swarm.
	servingS = 200
	// minSliceMB is the size of the smallest real models' experts.
	minSliceMB = 1
	// ampleGB is a disk that holds any model that is drawn.
	ampleGB = 1000
	// minMaxGB is about the least that a drawn swarm needs with such experts.
	minMaxGB = 5
)

// fit shrinks the models until the swarm keeps to MaxGB and servingS, and then sizes the disks.
// It reports false if a model would become too small.
func (d *drawer) fit(ctx context.Context) (bool, error) {
	// Every volunteer has a disk from the start, since drawing its size shifts the plan's other draws.
	for i := range d.s.Groups {
		if g := &d.s.Groups[i]; g.Role == scenario.Donor || g.Role == scenario.Chatter {
			g.DiskGB = &scenario.Range{Lo: ampleGB, Hi: ampleGB}
		}
	}
	for {
		w, err := d.weigh(ctx)
		if err != nil {
			return false, err
		}
		if w.over <= 1 {
			d.sizeDisks(w)
			return true, d.growCaches(ctx)
		}
		for i := range d.s.Models {
			if !d.shrink(&d.s.Models[i], w.over) {
				return false, nil
			}
		}
	}
}

// shrink makes a model lighter, in a swarm that is over times too heavy. It reports false if the model cannot shrink.
func (d *drawer) shrink(m *scenario.Model, over float64) bool {
	if d.Hard && m.Routing.Traces == nil {
		return dropSlices(m)
	}
	m.SliceMB = rounded(m.SliceMB * 0.9 / over)
	m.DenseMB = rounded(m.DenseMB * 0.9 / over)
	return m.SliceMB >= minSliceMB
}

// growCaches enlarges the chatters' caches, until what they fetch again no longer makes the swarm too heavy.
func (d *drawer) growCaches(ctx context.Context) error {
	for {
		if w, err := d.weigh(ctx); err != nil || w.over <= 1 {
			return err
		}
		for _, g := range d.s.Groups {
			if g.Role == scenario.Chatter && g.DiskGB.Lo < ampleGB {
				*g.DiskGB = scenario.Range{Lo: rounded(1.05 * g.DiskGB.Lo), Hi: rounded(1.05 * g.DiskGB.Hi)}
			}
		}
	}
}

// weight says how much a swarm's chats fetch.
type weight struct {
	// over is how many times the swarm exceeds MaxGB or servingS.
	over float64
	// mostGB holds the most that any one chat fetches, for each group.
	mostGB map[string]float64
	// catalogueGB is the size of all the models.
	catalogueGB float64
}

func (d *drawer) weigh(ctx context.Context) (weight, error) {
	p, fetches, err := d.fetches(ctx)
	if err != nil {
		return weight{}, err
	}
	w := weight{mostGB: map[string]float64{}}
	for i := range p.Scenario.Models {
		w.catalogueGB += p.Scenario.Models[i].MB() / 1000
	}
	totalGB := 0.0
	for id, stalls := range fluid.Ideal(p, fetches) {
		n := &p.Nodes[id]
		chatGB := 0.0
		for turn, stallS := range stalls {
			chatGB += fetches[id][turn].MB(p.Scenario.Model(n.Chat.Model)) / 1000
			w.over = max(w.over, stallS/servingS)
		}
		w.mostGB[n.Group] = max(w.mostGB[n.Group], chatGB)
		totalGB += chatGB
	}
	w.over = max(w.over, totalGB/d.MaxGB)
	if d.Hard {
		w.over = max(w.over, donatedCopies*w.catalogueGB/d.MaxGB)
	}
	return w, nil
}

// fetches plans the swarm as it would be read from its file, and returns what each turn must fetch.
func (d *drawer) fetches(ctx context.Context) (*plan.Plan, [][]plan.Need, error) {
	text, err := yaml.Marshal(d.s)
	if err != nil {
		return nil, nil, err
	}
	s, err := scenario.Parse(text, "")
	if err != nil {
		return nil, nil, err
	}
	dir, err := os.MkdirTemp("", "kestrel-draw")
	if err != nil {
		return nil, nil, err
	}
	defer os.RemoveAll(dir)
	p := plan.New(s, s.Seed)
	ref, err := workload.GenerateReference(ctx, p, dir)
	if err != nil {
		return nil, nil, err
	}
	return p, ref.Fetches(p), nil
}

// sizeDisks gives the donors room for some copies of every model. Some groups of chatters get a cache that is smaller than their
// longest chats need.
func (d *drawer) sizeDisks(w weight) {
	for i := range d.s.Groups {
		g := &d.s.Groups[i]
		switch {
		case g.Name == "servers":
			gb := rounded(w.catalogueGB * d.between(0.05, 1))
			g.DiskGB = &scenario.Range{Lo: gb, Hi: gb}
		case g.Role == scenario.Donor:
			meanGB := w.catalogueGB * d.between(5, 30) / float64(g.Count)
			g.DiskGB = &scenario.Range{Lo: rounded(0.4 * meanGB), Hi: rounded(2 * meanGB)}
		case g.Role == scenario.Chatter && d.chance(0.2):
			mostGB := w.mostGB[g.Name]
			g.DiskGB = &scenario.Range{Lo: rounded(0.85 * mostGB), Hi: rounded(1.5 * mostGB)}
		}
	}
}
