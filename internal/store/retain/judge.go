package retain

import "github.com/kestrel-commons/kestrel/internal/model/manifest"

// No donated slice is deleted without a fresh proof from an anchor, unless the owner or the operator has said otherwise. Age waives
// nothing. An anchor is a holder that the operator answers for: a seed, a donor that the operator trusts, or the model's web origin. Any
// other donor may be a stranger who proves a slice and then throws it away, and no check can tell (journal/whom-to-trust.md).

// A Purpose is why a donor would delete a slice.
type Purpose int

const (
	// Expire is for a slice that the owner or the operator has given up, although no order needs its room.
	Expire Purpose = iota + 1
	// MakeWay is for a slice of no listed model, whose room is needed for an order or for the owner's limits.
	MakeWay
	// Shed is for a listed slice that is beyond the owner's limits, and for any slice of a donor that is leaving.
	Shed
	// Evict is for a slice that a tracker says is surplus.
	Evict
	// Scrap is for a file in quarantine.
	Scrap
	// Force is for an owner who has said to meet the cap on the proofs of donors that the operator does not trust, too.
	Force
	// Sacrifice is for an owner who has said to meet the cap, even with the swarm's last copies.
	Sacrifice
)

// A Reason says why a slice is kept, or on what it may go.
type Reason int

const (
	// KeepUnknown means that the donor cannot tell yet whether a listed model has the slice.
	KeepUnknown Reason = iota
	KeepImported
	KeepForOtherSwarm
	KeepListed
	KeepMirrored
	// KeepRetired means that the slice is not listed, and that nobody needs its room.
	KeepRetired
	// KeepAmongStrangers means that the operator trusts no donor, so an eviction's witnesses may all be the tracker's own.
	KeepAmongStrangers

	// OnAnchor means that one anchor must prove the slice.
	OnAnchor
	// OnQuorum means that wire.Floor donors must prove it, and an anchor too unless one of them is that.
	OnQuorum
	// OnAnyDonor means that an anchor must prove it, or any other donor from a file of its own.
	OnAnyDonor

	// OwnerForced means that the owner has given --delete-last-copies or --delete-replaced. This reason and the later ones need no witness.
	OwnerForced
	// OperatorDiscarded means that the operator has given up the retired versions.
	OperatorDiscarded
)

// A Step is a judgement on one slice.
type Step struct {
	donor   *Donor
	slice   Slice
	purpose Purpose
	reason  Reason
}

// Hash returns the slice that has been judged.
func (s Step) Hash() manifest.Hash { return s.slice.Hash }

// Reason returns why the slice is kept, or on what it may go.
func (s Step) Reason() Reason { return s.reason }

// NeedsProof reports whether the slice may go once witnesses have proved it.
func (s Step) NeedsProof() bool { return s.reason >= OnAnchor && !s.Waived() }

// Waived reports whether the slice may go even if it is the last copy.
func (s Step) Waived() bool { return s.reason >= OwnerForced }

// Judge says whether a slice may be deleted for a purpose. The caller must not change d afterwards.
func (d *Donor) Judge(s Slice, purpose Purpose) Step {
	return Step{donor: d, slice: s, purpose: purpose, reason: d.reason(s, purpose)}
}

func (d *Donor) reason(s Slice, purpose Purpose) Reason {
	// A donor that leaves several swarms has each of them release a shared slice in turn, and deletes it in the last (Step.HandsOn).
	releasesShared := d.Leaving && s.Ours() && purpose != MakeWay && purpose != Evict && purpose != Force
	switch {
	case s.Imported:
		return KeepImported
	case purpose == Sacrifice:
		return OwnerForced
	case s.HandedOn, s.OfOtherSwarm && !releasesShared:
		return KeepForOtherSwarm
	case purpose == Expire:
		return d.expiry(s)
	case purpose == MakeWay:
		return d.makingWay(s)
	case purpose == Shed:
		return d.shedding(s)
	case purpose == Evict:
		return d.eviction(s)
	case purpose == Scrap:
		return d.scrapping(s)
	case purpose == Force:
		return d.forcing(s)
	}
	return KeepUnknown
}

func (d *Donor) forcing(s Slice) Reason {
	if !s.Listed && d.Discards() {
		return OperatorDiscarded
	}
	return OnAnyDonor
}

// scrapping keeps a file that merely cannot be read, unless its room is needed, since its drive may only be resetting.
func (d *Donor) scrapping(s Slice) Reason {
	unwanted := s.ReadsWrong || d.OverLimit || d.Leaving
	if s.Damaged && s.Ours() && unwanted {
		return OnAnchor
	}
	return KeepUnknown
}

func (d *Donor) expiry(s Slice) Reason {
	// A discarded version stays until its room is needed. A file in quarantine is never offered as room, so it cannot wait for that.
	cannotWait := s.Retired() && (d.Leaving || s.Damaged)
	switch {
	case s.Listed:
		return KeepListed
	case !d.Certain():
		return KeepUnknown
	case d.forcesOut(s):
		return OwnerForced
	case cannotWait && d.Discards():
		return OperatorDiscarded
	}
	return KeepRetired
}

// forcesOut reports whether DeleteReplaced covers a slice.
func (d *Donor) forcesOut(s Slice) bool {
	onlyReplaced := s.Retired() && !s.Withdrawn
	return onlyReplaced && d.Leaving && d.DeleteReplaced
}

func (d *Donor) makingWay(s Slice) Reason {
	switch {
	case s.Listed:
		return KeepListed
	case !d.MakesWay() || s.SuccessorUnknown:
		return KeepUnknown
	case d.Discards():
		return OperatorDiscarded
	case s.Orphan() && !d.KnowsOrphans():
		return KeepUnknown
	}
	return OnAnchor
}

func (d *Donor) shedding(s Slice) Reason {
	switch {
	case s.Listed:
		return OnAnchor
	case !d.Leaving:
		return KeepRetired
	case s.Orphan() && !d.KnowsOrphans(), d.forcesOut(s): // The latter expires as soon as the donor is certain.
		return KeepUnknown
	}
	return OnAnchor
}

func (d *Donor) eviction(s Slice) Reason {
	switch {
	case !s.Listed:
		return KeepRetired
	case s.Mirrored:
		return KeepMirrored
	case s.Staged && d.Full: // No copies are promised before a release, so these yield to repair as a retired version's do.
		return OnAnchor
	case !d.Catalog.Evicts():
		return KeepAmongStrangers
	}
	return OnQuorum
}

// Offers reports whether the donor should tell its trackers that a slice's room can be had. If known is false, its earlier offer
// stands. An offer by itself deletes nothing, so a leader that names a wrong catalogue does not hold it up.
func (d *Donor) Offers(s Slice) (offered, known bool) {
	switch {
	case s.Listed, s.OfOtherSwarm, d.Leaving:
		return false, true
	case d.Certain():
		return true, true
	case d.MakesWay() && s.Retired():
		return !s.SuccessorUnknown, true
	}
	return false, false
}
