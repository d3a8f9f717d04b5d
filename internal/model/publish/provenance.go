package publish

import (
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// provenanceFile, in the history, holds a provenance.
const provenanceFile = "provenance.json"

// A provenance lets a folder notice that it has been restored or copied.
type provenance struct {
	// SavedNs is the time of change that the catalogue's file had when this folder saved it. A copy of
	// the file has another.
	SavedNs int64 `json:"saved_ns"`
	// Born identifies that very file where the drive knows when it was created. A new link to it, or a new owner, leaves that as it is.
	Born fileBirth `json:"born,omitzero"`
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

// A fileBirth is a file's time of creation, its inode, and the hash of what was written to it then.
type fileBirth struct {
	Ns       int64         `json:"ns"`
	Inode    uint64        `json:"inode"`
	Contents manifest.Hash `json:"contents"`
}

// birthOf returns zero if the file's time of creation is not known.
func birthOf(path string) fileBirth {
	contents, err := os.ReadFile(path)
	if born := durable.BirthTime(path); err == nil && born.Unix() > 0 {
		return fileBirth{born.UnixNano(), durable.IDOf(path).Inode, manifest.Sum(contents)}
	}
	return fileBirth{}
}

// isOriginal reports whether the catalogue's file is the one that p was noted for, and not a copy.
func (n provenanceNotes) isOriginal(p provenance) bool {
	return p.SavedNs == changedNs(n.catalogPath) || (p.Born != fileBirth{} && p.Born == birthOf(n.catalogPath))
}

// provenanceNotes keeps a provenance in a file, for the catalogue in another.
type provenanceNotes struct{ path, catalogPath string }

// milestones are versions of the catalogue that the folder remembers. They are as true of a backup as of the folder itself.
type milestones struct {
	// Agreed is the latest version that is known to have been the swarm's newest. The two may have parted at any time since.
	Agreed uint64 `json:"agreed,omitempty"`
	// Discarded is the version in which the operator last ran discard.
	Discarded uint64 `json:"discarded,omitempty"`
}

// milestonesUpTo returns the folder's milestones, given its catalogue. If they are lost, that catalogue stands for both.
func (n provenanceNotes) milestonesUpTo(current catalog.Catalog) milestones {
	p, _ := n.saved()
	return milestones{
		Agreed:    min(cmp.Or(p.Agreed, current.Version), current.Version),
		Discarded: min(cmp.Or(p.Discarded, current.Version), current.Version),
	}
}

func (n provenanceNotes) saved() (p provenance, readable bool) {
	if p, arrived := n.coming(); arrived {
		return p, true
	}
	text, _ := os.ReadFile(n.path)
	err := json.Unmarshal(text, &p)
	return p, err == nil
}

// MayBeOld reports whether the folder has been restored or copied, and has not made a change since with a tracker's word
// that it is current.
func (f *Folder) MayBeOld() bool { return settledProvenance(f).Unconfirmed }

// settledProvenance is own, for a caller that does not hold the folder's lock. A note that is read just as a command saves
// may not match the catalogue, so that answer is asked for again once the command has finished.
func settledProvenance(f *Folder) provenance {
	p := f.notes.own()
	if p.SavedNs == 0 {
		_ = lockedSoon(f, func() error { // The first answer stands in a folder that can only be read.
			p = f.notes.own()
			return nil
		})
	}
	return p
}

// own returns what the folder itself has noted, and not what came with a backup.
func (n provenanceNotes) own() provenance {
	p, readable := n.saved()
	if !readable || !n.isOriginal(p) {
		return provenance{Unconfirmed: true}
	}
	return p
}

// restoredWith returns the catalogue that the folder had when it was last restored, given the one that
// it has now. It returns zero if the folder has never been restored, or that no longer matters.
func (n provenanceNotes) restoredWith(current catalog.Catalog) catalog.Stamp {
	p, readable := n.saved()
	switch {
	case !readable:
		return current.Stamp()
	case n.isOriginal(p):
		return p.Restored
	case p.Restored == catalog.Stamp{}, p.Restored == current.Stamp(), !p.Unconfirmed:
		return current.Stamp()
	}
	return restoredTwice
}

// restoredTwice is the stamp of no catalogue. It means that the folder has signed since an earlier restore, and no tracker has confirmed it. It may have been restored
// again, or only given another owner, so the swarm may or may not have those changes.
var restoredTwice = catalog.Stamp{Digest: 1}

// provenance returns what the folder is to note once the draft has been saved.
func (d *draft) provenance() provenance {
	released := slices.DeleteFunc(slices.Clone(d.released), func(h manifest.Hash) bool { return !d.IsReleased(h.ModelID()) })
	return provenance{Restored: d.restored, Precautions: d.precautions, Unconfirmed: d.unconfirmed, Released: released, milestones: d.milestones}
}

// noteSaved records that the folder itself has just saved its catalogue. Without the record, the folder only looks restored.
func (n provenanceNotes) noteSaved(p provenance) {
	p.SavedNs = changedNs(n.catalogPath)
	p.Born = birthOf(n.catalogPath)
	if writeNote(n.path, p) == nil {
		_ = os.Remove(n.path + comingSuffix)
	}
}

// comingSuffix ends the name of the file that holds a comingProvenance.
const comingSuffix = ".next"

// A comingProvenance is noted before a catalogue is saved, for a command that is killed before noteSaved. The catalogue's file has
// no time of change yet, so that of another file shows whether the folder has been copied.
type comingProvenance struct {
	Provenance provenance    `json:"provenance"`
	Envelope   manifest.Hash `json:"envelope"`
	// Witness is the name of the other file, in the history.
	Witness   string `json:"witness"`
	WitnessNs int64  `json:"witness_ns"`
}

func (n provenanceNotes) noteComing(p provenance, envelope []byte, witnessPath string) {
	_ = writeNote(n.path+comingSuffix, comingProvenance{p, manifest.Sum(envelope), filepath.Base(witnessPath), changedNs(witnessPath)})
}

// coming returns the provenance that noteComing has recorded, and reports whether this very folder has then saved that catalogue.
func (n provenanceNotes) coming() (_ provenance, arrived bool) {
	var note comingProvenance
	text, _ := os.ReadFile(n.path + comingSuffix) // A file that cannot be read is no JSON.
	if json.Unmarshal(text, &note) != nil {
		return provenance{}, false
	}
	envelope, _ := os.ReadFile(n.catalogPath) // One that cannot be read has another hash.
	note.Provenance.SavedNs = changedNs(n.catalogPath)
	isOriginal := note.WitnessNs != 0 && note.WitnessNs == changedNs(filepath.Join(filepath.Dir(n.path), note.Witness))
	return note.Provenance, isOriginal && note.Envelope == manifest.Sum(envelope)
}

// finishSaving makes the note that a killed command has left out. The caller must hold the folder's lock.
func (n provenanceNotes) finishSaving() {
	if p, arrived := n.coming(); arrived {
		n.noteSaved(p)
	}
}

func writeNote(path string, note any) error {
	text, _ := json.Marshal(note) // A note has only texts and numbers.
	return errors.Join(durable.Mkdir(filepath.Dir(path), 0o755), durable.WriteFile(path, text, 0o644))
}

// changedNs returns a file's time of change, or zero if it cannot be opened.
func changedNs(path string) int64 {
	file, err := os.Open(path)
	if err != nil {
		return 0
	}
	defer file.Close()
	return durable.ChangeTimeNs(file)
}
