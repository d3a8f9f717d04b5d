package metadata

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

const (
	catalogFile = "catalog.json"
	// spareCatalogFile is a second copy of the catalogue, which is read if the first is damaged or lost.
	spareCatalogFile = "catalog.spare"
	manifestSuffix   = ".manifest"
	retiredSuffix    = ".retired"
	// spareSuffix ends the name of a file that has a second copy of a manifest, and a signed catalogue
	// that lists it. Nobody serves a retired manifest, so no single damaged file may lose one.
	spareSuffix = ".spare"
	// removedSuffix ends the name of an empty file, which says that the user has removed a model's weights.
	removedSuffix = ".removed"
)

// maxSpareProofBytes is the longest catalogue that is copied into a listed manifest's spare file. Those copies would otherwise grow with
// the square of the number of models. A longer catalogue has only its own two files, until the manifest is retired.
const maxSpareProofBytes = 64 << 10

// A folder saves a Store's state on disk. It remembers which files it has written, so that it
// writes each only once.
type folder struct {
	dir     string
	version uint64
	// releasedOnly means that catalogues are read as if they had no staged models.
	releasedOnly bool
	// saved holds the names of the files, other than the catalogue, that are known to be on disk.
	saved map[string]bool
	// writeFailed means that a write has failed since KeepSaved last succeeded.
	writeFailed bool
	// closed means that the files may be somebody else's by now.
	closed bool

	// patience is how long one operation on the disk may take, or zero for no limit.
	patience time.Duration
	// lastEnded is closed when the latest such operation has ended.
	lastEnded chan struct{}
}

// CatalogPath returns the file in which the Store in dir saves its catalogue.
func CatalogPath(dir string) string { return filepath.Join(dir, catalogFile) }

func manifestFile(h manifest.Hash) string { return h.String() + manifestSuffix }

func retiredFile(h manifest.Hash) string { return h.String() + retiredSuffix }

func spareFile(h manifest.Hash) string { return h.String() + spareSuffix }

func removedFile(h manifest.Hash) string { return h.String() + removedSuffix }

func (f *folder) load(root catalog.Key) (*state, error) {
	if err := os.MkdirAll(f.dir, 0o755); err != nil {
		return nil, err
	}
	f.saved = make(map[string]bool)
	s := &state{catalog: catalog.Catalog{Charter: catalog.Charter{Root: root}}}
	envelope, firstErr := os.ReadFile(filepath.Join(f.dir, catalogFile))
	spare, spareErr := os.ReadFile(filepath.Join(f.dir, spareCatalogFile))
	// Two files that both cannot be read are probably intact. A node that went on without them would accept an older
	// catalogue, and save that over them.
	unreadable := func(err error) bool { return err != nil && !errors.Is(err, fs.ErrNotExist) }
	if unreadable(firstErr) && unreadable(spareErr) {
		return nil, fmt.Errorf("%w; if that lasts, delete %s and %s, which can be fetched again", firstErr, catalogFile, spareCatalogFile)
	}
	if c, err := f.verify(envelope, root); err == nil {
		s.catalog = c
		s.envelope = envelope
		f.version = c.Version
	} else if c, err := f.verify(spare, root); err == nil {
		s.catalog = c
		s.envelope = spare
	}
	f.saved[spareCatalogFile] = bytes.Equal(spare, s.envelope)
	for _, entry := range s.catalog.All() {
		if m, ok := f.loadManifest(entry.Manifest); ok {
			s.addListed(m)
		} else if m, ok := f.loadSpareManifest(entry.Manifest); ok {
			s.addListed(m)
		}
	}
	f.recover(s)
	f.loadUnreleased(s)
	return s, nil
}

// recover adds to s the manifests in the folder that s lacks, and that the operator can be shown to
// have signed. It runs at each new catalogue too, since a file that could not be read earlier may be
// readable now, and a manifest that a damaged catalogue listed can be placed only by the next one.
func (f *folder) recover(s *state) {
	for _, file := range f.list() { // What cannot be listed now stays in the folder for the next try.
		h, suffix := parseName(file.Name())
		if suffix == "" || s.has(h) || lists(s.catalog, h) {
			continue
		}
		if r, ok := f.loadRetired(h, s); ok {
			s.retired = append(s.retired, r)
		}
	}
	s.sortRetired()
}

