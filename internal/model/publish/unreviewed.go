package publish

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A restored folder takes the swarm's catalogue by itself, which signs nothing, and changes nothing for the swarm. But a thief of the
// signing key may have made that catalogue. So until the operator has looked at the changes, the folder keeps what it had before them,
// and the answer to a theft undoes them, as it would have if they had never been taken. Unless a restore explains them, the folder
// also counts as behind for that long, and signs nothing else.

// These files, in the history, hold the folder's catalogue from before the unreviewed changes, and from after them.
const (
	beforeFile = "unreviewed-before"
	afterFile  = "unreviewed-after"
)

// alarmFile, in the history, is empty. It says that no restore explains those changes.
const alarmFile = "unreviewed-alarm"

// reviewTime is how long the answer to a theft undoes unreviewed changes without asking. After that, the operator may well be
// relying on them.
const reviewTime = 7 * 24 * time.Hour

// ErrUnreviewed means that the folder has changes from the swarm at which the operator has not looked.
var ErrUnreviewed = errors.New("this folder has taken changes from the swarm that you have not looked at; `kestrel catch-up --dry-run` shows them. " +
	"If they are yours, `kestrel catch-up` accepts them. If not, dismiss them with `kestrel catch-up --keep mine`, and run `kestrel rotate-key --stolen`")

// ErrUnexplained is the ErrBehind of a folder that has taken changes which no restore explains. That is how a theft shows while the
// server is off, and a rollback of its disk too.
var ErrUnexplained = fmt.Errorf("%w. The server follows them, but signs nothing until you have decided; `kestrel catch-up --dry-run` shows them. "+
	"If they are yours, as after a rollback of the disk, accept them with `kestrel catch-up`. If not, run `kestrel rotate-key --stolen`", ErrBehind)

// checkExplained returns ErrUnexplained until the operator has accepted or undone such changes.
func (h History) checkExplained() error {
	_, err := os.Stat(h.file(alarmFile))
	if _, _, pending := h.unreviewed(); err == nil && pending {
		return ErrUnexplained
	}
	return nil
}

// FollowSwarm has a folder that may have been restored take the swarm's catalogue. It does nothing where CatchUp
// would have to sign, or to ask. Nor does it take news of a theft, or that this machine's seed has been removed or moved, since
// another server may then be the true one. With justRestored, a folder that looks copied is expected to lack changes.
func FollowSwarm(f *Folder, seed wire.PeerID, justRestored bool) (CaughtUp, error) {
	return catchUp(f, Unchosen, false, func(d *draft, envelope []byte) error {
		removesSeed := !d.IsOperator(seed) && (d.parent.IsOperator(seed) || slices.Contains(d.BannedPeers, seed))
		movesSeed := d.parent.IsOperator(seed) && d.SeedAddrs[seed] != d.parent.SeedAddrs[seed]
		hasQuestion := envelope == nil || len(d.conflicts) > 0 || d.parent.LacksTheftOf(d.Charter)
		// The operator's own changes must never lie between the two catalogues, or they would be undone as a thief's.
		_, last, pending := f.History.unreviewed()
		changedSince := pending && last.Stamp() != d.parent.Stamp()
		if hasQuestion || removesSeed || movesSeed || changedSince {
			return ErrBehind
		}
		err := durable.Mkdir(f.path(historyDir), 0o755)
		if !justRestored || !d.unconfirmed {
			err = errors.Join(err, durable.WriteFile(f.History.file(alarmFile), nil, 0o644))
		}
		if !pending {
			err = errors.Join(err, durable.WriteFile(f.History.file(beforeFile), d.parentEnvelope, 0o644))
		}
		return errors.Join(err, durable.WriteFile(f.History.file(afterFile), envelope, 0o644))
	})
}

// unreviewed returns the catalogues from before and after the changes that FollowSwarm has taken, unless CatchUp has been run since.
func (h History) unreviewed() (before, after catalog.Catalog, pending bool) {
	read := func(name string) (catalog.Catalog, error) {
		envelope, _ := os.ReadFile(h.file(name)) // A missing file fails its inspection.
		return catalog.Inspect(envelope)
	}
	before, beforeErr := read(beforeFile)
	after, afterErr := read(afterFile)
	return before, after, beforeErr == nil && afterErr == nil
}

func (h History) markReviewed() error {
	return errors.Join(removeIfThere(h.file(afterFile)), removeIfThere(h.file(beforeFile)), removeIfThere(h.file(alarmFile)))
}

// review adds the unreviewed changes to what a CatchUp has done. It accepts them, or dismisses them if only the folder's own are kept.
func review(f *Folder, done *CaughtUp, keep Side, dryRun bool) error {
	before, after, pending := f.History.unreviewed()
	if !pending {
		return nil
	}
	done.WasBehind = true
	if keep == Mine {
		dismissing := f.WithWarnings(func(error) {})
		dismissing.permit = func(catalog.Catalog) error { return nil }
		return dismissing.update(func(d *draft) error {
			d.undoUnreviewed()
			// As in a join, a revocation stands, and so does the removal of a seed.
			d.revoke(d.parent.Revoked...)
			d.RevokedDonors = union(d.RevokedDonors, d.parent.RevokedDonors...)
			d.Closed = d.Closed || d.parent.Closed
			removed := without(before.Seeds, after.Seeds...)
			d.removeSeeds(removed...)
			d.banStolen(removed...)
			done.Swarm = append(done.Swarm, changes(d.parent, d.Catalog)...)
			if dryRun {
				return errUnchanged
			}
			return nil
		})
	}
	done.Folder = append(changes(before, after), done.Folder...)
	if dryRun {
		return nil
	}
	return f.locked(func() error {
		if _, now, _ := f.History.unreviewed(); now.Stamp() != after.Stamp() {
			return errors.New("the swarm has changed again just now; run this command again")
		}
		return f.History.markReviewed()
	})
}

// undoUnreviewed takes the unreviewed changes out of the draft, apart from the root key's. What has been changed again since stays.
func (d *draft) undoUnreviewed() {
	before, after, pending := d.folder.History.unreviewed()
	if !pending {
		return
	}
	charter := d.Charter
	d.Catalog = merge(after, before, d.Catalog)
	d.Charter = charter
	d.RevokedDonors = mergeSets(after.RevokedDonors, before.RevokedDonors, d.RevokedDonors)
	d.after = append(d.after, d.folder.History.markReviewed)
}

// checkUnreviewedAreRecent returns an error if the answer to a theft must not decide about the unreviewed changes by itself.
func (h History) checkUnreviewedAreRecent() error {
	if info, err := os.Stat(h.file(beforeFile)); err == nil && time.Since(info.ModTime()) > reviewTime {
		return fmt.Errorf("nothing was changed, because %w again", ErrUnreviewed)
	}
	return nil
}
