package retain

import (
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Donor is what a donor knows of its swarm and of its owner's wishes.
type Donor struct {
	// Catalog must be read before every other fact. A permit holds only while it is the donor's catalogue, which then shows that
	// all the facts belong together.
	Catalog catalog.Catalog
	Self    wire.PeerID
	// Ticket is the key of the donor's named invite, if it has one.
	Ticket catalog.Key

	// HasManifests means that the donor has the manifest of every listed model.
	HasManifests bool
	// GaveUpOnManifests means that any which it lacks are no longer expected soon. Nobody may have them, if the seed is down.
	GaveUpOnManifests bool
	// Current means that the tracker which the donor follows has the same catalogue, so that no donor has a newer one.
	Current bool
	// WasCertain means that Certain has been true under this catalogue.
	WasCertain bool
	// Corroborated means that some tracker which has caught up has the same catalogue. A false leader cannot deny that.
	Corroborated bool

	// Full means that some released slice, which the donor lacks, would not fit in the room that it offers.
	Full bool

	// OverLimit means that the donor stores more than its owner allows.
	OverLimit bool

	// Leaving means that the owner wants all the disk back.
	Leaving bool
	// DeleteReplaced means that the owner, in leaving, has said to delete even the last copies of replaced versions.
	DeleteReplaced bool
}

// Certain reports whether the donor knows every listed slice. Under an old catalogue, a new model would look withdrawn.
func (d *Donor) Certain() bool { return d.Catalog.Version > 0 && d.HasManifests && d.Current }

// Discards reports whether the operator has given up the versions that are not listed, and the donor knows which those are.
func (d *Donor) Discards() bool { return d.Certain() && d.Catalog.DiscardsRetired() }

// MakesWay reports whether the donor knows enough to give the room of retired versions to other slices. A model may have been
// listed again while it was out of touch, and one whose manifest is on its way may share slices with a retired one.
func (d *Donor) MakesWay() bool { return d.Corroborated && (d.HasManifests || d.GaveUpOnManifests) }

// KnowsOrphans reports whether no listed model that the donor has yet to hear of is likely to have its orphans.
func (d *Donor) KnowsOrphans() bool { return d.WasCertain && d.HasManifests }

// Slice is what a donor knows of one of its slices.
type Slice struct {
	Hash manifest.Hash
	// Listed means that a model in the catalogue has the slice, and Staged that only models which are not released yet do.
	Listed, Staged bool
	// Withdrawn means that a retired version with no successor has the slice, and Replaced that one with a successor does.
	Withdrawn, Replaced bool
	// SuccessorUnknown means that the donor lacks the manifest of such a successor, which may have the slice too.
	SuccessorUnknown bool

	// OfOtherSwarm means that the slice was donated to another swarm, in which no witness can be asked.
	OfOtherSwarm bool
	// NeededElsewhere means that the donor is leaving, and has yet to hand the slice to another swarm.
	NeededElsewhere bool
	// HandedOn means that the donor is leaving, and has already found that this swarm can do without the slice.
	HandedOn bool

	// Imported means that the slice lies in one of the owner's own files.
	Imported bool
	// Mirrored means that the owner has chosen to keep the slice's model whole.
	Mirrored bool
	// Damaged means that the donor has no sound copy, though it may have a file in quarantine.
	Damaged bool
	// ReadsWrong means that the file in quarantine has just been read, and had wrong bytes or too few.
	ReadsWrong bool
}

// Retired reports whether the slice belongs, in this swarm, only to versions that have been replaced or withdrawn.
func (s Slice) Retired() bool { return s.Ours() && !s.Listed }

// Ours reports whether some manifest of this swarm, listed or retired, has the slice.
func (s Slice) Ours() bool { return s.Listed || s.Withdrawn || s.Replaced }

// Orphan reports whether no manifest on the machine has the slice. Nobody serves the manifest of a retired version, so a donor that
// loses it is left with orphans. They are kept and deleted as a retired version's slices are.
func (s Slice) Orphan() bool { return !s.Ours() && !s.OfOtherSwarm }