// parseName returns the manifest that a file is about, and the file's suffix, which is empty for any other file.
func parseName(name string) (h manifest.Hash, suffix string) {
	suffix = filepath.Ext(name)
	if h.UnmarshalText([]byte(strings.TrimSuffix(name, suffix))) != nil {
		return h, ""
	}
	return h, suffix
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
	data, _ := onDisk(f, func() ([]byte, error) { return os.ReadFile(filepath.Join(f.dir, name)) })
	return data
}

// list returns those of the folder's files that can be listed.
func (f *folder) list() []os.DirEntry {
	files, _ := onDisk(f, func() ([]os.DirEntry, error) { return os.ReadDir(f.dir) })
	return files
}

// markDamaged compares the files that a restart needs to find m with what they should hold. It
// marks any that differ as unsaved, so that the next save writes them again.
func (f *folder) markDamaged(s *state, m *manifest.Manifest) {
	if !bytes.Equal(f.read(catalogFile), s.envelope) {
		f.version = 0
	}
	if !bytes.Equal(f.read(spareCatalogFile), s.envelope) {
		delete(f.saved, spareCatalogFile)
	}
	f.markDamagedManifest(m)
	for _, r := range s.retired {
		if name := retiredFile(r.Hash()); r.Manifest == m && !bytes.Equal(f.read(name), r.record()) {
			delete(f.saved, name)
		}
	}
}

// markDamagedManifest is like markDamaged, for only the two files that hold m itself.
func (f *folder) markDamagedManifest(m *manifest.Manifest) {
	if name := manifestFile(m.Hash()); !bytes.Equal(f.read(name), m.Raw()) {
		delete(f.saved, name)
	}
	delete(f.saved, spareFile(m.Hash())) // The next save verifies it.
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
		f.remove(spareCatalogFile) // An old copy must never stand in for a newer catalogue.
		f.prune(s)
	}
	for _, m := range s.all() {
		if err := f.writeOnce(manifestFile(m.Hash()), m.Raw); err != nil {
			return err
		}
	}
	for _, m := range s.unreleased {
		if err := f.writeOnce(m.Hash().String()+stagedSuffix, func() []byte { return nil }); err != nil {
			return err
		}
	}
	// A restart needs no spare file, so a failure to write one is ignored. The next save tries again.
	for i, r := range s.withProofs() {
		if isListed := i < len(s.models); isListed && len(s.envelope) > maxSpareProofBytes {
			r.envelope = nil
		}
		_ = f.saveSpare(r, s.catalog.Root)
	}
	if s.envelope != nil {
		_ = f.writeOnce(spareCatalogFile, func() []byte { return s.envelope })
	}
	return nil
}

// saveSpare writes a manifest's spare file, unless there is a sound one.
func (f *folder) saveSpare(r Retired, root catalog.Key) error {
	name := spareFile(r.Hash())
	if !f.saved[name] && r.envelope == nil {
		_, f.saved[name] = f.loadSpareManifest(r.Hash())
	} else if !f.saved[name] {
		_, f.saved[name] = f.loadSpare(r.Hash(), root)
	}
	return f.writeOnce(name, r.spare)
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
	if err := f.change(func() error { return durable.WriteFile(filepath.Join(f.dir, name), data, 0o644) }); err != nil {
		f.writeFailed = true
		return fmt.Errorf("%w: %w", ErrNotSaved, err)
	}
	return nil
}

// prune removes the retirement records and staged marks of manifests that are now listed, and any temporary files
// that a crash left behind. It removes no manifest, since one that s lacks may only have been
// unreadable. It ignores errors, because a file that stays only wastes space.
func (f *folder) prune(s *state) {
	for _, file := range f.list() {
		h, suffix := parseName(file.Name())
		listedAgain := (suffix == retiredSuffix || suffix == stagedSuffix) && lists(s.catalog, h)
		if listedAgain || strings.HasSuffix(file.Name(), durable.TempSuffix) {
			f.remove(file.Name())
		}
	}
}

func (f *folder) remove(name string) {
	delete(f.saved, name)
	_ = f.change(func() error { return os.Remove(filepath.Join(f.dir, name)) })
}
