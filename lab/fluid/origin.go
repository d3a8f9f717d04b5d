package fluid

import (
	"cmp"
	"slices"

	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// origin is the seeds' queue for one model.
type origin struct {
	model  *scenario.Model
	upMbit float64
	// freeS is when the seeds will have sent everything that is queued.
	freeS float64
	// stagedMbit is how much more the seeds could have sent while the model was staged. It is taken to be what is wanted first.
	stagedMbit float64
	// leftS holds, for each slice that has been asked for so far, when it leaves the seed.
	leftS map[slice]float64
}

type slice struct{ layer, index int }

func newOrigins(p *plan.Plan) map[string]*origin {
	upMbit := 0.0
	for _, n := range p.Nodes {
		if n.Role == scenario.Seed && !n.Replacement {
			upMbit += n.Link.UpMbit
		}
	}
	origins := map[string]*origin{}
	for i := range p.Scenario.Models {
		m := &p.Scenario.Models[i]
		origins[m.Name] = &origin{model: m, upMbit: upMbit, stagedMbit: m.StagedS * upMbit, leftS: map[slice]float64{}}
	}
	return origins
}

// release queues what nobody has wanted before, and returns when the last
// slice of the need will have left the seed.
func (o *origin) release(need plan.Need, now float64) (readyS float64) {
	if !o.model.Published.Timed {
		return now
	}
	readyS = now
	var first []slice
	for _, miss := range need {
		for _, index := range miss.Slices {
			if leftS, queued := o.leftS[slice{miss.Layer, index}]; queued {
				readyS = max(readyS, leftS)
			} else {
				first = append(first, slice{miss.Layer, index})
			}
		}
	}
	slices.SortFunc(first, func(a, b slice) int { return cmp.Or(a.layer-b.layer, a.index-b.index) })
	for _, s := range slices.Compact(first) {
		mbit := plan.SliceMB(o.model, s.layer, s.index) * 8
		staged := min(mbit, o.stagedMbit)
		o.stagedMbit -= staged
		o.freeS = max(o.freeS, now) + (mbit-staged)/o.upMbit
		o.leftS[s] = o.freeS
		readyS = o.freeS
	}
	return readyS
}
