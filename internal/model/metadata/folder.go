package metadata

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

const (
	catalogFile    = "catalog.json"
	manifestSuffix = ".manifest"
)

// A folder holds a state on disk, and remembers how much of it is there.
type folder struct {
	dir       string
	version   uint64
	manifests map[string]bool // by file name
}

// CatalogPath returns the file in which the library in dir saves its catalogue.
func CatalogPath(dir string) string { return filepath.Join(dir, catalogFile) }

func manifestFile(h manifest.Hash) string { return h.String() + manifestSuffix }

func (f *folder) load(trusted catalog.Key) (*state, error) {
	if err := os.MkdirAll(f.dir, 0o755); err != nil {
		return nil, err
	}
	f.manifests = make(map[string]bool)
	s := &state{catalog: catalog.Catalog{Key: trusted}}
	envelope := f.read(catalogFile)
	if c, err := catalog.Verify(envelope, trusted); err == nil {
		s.catalog, s.envelope, f.version = c, envelope, c.Version
	}
	for _, entry := range s.catalog.Models {
		name := manifestFile(entry.Manifest)
		if m, err := manifest.Parse(f.read(name), entry.Manifest); err == nil {
			s.models, f.manifests[name] = append(s.models, m), true
		}
	}
	return s, nil
}

// read ignores errors: whatever went wrong, the bytes will fail to verify.
func (f *folder) read(name string) []byte {
	data, _ := os.ReadFile(filepath.Join(f.dir, name))
	return data
}

// inspect forgets having saved s's catalogue, or m, if its file says otherwise.
func (f *folder) inspect(s *state, m *manifest.Manifest) {
	if !bytes.Equal(f.read(catalogFile), s.envelope) {
		f.version = 0
	}
	if name := manifestFile(m.Hash()); !bytes.Equal(f.read(name), m.Raw()) {
		delete(f.manifests, name)
	}
}

// save writes whatever of s is not on disk yet.
func (f *folder) save(s *state) error {
	if f.version != s.catalog.Version {
		if err := f.write(catalogFile, s.envelope); err != nil {
			return err
		}
		f.version = s.catalog.Version
		f.prune(s.catalog)
	}
	for _, m := range s.models {
		if name := manifestFile(m.Hash()); !f.manifests[name] {
			if err := f.write(name, m.Raw()); err != nil {
				return err
			}
			f.manifests[name] = true
		}
	}
	return nil
}

func (f *folder) write(name string, data []byte) error {
	if err := durable.WriteFile(filepath.Join(f.dir, name), data, 0o644); err != nil {
		return fmt.Errorf("%w: %w", ErrNotSaved, err)
	}
	return nil
}

// prune removes the manifests that c does not list, and the remains of writes
// that a crash cut short. Failing to costs only space.
func (f *folder) prune(c catalog.Catalog) {
	listed := make(map[string]bool)
	for _, entry := range c.Models {
		listed[manifestFile(entry.Manifest)] = true
	}
	files, _ := os.ReadDir(f.dir)
	for _, file := range files {
		name := file.Name()
		if strings.HasSuffix(name, durable.TempSuffix) || (strings.HasSuffix(name, manifestSuffix) && !listed[name]) {
			delete(f.manifests, name)
			_ = os.Remove(filepath.Join(f.dir, name))
		}
	}
}
