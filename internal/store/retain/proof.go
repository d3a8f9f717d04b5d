package retain

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// ProofLife is how long a proof can justify a deletion.
const ProofLife = 30 * time.Second

// A Proof says that a witness has read all of a slice, found it sound, and is keeping it.
type Proof struct {
	Hash manifest.Hash
	// Witness is the peer that has answered, and Invite is the key of the named invite that it presented.
	Witness wire.PeerID
	Invite  catalog.Key
	// FromWeb means that the witness is instead the model's web origin, and has sent the whole slice.
	FromWeb bool
	wire.Custody
	// At is when the witness was asked. An answer may wait in a buffer for any time.
	At time.Time
}

// fresh counts the time in which the process was stopped, and that in which the machine was asleep, which only the wall clock shows.
func (p Proof) fresh(now time.Time) bool {
	return max(now.Sub(p.At), now.Sub(p.At.Round(0))) < ProofLife
}

// Anchored reports whether the operator answers for the witness of any of some proofs. An imported file is a copy, but no
// anchor, since another program may delete it at any time, and asks nobody.
func Anchored(signed catalog.Catalog, proofs ...Proof) bool {
	return slices.ContainsFunc(proofs, func(p Proof) bool {
		keptByTrustedDonor := signed.Trusts(p.Invite) && !p.Imported
		return p.FromWeb || slices.Contains(signed.Seeds, p.Witness) || keptByTrustedDonor
	})
}

// MayAsk reports whether a donor can be one of a quorum, even if its copy is not pinned. It must outrank this donor for the slice, so
// that two donors never each rely on the other's copy. Nobody relies on a donor that enrolment leaves out, so everyone outranks that.
func (s Step) MayAsk(witness wire.PeerID) bool {
	return !s.donor.Catalog.MayWitness(s.donor.Ticket) || wire.Outranks(s.slice.Hash, witness, s.donor.Self)
}

// Adds reports whether a proof brings a quorum one nearer. Where donors are enrolled, each needs an invite of its own.
func (s Step) Adds(quorum []Proof, p Proof) bool {
	signed := &s.donor.Catalog
	repeated := slices.ContainsFunc(quorum, func(q Proof) bool {
		return q.Witness == p.Witness || (signed.Enrols() && q.Invite == p.Invite)
	})
	stays := p.Witness != s.donor.Self && (p.Pinned || s.MayAsk(p.Witness))
	qualifies := !p.FromWeb && stays && signed.MayWitness(p.Invite)
	return qualifies && !repeated
}

// provedBy reports whether this swarm can do without the donor's copy, if some proofs are fresh.
func (s Step) provedBy(proofs []Proof) bool {
	if !s.NeedsProof() {
		return s.Waived()
	}
	proofs = slices.DeleteFunc(slices.Clone(proofs), func(p Proof) bool { return p.Hash != s.slice.Hash })
	if s.reason == OnAnyDonor {
		return slices.ContainsFunc(proofs, func(p Proof) bool { return p.FromWeb || (p.Witness != s.donor.Self && !p.Imported) })
	}
	var quorum []Proof
	for _, p := range proofs {
		if s.Adds(quorum, p) {
			quorum = append(quorum, p)
		}
	}
	enough := s.reason == OnAnchor || len(quorum) >= wire.Floor
	return enough && Anchored(s.donor.Catalog, proofs...)
}

// HandsOn reports whether this swarm can do without a slice that must stay for another.
func (s Step) HandsOn(proofs ...Proof) bool { return s.slice.NeededElsewhere && s.provedBy(proofs) }

// A Moment returns the time, and the catalogue that the donor has then. It must not wait, or use the store.
type Moment func() (time.Time, catalog.Stamp)

// Permit returns a permit that holds if the proofs are those that the step needs, and then only while they are fresh and the catalogue
// stays the same. Under another the slice may be listed again, or this donor may be enrolled, and have been another's witness.
func (s Step) Permit(moment Moment, proofs ...Proof) Permit {
	scope := Copy | DamagedFile
	if s.slice.Damaged { // A sound copy may take the file's place meanwhile.
		scope = DamagedFile
	}
	if s.purpose == Sacrifice && s.Waived() {
		return outright(s.slice.Hash, scope)
	}
	if s.slice.NeededElsewhere || !s.provedBy(proofs) {
		return Permit{}
	}
	proofs = slices.Clone(proofs)
	return Permit{hash: s.slice.Hash, scope: scope, holds: func() bool {
		now, stamp := moment()
		return stamp == s.donor.Catalog.Stamp() && !slices.ContainsFunc(proofs, func(p Proof) bool { return !p.fresh(now) })
	}}
}
