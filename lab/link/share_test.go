//go:build linux

package link

import (
	"math/rand/v2"
	"testing"
)

// A sharing is max-min fair exactly when no pipe overflows, and each claim that
// got less than it wanted passes through a full pipe in which none got more.
func TestShareIsMaxMinFair(t *testing.T) {
	const pipes, slack = 20, 1e-4
	s := sharer{states: make([]pipeState, pipes)}
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		var capacity, used, most [pipes]float64
		for p := range capacity {
			capacity[p] = float64(1 + random.IntN(5)*random.IntN(20))
		}
		claims := make([]claim, 1+random.IntN(60))
		for i := range claims {
			claims[i] = claim{hops: 2 + 2*random.IntN(2), want: 30 * random.Float64()}
			for hop, p := range random.Perm(pipes)[:claims[i].hops] {
				claims[i].pipes[hop] = pipe(p)
			}
		}

		s.share(claims, func(p pipe) float64 { return capacity[p] })

		for _, c := range claims {
			for _, p := range c.pipes[:c.hops] {
				used[p] = used[p] + c.got
				most[p] = max(most[p], c.got)
			}
		}
		for i, c := range claims {
			excused := c.got == c.want
			for _, p := range c.pipes[:c.hops] {
				if used[p] > capacity[p]+slack {
					t.Fatalf("seed %d: pipe %d carries %g of %g", seed, p, used[p], capacity[p])
				}
				excused = excused || (used[p] > capacity[p]-slack && c.got > most[p]-slack)
			}
			if !excused || c.got > c.want {
				t.Fatalf("seed %d: claim %d got %g of %g, and has no bottleneck", seed, i, c.got, c.want)
			}
		}
	}
}
