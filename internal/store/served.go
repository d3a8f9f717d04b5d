package store

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

const (
	// maxRetiredRecords is how many retired versions a seed remembers the files of.
	maxRetiredRecords = 32
	recordSuffix      = ".json"
)

// Served remembers where the files are of the versions that a seed has served, so that it can go on being a witness for a version
// that is retired. It holds no file open, so an operator who deletes one gets the disk back. It is safe for concurrent use.
type Served struct {
	dir    string
	syncer fileSyncer

	mu sync.Mutex
	// versions lists the listed versions, and then the retired ones, the latest first. It is replaced, and never changed.
	versions []Source
}

// A servedRecord is the file that describes one version. Its time of modification is when the version was last known to be listed.
type servedRecord struct {
	Paths    []string `json:"paths"`
	Manifest []byte   `json:"manifest"`
}

// OpenServed reads the records in dir. It passes over any that is damaged, since donors then only keep that version for longer.
func OpenServed(dir string) *Served {
	s := &Served{dir: dir}
	listedAt := make(map[*manifest.Manifest]time.Time)
	files, _ := os.ReadDir(dir)
	for _, file := range files {
		var hash manifest.Hash
		var record servedRecord
		data, readErr := os.ReadFile(filepath.Join(dir, file.Name()))
		info, statErr := file.Info()
		if errors.Join(readErr, statErr, hash.UnmarshalText([]byte(strings.TrimSuffix(file.Name(), recordSuffix))), json.Unmarshal(data, &record)) != nil {
			continue
		}
		if m, err := manifest.Parse(record.Manifest, hash); err == nil && len(record.Paths) == len(m.FileBytes()) {
			s.versions = append(s.versions, Source{Manifest: m, Paths: record.Paths})
			listedAt[m] = info.ModTime()
		}
	}
	slices.SortFunc(s.versions, func(a, b Source) int { return listedAt[b.Manifest].Compare(listedAt[a.Manifest]) })
	return s
}

// SetListed records the versions that the seed serves now. The others count as retired. One goroutine at a time may call it.
func (s *Served) SetListed(listed []Source) error {
	err := durable.Mkdir(s.dir, 0o700)
	retired := slices.Clone(s.list())
	for _, source := range listed {
		retired = slices.DeleteFunc(retired, func(r Source) bool { return r.Manifest.Hash() == source.Manifest.Hash() })
		err = errors.Join(err, s.save(source))
	}
	kept := min(len(retired), maxRetiredRecords)
	for _, old := range retired[kept:] {
		err = errors.Join(err, os.Remove(s.path(old)))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.versions = slices.Concat(listed, retired[:kept])
	return err
}

func (s *Served) save(source Source) error {
	data, _ := json.Marshal(servedRecord{Paths: source.Paths, Manifest: source.Manifest.Raw()}) // Strings and bytes always marshal.
	if saved, _ := os.ReadFile(s.path(source)); bytes.Equal(saved, data) && os.Chtimes(s.path(source), time.Time{}, time.Now()) == nil {
		return nil
	}
	return durable.WriteFile(s.path(source), data, 0o600)
}

func (s *Served) path(source Source) string {
	return filepath.Join(s.dir, source.Manifest.Hash().String()+recordSuffix)
}

func (s *Served) list() []Source {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.versions
}

// Find returns the slice that has a hash in some version.
func (s *Served) Find(hash manifest.Hash) (manifest.Slice, bool) {
	for _, v := range s.list() {
		for ref := range v.Manifest.Places(hash) {
			return v.Manifest.Slice(int(ref.Index)), true
		}
	}
	return manifest.Slice{}, false
}

// Verify verifies all of a slice in the files that are now at the paths of some version, and syncs those. It returns the slice's chunk hashes.
func (s *Served) Verify(hash manifest.Hash) (hashes manifest.ChunkHashes, err error) {
	err = s.tryEach(hash, func(v Source, index int) (err error) {
		if hashes, err = verifyInFiles(v.Manifest.Slice(index), v.Paths, v.Manifest.Extents(index)); err != nil {
			return err
		}
		return s.syncer.sync(v.Paths) // The sync comes last, because the file may have been written to during the reading.
	})
	return hashes, err
}

// ReadChunk reads and verifies one chunk of the slice whose hashes Verify has returned.
func (s *Served) ReadChunk(hashes manifest.ChunkHashes, chunk int) (data []byte, err error) {
	err = s.tryEach(hashes.Slice().Hash, func(v Source, index int) error {
		return readFromDisk(v.Paths, v.Manifest.Extents(index), func(r io.ReaderAt) (err error) {
			data, err = readChunks(r, hashes.OnOneCore(), chunk, 1, nil)
			return err
		})
	})
	return data, err
}

// tryEach calls do with each version that has a slice, and the slice's index there, until a call succeeds.
func (s *Served) tryEach(hash manifest.Hash, do func(v Source, index int) error) error {
	err := ErrMissing
	for _, v := range s.list() {
		if refs := v.Manifest.Refs(hash); len(refs) > 0 && err != nil {
			err = do(v, int(refs[0].Index))
		}
	}
	return err
}

// Files returns the paths of each version's files.
func (s *Served) Files() map[manifest.Hash][]string {
	files := make(map[manifest.Hash][]string)
	for _, version := range s.list() {
		files[version.Manifest.Hash()] = version.Paths
	}
	return files
}
