package workload

import (
	"container/list"

	"github.com/kestrel-commons/kestrel/lab/plan"
)

// Fetches is like Needs, but adds what a chatter must fetch again because its cache has evicted it. No swarm can spare it that.
// The cache holds only what the engine has asked for, and evicts the least recently used expert first, as the product's does.
func (ref *Reference) Fetches(p *plan.Plan) [][]plan.Need {
	fetches := make([][]plan.Need, len(p.Nodes))
	for id, turns := range ref.Asks {
		if turns == nil {
			fetches[id] = ref.Needs[id]
			continue
		}
		m := p.Scenario.Model(p.Nodes[id].Chat.Model)
		c := cache{room: int((diskMB(p, id) - m.DenseMB) / m.SliceMB), held: map[[2]int]*list.Element{}}
		for _, asks := range turns {
			var need plan.Need
			for _, ask := range asks {
				if miss := c.ask(ask); len(miss.Slices) > 0 {
					need = append(need, miss)
				}
			}
			fetches[id] = append(fetches[id], need)
		}
	}
	return fetches
}

// diskMB returns the real size of a node's disk, or zero if it has no limit.
func diskMB(p *plan.Plan, id int) float64 {
	return float64(p.Nodes[id].DiskBytes) * p.Scenario.Scale / 1e6
}

// cache is a chatter's store of experts, each known by its layer and its number.
type cache struct {
	// room is how many experts fit beside the dense weights.
	room int
	// order lists the experts, the least recently used first.
	order list.List
	held  map[[2]int]*list.Element
}

// ask returns the part of an ask that is missing, and then stores that.
func (c *cache) ask(ask plan.Miss) plan.Miss {
	if ask.Layer == plan.DenseLayer {
		return ask
	}
	miss := plan.Miss{Pass: ask.Pass, Layer: ask.Layer}
	for _, expert := range ask.Slices {
		key := [2]int{ask.Layer, expert}
		if e := c.held[key]; e != nil {
			c.order.MoveToBack(e)
		} else {
			c.held[key] = c.order.PushBack(key)
			miss.Slices = append(miss.Slices, expert)
		}
	}
	for c.order.Len() > max(c.room, 0) {
		delete(c.held, c.order.Remove(c.order.Front()).([2]int))
	}
	return miss
}
