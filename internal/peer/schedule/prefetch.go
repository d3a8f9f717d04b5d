package schedule

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Likely returns the slices that more chats have used than not, the likeliest first.
func Likely(demand []wire.Demand) []wire.Demand {
	likely := slices.DeleteFunc(slices.Clone(demand), func(d wire.Demand) bool { return 4*d.Asked < d.Of })
	slices.SortStableFunc(likely, func(a, b wire.Demand) int { return cmp.Compare(b.Asked*a.Of, a.Asked*b.Of) })
	return likely
}

// expect replaces a model's guesses.
func (d *downloader) expect(m *model, demand []wire.Demand) {
	m.demand = slices.DeleteFunc(slices.Clone(demand), func(use wire.Demand) bool { return !m.contains(use.Index) })
	d.reguess(m)
	d.nextPlan = min(d.nextPlan, d.now.plus(d.QuickBeatS))
}

// reguess sorts a model's slices by the chance that this chat will use them. A chat r times as long as the
// others uses a slice that they use with chance p with chance 1-(1-p)^r, and r is fitted to the layers that it has passed.
func (d *downloader) reguess(m *model) {
	m.guessed = d.now
	const bands = 32
	var passed [bands]float64
	var used float64
	unused := func(use wire.Demand) float64 { return 1 - min(1, float64(use.Asked)/(float64(use.Of)+d.Doubt)) }
	var sums [bands]float64
	for _, use := range m.demand {
		if use.Index <= m.furthest {
			band := min(int(unused(use)*bands), bands-1)
			passed[band]++
			sums[band] += unused(use)
			if m.used.has(use.Index) {
				used++
			}
		}
	}
	length := 1.0
	for ; length > 0.05; length *= 0.85 {
		expected := 0.0
		for band, count := range passed {
			if count > 0 {
				expected += count * (1 - math.Pow(sums[band]/count, length))
			}
		}
		if expected <= used+1 {
			break
		}
	}
	length = min(1, length*d.Growth)
	sure, likely := math.Pow(1-d.SureChance, 1/length), math.Pow(1-d.LeastChance, 1/length)
	if busy := d.Picky * d.link.steady.rate(d.now) / d.link.capacity(); d.turn.open > 0 && busy > d.SureChance {
		sure = min(sure, math.Pow(1-min(busy, 0.97), d.Growth/length))
	}

	clear(m.sure)
	clear(m.likely)
	m.guessing = false
	for _, use := range m.demand {
		if unused(use) <= likely {
			m.likely.add(use.Index)
			m.guessing = m.guessing || !m.held.has(use.Index)
		}
		if unused(use) <= sure {
			m.sure.add(use.Index)
		}
	}
	d.classifyAll()
}

func (d *downloader) classifyAll() {
	for _, w := range slices.Backward(d.wants.order) {
		d.classify(w)
	}
}

// guesses yields a model's likely slices of a class that are missing and not yet wanted, in the order in which
// the engine will come to them. If v is not nil, they are only those of which that neighbour has something.
func (d *downloader) guesses(m *model, class wire.Class, v *view) iter.Seq[uint32] {
	return members(len(m.held), m.reached, func(w int) uint64 {
		word := m.sure[w]
		if class == wire.ClassExtra {
			word = m.likely[w]
			if d.turn.open > 0 {
				word &^= m.sure[w]
			}
		}
		if v != nil {
			word &= v.holds[w] | v.begun[w]
		}
		return word &^ m.held[w] &^ m.wanted[w]
	})
}

// guess makes a want of the likely slice that is best fetched from a source: of the next
// few, the one that the fewest neighbours have, which gives this node something to trade.
func (d *downloader) guess(n *neighbour, class wire.Class) *want {
	if class != wire.ClassExtra && (class != wire.ClassPrefetch || d.turn.open == 0) {
		return nil
	}
	for _, m := range d.models {
		v := n.view(m)
		if !m.guessing || (v == nil && (!n.seed || class == wire.ClassExtra)) {
			continue
		}
		best, bestRarity, seen := uint32(0), 0, 0
		for index := range d.guesses(m, class, v) {
			if rarity := int(m.copies[index])<<16 + int((index+1)*d.luck>>16); seen == 0 || rarity < bestRarity {
				best, bestRarity = index, rarity
			}
			seen++
			if seen == d.Lookahead {
				break
			}
		}
		if seen == 0 {
			continue
		}
		w := d.open(m, best)
		d.classify(w)
		d.survey(w)
		if n.seed && !d.usesOrigin(w, n.peer.ID, n.uplink) {
			d.drop(w)
			return nil
		}
		return w
	}
	return nil
}
