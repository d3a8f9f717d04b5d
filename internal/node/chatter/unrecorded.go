package chatter

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-commons/kestrel/internal/durable"
)

// unrecorded remembers which versions have given replies whose fingerprints a private machine has not saved. After a
// restart, any conversation that is not recognised may be one of theirs. Each such version has an empty file, which
// tells no more than its weights on the disk do. The user may delete it at any time.
//
// A version that may have answered during a gap in the record has such a file too, which says when that doubt ends.
type unrecorded struct {
	dir string
	// earlier lists the versions that had a file when this process started, unless listErr is set.
	earlier []string
	listErr error
	// due has the versions whose files have yet to be written.
	due map[string]bool
	// unsaved lists the versions for which doubtUntil could write no file.
	unsaved []string
	// known lists the versions that the folder had, or listed, when its doubt about absentVersions began. A file beside dir has them.
	known []string
}

const knownSuffix = "-known"

func newUnrecorded(dir string) *unrecorded {
	u := &unrecorded{dir: dir, due: make(map[string]bool)}
	known, _ := durable.ReadFile(dir + knownSuffix) // Without it, more is doubted.
	u.known = strings.Fields(string(known))
	entries, err := durable.ReadDir(dir)
	if !errors.Is(err, fs.ErrNotExist) {
		u.listErr = err
	}
	for _, entry := range entries {
		u.earlier = append(u.earlier, entry.Name())
	}
	return u
}

// forgotten reports whether a version may have given replies that this process knows nothing of.
func (u *unrecorded) forgotten(version string) bool {
	if slices.Contains(u.unsaved, version) {
		return true
	}
	if u.listErr == nil && !slices.Contains(u.earlier, version) {
		return false
	}
	text, err := durable.ReadFile(filepath.Join(u.dir, version))
	if end, parseErr := time.Parse(time.RFC3339, string(text)); parseErr == nil {
		return time.Now().Before(end)
	}
	return !errors.Is(err, fs.ErrNotExist)
}

// doubtUntil makes a version count as forgotten until a given time. It must be called before any chat.
func (u *unrecorded) doubtUntil(version string, end time.Time) {
	u.earlier = append(u.earlier, version)
	if u.write(version, end.Format(time.RFC3339)) != nil {
		u.unsaved = append(u.unsaved, version)
	}
}

// write gives a version's file a text, unless the file is empty, and so stands for a doubt that has no end.
func (u *unrecorded) write(version, text string) error {
	path := filepath.Join(u.dir, version)
	if info, err := os.Stat(path); err == nil && info.Size() == 0 {
		return nil
	}
	if err := os.MkdirAll(u.dir, 0o700); err != nil {
		return err
	}
	return errors.Join(durable.WriteFile(path, []byte(text), 0o600), durable.SyncDir(filepath.Dir(u.dir)))
}

// save writes the files that are due.
func (u *unrecorded) save() error {
	for version := range u.due {
		if err := u.write(version, ""); err != nil {
			return err
		}
		delete(u.due, version)
	}
	return nil
}

// doubtAbsent is doubtUntil for absentVersions. A gap that is found during an earlier one's doubt leaves the known versions as they were.
func (u *unrecorded) doubtAbsent(known []string, end time.Time) {
	if !u.forgotten(absentVersions) {
		u.known = known
		_ = durable.WriteFile(u.dir+knownSuffix, []byte(strings.Join(known, "\n")), 0o600) // Without it, more is doubted.
	}
	u.doubtUntil(absentVersions, end)
}
