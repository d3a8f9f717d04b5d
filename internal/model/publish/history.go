package publish

import (
	"cmp"
	"encoding/json"
	"os"
	"reflect"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// The history lets CatchUp tell which side of a fork has changed what. Errors in writing it are
// ignored, because without it CatchUp only has to ask the operator.
const (
	historyDir     = "history"
	provenanceFile = "provenance.json"
)

// A provenance lets a folder notice that it has been restored or copied.
type provenance struct {
	// SavedNs is the time of change that the catalogue's file had when this folder saved it. A copy of
	// the file has another.
	SavedNs int64 `json:"saved_ns"`
	// Restored is the catalogue with which the folder was last restored, or has since caught up. It is
	// zero once the folder has overruled the swarm by declaring a theft.
	Restored catalog.Stamp `json:"restored,omitzero"`
	// Precautions are those that the operator has taken since, while the folder may have been behind.
	Precautions precautions `json:"precautions,omitzero"`
	// Unconfirmed means that no change since the restore was made with a tracker's word that the folder is current.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
	// Released lists the current versions that this very folder has released, and that so did not come with a backup.
	Released []manifest.Hash `json:"released,omitempty"`
	milestones
}

// milestones are versions of the catalogue that the folder remembers. They are as true of a backup as of the folder itself.
type milestones struct {
	// Agreed is the latest version that is known to have been the swarm's newest. The two may have parted at any time since.
	Agreed uint64 `json:"agreed,omitempty"`
	// Discarded is the version in which the operator last ran discard.
	Discarded uint64 `json:"discarded,omitempty"`
}

// milestonesUpTo returns the folder's milestones, given its catalogue. If they are lost, that catalogue stands for both.
func (f *Folder) milestonesUpTo(current catalog.Catalog) milestones {
	p, _ := f.savedProvenance()
	return milestones{
		Agreed:    min(cmp.Or(p.Agreed, current.Version), current.Version),
		Discarded: min(cmp.Or(p.Discarded, current.Version), current.Version),
	}
}

func (f *Folder) savedProvenance() (p provenance, readable bool) {
	text, _ := os.ReadFile(f.history().file(provenanceFile))
	err := json.Unmarshal(text, &p)
	return p, err == nil
}

// MayBeOld reports whether the folder has been restored or copied, and has not made a change since with a tracker's word
// that it is current.
func (f *Folder) MayBeOld() bool { return f.ownProvenance().Unconfirmed }

// ownProvenance returns what the folder itself has noted, and not what came with a backup.
func (f *Folder) ownProvenance() provenance {
	p, readable := f.savedProvenance()
	if !readable || p.SavedNs != f.catalogChangedNs() {
		return provenance{Unconfirmed: true}
	}
	return p
}

// restoredWith returns the catalogue that the folder had when it was last restored, given the one that
// it has now. It returns zero if the folder has never been restored, or that no longer matters.
func (f *Folder) restoredWith(current catalog.Catalog) catalog.Stamp {
	p, readable := f.savedProvenance()
	switch {
	case !readable:
		return current.Stamp()
	case p.SavedNs == f.catalogChangedNs():
		return p.Restored
	case p.Restored == catalog.Stamp{}, p.Restored == current.Stamp():
		return current.Stamp()
	}
	return restoredTwice
}

// restoredTwice is the stamp of no catalogue. It means that the folder has signed since an earlier restore. It may have been restored
// again, or only given another owner, so the swarm may or may not have those changes.
var restoredTwice = catalog.Stamp{Digest: 1}

// provenance returns what the folder is to note once the draft has been saved.
func (d *draft) provenance() provenance {
	released := slices.DeleteFunc(slices.Clone(d.released), func(h manifest.Hash) bool { return !d.IsReleased(h.ModelID()) })
	return provenance{Restored: d.restored, Precautions: d.precautions, Unconfirmed: d.unconfirmed, Released: released, milestones: d.milestones}
}

// noteSaved records that the folder itself has just saved its catalogue.
func (f *Folder) noteSaved(p provenance) {
	p.SavedNs = f.catalogChangedNs()
	text, _ := json.Marshal(p)
	_ = durable.Mkdir(f.path(historyDir), 0o755)
	_ = os.WriteFile(f.history().file(provenanceFile), text, 0o644)
}

func (f *Folder) catalogChangedNs() int64 {
	file, err := os.Open(f.path(catalogFile))
	if err != nil {
		return 0
	}
	defer file.Close()
	return durable.ChangeTimeNs(file)
}

// keepInHistory has another of the draft's ancestors saved with its parent, since some nodes may have gone on from it.
func (d *draft) keepInHistory(stamp catalog.Stamp, envelope []byte) {
	d.after = append(d.after, func() error {
		d.folder.history().Keep(stamp, envelope, append(d.Lineage(), d.restored))
		return nil
	})
}

// commonAncestor returns the newest catalogue from which both ours and theirs descend, if the folder
// has it. If theirs does not name its ancestors that far back, it is the one with which the folder was
// restored.
func (f *Folder) commonAncestor(ours, theirs catalog.Catalog, restored catalog.Stamp) (catalog.Catalog, bool) {
	base := restored
	for _, stamp := range ours.Lineage() {
		if theirs.DescendsFrom(stamp) {
			base = stamp
		}
	}
	if base == ours.Stamp() {
		return ours, theirs.DescendsFrom(base) || theirs.Follows(ours)
	}
	c, found := f.earlier(ours, base)
	return c, found && (theirs.DescendsFrom(base) || theirs.Follows(c))
}

// earlier returns ours, or a catalogue from the history, by its stamp.
func (f *Folder) earlier(ours catalog.Catalog, stamp catalog.Stamp) (catalog.Catalog, bool) {
	if stamp == ours.Stamp() {
		return ours, true
	}
	return f.history().Find(ours.Root, stamp)
}

// mayHaveHad reports whether ours, or one of its ancestors, may have had a charter. Such a charter brings nothing
// new, whichever ancestors a thief of its signing key claims for it.
func (f *Folder) mayHaveHad(ours catalog.Catalog, charter catalog.Charter) bool {
	return slices.ContainsFunc(ours.Lineage(), func(stamp catalog.Stamp) bool {
		if stamp.Version/catalog.EpochVersions != charter.Epoch {
			return false
		}
		c, found := f.earlier(ours, stamp)
		return !found || reflect.DeepEqual(c.Charter, charter)
	})
}

func (f *Folder) history() History { return HistoryIn(f.dir) }
