package chatter

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/durable"
)

// unrecorded remembers which versions have given replies whose fingerprints a private machine has not saved. After a
// restart, any conversation that is not recognised may be one of theirs. Each such version has an empty file, which
// tells no more than its weights on the disk do. The user may delete it at any time.
type unrecorded struct {
	dir string
	// earlier lists the versions that had a file when this process started, unless listErr is set.
	earlier []string
	listErr error
	// due has the versions whose files have yet to be written.
	due map[string]bool
}

func newUnrecorded(dir string) *unrecorded {
	u := &unrecorded{dir: dir, due: make(map[string]bool)}
	entries, err := os.ReadDir(dir)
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
	if u.listErr == nil && !slices.Contains(u.earlier, version) {
		return false
	}
	_, err := os.Stat(filepath.Join(u.dir, version))
	return !errors.Is(err, fs.ErrNotExist)
}

// save writes the files that are due.
func (u *unrecorded) save() error {
	for version := range u.due {
		path := filepath.Join(u.dir, version)
		if _, err := os.Stat(path); err != nil {
			if err := os.MkdirAll(u.dir, 0o700); err != nil {
				return err
			}
			if err := errors.Join(durable.WriteFile(path, nil, 0o600), durable.SyncDir(filepath.Dir(u.dir))); err != nil {
				return err
			}
		}
		delete(u.due, version)
	}
	return nil
}
