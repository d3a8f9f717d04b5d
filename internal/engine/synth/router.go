package synth

import "slices"

// A routingLaw is a model's Routing converted to integers, so that it picks the same experts on
// every processor.
type routingLaw struct {
	seed            state
	experts, topK   int
	hot, topics     int
	reuse, hotShare fixed
	// coldTotals holds the cumulative weights of the experts that are not hot, in order of rank.
	coldTotals []uint64
}

func newLaw(s Spec) *routingLaw {
	r := s.Routing
	l := &routingLaw{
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
	*routingLaw
	// ranking lists the layer's experts: first the hot ones, and then the rest from the likeliest
	// down.
	ranking []uint16
	// previous holds the experts that the previous token picked.
	previous []int
}

func (l *routingLaw) router(topic, layer int) router {
	ranking := make([]uint16, l.experts)
	for i := range ranking {
		ranking[i] = uint16(i)
	}
	seed := l.seed.mix(state(layer))
	shuffle(ranking, seed)
	shuffle(ranking[l.hot:], seed.mix(state(topic)).mix(golden))
	return router{routingLaw: l, ranking: ranking}
}

func shuffle(experts []uint16, seed state) {
	d := prng{seed: seed}
	for i := len(experts) - 1; i > 0; i-- {
		j := d.below(uint64(i + 1))
		experts[i], experts[j] = experts[j], experts[i]
	}
}

// route returns the experts that a token picks. The caller must not change the list.
func (r *router) route(t token) []int {
	if t.opensTurn {
		r.previous = nil
	}
	d := prng{seed: t.hidden}
	picks := make([]int, 0, r.topK)
	for len(picks) < r.topK {
		picks = append(picks, r.pick(&d, picks))
	}
	r.previous = picks
	return picks
}

// pick draws experts at random until it finds one that is not in taken.
func (r *router) pick(d *prng, taken []int) int {
	const maxDraws = 256
	for range maxDraws {
		if expert := r.draw(d, taken); !slices.Contains(taken, expert) {
			return expert
		}
	}
	// Random draws keep giving experts that this token has already picked, as happens when TopK
	// exceeds the number of hot experts. So start at a random rank among the experts that are not
	// hot, and take the first one that is free.
	for rank := r.coldRank(d); ; rank++ {
		if expert := int(r.ranking[rank%r.experts]); !slices.Contains(taken, expert) {
			return expert
		}
	}
}

func (r *router) draw(d *prng, taken []int) int {
	switch {
	case r.previous != nil && d.chance(r.reuse):
		return r.previous[len(taken)]
	case d.chance(r.hotShare):
		// If the token has already picked this hot (popular) expert, draw again among the hot ones,
		// as long as one is free. Starting the whole draw again would pick the other experts more
		// often than HotShare allows.
		for {
			expert := int(r.ranking[d.below(uint64(r.hot))])
			if len(taken) >= r.hot || !slices.Contains(taken, expert) {
				return expert
			}
		}
	}
	return int(r.ranking[r.coldRank(d)])
}

func (l *routingLaw) coldRank(d *prng) int {
	if len(l.coldTotals) == 0 {
		return 0
	}
	i, _ := slices.BinarySearch(l.coldTotals, 1+d.below(l.coldTotals[len(l.coldTotals)-1]))
	return l.hot + i
}
