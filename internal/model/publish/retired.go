package publish

import (
	"cmp"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// retire brings c's list of retired versions up to date, given entries that were listed before it, the oldest first. A version that
// c lists is not retired, and every version of a name that c does not list is withdrawn.
func retire(c *catalog.Catalog, earlier ...catalog.Model) {
	c.Retired = slices.Clone(c.Retired)
	for _, m := range earlier {
		if _, known := c.RetiredVersion(m.Manifest); !known {
			c.Retired = append(c.Retired, catalog.RetiredVersion{Name: m.Name, Manifest: m.Manifest, ByPublisher: m.Publisher != ""})
		}
	}
	// The mark of the last discard moves back from a version that is listed again, or it would cover that one's next retirement.
	discarded := slices.IndexFunc(c.Retired, func(r catalog.RetiredVersion) bool { return r.Manifest == c.DiscardedUpTo })
	c.DiscardedUpTo = manifest.Hash{}
	for _, r := range c.Retired[:discarded+1] {
		if !c.IsReleased(r.Manifest.ModelID()) {
			c.DiscardedUpTo = r.Manifest
		}
	}
	c.Retired = slices.DeleteFunc(c.Retired, func(r catalog.RetiredVersion) bool { return c.IsReleased(r.Manifest.ModelID()) })
	for i, r := range c.Retired {
		if _, named := c.Named(r.Name); !named && r.WithdrawnIn == 0 {
			c.Retired[i].WithdrawnIn = c.Version
		}
	}
	// Publishers have a share of their own, so that none can push the operator's versions off the list.
	counts := make(map[bool]int)
	slices.Reverse(c.Retired)
	c.Retired = slices.DeleteFunc(c.Retired, func(r catalog.RetiredVersion) bool {
		counts[r.ByPublisher]++
		return counts[r.ByPublisher] > catalog.MaxRetired
	})
	slices.Reverse(c.Retired)
}

// takeBackWithdrawal undoes the withdrawal of a name, if the entry that is about to be listed is the one that was withdrawn. The
// versions that it had replaced count as replaced again.
func (d *draft) takeBackWithdrawal(entry catalog.Model) {
	withdrawn, _ := d.RetiredVersion(entry.Manifest)
	earlier := d.folder.names.entriesOf(d.parent, entry.Name)
	if len(earlier) == 0 || earlier[0].Manifest != entry.Manifest {
		return
	}
	for i, r := range d.Retired {
		if r.Name == entry.Name && r.WithdrawnIn == withdrawn.WithdrawnIn {
			d.Retired[i].WithdrawnIn = 0
		}
	}
}

// withRetired returns c with a list of retired versions. If 9144a3cb or an earlier build signed c, it has none, and gets one from
// entries that were listed before it, the oldest first.
func withRetired(c catalog.Catalog, earlier []catalog.Model) catalog.Catalog {
	if len(c.Retired) > 0 {
		return c
	}
	reusedIn := make(map[string]uint64)
	for _, m := range slices.Concat(earlier, c.Models) {
		reusedIn[m.Name] = m.NameReusedIn
	}
	for _, m := range earlier {
		if m.NameReusedIn < reusedIn[m.Name] {
			// The name was withdrawn at the latest just before it was used again.
			c.Retired = append(c.Retired, catalog.RetiredVersion{Name: m.Name, Manifest: m.Manifest, WithdrawnIn: reusedIn[m.Name] - 1})
		}
	}
	retire(&c, earlier...)
	return c
}

// withRetiredAtFork is withRetired for the catalogue at which two sides parted, and for theirs. The history tells what was listed
// before that.
func (h History) withRetiredAtFork(base, ours, theirs catalog.Catalog) (_, _ catalog.Catalog) {
	var earlier []catalog.Model
	for _, stamp := range base.Lineage() {
		c, _ := h.earlier(base, stamp) // A catalogue that is not kept counts as listing nothing.
		for _, m := range c.Models {
			earlier = slices.DeleteFunc(earlier, func(e catalog.Model) bool { return e.Manifest == m.Manifest })
			earlier = append(earlier, m)
		}
	}
	theirs = withRetired(theirs, earlier)
	if len(base.Retired) > 0 {
		return base, theirs
	}
	// Each side has made up its own number for a withdrawal that an earlier build signed, so the base takes that number.
	base = withRetired(base, earlier)
	for i, r := range base.Retired {
		if r.WithdrawnIn != 0 {
			own, _ := ours.RetiredVersion(r.Manifest)
			other, _ := theirs.RetiredVersion(r.Manifest)
			base.Retired[i].WithdrawnIn = cmp.Or(own.WithdrawnIn, other.WithdrawnIn, r.WithdrawnIn)
		}
	}
	return base, theirs
}

// mergeRetired returns the versions that either side has retired. One is withdrawn if either side says so, unless that withdrawal
// is already in base, and the other side has since taken it back by publishing again.
func mergeRetired(base, ours, theirs catalog.Catalog) (merged []catalog.RetiredVersion) {
	standingWithdrawal := func(h manifest.Hash, side, other catalog.Catalog) uint64 {
		was, _ := base.RetiredVersion(h)
		now, _ := side.RetiredVersion(h)
		otherLists := other.IsReleased(h.ModelID())
		_, otherRetires := other.RetiredVersion(h)
		takenBack := now == was && (otherLists || otherRetires) && !other.Withdraws(h)
		stagedAgain := base.IsStaged(h.ModelID()) && side.IsStaged(h.ModelID())
		if takenBack || (stagedAgain && otherLists) {
			return 0
		}
		return now.WithdrawnIn
	}
	for _, r := range slices.Concat(theirs.Retired, ours.Retired) {
		r.WithdrawnIn = cmp.Or(standingWithdrawal(r.Manifest, theirs, ours), standingWithdrawal(r.Manifest, ours, theirs))
		if !slices.ContainsFunc(merged, func(other catalog.RetiredVersion) bool { return other.Manifest == r.Manifest }) {
			merged = append(merged, r)
		}
	}
	return merged
}
