package chatter

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/peer/pager"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/units"
)

// Exported describes the model that Export wrote, and lists its files.
type Exported struct {
	Model inventory.Model `json:"model"`
	Paths []string        `json:"paths"`
}

// Export writes a model's files exactly as they were published, and fetches whatever slices this machine lacks. The
// cache need not have room for the whole model. A model in several parts gets the numbered names that llama.cpp looks
// for. No file gets its final name until all the files are complete.
func (c *Chatter) Export(ctx context.Context, model, path string) (Exported, error) {
	ctx, cancel := c.within(ctx)
	defer cancel()
	c.cfg.Store.Relink()
	m, err := c.resolver.choose(ctx, model)
	if err != nil {
		return Exported{}, err
	}
	paths := partPaths(path, len(m.FileBytes()))
	overImport, err := c.checkDestinations(m, path, paths)
	if err != nil {
		return Exported{}, err
	}
	plan, err := c.planExport(m, path)
	if err != nil {
		return Exported{}, err
	}

	temps, forget := recordExport(c.cfg.DataDir, paths)
	defer forget()
	var files []*os.File
	for _, temp := range temps {
		f, err := os.OpenFile(temp, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return Exported{}, err
		}
		defer durable.Discard(f)
		_ = f.Chmod(0o644) // Some file systems have no permissions, so a failure is ignored.
		files = append(files, f)
	}
	err = c.fetcher.inBatches(ctx, m, allSlices(m), plan.budgetBytes, func(ctx context.Context, batch []int) error {
		if fetched := c.disk.missing(m, batch); !plan.keepFetched {
			defer c.cfg.Store.Evict(m.HashesOf(fetched)...)
		}
		return c.fetcher.exportBatch(ctx, m, batch, files)
	})
	if err != nil {
		return Exported{}, err
	}
	if err := commitParts(files, paths); err != nil {
		return Exported{}, err
	}
	if overImport {
		if _, err := c.Import(ctx, inventory.FullName(m), paths[0]); err != nil {
			return Exported{}, fmt.Errorf("%s has been written over a file that was imported, but could not be imported in its place: %w", paths[0], err)
		}
	}
	return Exported{c.describe(m), paths}, nil
}

// commitParts gives an export's files their final names. No program can open the model without its first part, so an old
// one is removed first and the new one is named last. A kill then never leaves parts of two versions that run together.
func commitParts(files []*os.File, paths []string) error {
	for _, f := range files {
		if err := f.Sync(); err != nil {
			return err
		}
	}
	if len(files) > 1 {
		if err := os.Remove(paths[0]); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := durable.SyncDir(filepath.Dir(paths[0])); err != nil {
			return err
		}
	}
	for i, f := range slices.Backward(files) {
		if err := durable.Commit(f, paths[i]); err != nil {
			return err
		}
	}
	return nil
}

// checkDestinations returns an error if one of an export's names is taken by something that must not be overwritten. It
// also reports whether the model itself has been imported from one of them.
func (c *Chatter) checkDestinations(m *manifest.Manifest, named string, paths []string) (overImport bool, _ error) {
	for _, path := range append([]string{named}, paths...) {
		if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
			return false, fmt.Errorf("%s is not a plain file; give the name of the file to write, such as %s.gguf", path, filepath.Base(m.Name()))
		}
	}
	for _, path := range paths {
		only, imported := c.cfg.Store.ImportedFrom(path)
		if slices.ContainsFunc(only, func(h manifest.Hash) bool { return !m.Contains(h) }) {
			return false, fmt.Errorf("%s has been imported, and has this machine's only copy of another model's or version's weights; "+
				"export to another name, or first remove that model with `kestrel rm`", path)
		}
		overImport = overImport || imported
	}
	return overImport, nil
}

// minExportSlices is how many slices an export fetches at once even if that evicts others, so that a full cache does
// not leave the downlink idle.
const minExportSlices = 8

// exportPlan says how an export uses the cache.
type exportPlan struct {
	// budgetBytes limits the size of the slices that are being fetched at once.
	budgetBytes int64
	// keepFetched means that the cache has room to spare for all that the export fetches. Otherwise each slice is deleted
	// once it has been written, so that it does not evict another model.
	keepFetched bool
}

