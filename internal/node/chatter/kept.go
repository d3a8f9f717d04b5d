package chatter

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
	"github.com/kestrel-commons/kestrel/internal/units"
)

// A version is kept from the moment that the owner asks for all of it, with a pull or a copy, until the owner removes it or moves it
// out. This file records that fact. Package retain draws the consequences. See journal/kept-models.md.

// keptDir is the folder, within the chatter's, that has a file for each kept version of any swarm. The file's name is the hash of the
// version's manifest. It holds a copy of that, so that a library which cannot be read leaves no slice unprotected.
const keptDir = "kept"

// migratedFile says that the versions which an earlier Kestrel left complete have their files in keptDir. It lies beside the slices,
// so that a drive which was away at the upgrade is migrated when it is back. Only a slice has a name with no dot there.
const migratedFile = "kept.migrated"

// A KeptRecord is a chatter's data folder, as the record of which versions are kept.
type KeptRecord string

func (r KeptRecord) dir() string { return filepath.Join(string(r), keptDir) }

func (r KeptRecord) path(m *manifest.Manifest) string {
	return filepath.Join(r.dir(), m.Hash().String())
}

// Load implements store.Options.LoadKept. It also migrates the folder of an earlier Kestrel.
func (r KeptRecord) Load(slicesDir string, locate store.Locator) retain.Kept {
	models, err := swarmdir.InUse(string(r), "")
	kept, migrated := r.read(slicesDir, models, locate)
	if migrated {
		return kept
	}
	for _, m := range kept {
		err = errors.Join(err, r.write(m))
	}
	if err == nil && durable.Mkdir(r.dir(), 0o700) == nil { // Otherwise the next start migrates again.
		durable.CreateEmpty(filepath.Join(slicesDir, migratedFile))
	}
	return kept
}

// read returns the kept versions, given the models in the chatter's libraries. An earlier Kestrel did not record how a version came, so
// until its folder has been migrated, each one that it may have saved counts.
func (r KeptRecord) read(slicesDir string, models []*manifest.Manifest, locate store.Locator) (kept retain.Kept, migrated bool) {
	files, listErr := durable.ReadDir(r.dir())
	_, markErr := os.Stat(filepath.Join(slicesDir, migratedFile))
	migrated = listErr == nil && markErr == nil
	recorded := make(map[string]bool)
	for _, file := range files {
		recorded[file.Name()] = true
	}
	for _, m := range models {
		isKept := recorded[m.Hash().String()] || (!migrated && looksSaved(m, locate))
		if isKept && !kept.Has(m) {
			kept = append(kept, m)
		}
		delete(recorded, m.Hash().String())
	}
	for name := range recorded {
		raw, _ := durable.ReadFile(filepath.Join(r.dir(), name)) // What cannot be read does not parse.
		if m, err := manifest.Parse(raw, manifest.Sum(raw)); err == nil && m.Hash().String() == name {
			kept = append(kept, m)
		}
	}
	return kept, migrated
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

// write makes a version's file durable. On a full disk it leaves out the copy of the manifest.
func (r KeptRecord) write(m *manifest.Manifest) error {
	if err := durable.Mkdir(r.dir(), 0o700); err != nil {
		return err
	}
	if err := durable.WriteFile(r.path(m), m.Raw(), 0o600); err != nil {
		durable.CreateEmpty(r.path(m))
		if _, statErr := os.Stat(r.path(m)); statErr != nil {
			return err
		}
	}
	return errors.Join(durable.SyncDir(r.dir()), durable.SyncDir(string(r)))
}

// checkFit returns an error if those of the files in slicesDir that belong to kept versions do not fit under a cap.
func (r KeptRecord) checkFit(slicesDir string, models []*manifest.Manifest, files []store.File, capBytes int64, imported func(manifest.Hash) bool) error {
	sizes := make(map[manifest.Hash]int64)
	for _, f := range files {
		if f.Final {
			sizes[f.Slice.Hash] = int64(f.Slice.Bytes)
		}
	}
	kept, _ := r.read(slicesDir, models, func(h manifest.Hash) (bool, bool) { return sizes[h] > 0, imported(h) })
	var keptBytes int64
	for hash, bytes := range sizes {
		if kept.Covers(hash) {
			keptBytes += bytes
		}
	}
	if keptBytes <= capBytes {
		return nil
	}
	return store.BlameKept(fmt.Errorf("a disk cap of %v is too small; raise it, with a unit such as GB", units.Bytes(capBytes)), kept, keptBytes)
}

// keep makes a version kept. It is called before the first slice is stored, so that no kill leaves saved weights open to eviction.
func (d disk) keep(m *manifest.Manifest) error {
	if err := KeptRecord(d.dir).write(m); err != nil {
		return fmt.Errorf("cannot record that %s is to be kept on this machine: %w", inventory.FullName(m), err)
	}
	d.store.Cache.Keep(m)
	return nil
}

// stopKeeping undoes keep. It is called after the slices have gone, so that a removal which fails leaves them protected.
func (d disk) stopKeeping(m *manifest.Manifest) error {
	if err := os.Remove(KeptRecord(d.dir).path(m)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("cannot record that %s is no longer kept on this machine: %w", inventory.FullName(m), err)
	}
	d.store.Cache.StopKeeping(m)
	return nil
}
