package publish

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

// This file migrates a folder in which the server of ed313c81 has put the swarm's catalogue in the place of the operator's.

// These files, in the history, hold the folder's catalogue from before the changes that it has followed, and from after them.
const (
	beforeFile = "unreviewed-before"
	afterFile  = "unreviewed-after"
	alarmFile  = "unreviewed-alarm"
)

// errFollowed is the ErrBehind of a folder with followed changes which the operator has never accepted.
var errFollowed = fmt.Errorf("%w: an earlier kestrel took some from the swarm, and you have not accepted them; `kestrel catch-up --dry-run` shows them. "+
	"If they are yours, run `kestrel catch-up`. If not, run `kestrel catch-up --keep mine`, and then `kestrel rotate-key --stolen`", ErrBehind)

// followed returns the catalogues in beforeFile and afterFile, and reports whether both are there.
func (h History) followed() (before, after verifiedCopy, found bool) {
	var beforeErr, afterErr error
	before.Envelope, _ = os.ReadFile(h.file(beforeFile)) // A missing file fails its inspection.
	after.Envelope, _ = os.ReadFile(h.file(afterFile))
	before.Catalog, beforeErr = catalog.Inspect(before.Envelope)
	after.Catalog, afterErr = catalog.Inspect(after.Envelope)
	return before, after, beforeErr == nil && afterErr == nil
}

func (h History) checkNotFollowed() error {
	if _, _, found := h.followed(); found {
		return errFollowed
	}
	return nil
}

func (h History) forgetFollowed() error {
	return errors.Join(removeIfThere(h.file(afterFile)), removeIfThere(h.file(beforeFile)), removeIfThere(h.file(alarmFile)))
}

// unfollow gives the folder its own catalogue back, unless it has signed another since. What it had followed stays in afterFile, as
// one of the swarm's copies, since a restored server has no other.
func unfollow(f *Folder) error {
	return lockedUnless(f, f.check, func() error {
		before, after, found := f.History.followed()
		if !found {
			return nil
		}
		if current, err := f.Catalog(); err != nil || !after.Follows(current) {
			return err
		}
		for _, name := range []string{spareFile, catalogFile} {
			if err := durable.WriteFile(f.path(name), before.Envelope, 0o644); err != nil {
				return err
			}
		}
		return errors.Join(removeIfThere(f.History.file(beforeFile)), removeIfThere(f.History.file(alarmFile)))
	})
}

// followedCopies returns what afterFile holds, if it is there.
func (h History) followedCopies() []Copy {
	envelope, err := os.ReadFile(h.file(afterFile))
	if err != nil {
		return nil
	}
	return []Copy{{Envelope: envelope, Path: h.file(afterFile)}}
}

// withUnacceptedPublishers returns the followed catalogue with the versions that the seed has since signed on a leave which came
// with it. Those then count as followed changes too.
func withUnacceptedPublishers(after, before, current catalog.Catalog) catalog.Catalog {
	adding := func(followed, signed []catalog.Model) []catalog.Model {
		for _, m := range signed {
			cameWithIt := func(ticket catalog.Key) bool {
				return ticket.String() == m.Publisher && after.MayPublish(ticket, m.Name) && !before.MayPublish(ticket, m.Name)
			}
			if slices.ContainsFunc(publishersOf(after), cameWithIt) {
				followed = append(slices.DeleteFunc(slices.Clone(followed), func(other catalog.Model) bool { return other.Name == m.Name }), m)
			}
		}
		return followed
	}
	after.Models = adding(after.Models, current.Models)
	after.Staged = adding(after.Staged, current.Staged)
	return after
}

// settleFollowed accepts the followed changes, or takes them out of what was signed on top if only its own are kept. It adds them to done.
func settleFollowed(f *Folder, done *CaughtUp, keep Side, dryRun bool) error {
	before, after, found := f.History.followed()
	if !found {
		return nil
	}
	done.WasBehind = true
	return f.commit(catalog.CheckRewritable, func(d *draft) error {
		if keep != Mine {
			done.Folder = append(changes(before.Catalog, after.Catalog), done.Folder...)
			if dryRun {
				return errUnchanged
			}
			if err := f.History.forgetFollowed(); err != nil {
				return err
			}
			return errUnchanged
		}
		own := d.precautions.addTo(merge(withUnacceptedPublishers(after.Catalog, before.Catalog, d.Catalog), before.Catalog, d.Catalog))
		own.Charter = d.Charter
		for batch := range own.Batches {
			if !slices.Contains(own.Invites, batch) && !slices.Contains(own.Revoked, batch) {
				delete(own.Batches, batch)
			}
		}
		own.RevokedDonors = union(own.RevokedDonors, before.RevokedDonors...)
		d.Catalog = own
		// As in a join, a revocation stands, and so does the removal of a seed.
		d.revoke(d.parent.Revoked...)
		d.Closed = d.Closed || d.parent.Closed
		removed := without(before.Seeds, after.Seeds...)
		d.removeSeeds(removed...)
		d.banStolen(removed...)
		d.after = append(d.after, f.History.forgetFollowed)
		done.Swarm = append(done.Swarm, changes(d.parent, d.Catalog)...)
		if dryRun {
			return errUnchanged
		}
		return nil
	})
}
