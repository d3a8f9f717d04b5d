package publish

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

// A History is a folder of earlier catalogues. It shows which side of a fork has changed what.
type History struct{ dir string }

// HistoryIn returns the History in an operator's folder, or in a tracker's.
func HistoryIn(dir string) History { return History{filepath.Join(dir, historyDir)} }

// Keep saves a catalogue, and deletes those that are not to be kept. It ignores errors, since every reader can do without a catalogue.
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
