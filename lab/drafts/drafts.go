// Package drafts gives the lab's engine the drafts that llama.cpp makes. While a reply waits for an expert, a real engine runs on
// without it, and names the experts that it would pick next. The synthetic engine cannot, since its picks follow from a hash of all
// that it has read. So a Drafter looks at the turn's true picks, and gets as many of them wrong as a trained model does.
//
// The figures of the frozen rules have no drafts. See journal/drafts-in-the-lab.md.
package drafts

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// accuracy has a row for the token that is waiting, and for each of the four after it. Of the experts that are new to the chat, a draft
// names the share recall, and it names as many others as the share wrong. These were measured (journal/drafting-ahead.md).
var accuracy = [...]struct{ recall, wrong float64 }{{0.95, 0.05}, {0.88, 0.09}, {0.77, 0.14}, {0.72, 0.18}, {0.70, 0.21}}

// A Drafter makes the drafts of one turn. It is not safe for concurrent use.
type Drafter struct {
	model *scenario.Model
	seed  uint64
	// stop is the miss at which the latest draft began.
	stop plan.Miss
	// guesses lists the guesses that the engine has not passed yet, the soonest first.
	guesses []guess
}

// An Expert is one of a layer's experts.
type Expert struct{ Layer, Number int }

type guess struct {
	pass int
	Expert
}

func (g guess) compare(other guess) int {
	return cmp.Or(cmp.Compare(g.pass, other.pass), cmp.Compare(g.Layer, other.Layer))
}

// New returns a Drafter whose mistakes follow from a seed.
func New(model *scenario.Model, seed uint64) *Drafter { return &Drafter{model: model, seed: seed} }

// Reach forgets the guesses up to the engine's latest ask.
func (d *Drafter) Reach(ask plan.Miss) {
	here := guess{ask.Pass, Expert{Layer: ask.Layer}}
	d.guesses = slices.DeleteFunc(d.guesses, func(g guess) bool { return g.compare(here) <= 0 })
}

// Begin starts a draft at a miss that the engine must wait for, and returns how soon it will have computed each of its tokens.
// It returns none in a prompt, or in a token that has had its draft. After a draft, the engine computes the token again from its start.
func (d *Drafter) Begin(stop plan.Miss) (tokens []time.Duration) {
	if stop.Pass == d.stop.Pass {
		return nil
	}
	d.stop = stop
	for ahead := range accuracy {
		layers := (ahead+1)*d.model.Layers - stop.Layer
		tokens = append(tokens, time.Duration(float64(layers)/float64(d.model.Layers)*d.model.TokenMs*float64(time.Millisecond)))
	}
	return tokens
}

// Compute adds the guesses of one of the draft's tokens, counted from zero. It is given the turn's misses after the draft's own,
// and a function that says which experts are here.
func (d *Drafter) Compute(ahead int, later plan.Need, has func(Expert) bool) {
	pass := d.stop.Pass + ahead
	add := func(e Expert) {
		if !slices.ContainsFunc(d.guesses, func(g guess) bool { return g.Expert == e }) {
			d.guesses = append(d.guesses, guess{pass, e})
		}
	}
	for _, miss := range later {
		if miss.Pass > pass {
			break
		}
		for _, number := range miss.Slices {
			picked := Expert{miss.Layer, number}
			if miss.Pass < pass || has(picked) {
				continue
			}
			// Each pick has its own luck, so that drafting a token again from as far away finds nothing more.
			luck := rand.New(rand.NewPCG(d.seed, uint64(pass)<<40|uint64(miss.Layer)<<20|uint64(number)))
			if luck.Float64() < accuracy[ahead].recall {
				add(picked)
			}
			if luck.Float64() < accuracy[ahead].wrong {
				if other, ok := d.absent(miss, luck.IntN(d.model.Experts), has); ok {
					add(other)
				}
			}
		}
	}
	slices.SortStableFunc(d.guesses, guess.compare)
}

// absent returns the first expert of a miss's layer, from a number on, that is neither here nor picked.
func (d *Drafter) absent(miss plan.Miss, from int, has func(Expert) bool) (Expert, bool) {
	for i := range d.model.Experts {
		if e := (Expert{miss.Layer, (from + i) % d.model.Experts}); !has(e) && !slices.Contains(miss.Slices, e.Number) {
			return e, true
		}
	}
	return Expert{}, false
}

// Guessed returns the experts that the drafts have named and the engine has not reached, the soonest first.
func (d *Drafter) Guessed() (experts []Expert) {
	for _, g := range d.guesses {
		experts = append(experts, g.Expert)
	}
	return experts
}
