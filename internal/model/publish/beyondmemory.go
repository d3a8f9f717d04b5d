package publish

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

// assumeFork sets the catalogue from which a restored folder is joined with theirs, if that does not name its ancestors so far back.
//
// The swarm has had every change up to the last agreed version, and none that was signed since the restore. Those in between may never
// have gone out, or the swarm may have undone them. If that makes a difference, the operator must say which.
func assumeFork(d *draft, theirs catalog.Catalog, keep Side) error {
	h := d.folder.History
	restored, found := h.commonAncestor(d.parent, theirs, d.restored)
	if keep == Mine || !found || theirs.DescendsFrom(restored.Stamp()) {
		return nil
	}
	earliest := h.lastUpTo(d.parent, d.milestones.Agreed)
	latest := restored
	if hasBeenInTouch := !d.unconfirmed || restored.Version < earliest.Version; hasBeenInTouch {
		latest = d.parent
	}
	doubtful := lackedBy(theirs, earliest, latest)
	switch {
	case len(doubtful) == 0:
		d.restored = latest.Stamp()
	case keep == Unchosen:
		return fmt.Errorf("this folder is over %d changes old, so nothing shows whether the swarm has undone these changes of the folder's, or has never had them:\n  %s\n"+
			"Make them again with `kestrel catch-up --keep all`. Or keep only what was signed here since the folder was restored or copied, with --keep both; "+
			"--dry-run shows what either would change", catalog.MaxAncestors, strings.Join(doubtful, "\n  "))
	case keep == All, restored.Version < earliest.Version:
		d.restored = earliest.Stamp()
	default:
		if left := lackedBy(theirs, earliest, restored); len(left) > 0 {
			d.conflicts = append(d.conflicts, "These changes came with the folder, and are left out, since the swarm may have undone them:\n  "+strings.Join(left, "\n  "))
		}
	}
	return nil
}

// lackedBy describes those of the changes from was to now that theirs does not have.
func lackedBy(theirs, was, now catalog.Catalog) []string {
	was.Batches = now.Batches // The same invites would be counted twice.
	joined := merge(was, now, theirs)
	lacked := changes(merge(now, now, theirs), joined)
	for _, r := range theirs.Retired {
		if r.WithdrawnIn == 0 && joined.Withdraws(r.Manifest) && !was.Withdraws(r.Manifest) {
			lacked = append(lacked, fmt.Sprintf("+ withdrawal of %s@%.12s", r.Name, r.Manifest))
		}
	}
	return lacked
}

// lastUpTo returns the newest catalogue of c's lineage that is kept, and is not past a version, or else zero. It passes over the versions
// that both sides of an earlier fork have used.
func (h History) lastUpTo(c catalog.Catalog, version uint64) catalog.Catalog {
	lineage := c.Lineage()
	for _, stamp := range slices.Backward(lineage) {
		isTwin := func(other catalog.Stamp) bool { return other.Version == stamp.Version && other != stamp }
		if stamp.Version > version || slices.ContainsFunc(lineage, isTwin) {
			continue
		}
		if kept, found := h.earlier(c, stamp); found {
			return kept
		}
	}
	return catalog.Catalog{}
}
