package schedule

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestLikelySlicesComeInTheOrderOfAStableSort(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for _, chats := range []int{1, 3, 50, 100_000} {
		var demand []wire.Demand
		for index := range uint32(500) {
			of := 1 + rng.IntN(chats)
			demand = append(demand, wire.Demand{Index: index, Asked: rng.IntN(of + 1), Of: of})
		}
		want := slices.DeleteFunc(slices.Clone(demand), func(d wire.Demand) bool { return 2*d.Asked < d.Of })
		slices.SortStableFunc(want, func(a, b wire.Demand) int { return cmp.Compare(b.Asked*a.Of, a.Asked*b.Of) })
		if got := Likely(demand); !slices.Equal(got, want) {
			t.Errorf("with %d chats, the likely slices are %v, want %v", chats, got, want)
		}
	}
}
