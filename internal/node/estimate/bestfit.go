package estimate

import (
	"cmp"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

// usualQuantisation is the one that most people run. A larger one replies little better, and a first chat waits longer for it.
const usualQuantisation = "Q4_K_M"

// BestFits returns the name of one quantisation of each model that has several, for a machine with some memory. Quantisations are
// named NAME:TAG, and have the same parameters. It takes the usual one if the memory holds that, and otherwise the largest that it
// holds, or else the smallest.
func BestFits(models []catalog.Model, memoryBytes int64) (names []string) {
	type family struct {
		name       string
		parameters int64
	}
	families := make(map[family][]catalog.Model)
	for _, m := range models {
		if name, _, isTagged := strings.Cut(m.Name, ":"); isTagged && m.Facts.Quantization != "" {
			key := family{name, m.Facts.Parameters}
			families[key] = append(families[key], m)
		}
	}
	// The context, the system and the user's other programs need memory too.
	roomBytes := memoryBytes / 4 * 3
	for _, members := range families {
		slices.SortStableFunc(members, func(a, b catalog.Model) int { return cmp.Compare(a.Bytes, b.Bytes) })
		best := members[0]
		for _, m := range members {
			if m.Bytes <= roomBytes && best.Facts.Quantization != usualQuantisation {
				best = m
			}
		}
		if members[0].Facts.Quantization != members[len(members)-1].Facts.Quantization {
			names = append(names, best.Name)
		}
	}
	slices.Sort(names)
	return names
}