// planExport returns an error if the model cannot be written at path, so that the user learns that before a long
// download, and before anything has been evicted.
func (c *Chatter) planExport(m *manifest.Manifest, path string) (exportPlan, error) {
	freeBytes, err := store.FreeBytes(filepath.Dir(path))
	if err != nil {
		return exportPlan{}, err
	}
	s := c.cfg.Store
	missing := c.disk.lost(m, allSlices(m))
	needBytes := m.Bytes()
	spareBytes := s.SpareBytes()
	budgetBytes := s.CapacityBytes() / 2 // The other half is left to chats.
	if store.SameDisk(filepath.Dir(path), s.Dir()) {
		// The files take the free space that the cache would use, and must leave the headroom free as it does.
		freeBytes = max(0, freeBytes-s.HeadroomBytes())
		spareBytes = min(spareBytes, freeBytes-needBytes)
		budgetBytes = min(budgetBytes, (freeBytes-needBytes)/2)
		if len(missing) > 0 {
			needBytes += 2 * largestOf(m, missing)
		}
	}
	if freeBytes < needBytes {
		return exportPlan{}, fmt.Errorf("exporting %s takes %s, but the disk that holds %s has room for only %s, beside any --headroom that is kept free there",
			m.Name(), units.Bytes(needBytes), path, units.Bytes(freeBytes))
	}
	if len(missing) == 0 {
		return exportPlan{budgetBytes: math.MaxInt64, keepFetched: true}, nil
	}
	budgetBytes = min(budgetBytes, max(spareBytes, minExportSlices*largestOf(m, missing)))
	return exportPlan{budgetBytes, bytesOf(m, missing) <= spareBytes}, pager.CheckCap(m, s)
}

// exportRecordPrefix begins the name of a file in the chatter's folder that lists a running export's temporary files.
const exportRecordPrefix = "export-"

// recordExport chooses a temporary name for each of an export's files, and records those until forget is called. So if
// the process is killed, the next one can delete the files, which may be as large as the model.
func recordExport(dataDir string, paths []string) (temps []string, forget func()) {
	id := rand.Text()[:10]
	for _, path := range paths {
		if absolute, err := gguf.AbsPath(path); err == nil {
			path = absolute
		}
		temps = append(temps, path+"."+id+durable.TempSuffix)
	}
	record := filepath.Join(dataDir, exportRecordPrefix+id)
	// The error is ignored, because an export must work from a data folder that is full or read-only.
	_ = durable.WriteFile(record, []byte(strings.Join(temps, "\x00")), 0o600)
	return temps, func() { _ = os.Remove(record) }
}

// removeUnfinishedExports deletes the temporary files that killed exports have left. It ignores errors, because a file
// that stays only wastes space.
func removeUnfinishedExports(dataDir string) {
	entries, _ := os.ReadDir(dataDir)
	for _, entry := range entries {
		id, isRecord := strings.CutPrefix(entry.Name(), exportRecordPrefix)
		if !isRecord {
			continue
		}
		record := filepath.Join(dataDir, entry.Name())
		temps, _ := os.ReadFile(record)
		for temp := range strings.SplitSeq(string(temps), "\x00") {
			if strings.HasSuffix(temp, "."+id+durable.TempSuffix) {
				_ = os.Remove(temp)
			}
		}
		_ = os.Remove(record)
	}
}

// partPaths returns the path of each part of a model that is exported to path.
func partPaths(path string, parts int) []string {
	if parts == 1 {
		return []string{path}
	}
	prefix := strings.TrimSuffix(strings.TrimSuffix(path, gguf.PartName("", 0, parts)), ".gguf")
	paths := make([]string, parts)
	for i := range paths {
		paths[i] = gguf.PartName(prefix, i, parts)
	}
	return paths
}

// exportBatch fetches some slices, and writes each to its place in the model's files. If chats have left no room for
// all of them, it takes them one at a time.
func (f *fetcher) exportBatch(ctx context.Context, m *manifest.Manifest, batch []int, files []*os.File) error {
	var together error
	err := f.disk.room.Yield(ctx, func() error {
		together = f.writeSlices(ctx, m, batch, files)
		return nil
	})
	if err != nil || !errors.Is(together, store.ErrFull) {
		return cmp.Or(err, together)
	}
	for _, i := range batch {
		if err := f.disk.room.Yield(ctx, func() error { return f.writeSlices(ctx, m, []int{i}, files) }); err != nil {
			return err
		}
	}
	return nil
}

func (f *fetcher) writeSlices(ctx context.Context, m *manifest.Manifest, batch []int, files []*os.File) (err error) {
	defer f.cfg.Store.Pin(m.HashesOf(batch)...)()
	if err := f.fetchMissing(ctx, m, batch); err != nil {
		return err
	}
	var data []byte
	for _, i := range batch {
		data, err = f.readSlice(ctx, m, i, data)
		if err != nil {
			return err
		}
		rest := data
		for _, e := range m.Extents(i) {
			if _, err := files[e.File].WriteAt(rest[:e.Length], e.Offset); err != nil {
				return err
			}
			rest = rest[e.Length:]
		}
	}
	return nil
}
