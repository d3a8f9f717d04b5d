//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"cmp"
	"slices"
	"time"
)

// A guess is an expert that a draft picked, for the token at a position.
type guess struct{ position, slice int }

func (g guess) compare(other guess) int {
	return cmp.Or(cmp.Compare(g.position, other.position), cmp.Compare(g.slice, other.slice))
}

// guesses lists those that no real pass has come to yet, in the order in which one will. A slice is listed once.
type guesses []guess

func (g guesses) slices() []int {
	all := make([]int, len(g))
	for i := range g {
		all[i] = g[i].slice
	}
	return all
}

// add lists some picks, and returns those that were not listed before.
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

// settle takes a real pass's picks in the layer that ends before a slice. It removes the guesses that were right, and those that it has passed.
func (g *guesses) settle(position, endSlice int, picked []int) (right, wrong int) {
	before := len(*g)
	g.remove(picked)
	right = before - len(*g)
	wrong, _ = slices.BinarySearchFunc(*g, guess{position, endSlice}, guess.compare)
	*g = (*g)[wrong:]
	return right, wrong
}

const (
	// maxBalance bounds a payoff's account, so that it soon follows a change. Drafts stop when it is that far overdrawn.
	maxBalance = 16
	// restPasses is how long they then stop for.
	restPasses = 64
)

// A payoff stops drafts that do not pay. It keeps an account whose unit is one wait for the network. A right guess
// saves about one. A wrong guess takes the link for about as long, and each draft costs the layers that are computed twice.
type payoff struct {
	balance float64
	wait    time.Duration // the longest of the recent drafts, which last no longer than their waits
	resting int           // passes to go
}

// allows reports whether the next pass may turn into a draft.
func (p *payoff) allows() bool {
	if p.resting > 0 {
		p.resting--
		return false
	}
	return true
}

// drafted books a draft that lasted for a while, and whose pass has to repeat some work.
func (p *payoff) drafted(repeated, lasted time.Duration) {
	p.wait = max(lasted, p.wait*7/8, time.Microsecond)
	p.add(-float64(repeated) / float64(p.wait))
}

func (p *payoff) judged(right, wrong int) { p.add(float64(right - wrong)) }

func (p *payoff) add(waits float64) {
	p.balance = min(p.balance+waits, maxBalance)
	if p.balance < -maxBalance {
		p.balance = 0
		p.resting = restPasses
	}
}
