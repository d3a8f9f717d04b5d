//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"cmp"
	"slices"
	"time"
)

// A guess is an expert that a draft predicts will be needed, with the position of the token that
// would need it.
type guess struct{ position, slice int }

func (g guess) compare(other guess) int {
	return cmp.Or(cmp.Compare(g.position, other.position), cmp.Compare(g.slice, other.slice))
}

// guesses lists the guesses that no real pass has confirmed or refuted yet, in the order in which
// passes will reach them. Each slice is listed at most once.
type guesses []guess

func (g guesses) slices() []int {
	all := make([]int, len(g))
	for i := range g {
		all[i] = g[i].slice
	}
	return all
}

// add records the experts that a draft picked for the token at a position, and returns those that
// were not listed before.
func (g *guesses) add(position int, picked []int) (fresh []int) {
	for _, slice := range picked {
		if i := slices.IndexFunc(*g, func(old guess) bool { return old.slice == slice }); i >= 0 {
			(*g)[i].position = min((*g)[i].position, position)
			continue
		}
		*g = append(*g, guess{position, slice})
		fresh = append(fresh, slice)
	}
	slices.SortFunc(*g, guess.compare)
	return fresh
}

func (g *guesses) remove(unwanted []int) {
	*g = slices.DeleteFunc(*g, func(old guess) bool { return slices.Contains(unwanted, old.slice) })
}

// resolve compares the guesses with the experts that a real pass picked in one layer, whose slices
// end just before endSlice. It removes and counts the guesses that were right. It also removes the
// other guesses for this or an earlier point in the reply, and counts them as wrong.
func (g *guesses) resolve(position, endSlice int, picked []int) (right, wrong int) {
	before := len(*g)
	g.remove(picked)
	right = before - len(*g)
	wrong, _ = slices.BinarySearchFunc(*g, guess{position, endSlice}, guess.compare)
	*g = (*g)[wrong:]
	return right, wrong
}

const (
	// maxBalance limits, in both directions, the running score of the time that drafts have saved
	// or wasted, so that old results are soon forgotten. Drafts pause when the score falls below
	// -maxBalance.
	maxBalance = 16
	// pausePasses is how many passes are made without drafts, once drafts have proved to cost more
	// than they save.
	pausePasses = 64
)

// A payoff pauses drafts when they cost more time than they save. It keeps a balance, measured in
// waits for the network. A right guess saves about one wait. A wrong guess costs about one, because
// it occupies the link. Each draft also costs the time of the layers that are computed twice.
type payoff struct {
	balance float64
	// wait estimates how long one wait for the network takes. It is the longest of the recent
	// drafts, since a draft ends when its wait does.
	wait time.Duration
	// pausedPasses is how many more passes must go by before drafts resume.
	pausedPasses int
}

// allows reports whether drafts are worth making, so that the next pass may turn into one. It
// counts one pass of any pause.
func (p *payoff) allows() bool {
	if p.pausedPasses > 0 {
		p.pausedPasses--
		return false
	}
	return true
}

// drafted subtracts the cost of one draft from the running score of the time that drafts save. It
// is given how long the work takes that must be repeated, and how long the draft lasted.
func (p *payoff) drafted(repeated, lasted time.Duration) {
	p.wait = max(lasted, p.wait*7/8, time.Microsecond)
	p.add(-float64(repeated) / float64(p.wait))
}

func (p *payoff) judged(right, wrong int) { p.add(float64(right - wrong)) }

func (p *payoff) add(waits float64) {
	p.balance = min(p.balance+waits, maxBalance)
	if p.balance < -maxBalance {
		p.balance = 0
		p.pausedPasses = pausePasses
	}
}
