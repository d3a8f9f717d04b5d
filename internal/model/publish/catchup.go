package publish

import (
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A Side says whose changes CatchUp keeps. It is one of the constants below, or the stamp of one side of a split swarm, for which it
// does what Swarms does.
type Side string

// These are the sides that CatchUp can keep.
const (
	// Unchosen is like Both, but leaves out what a retired key has signed.
	Unchosen Side = ""
	Both     Side = "both"
	Mine     Side = "mine"
	Swarms   Side = "swarm"
	// All is like Both, but also repeats the changes that a very old folder may never have sent. See assumeFork.
	All Side = "all"
)

// dismisses reports whether the changes of the copy at an index are left out. The swarm's copy comes first.
func (s Side) dismisses(index int) bool { return s == Mine || (s == Swarms && index > 0) }

// ErrMustChoose means that CatchUp cannot safely keep the changes of both sides.
var ErrMustChoose = errors.New("the two catalogues cannot be joined, so choose one with --keep swarm or --keep mine; --dry-run shows what either would change")

// CaughtUp describes what CatchUp has done, or would do.
type CaughtUp struct {
	// Folder and Swarm list how the folder's catalogue and the swarm's change, in one line for each thing
	// added or removed.
	Folder []string `json:"folder"`
	Swarm  []string `json:"swarm"`
	// WasBehind means that the swarm had changes that the folder lacked.
	WasBehind bool `json:"was_behind"`
	// ByRetiredKey means that a retired key has signed some of those changes.
	ByRetiredKey bool `json:"by_retired_key,omitempty"`
	// Conflicts says what was chosen where the two sides contradict each other, and what the operator must do again.
	Conflicts []string `json:"conflicts,omitempty"`
}

// CatchUp gives the folder the changes that the swarm's copies have and the folder lacks. With dryRun it
// only says what it would do.
//
// If the folder is merely behind, it takes the swarm's catalogue as it is. Otherwise it signs a
// catalogue that descends from both, and has the changes that keep selects. That needs the root key if
// both sides have a new charter, or if the folder lacks the newest signing key.
func (f *Folder) CatchUp(keep Side, dryRun bool) (CaughtUp, error) {
	if keep == Mine && !dryRun {
		if err := unfollow(f); err != nil {
			return CaughtUp{}, err
		}
	}
	done, err := catchUp(f, keep, dryRun)
	if err == nil {
		err = settleFollowed(f, &done, keep, dryRun)
	}
	if err == nil && done.WasBehind && !dryRun {
		// A catalogue that was taken as it is may not list the operator's invite. If the folder lacks the signing key
		// with which to mend that, RotateKey does.
		_ = f.WithWarnings(func(error) {}).update(func(d *draft) error {
			if own, _ := f.tickets.load(OperatorInvite); d.HasPublicInvite() || d.Honours(own.Key()) {
				return errUnchanged
			}
			return d.close()
		})
	}
	return done, err
}

func catchUp(f *Folder, keep Side, dryRun bool) (done CaughtUp, _ error) {
	var named catalog.Stamp
	if !slices.Contains([]Side{Unchosen, Both, All, Mine, Swarms}, keep) {
		if named.UnmarshalText([]byte(keep)) != nil {
			return done, errors.New("--keep takes both, all, mine or swarm, or a side of a split swarm as catch-up has printed it")
		}
		keep = Swarms
	}
	copies := f.copiesAndSpare()
	err := f.commit(catalog.CheckRewritable, func(d *draft) error {
		ahead := aheadOf(d.parent, copies)
		if len(ahead) == 0 {
			return errUnchanged
		}
		if err := checkStillAppointed(d.parent, ahead); err != nil {
			return err
		}
		inForce := withoutRetired(d.parent, ahead)
		switch {
		case keep != Unchosen:
		case len(inForce) > 0 && slices.ContainsFunc(ahead, func(c verifiedCopy) bool { return inForce[0].ListsTheft(c.Key) }):
			// The nodes that have that copy take only a catalogue which dismisses it, so join must ask for a side.
		case len(inForce) > 0:
			ahead = inForce
		case !dryRun:
			return ErrRetiredKey
		}
		d.everConfirmed = everConfirmed(copies, d.parent)
		oldest := ahead[len(ahead)-1].Version
		if keep == Swarms {
			if err := putSwarmsFirst(d.parent, ahead, named); err != nil {
				return err
			}
		}
		wasRestored := d.restored != catalog.Stamp{}
		if err := assumeFork(d, ahead[0].Catalog, keep); err != nil {
			return err
		}
		d.milestones.Agreed = oldest
		base, found := f.History.commonAncestor(d.parent, ahead[0].Catalog, d.restored)
		descends := found && base.Stamp() == d.parent.Stamp() && ahead[0].Version > d.parent.Version
		released := d.releaseHeldBack(ahead, keep)
		if keep == Swarms {
			d.precautions = precautions{RevokedDonors: d.precautions.RevokedDonors}
		}
		readmits := len(d.readmitted(ahead[0].Access, base.Access, ahead[0].Access)) > 0
		hasOwnChanges := !descends || released || readmits || !d.precautions.areIn(ahead[0].Catalog)
		merelyBehind := keep != Mine && len(ahead) == 1 && !hasOwnChanges
		if merelyBehind {
			d.Catalog = ahead[0].Catalog
			d.milestones.Discarded = d.DiscardIn
		} else if err := d.join(ahead, keep); err != nil {
			return err
		}
		done = CaughtUp{Folder: changes(d.parent, d.Catalog), Swarm: changes(ahead[0].Catalog, d.Catalog), WasBehind: true}
		if merelyBehind && len(done.Folder) == 0 {
			done.Folder = []string{unnamedChange}
		}
		if keep == Swarms {
			d.noteDismissed(ahead[0], ahead[1:])
		}
		if keep != Mine {
			d.noteHeldBack(ahead)
		}
		if d.refusal != nil {
			return d.refusal
		}
		question := askAboutReleases(d.undecided)
		if question != nil {
			d.conflicts = append(d.conflicts, question.Error()+".")
		}
		done.Conflicts = d.conflicts
		done.ByRetiredKey = len(ahead) > len(inForce)
		if wasRestored {
			// The volunteers who have connected so far may be out of date too, so the folder still counts as restored.
			d.restored = ahead[0].Stamp()
		}
		switch {
		case dryRun:
			return errUnchanged
		case question != nil:
			return question
		case merelyBehind:
			return d.adopt(ahead[0])
		}
		if err := d.sealJoinedCharter(ahead, keep); err != nil {
			return err
		}
		// Sealing may have appointed a new key.
		done.Folder = changes(d.parent, d.Catalog)
		done.Swarm = changes(ahead[0].Catalog, d.Catalog)
		d.before = append(d.before, func() error { return f.tickets.noteLost(d.parent, d.Catalog) })
		d.after = append(d.after, func() error { return f.names.noteTextsOfNewVersions(d.parent, d.Catalog) })
		for _, joined := range ahead {
			d.keepInHistory(joined.Stamp(), joined.Envelope)
		}
		return nil
	})
	return done, err
}

// readmitted returns the donors that the folder has revoked since base or its restore, and that joined lets in by an invite of theirs.
// Each side counts its own generations, so nothing shows whether that invite was made before the folder's revocation.
func (d *draft) readmitted(joined, base, theirs catalog.Access) []catalog.Key {
	return slices.DeleteFunc(union(d.parent.RevokedSince(base), d.precautions.RevokedDonors...), func(donor catalog.Key) bool {
		foreign := without(theirs.Readmitting(donor), d.parent.Readmitting(donor)...)
		return !slices.ContainsFunc(joined.Readmitting(donor), func(ticket catalog.Key) bool { return slices.Contains(foreign, ticket) })
	})
}

// revokeAgain returns joined with the readmitted donors shut out, and tells the operator of them.
func (d *draft) revokeAgain(joined, base, theirs catalog.Access) catalog.Access {
	for _, donor := range d.readmitted(joined, base, theirs) {
		joined = joined.WithDonorRevoked(donor)
		d.conflicts = append(d.conflicts, fmt.Sprintf("This folder has revoked the donor %v, which the swarm had let in again. It stays shut out. "+
			"To let it in, give it a new invite from `kestrel enrol NAME`.", donor))
	}
	return joined
}

// theftAnswerBytes is the room that a charter needs in order to name every model as genuine.
const theftAnswerBytes = 2 * catalog.MaxModels * len(manifest.Hash{}) * 2

// adopt makes a copy the folder's catalogue. It returns errUnchanged if that works, since nothing is
// left to sign.
func (d *draft) adopt(newer verifiedCopy) error {
	f := d.folder
	if len(newer.Envelope) > catalog.MaxBytes-theftAnswerBytes {
		return errors.New("the swarm's catalogue is not taken, because it is too long to leave room for the answer to a theft; if a thief has padded it, run `kestrel rotate-key --stolen`")
	}
	if err := errors.Join(f.tickets.noteLost(d.parent, newer.Catalog), f.names.rememberUnlisted(d.parent, newer.Catalog),
		f.names.noteTextsOfNewVersions(d.parent, newer.Catalog)); err != nil {
		return err
	}
	if err := durable.WriteFile(f.path(catalogFile), newer.Envelope, 0o644); err != nil {
		return err
	}
	f.notes.noteSaved(d.provenance())
	f.saveSpare(newer.Envelope)
	f.History.Keep(d.parent.Stamp(), d.parentEnvelope, newer.Lineage())
	if newer.Key != d.parent.Key {
		_ = removeIfThere(f.signerPath(d.parent.Key)) // A key that stays is no longer used.
	}
	return errUnchanged
}

// join makes the draft descend from the copies as well as from its parent. It leaves the charter
// unsealed.
func (d *draft) join(copies []verifiedCopy, keep Side) error {
	joined := d.parent
	parents := []catalog.Catalog{d.parent}
	var removedTrackers, removedSeeds, bannedEarlier []wire.PeerID
	var ownTrackers, addedTrackers []wire.Peer
	var revokedForTheft []catalog.Key
	for i, theirs := range copies {
		base, found := d.folder.History.commonAncestor(d.parent, theirs.Catalog, d.restored)
		// What this copy has inherited together with one that is joined already is not its own change.
		for _, other := range copies[:i] {
			if fork := other.Fork(theirs.Catalog); found && fork.Version > base.Version && keep != Mine && keep != Swarms {
				if base, found = d.folder.History.earlier(d.parent, fork); !found {
					return fmt.Errorf("the swarm has split in two, at a catalogue that this folder lacks. Run `kestrel catch-up` in a folder that has signed one of the two. Here, %w", ErrMustChoose)
				}
			}
		}
		var parted catalog.Catalog
		if found {
			base = d.folder.History.withUndoneReleases(base, joined, theirs.Catalog)
			base, theirs.Catalog = d.folder.History.withRetiredAtFork(base, joined, theirs.Catalog)
			parted = base
			if len(base.Thefts) > 0 {
				revokedForTheft = append(revokedForTheft, base.Revoked...)
			}
			bannedEarlier = union(bannedEarlier, base.BannedPeers...)
		}
		hasNewCharter := theirs.Epoch > base.Epoch && !d.folder.History.mayHaveHad(d.parent, theirs.Charter)
		if found && keep.dismisses(i) && hasNewCharter {
			removedTrackers = union(removedTrackers, trackersRemoved(base.Charter, theirs.Charter)...)
		}
		if found && keep == Swarms {
			removedTrackers = union(removedTrackers, trackersRemoved(base.Charter, d.parent.Charter)...)
			if i == 0 && d.parent.LacksTheftOf(theirs.Charter) {
				// The operator had no other side to choose, and no thief can have added or moved a tracker.
				ownTrackers = slices.DeleteFunc(slices.Clone(d.parent.Trackers), func(t wire.Peer) bool {
					return slices.ContainsFunc(base.Trackers, func(was wire.Peer) bool { return reflect.DeepEqual(was, t) })
				})
				addedTrackers = trackersBeyond(d.parent.Trackers, base.Trackers)
			}
		}
		oneMayBeAThiefs := joined.LacksTheftOf(theirs.Charter) || theirs.LacksTheftOf(joined.Charter)
		switch {
		case keep == Mine && joined.LacksTheftOf(theirs.Charter):
			return errors.New("the root key has declared a theft since this folder's catalogue, which may trust the thief's keys; use --keep swarm, and make your changes again")
		case keep.dismisses(i):
			base = theirs.Catalog
		case keep == Swarms:
			base = joined
			base.Epoch = 0
		case oneMayBeAThiefs:
			return fmt.Errorf("only one side knows of a stolen key, and the other may be the thief's: %w", ErrMustChoose)
		case !found:
			return fmt.Errorf("this folder lacks the catalogue at which it and the swarm parted: %w", ErrMustChoose)
		case d.folder.History.mayHaveHad(d.parent, theirs.Charter):
			base.Charter = theirs.Charter
		}
		if err := catalog.CheckRewritable(theirs.Envelope); err != nil && keep != Mine {
			return err
		}
		parents = append(parents, theirs.Catalog)
		if keep != Mine {
			joined.Retired = d.withoutLateCancellations(joined.Retired, theirs.Catalog)
		}
		if keepsBoth := keep != Mine && keep != Swarms; keepsBoth {
			joined = revertDismissedWithdrawals(d, parted, joined, theirs.Catalog)
			theirs.Retired = d.settleDropped(parted, joined, theirs.Catalog)
			d.withdrawUnauthorised(parted, joined, &theirs.Catalog)
			d.withdrawUnauthorised(parted, theirs.Catalog, &joined)
			removedSeeds = union(removedSeeds, seedsLeftBehind(parted, d.parent, theirs.Catalog)...)
		}
		// A withdrawal stands whichever side is kept, unless that side lists the version.
		retired := mergeRetired(parted, joined, theirs.Catalog)
		donors := joined.WithRevokedDonorsOf(theirs.Access)
		if dismissed := keep == Mine && d.parent.Retires(theirs.Charter); dismissed {
			retired = d.parent.Retired
			donors = joined.Access
		}
		if byThief := keep == Swarms && copies[0].ListsTheft(theirs.Key); byThief {
			retired = joined.Retired
			donors = joined.Access
		}
		takenOverSince := keep == Swarms && joined.Appointment != nil && theirs.Appointment == nil && theirs.Successor == joined.Successor
		if takenOverSince { // The other side's servers are gone, and only the first root key could sign its charter again.
			theirs.Catalog = withServersOf(joined, theirs.Catalog)
			removedTrackers = nil
		}
		joined = merge(base, joined, theirs.Catalog)
		if found {
			joined.Charter = withRemovalOf(d.parent.Charter, parted.Charter, joined.Charter)
		}
		joined.Retired = retired
		joined.RevokedDonors = donors.RevokedDonors
		joined.Generations = donors.Generations
		joined.Access = d.revokeAgain(joined.Access, parted.Access, theirs.Access)
	}
	// A revocation is never undone, whichever side is kept. Nor is the removal of a seed or a tracker, whose key may have been
	// stolen. A retired key's changes count only if they are taken.
	// The exception is a donor's id that was revoked with every other key, and that Vouch has taken back since the sides parted.
	enrolledAgain := without(revokedForTheft, without(revokedForTheft, joined.ValidEnrolled()...)...)
	for _, side := range append(withoutRetired(d.parent, copies), verifiedCopy{Catalog: d.parent}) {
		joined.Closed = joined.Closed || side.Closed
		joined.Revoked = union(joined.Revoked, without(side.Revoked, enrolledAgain...)...)
		for _, id := range joined.Seeds {
			// A ban from before the two sides parted has been lifted by the side that lists the seed.
			newlyBanned := slices.Contains(side.BannedPeers, id) && !slices.Contains(bannedEarlier, id)
			if newlyBanned && !side.IsOperator(id) {
				removedSeeds = union(removedSeeds, id)
			}
		}
	}
	joined.Trackers = slices.Clone(joined.Trackers)
	for _, moved := range ownTrackers {
		if i := slices.IndexFunc(joined.Trackers, func(t wire.Peer) bool { return t.ID == moved.ID }); i >= 0 {
			joined.Trackers[i] = moved
		}
	}
	for _, t := range trackersBeyond(addedTrackers, joined.Trackers) {
		if !slices.Contains(joined.BannedPeers, t.ID) && len(joined.Trackers) < catalog.MaxTrackers {
			joined.Trackers = append(joined.Trackers, t)
		}
	}
	wasRemoved := func(t wire.Peer) bool { return slices.Contains(removedTrackers, t.ID) }
	if rest := slices.DeleteFunc(slices.Clone(joined.Trackers), wasRemoved); len(rest) > 0 {
		joined.Trackers = rest
	}
	joined.Invites = without(joined.Invites, joined.Revoked...)
	joined.SetParentsSince(d.milestones.Agreed, parents...)
	d.Catalog = d.precautions.addTo(joined)
	rejoinProjectors(d, parents)
	for _, theirs := range copies {
		d.noteWithdrawals(theirs.Catalog)
	}
	d.Version++
	for _, theirs := range withoutRetired(d.parent, copies) {
		retire(&d.Catalog, theirs.Models...)
	}
	d.BannedPeers = withRoomFor(d, d.BannedPeers, copies[0].BannedPeers)
	d.BannedNetworks = withRoomFor(d, d.BannedNetworks, copies[0].BannedNetworks)
	d.removeSeeds(removedSeeds...)
	d.banStolen(removedSeeds...)
	if !d.HasPublicInvite() || slices.ContainsFunc(d.FormerPublicTickets, d.Revokes) {
		// The operator's own invite may have been the other side's. If its ticket is damaged, the rest is joined all the same.
		_ = d.close()
	}
	return nil
}

// withRoomFor returns a joined list of bans without the last of those that the swarm lacks, if it is too long, and tells the operator of them.
func withRoomFor[T comparable](d *draft, joined, swarms []T) []T {
	own := without(joined, swarms...)
	left := own[len(own)-min(len(own), max(0, len(joined)-catalog.MaxBans)):]
	if len(left) > 0 {
		d.conflicts = append(d.conflicts, fmt.Sprintf("The list of bans is full, so these of this folder's are left out: %v. Lift others, and ban these again.", left))
	}
	return without(joined, left...)
}

// trackersRemoved returns the trackers that was lists, and now does not.
func trackersRemoved(was, now catalog.Charter) (removed []wire.PeerID) {
	for _, t := range trackersBeyond(was.Trackers, now.Trackers) {
		removed = append(removed, t.ID)
	}
	return removed
}

// trackersBeyond returns the trackers whose ids are not among the others'.
func trackersBeyond(trackers, others []wire.Peer) []wire.Peer {
	return slices.DeleteFunc(slices.Clone(trackers), func(t wire.Peer) bool {
		return slices.ContainsFunc(others, func(other wire.Peer) bool { return other.ID == t.ID })
	})
}

// sealJoinedCharter gives the draft the charter of the side that has the newest, if that says what the
// draft's does. Otherwise it has the root key sign a new one.
func (d *draft) sealJoinedCharter(copies []verifiedCopy, keep Side) error {
	charter := d.Charter
	_, noSigner := d.folder.loadSigner(charter.Key)
	sides := append(slices.Clone(copies), verifiedCopy{Catalog: d.parent})
	// The key stays only if it has not been retired, and every other key has.
	mayBeRetired := slices.ContainsFunc(sides, func(side verifiedCopy) bool {
		return charter.Retires(side.Charter) == (side.Key == charter.Key)
	})
	if noSigner != nil || mayBeRetired || charter.ListsTheft(charter.Key) {
		charter.Epoch++
		if keep == Mine {
			charter = d.retiringEarlierKeys(charter, copies...)
		}
		return d.recharterWithNewKey(charter)
	}
	for _, side := range sides {
		if reflect.DeepEqual(side.Charter, charter) {
			d.SealedCharter = side.SealedCharter
			return nil
		}
	}
	charter.Epoch++
	return d.recharter(charter)
}
