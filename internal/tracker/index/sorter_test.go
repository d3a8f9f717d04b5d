package index

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestCandidatesAreSortedByReachThenTurnThenTime(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	var all []candidate
	for _, n := range rng.Perm(1000) {
		all = append(all, candidate{unreachable: rng.IntN(2) == 0, networkRank: rng.IntN(5), time: float64(n*n) / 1000})
	}
	far := map[bool]int{true: 1}
	want := slices.SortedFunc(slices.Values(all), func(a, b candidate) int {
		return cmp.Or(far[a.unreachable]-far[b.unreachable], a.networkRank-b.networkRank, cmp.Compare(a.time, b.time))
	})
	if got := new(sorter).sort(all); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
