package schedule

import (
	"cmp"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// wasteShare bounds the prefetched slices that are expected to go unused, as a
// share of those expected to be used.
const wasteShare = 0.05

// Likely returns the slices that are worth prefetching, given how often other
// chats used them: the likeliest, for as long as the expected waste stays small.
func Likely(demand []wire.Demand) []uint32 {
	chance := func(d wire.Demand) float64 { return min(1, float64(d.Asked)/(float64(d.Of)+0.04)) }
	band := func(d wire.Demand) int { return int(8 * (1 - chance(d))) }
	demand = slices.Clone(demand)
	slices.SortFunc(demand, func(a, b wire.Demand) int {
		return cmp.Or(cmp.Compare(band(a), band(b)), cmp.Compare(a.Index, b.Index))
	})

	var likely []uint32
	var used, wasted float64
	for _, d := range demand {
		used, wasted = used+chance(d), wasted+1-chance(d)
		if chance(d) < 0.5 || (band(d) > 0 && wasted > wasteShare*used) {
			break
		}
		likely = append(likely, d.Index)
	}
	return likely
}
