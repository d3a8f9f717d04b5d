package node

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/units"
)

// Exported says what Export wrote.
type Exported struct {
	Model Model    `json:"model"`
	Paths []string `json:"paths"`
}

// Export writes a model exactly as it was published, fetching whatever this machine lacks. The cache need not
// have room for all of it. A model in several parts gets the numbered names that llama.cpp looks for.
// No file appears under its final name until all are whole.
func (n *Node) Export(ctx context.Context, model, path string) (Exported, error) {
	ctx, cancel := n.within(ctx)
	defer cancel()
	m, err := n.choose(ctx, model)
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
		_ = f.Chmod(0o644) // some file systems have no modes
		files = append(files, f)
	}
	err = n.inBatches(ctx, m, allSlices(m), func(ctx context.Context, batch []int) error {
		return n.exportBatch(ctx, m, batch, files)
	})
	if err != nil {
		return Exported{}, err
	}
	for i, f := range files {
		if err := durable.Commit(f, paths[i]); err != nil {
			return Exported{}, err
		}
	}
	return Exported{n.describe(m), paths}, nil
}

// checkDestination finds before a long download what would otherwise be found after it.
func checkDestination(m *manifest.Manifest, path string) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a plain file; name one, such as %s.gguf", path, filepath.Base(m.Name()))
	}
	free, err := store.FreeBytes(filepath.Dir(path))
	if err == nil && free < m.Bytes() {
		return fmt.Errorf("%s takes %s, but the disk of %s has room for %s", m.Name(), units.Bytes(m.Bytes()), path, units.Bytes(free))
	}
	return err
}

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

func (n *Node) exportBatch(ctx context.Context, m *manifest.Manifest, batch []int, files []*os.File) (err error) {
	defer n.store.Pin(hashesOf(m, batch)...)()
	if err := n.fetchMissing(ctx, m, batch); err != nil {
		return err
	}
	var data []byte
	for _, i := range batch {
		data, err = n.readSlice(ctx, m, i, data)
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
