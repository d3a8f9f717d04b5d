package metadata

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// MarkRemoved records that the user has removed a model's weights, so that InUse leaves it out.
func (l *Store) MarkRemoved(m *manifest.Manifest) error {
	return durable.Touch(filepath.Join(l.folder.dir, removedFile(m.Hash())))
}

// MarkInUse undoes MarkRemoved for every version of a model, since the operator may list any of them again.
func (l *Store) MarkInUse(m *manifest.Manifest) {
	for _, version := range append(l.Versions(m.Name()), m) {
		// The error is ignored. There is usually no such file, and a disk that cannot delete it cannot delete weights either.
		_ = os.Remove(filepath.Join(l.folder.dir, removedFile(version.Hash())))
	}
}

// Removed reports whether the user has removed a model's weights, and has not used it since.
func (l *Store) Removed(m *manifest.Manifest) bool {
	_, err := os.Stat(filepath.Join(l.folder.dir, removedFile(m.Hash())))
	return err == nil
}

// SavedManifest returns the manifest with a given hash from the Store in dir, which another process may be using.
func SavedManifest(dir string, h manifest.Hash) (*manifest.Manifest, error) {
	raw, err := durable.ReadFile(filepath.Join(dir, manifestFile(h)))
	if err != nil {
		return nil, err
	}
	return manifest.Parse(raw, h)
}

// InUse returns the manifests in dir whose weights the user has not removed. It asks for no
// catalogue and no signature, so its result may be used only to decide what not to delete. It
// returns an error if a file may be intact but cannot be read.
func InUse(dir string) (manifests []*manifest.Manifest, _ error) {
	files, err := durable.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	settled := make(map[manifest.Hash]bool)
	for _, file := range files {
		if h, suffix := parseName(file.Name()); suffix == removedSuffix {
			settled[h] = true
		}
	}
	for _, file := range files {
		h, suffix := parseName(file.Name())
		if settled[h] || (suffix != manifestSuffix && suffix != spareSuffix) {
			continue
		}
		raw, err := durable.ReadFile(filepath.Join(dir, file.Name()))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		var spare retirement
		if suffix == spareSuffix && json.Unmarshal(raw, &spare) == nil {
			raw = spare.Raw
		}
		if m, err := manifest.Parse(raw, h); err == nil {
			settled[h] = true
			manifests = append(manifests, m)
		}
	}
	return manifests, nil
}
