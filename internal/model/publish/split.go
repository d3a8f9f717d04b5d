package publish

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

// putSwarmsFirst sorts the copies so that the swarm's comes first, or fails if that would be a guess. One that lacks a theft is not
// the swarm's, however high a move has taken its version. A folder that lacks a theft can catch up in no other way, so there the
// highest version settles a tie.
func putSwarmsFirst(ours catalog.Catalog, copies []verifiedCopy) error {
	slices.SortStableFunc(copies, func(a, b verifiedCopy) int { return cmp.Compare(len(b.Thefts), len(a.Thefts)) })
	first := copies[0]
	for _, other := range withoutRetired(ours, copies) {
		isStale := other.LacksTheftOf(first.Charter) && !first.LacksTheftOf(other.Charter)
		mustGuess := ours.LacksTheftOf(first.Charter) && !other.ListsTheft(first.Key)
		if other.Stamp() != first.Stamp() && !isStale && !mustGuess {
			return fmt.Errorf("the swarm has split, and nothing shows whether version %d or version %d is the side to keep. "+
				"Run `kestrel catch-up` without --keep, here or in a folder that has signed one of the two", first.Version, other.Version)
		}
	}
	return nil
}

// noteDismissed tells the operator what changes on the nodes that have another side of a split than the one that is kept.
func (d *draft) noteDismissed(kept verifiedCopy, others []verifiedCopy) {
	for _, other := range others {
		if lines := changes(other.Catalog, d.Catalog); len(lines) > 0 {
			d.conflicts = append(d.conflicts, fmt.Sprintf("The swarm is split, and the side with version %d is kept. On the nodes that have version %d:\n  %s",
				kept.Version, other.Version, strings.Join(lines, "\n  ")))
		}
	}
}
