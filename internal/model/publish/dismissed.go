package publish

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// This file keeps a folder that is out of date from helping those whom the swarm has dismissed.

// revertDismissedWithdrawals returns ours without the withdrawals that this folder has signed, since base, for publishers whom theirs
// has dismissed. One stays if somebody else has withdrawn the name again.
func revertDismissedWithdrawals(d *draft, base, ours, theirs catalog.Catalog) catalog.Catalog {
	var rightlyWithdrawn []string
	for _, stamp := range slices.Backward(d.parent.Lineage()) {
		if stamp.Version <= base.Version {
			break
		}
		after, _ := d.folder.History.earlier(d.parent, stamp) // A catalogue that is not kept has withdrawn nothing.
		var names []string
		for _, r := range after.Retired {
			if r.WithdrawnIn == after.Version {
				names = union(names, r.Name)
			}
		}
		isDismissed := func(name string) bool { return theirs.HasDismissed(after.AskedBy, name, base) }
		if !slices.ContainsFunc(names, isDismissed) || len(without(names, rightlyWithdrawn...)) < len(names) {
			rightlyWithdrawn = union(rightlyWithdrawn, names...)
			continue
		}
		before, found := d.folder.History.earlier(d.parent, after.Ancestors[len(after.Ancestors)-1])
		if !found {
			continue
		}
		// A merge would let the record of a cancellation stand.
		ours.Retired = slices.DeleteFunc(slices.Clone(ours.Retired), func(r catalog.RetiredVersion) bool {
			return r.WithdrawnIn == after.Version && before.IsStaged(r.Manifest.ModelID())
		})
		ours = merge(after, before, ours)
		d.conflicts = union(d.conflicts, fmt.Sprintf("The withdrawal of %s is taken back, since the swarm has dismissed the publisher who asked for it. "+
			"To make it again, run `kestrel withdraw`.", strings.Join(names, " and ")))
	}
	return ours
}

// keepDismissals takes from the answer to a theft the seeds and the leave to publish that theirs has taken away since base. The folder
// may be older than the operator's own change, and it is safe to be without either. The server is left a seed, unless the new charter,
// which no thief can have made, has moved it.
func keepDismissals(d *draft, base, theirs catalog.Catalog, charter catalog.Charter, ownSeed wire.PeerID) {
	hasMoved := len(d.Trackers) > 0 && !reflect.DeepEqual(d.Trackers[0], charter.Trackers[0])
	var lost []string
	for _, id := range without(base.Seeds, theirs.Seeds...) {
		place := slices.Index(d.Seeds, id)
		if place < 0 || (!hasMoved && id == cmp.Or(ownSeed, d.parent.Seeds[0])) {
			continue
		}
		isReplacedHere := ownSeed != wire.PeerID{} && !slices.Contains(slices.Concat(d.Seeds, d.BannedPeers, theirs.BannedPeers), ownSeed)
		if place == 0 && !hasMoved && isReplacedHere {
			d.Seeds[0] = ownSeed
			d.addSeed(ownSeed, d.SeedAddrs[id])
		}
		d.removeSeeds(id)
		d.banStolen(id)
		lost = append(lost, fmt.Sprintf("seed %v", id))
	}
	for _, key := range publishersOf(d.Catalog) {
		taken := strings.Fields(base.Publishers[key])
		if theirs.Lists(key) {
			taken = without(taken, strings.Fields(theirs.Publishers[key])...)
		}
		if kept := strings.Join(without(strings.Fields(d.Publishers[key]), taken...), " "); kept != d.Publishers[key] {
			d.Publishers[key] = kept
			lost = append(lost, fmt.Sprintf("leave for invite %v to publish %s", key, strings.Join(taken, " ")))
		}
	}
	maps.DeleteFunc(d.Publishers, func(_ catalog.Key, patterns string) bool { return patterns == "" })
	if lost != nil {
		d.after = append(d.after, func() error {
			d.folder.warn(fmt.Errorf("these stay removed, as they are in the swarm, since this folder is a restored one: %s. If that was the thief's doing, "+
				"start such a seed again from a new copy of this folder, and run `kestrel invite KEY --publishes` for such an invite", strings.Join(lost, "; ")))
			return nil
		})
	}
}
