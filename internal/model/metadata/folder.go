package metadata

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

const (
	catalogFile    = "catalog.json"
	manifestSuffix = ".manifest"
	retiredSuffix  = ".retired"
)

// A folder saves a Store's state on disk. It remembers which files it has written, so that it
// writes each only once.
type folder struct {
	dir     string
	version uint64
	// saved holds the names of the files, other than the catalogue, that are known to be on disk.
	saved map[string]bool
}

// CatalogPath returns the file in which the Store in dir saves its catalogue.
func CatalogPath(dir string) string { return filepath.Join(dir, catalogFile) }

func manifestFile(h manifest.Hash) string { return h.String() + manifestSuffix }

func retiredFile(h manifest.Hash) string { return h.String() + retiredSuffix }

func (f *folder) load(root catalog.Key) (*state, error) {
	if err := os.MkdirAll(f.dir, 0o755); err != nil {
		return nil, err
	}
	f.saved = make(map[string]bool)
	s := &state{catalog: catalog.Catalog{Charter: catalog.Charter{Root: root}}}
	envelope := f.read(catalogFile)
	if c, err := catalog.Verify(envelope, root); err == nil {
		s.catalog = c
		s.envelope = envelope
		f.version = c.Version
	}
	for _, entry := range s.catalog.Models {
		if m, ok := f.loadManifest(entry.Manifest); ok {
			s.models = append(s.models, m)
		}
	}

	// A folder that cannot be listed is treated as having no retired manifests.
	files, _ := os.ReadDir(f.dir)
	for _, file := range files {
		if !strings.HasSuffix(file.Name(), retiredSuffix) {
			continue
		}
		if r, ok := f.loadRetired(file.Name(), s); ok {
			s.retired = append(s.retired, r)
			f.saved[file.Name()] = true
		}
	}
	slices.SortFunc(s.retired, func(a, b Retired) int { return cmp.Compare(b.listedIn, a.listedIn) })
	return s, nil
}

func (f *folder) loadManifest(h manifest.Hash) (*manifest.Manifest, bool) {
	m, err := manifest.Parse(f.read(manifestFile(h)), h)
	if err != nil {
		return nil, false
	}
	f.saved[manifestFile(h)] = true
	return m, true
}

// read returns a file's contents. It ignores errors, because the caller verifies the bytes, and
// that fails for a file that could not be read.
func (f *folder) read(name string) []byte {
	data, _ := os.ReadFile(filepath.Join(f.dir, name))
	return data
}

// markDamaged compares the files that a restart needs to find m with what they should hold. It
// marks any that differ as unsaved, so that the next save writes them again.
func (f *folder) markDamaged(s *state, m *manifest.Manifest) {
	if !bytes.Equal(f.read(catalogFile), s.envelope) {
		f.version = 0
	}
	if name := manifestFile(m.Hash()); !bytes.Equal(f.read(name), m.Raw()) {
		delete(f.saved, name)
	}
	for _, r := range s.retired {
		if name := retiredFile(r.Hash()); r.Manifest == m && !bytes.Equal(f.read(name), r.record()) {
			delete(f.saved, name)
		}
	}
}

// save writes the parts of s that are not on disk yet. It saves a manifest's retirement record
// before the catalogue that no longer lists the manifest. So whenever a crash comes, some file on
// disk proves that the operator signed the manifest.
func (f *folder) save(s *state) error {
	for _, r := range s.retired {
		if err := f.writeOnce(retiredFile(r.Hash()), r.record); err != nil {
			return err
		}
	}
	if f.version != s.catalog.Version {
		if err := f.write(catalogFile, s.envelope); err != nil {
			return err
		}
		f.version = s.catalog.Version
		f.prune(s)
	}
	for _, m := range s.all() {
		if err := f.writeOnce(manifestFile(m.Hash()), m.Raw); err != nil {
			return err
		}
	}
	return nil
}

func (f *folder) writeOnce(name string, data func() []byte) error {
	if f.saved[name] {
		return nil
	}
	err := f.write(name, data())
	f.saved[name] = err == nil
	return err
}

func (f *folder) write(name string, data []byte) error {
	if err := durable.WriteFile(filepath.Join(f.dir, name), data, 0o644); err != nil {
		return fmt.Errorf("%w: %w", ErrNotSaved, err)
	}
	return nil
}

// prune removes the files that s no longer needs, and any temporary files that a crash left behind.
// It ignores errors, because a file that stays only wastes space.
func (f *folder) prune(s *state) {
	keep := make(map[string]bool)
	for _, entry := range s.catalog.Models {
		keep[manifestFile(entry.Manifest)] = true
	}
	for _, r := range s.retired {
		keep[manifestFile(r.Hash())] = true
		keep[retiredFile(r.Hash())] = true
	}
	files, _ := os.ReadDir(f.dir)
	for _, file := range files {
		name := file.Name()
		ours := strings.HasSuffix(name, manifestSuffix) || strings.HasSuffix(name, retiredSuffix)
		unneeded := ours && !keep[name]
		if unneeded || strings.HasSuffix(name, durable.TempSuffix) {
			f.remove(name)
		}
	}
}

func (f *folder) remove(name string) {
	delete(f.saved, name)
	_ = os.Remove(filepath.Join(f.dir, name))
}
