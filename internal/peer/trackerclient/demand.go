package trackerclient

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// maxDemandLists is how many models' lists of demand a node remembers.
const maxDemandLists = 8

// A demandList is a tracker's list of the slices of one model that are in demand. It is never modified.
type demandList struct {
	digest uint64
	slices []wire.Demand
}

// demandLists remembers the last list of each model, so that a tracker need send only what has changed. It is safe for concurrent use.
type demandLists struct {
	mu      sync.Mutex
	byModel map[manifest.ModelID]demandList
}

func (d *demandLists) get(model manifest.ModelID) demandList {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.byModel[model]
}

func (d *demandLists) set(model manifest.ModelID, list demandList) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.byModel == nil || len(d.byModel) > maxDemandLists {
		d.byModel = make(map[manifest.ModelID]demandList)
	}
	d.byModel[model] = list
}

// needsVote reports whether one more chat's use of a slice could be news to the others. It is not once hundreds have been counted.
func (d *demandLists) needsVote(ref manifest.Ref) bool {
	const ampleVoters = 256
	listed := d.get(ref.Model).slices
	i, found := slices.BinarySearchFunc(listed, ref.Index, func(d wire.Demand, index uint32) int { return cmp.Compare(d.Index, index) })
	return !found || listed[i].Of < ampleVoters
}

// Demand returns the slices of a model that at least a quarter of chats use. Every index is
// one that the model has, and no count is zero. The caller must not change the list. While the trackers want a
// pause, it returns the last list.
func (c *Client) Demand(ctx context.Context, model manifest.ModelID) ([]wire.Demand, error) {
	known := c.demand.get(model)
	answer, err := ask[*wire.Demands](ctx, c, about(model), &wire.GetDemand{Model: model, Known: known.digest})
	if errors.Is(err, ErrPaused) {
		return known.slices, nil
	}
	m, ok := c.metadata.Model(model)
	if err != nil || !ok {
		return nil, err
	}
	known = known.updated(answer, m.Len())
	c.demand.set(model, known)
	return known.slices, nil
}

// updated returns the list that a tracker's answer makes of l, for a model with so many slices.
func (l demandList) updated(answer *wire.Demands, modelSlices int) demandList {
	if answer.Patch && len(answer.Slices) == 0 {
		return l
	}
	var old []wire.Demand
	if answer.Patch {
		old = l.slices
	}
	changes := answer.Slices
	slices.SortStableFunc(changes, func(a, b wire.Demand) int { return cmp.Compare(a.Index, b.Index) })
	merged := make([]wire.Demand, 0, len(old)+min(len(changes), modelSlices))
	for i, d := range changes {
		for ; len(old) > 0 && old[0].Index <= d.Index; old = old[1:] {
			if old[0].Index < d.Index {
				merged = append(merged, old[0])
			}
		}
		superseded := i+1 < len(changes) && changes[i+1].Index == d.Index
		valid := int64(d.Index) < int64(modelSlices) && d.Asked != 0 && d.Asked <= d.Of
		if valid && !superseded {
			merged = append(merged, d)
		}
	}
	return demandList{answer.Digest, append(merged, old...)}
}
