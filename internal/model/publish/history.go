package publish

import (
	"iter"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

const historyDir = "history"

// A History is a folder of earlier catalogues. It shows which side of a fork has changed what. Errors in writing it are ignored,
// because without it CatchUp only has to ask the operator.
type History struct{ dir string }

// HistoryIn returns the History in an operator's folder, or in a tracker's.
func HistoryIn(dir string) History { return History{filepath.Join(dir, historyDir)} }

// Keep saves a catalogue, and deletes those that are not to be kept.
func (h History) Keep(stamp catalog.Stamp, envelope []byte, keep []catalog.Stamp) {
	h.add(stamp, envelope)
	h.prune(keep)
}

func (h History) add(stamp catalog.Stamp, envelope []byte) {
	_ = durable.Mkdir(h.dir, 0o755)
	_ = durable.WriteFile(h.path(stamp), envelope, 0o644)
}

func (h History) prune(keep []catalog.Stamp) {
	files, _ := os.ReadDir(h.dir)
	for _, file := range files {
		var old catalog.Stamp
		if old.UnmarshalText([]byte(file.Name())) == nil && !slices.Contains(keep, old) {
			_ = os.Remove(h.path(old))
		}
	}
}

// Find returns one of a swarm's catalogues, or zero if that has not been kept.
func (h History) Find(root catalog.Key, stamp catalog.Stamp) (catalog.Catalog, bool) {
	envelope, _ := os.ReadFile(h.path(stamp)) // A file that cannot be read fails its verification.
	c, err := catalog.Verify(envelope, root)
	return c, err == nil
}

const confirmedFile = "confirmed"

// NoteConfirmed records that a tracker has been sure of a version.
func (h History) NoteConfirmed(version uint64) {
	_ = durable.WriteFile(h.file(confirmedFile), strconv.AppendUint(nil, version, 10), 0o644)
}

// Confirmed returns what NoteConfirmed has last recorded, or zero.
func (h History) Confirmed() uint64 {
	text, _ := os.ReadFile(h.file(confirmedFile))
	version, _ := strconv.ParseUint(string(text), 10, 64)
	return version
}

func (h History) path(stamp catalog.Stamp) string { return h.file(stamp.String()) }

func (h History) file(name string) string { return filepath.Join(h.dir, name) }

// keepInHistory has another of the draft's ancestors saved with its parent, since some nodes may have gone on from it.
func (d *draft) keepInHistory(stamp catalog.Stamp, envelope []byte) {
	d.after = append(d.after, func() error {
		d.folder.History.Keep(stamp, envelope, append(d.Lineage(), d.restored))
		return nil
	})
}

// commonAncestor returns the newest catalogue from which both ours and theirs descend, if the folder
// has it. If theirs does not name its ancestors that far back, it is the one with which the folder was
// restored.
func (h History) commonAncestor(ours, theirs catalog.Catalog, restored catalog.Stamp) (catalog.Catalog, bool) {
	base := restored
	for _, stamp := range ours.Lineage() {
		if theirs.DescendsFrom(stamp) {
			base = stamp
		}
	}
	if base == ours.Stamp() {
		return ours, theirs.DescendsFrom(base) || theirs.Follows(ours)
	}
	c, found := h.earlier(ours, base)
	return c, found && (theirs.DescendsFrom(base) || theirs.Follows(c))
}

// earlier returns ours, or a catalogue from the history, by its stamp.
func (h History) earlier(ours catalog.Catalog, stamp catalog.Stamp) (catalog.Catalog, bool) {
	if stamp == ours.Stamp() {
		return ours, true
	}
	return h.Find(ours.Root, stamp)
}

// mayHaveHad reports whether ours, or one of its ancestors, may have had a charter. Such a charter brings nothing
// new, whichever ancestors a thief of its signing key claims for it.
func (h History) mayHaveHad(ours catalog.Catalog, charter catalog.Charter) bool {
	return slices.ContainsFunc(ours.Lineage(), func(stamp catalog.Stamp) bool {
		if stamp.Version/catalog.EpochVersions != charter.Epoch {
			return false
		}
		c, found := h.earlier(ours, stamp)
		return !found || reflect.DeepEqual(c.Charter, charter)
	})
}

// epochs yields c, and then the last of its ancestors in each earlier epoch. A charter changes only with the epoch. A catalogue whose
// file is missing or damaged is zero.
func (h History) epochs(c catalog.Catalog) iter.Seq[catalog.Catalog] {
	return func(yield func(catalog.Catalog) bool) {
		newestFirst := c.Lineage()
		slices.Reverse(newestFirst)
		sameEpoch := func(a, b catalog.Stamp) bool {
			return a.Version/catalog.EpochVersions == b.Version/catalog.EpochVersions
		}
		for _, stamp := range slices.CompactFunc(newestFirst, sameEpoch) {
			if old, _ := h.earlier(c, stamp); !yield(old) {
				return
			}
		}
	}
}
