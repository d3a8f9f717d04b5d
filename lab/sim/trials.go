package sim

import (
	"cmp"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
	"slices"
)

// Trials are designs that only the simulation has, to see what they would be worth.
type Trials struct {
	// KnownUplinks has donors report their true uplinks from the start.
	KnownUplinks bool
	// Stripes cuts every slice into so many pieces, each of which is placed by itself.
	Stripes int
	Oracle  int
	Roomy   bool
	X       index.Knobs
}

// stripe returns a plan and its needs with every slice cut into pieces.
func stripe(p *plan.Plan, needs [][]plan.Need, pieces int) (*plan.Plan, [][]plan.Need) {
	striped, scenario := *p, *p.Scenario
	striped.Scenario, scenario.Models = &scenario, nil
	for _, m := range p.Scenario.Models {
		m.Experts, m.SliceMB = m.Experts*pieces, m.SliceMB/float64(pieces)
		scenario.Models = append(scenario.Models, m)
	}
	cut := make([][]plan.Need, len(needs))
	for id := range needs {
		for _, need := range needs[id] {
			var misses plan.Need
			for _, miss := range need {
				misses = append(misses, stripeMiss(miss, pieces))
				if miss.Layer == plan.DenseLayer {
					misses[len(misses)-1] = plan.DenseMiss(scenario.Model(p.Nodes[id].Chat.Model))
				}
			}
			cut[id] = append(cut[id], misses)
		}
	}
	return &striped, cut
}

func stripeMiss(miss plan.Miss, pieces int) plan.Miss {
	cut := plan.Miss{Pass: miss.Pass, Layer: miss.Layer}
	for _, slice := range miss.Slices {
		for piece := range pieces {
			cut.Slices = append(cut.Slices, slice*pieces+piece)
		}
	}
	return cut
}

func (w *world) oracle(kind int) {
	rng := w.rand("oracle")
	quality := func(h *host) float64 {
		q := 1.0
		if kind >= 2 {
			q = h.Link.UpMbit
		}
		if h.NAT == scenario.Open {
			q *= 2.1
		}
		return q
	}
	donors := slices.DeleteFunc(slices.Clone(w.donors), func(h *host) bool { return !h.Early || h.Vice == scenario.Boast })
	slices.SortStableFunc(donors, func(a, b *host) int { return cmp.Compare(quality(b), quality(a)) })
	var refs []manifest.Ref
	for _, m := range w.published {
		for _, i := range m.all {
			refs = append(refs, m.ref(i))
		}
	}
	count := map[manifest.Ref]int{}
	for _, h := range donors {
		rng.Shuffle(len(refs), func(i, j int) { refs[i], refs[j] = refs[j], refs[i] })
		slices.SortStableFunc(refs, func(a, b manifest.Ref) int { return count[a] - count[b] })
		for _, ref := range refs {
			if kind == 3 {
				h.disk.capBytes += 2 * int64(w.slice(ref).Bytes)
			}
			if (count[ref] < 12 || kind >= 3) && h.disk.freeBytes()-h.disk.capBytes/20 >= int64(w.slice(ref).Bytes) {
				h.disk.begin(ref, w.slice(ref).Bytes)
				h.disk.finish(ref)
				count[ref]++
			}
		}
	}
}
