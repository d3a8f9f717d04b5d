package publish

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

// putSwarmsFirst sorts the copies so that the swarm's comes first. One that lacks a theft is not the swarm's, however high a move has
// taken its version. If that leaves several, the operator must have named one.
func putSwarmsFirst(ours catalog.Catalog, copies []verifiedCopy, named catalog.Stamp) error {
	slices.SortStableFunc(copies, func(a, b verifiedCopy) int { return cmp.Compare(len(b.Thefts), len(a.Thefts)) })
	first := copies[0]
	sides := []catalog.Stamp{first.Stamp()}
	for _, other := range withoutRetired(ours, copies) {
		if isStale := other.LacksTheftOf(first.Charter) && !first.LacksTheftOf(other.Charter); !isStale {
			sides = union(sides, other.Stamp())
		}
		if other.ListsTheft(first.Key) {
			sides = without(sides, first.Stamp())
		}
	}
	if len(sides) == 1 {
		named = cmp.Or(named, sides[0])
	}
	if !slices.Contains(sides, named) {
		var commands []string
		for _, side := range sides {
			commands = append(commands, fmt.Sprintf("`kestrel catch-up --keep %v`", side))
		}
		return fmt.Errorf("nothing shows which side of the swarm to keep. To join the sides of a split, run `kestrel catch-up` without --keep, here or in a folder that has signed one of them. "+
			"If that cannot be done, keep one with %s; --dry-run shows which changes you must then make again", strings.Join(commands, " or "))
	}
	i := slices.IndexFunc(copies, func(c verifiedCopy) bool { return c.Stamp() == named })
	copies[0], copies[i] = copies[i], copies[0]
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
