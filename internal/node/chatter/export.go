package chatter

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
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
	m, err := c.resolver.choose(ctx, model)
	if err != nil {
		return Exported{}, err
	}
	if err := checkDestination(m, path); err != nil {
		return Exported{}, err
	}

	paths := partPaths(path, len(m.FileBytes()))
	var files []*os.File
	for _, path := range paths {
		f, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*"+durable.TempSuffix)
		if err != nil {
			return Exported{}, err
		}
		defer durable.Discard(f)
		_ = f.Chmod(0o644) // Some file systems have no permissions, so a failure is ignored.
		files = append(files, f)
	}
	err = c.fetcher.inBatches(ctx, m, allSlices(m), func(ctx context.Context, batch []int) error {
		return c.fetcher.exportBatch(ctx, m, batch, files)
	})
	if err != nil {
		return Exported{}, err
	}
	for i, f := range files {
		if err := durable.Commit(f, paths[i]); err != nil {
			return Exported{}, err
		}
	}
	return Exported{c.describe(m), paths}, nil
}

// checkDestination returns an error if the model cannot be written at path, so that the user learns that before a long
// download.
func checkDestination(m *manifest.Manifest, path string) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a plain file; give the name of the file to write, such as %s.gguf", path, filepath.Base(m.Name()))
	}
	free, err := store.FreeBytes(filepath.Dir(path))
	if err == nil && free < m.Bytes() {
		return fmt.Errorf("exporting %s takes %s, but the disk that holds %s has room for only %s", m.Name(), units.Bytes(m.Bytes()), path, units.Bytes(free))
	}
	return err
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

// exportBatch fetches some slices, and writes each to its place in the model's files.
func (f *fetcher) exportBatch(ctx context.Context, m *manifest.Manifest, batch []int, files []*os.File) (err error) {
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
