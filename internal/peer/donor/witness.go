package donor

import (
	"context"
	"errors"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A witness is a peer that proves its copy of a slice which this donor is to delete. An eviction needs wire.Floor of them, and
// any other deletion needs one anchor (package retain). Donors that are each other's witnesses keep to these steps.
//
//  1. The donor marks the slice as one that it is deleting. From then on it is nobody's witness for that slice.
//  2. Each witness opens its file of that very slice by name, verifies all of it, and proves it, unless it has marked the slice too.
//  3. The donor deletes the slice while those answers are fresh, and only then takes the mark away.
//
// So honest donors cannot delete the last copy between them. Whichever of them was the last to mark a slice relied on a holder that
// had not marked it. Trackers only say whom to ask, and nothing depends on how soon they hear of a deletion.

var errNotEnrolled = errors.New("the other donor's copy does not count, because the operator has not enrolled that donor")

// examineWitness returns what a peer proves of a claim. That is nothing if the peer is a donor that enrolment leaves out.
func (d *Donor) examineWitness(ctx context.Context, claim audit.Claim) (audit.Testimony, error) {
	// A witness may have lost a retired version's manifest. For a listed slice it must know the model, or it would not keep the copy.
	claim.Samples = slices.Clone(claim.Samples)
	for i, s := range claim.Samples {
		claim.Samples[i].ByHash = len(d.cfg.Metadata.Refs(s.Slice.Hash)) == 0
	}
	t, err := audit.ExamineWitness(ctx, d.cfg.Host, claim)
	signed := d.cfg.Metadata.Catalog()
	t.Invite = signed.Credential(t.Witness, t.Invite)
	isUnenrolledDonor := claim.Keeper && !signed.MayWitness(t.Invite)
	if len(t.Proved) > 0 && isUnenrolledDonor {
		return audit.Testimony{}, errNotEnrolled
	}
	return t, err
}

// custody says how the donor keeps a slice that it proves to another.
func (d *Donor) custody(hash manifest.Hash) wire.Custody {
	imported := d.cfg.Store.Imports.Linked(hash)
	slice := d.about(hash)
	// No eviction from a donor that leaves models out would help those, so spare copies on the other donors must be able to go instead.
	chosen := slice.Mirrored || d.cfg.Choice.leavesOut()
	return wire.Custody{Imported: imported, Pinned: imported || chosen || slice.OfOtherSwarm || d.hasRoomForEverything()}
}

// hasRoomForEverything reports whether the donor could keep every listed model, and still have room. No eviction there would help
// a repair, so a spare copy could never make way if this donor's copy, being of the lowest rank, were the only one that might go.
//
// Such a donor therefore calls its copies pinned, although it would obey an eviction. The marks keep the floor all the
// same: whichever donor is the last to mark a slice relies on three that have not marked it.
func (d *Donor) hasRoomForEverything() bool {
	var listedBytes int64
	for _, m := range d.cfg.Metadata.Models() {
		listedBytes += m.Bytes()
	}
	return d.cfg.Store.Room.CapacityBytes() > listedBytes
}
