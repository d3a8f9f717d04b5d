package retain

import (
	"cmp"
	"encoding/binary"
	"math"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// One order decides what a donor deletes first, whatever the purpose (journal/order-of-deletion.md). It rests on others' word, and
// permits nothing.

// Sources is what a donor has been told of a slice's other copies.
type Sources struct {
	// Doubled means that the donor has verified the slice in an imported file too, and would go on serving it from there.
	Doubled bool
	// Anchored means that an anchor is known to have the slice, or that it is to go only once one has proved it.
	Anchored bool
	// Probable means that an anchor has just proved other slices of its version, and refused none.
	Probable bool
	// Donors lists the other donors that are said to keep it.
	Donors []wire.PeerID
	// Reported means that a donor which enrolment leaves out is said to keep it.
	Reported bool
	// Silent means that a donor has said that it keeps the slice, but did not answer when it was last asked.
	Silent bool
	// Undecided lists the donors that have it, but may be about to delete it too.
	Undecided []wire.PeerID
	// Presumed means that it should have a source of which nothing is known, such as a web server that has not answered.
	Presumed bool
}

// A risk says what may come of deleting a slice, from the least to the worst.
type risk int8

const (
	losesNoCopy risk = iota
	// losesDiscarded means that the operator has given the slice up.
	losesDiscarded
	keepsASource
	// restsOnQuorum means that wire.Floor donors of higher rank say that they have it. All of those copies may be imported files.
	restsOnQuorum
	restsOnSample
	restsOnDonor
	restsOnReport
	restsOnSilent
	restsOnUndecided
	restsOnPresumption
	losesLastCopy
)

// A worth says how much a slice is wanted here, from the least to the most.
type worth int8

const (
	damagedFile worth = iota
	unlisted
	staged
	released
	mirrored
)

// A Place is a slice's position in the order of deletion. It is small, since a donor may have one for each of its slices.
type Place struct {
	risk  risk
	worth worth
	// donors counts the other donors that have the slice, and higher those of them that outrank this one.
	donors, higher int16
	// higherUndecided counts the undecided donors that outrank this one.
	higherUndecided int16
	// rank is the start of this donor's rank for the slice.
	rank uint64
}

// Place returns a slice's position in the order of deletion.
func (d *Donor) Place(s Slice, sources Sources) Place {
	rank := wire.Rank(s.Hash, d.Self)
	p := Place{worth: worthOf(s), donors: saturated(len(sources.Donors)), rank: binary.BigEndian.Uint64(rank[:])}
	p.higher = d.outrankedBy(s.Hash, sources.Donors)
	p.higherUndecided = d.outrankedBy(s.Hash, sources.Undecided)
	switch {
	case s.OfOtherSwarm: // This swarm's copies are of no use to that one.
		p.risk = restsOnPresumption
	case sources.Doubled:
		p.risk = losesNoCopy
	case s.Retired() && !s.SuccessorUnknown && d.Catalog.DiscardsRetired():
		p.risk = losesDiscarded
	case sources.Anchored:
		p.risk = keepsASource
	case p.higher >= wire.Floor:
		p.risk = restsOnQuorum
	case sources.Probable:
		p.risk = restsOnSample
	case p.donors > 0:
		p.risk = restsOnDonor
	case sources.Reported:
		p.risk = restsOnReport
	case sources.Silent:
		p.risk = restsOnSilent
	case len(sources.Undecided) > 0:
		p.risk = restsOnUndecided
	case sources.Presumed:
		p.risk = restsOnPresumption
	default:
		p.risk = losesLastCopy
	}
	return p
}

// outrankedBy counts those of some donors that outrank this one for a slice.
func (d *Donor) outrankedBy(hash manifest.Hash, donors []wire.PeerID) int16 {
	n := 0
	for _, id := range donors {
		if wire.Outranks(hash, id, d.Self) {
			n++
		}
	}
	return saturated(n)
}

func saturated(n int) int16 { return int16(min(n, math.MaxInt16)) }

func worthOf(s Slice) worth {
	switch {
	case s.Damaged:
		return damagedFile
	case s.Mirrored:
		return mirrored
	case s.OfOtherSwarm:
		return released
	case !s.Listed:
		return unlisted
	case s.Staged:
		return staged
	}
	return released
}

// Compare returns a negative number if p's slice is to go before q's. Among slices that would keep wire.Floor copies, those go first
// for which this donor ranks lowest. So donors that shrink at one moment take different slices, without a word between them.
func (p Place) Compare(q Place) int {
	return cmp.Or(p.compareRoughly(q), int(q.higher-p.higher), int(q.donors-p.donors), cmp.Compare(p.rank, q.rank))
}

// compareRoughly ignores copies beyond wire.Floor, of which a tracker names only a sample.
func (p Place) compareRoughly(q Place) int {
	return int(cmp.Or(int16(p.risk-q.risk), int16(p.worth-q.worth),
		min(q.donors, wire.Floor)-min(p.donors, wire.Floor), q.higherUndecided-p.higherUndecided, min(q.higher, wire.Floor)-min(p.higher, wire.Floor)))
}

// ScarcerThan reports whether a slice has lost copies that matter, since it had an earlier place.
func (p Place) ScarcerThan(earlier Place) bool { return p.compareRoughly(earlier) > 0 }

// Safe reports whether the slice is discarded, or keeps a source even if other donors delete what they can at the same moment.
func (p Place) Safe() bool { return p.risk <= keepsASource }

// LosesNothing reports whether the slice is discarded, or would still be served from an imported file.
func (p Place) LosesNothing() bool { return p.risk <= losesDiscarded }

// spare reports whether the slice is safe, or somebody is said to keep it.
func (p Place) spare() bool { return p.risk <= restsOnReport }

// Outranked reports whether a donor of higher rank has the slice.
func (p Place) Outranked() bool { return p.higher > 0 }
