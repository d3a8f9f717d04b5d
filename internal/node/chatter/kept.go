package chatter

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
	"github.com/kestrel-commons/kestrel/internal/units"
)

// A version is kept from the moment that the owner asks for all of it, with a pull or a copy, until the owner removes it or moves it
// out. This file records that fact. Package retain draws the consequences. See journal/kept-models.md.
//
// Each kept version of any swarm has two files, named by the hash of its manifest, and either is enough. One lies beside the slices,
// and outlives the data folder. The other lies in the data folder, and is there while the slices' drive is away. Both hold the
// version's proof (see metadata.Proofs), or in format 2 its bare manifest, or on a full disk nothing.

const (
	// keptDir is the folder of those files within the chatter's.
	keptDir = "kept"
	// keptSuffix ends the name of such a file beside the slices. Only a slice has a name with no dot there.
	keptSuffix = ".kept"

	// migratedFile says that the versions which an earlier Kestrel left complete have been recorded. It lies beside the slices, so
	// that a drive which was away at the upgrade is migrated when it is back.
	migratedFile = "kept.recorded"
	// formerMigratedFile said the same in format 2. A build of that format which finds none keeps every complete version, as it must
	// if it is given this drive and a backup of the data folder.
	formerMigratedFile = "kept.migrated"
)

// A KeptRecord is a chatter's data folder, as the record of which versions are kept.
type KeptRecord string

func (r KeptRecord) dir() string { return filepath.Join(string(r), keptDir) }

// paths returns the files of the version whose manifest has the given hash. The one beside the slices comes first.
func (r KeptRecord) paths(slicesDir, hash string) []string {
	return []string{filepath.Join(slicesDir, hash+keptSuffix), filepath.Join(r.dir(), hash)}
}

// Load implements store.Options.LoadKept. It also migrates the folder of an earlier Kestrel.
func (r KeptRecord) Load(slicesDir string, locate store.Locator) retain.Kept {
	models, err := swarmdir.InUse(string(r), "")
	kept, migrated := r.read(slicesDir, models, locate)
	former := filepath.Join(slicesDir, formerMigratedFile)
	if migrated && !exists(former) {
		return kept
	}
	err = errors.Join(err, durable.Mkdir(r.dir(), 0o700))
	for _, m := range kept {
		for _, path := range r.paths(slicesDir, m.Hash().String()) {
			if !exists(path) {
				err = errors.Join(err, writeRecord(path, m.Raw()))
			}
		}
	}
	if err == nil && writeRecord(filepath.Join(slicesDir, migratedFile), nil) == nil { // Otherwise the next start migrates again.
		_ = os.Remove(former)
	}
	return kept
}

// read returns the kept versions, given the models in the chatter's libraries. An earlier Kestrel did not record how a version came, so
// until its folder has been migrated, each one that it may have saved counts.
func (r KeptRecord) read(slicesDir string, models []*manifest.Manifest, locate store.Locator) (kept retain.Kept, migrated bool) {
	recorded := make(map[string]bool)
	files, listErr := durable.ReadDir(r.dir())
	for _, file := range files {
		recorded[file.Name()] = true
	}
	// A folder that cannot be listed has no slices to evict.
	_ = store.VisitNames(slicesDir, func(name string) {
		if hash, isRecord := strings.CutSuffix(name, keptSuffix); isRecord {
			recorded[hash] = true
		}
		migrated = migrated || name == migratedFile || name == formerMigratedFile
	})
	migrated = migrated && listErr == nil
	for _, m := range models {
		isKept := recorded[m.Hash().String()] || (!migrated && looksSaved(m, locate))
		if isKept && !kept.Has(m) {
			kept = append(kept, m)
		}
		delete(recorded, m.Hash().String())
	}
	for hash := range recorded {
		if m, _ := r.contents(slicesDir, hash); m != nil {
			kept = append(kept, m)
		}
	}
	return kept, migrated
}

// contents returns a version's manifest, and the bytes of the first of its files that has it. It returns nil if neither has.
func (r KeptRecord) contents(slicesDir, hash string) (*manifest.Manifest, []byte) {
	for _, path := range r.paths(slicesDir, hash) {
		raw, _ := durable.ReadFile(path) // What cannot be read does not parse.
		m, err := metadata.ManifestIn(raw)
		if err != nil {
			m, err = manifest.Parse(raw, manifest.Sum(raw))
		}
		if err == nil && m.Hash().String() == hash {
			return m, raw
		}
	}
	return nil, nil
}

// looksSaved reports whether a version is complete, unless that is so only because all of it has been imported.
func looksSaved(m *manifest.Manifest, locate store.Locator) bool {
	allCached := true
	allImported := true
	for i := range m.Len() {
		cached, imported := locate(m.Slice(i).Hash)
		if !cached && !imported {
			return false
		}
		allCached = allCached && cached
		allImported = allImported && imported
	}
	return allCached || !allImported
}

// writeRecord makes a file durable. On a full disk it leaves out the contents.
func writeRecord(path string, contents []byte) error {
	err := durable.WriteFile(path, contents, 0o600)
	if err == nil {
		return nil
	}
	durable.CreateEmpty(path)
	if _, statErr := os.Stat(path); statErr != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(path))
}

// write makes both of a version's files durable.
func (r KeptRecord) write(slicesDir string, m *manifest.Manifest, contents []byte) error {
	if err := durable.Mkdir(r.dir(), 0o700); err != nil {
		return err
	}
	for _, path := range r.paths(slicesDir, m.Hash().String()) {
		if err := writeRecord(path, contents); err != nil {
			return err
		}
	}
	return durable.SyncDir(string(r))
}

// erase durably deletes both of a version's files.
func (r KeptRecord) erase(slicesDir string, m *manifest.Manifest) error {
	for _, path := range r.paths(slicesDir, m.Hash().String()) {
		err := os.Remove(path)
		if err == nil {
			err = durable.SyncDir(filepath.Dir(path))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// checkFit returns an error if the kept versions do not fit under a cap, given the files in slicesDir. A slice that is not here yet
// counts too, unless it is imported, since it stays as soon as any chat has fetched it.
func (r KeptRecord) checkFit(slicesDir string, models []*manifest.Manifest, files []store.File, capBytes int64, imported func(manifest.Hash) bool) error {
	cached := make(map[manifest.Hash]bool)
	for _, f := range files {
		cached[f.Slice.Hash] = cached[f.Slice.Hash] || f.Final
	}
	kept, _ := r.read(slicesDir, models, func(h manifest.Hash) (bool, bool) { return cached[h], imported(h) })
	counted := make(map[manifest.Hash]bool)
	var keptBytes int64
	for _, m := range kept {
		for i := range m.Len() {
			hash := m.Slice(i).Hash
			if takesRoom := cached[hash] || !imported(hash); takesRoom && !counted[hash] {
				counted[hash] = true
				keptBytes += int64(m.SliceBytes(i))
			}
		}
	}
	if keptBytes <= capBytes {
		return nil
	}
	return store.BlameKept(fmt.Errorf("a disk cap of %v is too small; raise it, with a unit such as GB", units.Bytes(capBytes)), kept, keptBytes)
}
