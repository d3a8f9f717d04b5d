package synth

import "slices"

// A law is a model's Routing, in integers.
type law struct {
	seed            state
	experts, topK   int
	hot, topics     int
	reuse, hotShare fixed
	coldTotals      []uint64 // by rank
}

func newLaw(s Spec) *law {
	r := s.Routing
	l := &law{
		seed: state(s.Seed), experts: s.Experts, topK: s.TopK,
		hot: r.Hot, topics: max(r.Topics, 1),
		reuse: toFixed(r.Reuse), hotShare: toFixed(r.HotShare),
		coldTotals: zipfTotals(s.Experts-r.Hot, toFixed(r.Zipf)),
	}
	switch r.Hot {
	case 0:
		l.hotShare = 0
	case s.Experts:
		l.hotShare = one
	}
	return l
}

// A router picks one layer's experts for a run of tokens on one topic.
type router struct {
	*law
	ranking  []uint16 // the hot experts, and then the rest from the likeliest
	previous []int    // the last token's picks
}

func (l *law) router(topic, layer int) router {
	ranking := make([]uint16, l.experts)
	for i := range ranking {
		ranking[i] = uint16(i)
	}
	seed := l.seed.mix(state(layer))
	shuffle(ranking, seed)
	shuffle(ranking[l.hot:], seed.mix(state(topic)).mix(golden))
	return router{law: l, ranking: ranking}
}

func shuffle(experts []uint16, seed state) {
	d := dice{seed: seed}
	for i := len(experts) - 1; i > 0; i-- {
		j := d.below(uint64(i + 1))
		experts[i], experts[j] = experts[j], experts[i]
	}
}

// route returns a token's picks, which the caller must not change.
func (r *router) route(t token) []int {
	if t.opensTurn {
		r.previous = nil
	}
	d := dice{seed: t.hidden}
	picks := make([]int, 0, r.topK)
	for len(picks) < r.topK {
		picks = append(picks, r.pick(&d, picks))
	}
	r.previous = picks
	return picks
}

// pick draws until it finds an expert that is not taken.
func (r *router) pick(d *dice, taken []int) int {
	const patience = 256
	for range patience {
		if expert := r.draw(d, taken); !slices.Contains(taken, expert) {
			return expert
		}
	}
	// The law all but insists on those taken, as when top-k exceeds the hot
	// experts. What it leaves is the cold ones.
	for rank := r.coldRank(d); ; rank++ {
		if expert := int(r.ranking[rank%r.experts]); !slices.Contains(taken, expert) {
			return expert
		}
	}
}

func (r *router) draw(d *dice, taken []int) int {
	switch {
	case r.previous != nil && d.chance(r.reuse):
		return r.previous[len(taken)]
	case d.chance(r.hotShare):
		// A duplicate is drawn again among the hot experts, while one is free.
		// Starting afresh would make cold picks likelier than the law says.
		for {
			expert := int(r.ranking[d.below(uint64(r.hot))])
			if len(taken) >= r.hot || !slices.Contains(taken, expert) {
				return expert
			}
		}
	}
	return int(r.ranking[r.coldRank(d)])
}

func (l *law) coldRank(d *dice) int {
	if len(l.coldTotals) == 0 {
		return 0
	}
	i, _ := slices.BinarySearch(l.coldTotals, 1+d.below(l.coldTotals[len(l.coldTotals)-1]))
	return l.hot + i
}
