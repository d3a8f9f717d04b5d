package chatter_test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

func must[T any](v T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
}

// wantExport makes a chatter export a model, and checks that the result equals the published files.
func wantExport(t *testing.T, n *node.Chatter, model string, published ...string) {
	t.Helper()
	dir := t.TempDir()
	exported := must(n.Export(t.Context(), model, filepath.Join(dir, "out.gguf")))(t)
	if left := must(os.ReadDir(dir))(t); len(left) != len(published) {
		t.Fatalf("export left %v, want %d files", left, len(published))
	}
	for i, path := range published {
		if !bytes.Equal(must(os.ReadFile(exported.Paths[i]))(t), must(os.ReadFile(path))(t)) {
			t.Errorf("%s differs from %s", exported.Paths[i], path)
		}
	}
	must(gguf.OpenModel(exported.Paths[0]))(t).Close()
}

// split writes a copy of a model in two files, with a longer header and with its tensors in reverse order.
func split(t *testing.T, path string) (paths []string) {
	t.Helper()
	from := must(gguf.Open(path))(t)
	defer from.Close()
	tensors := slices.Clone(from.Tensors)
	slices.Reverse(tensors)
	prefix := filepath.Join(t.TempDir(), "split")
	for i, half := range [][]gguf.Tensor{tensors[:len(tensors)/2], tensors[len(tensors)/2:]} {
		metadata := append(slices.Clone(from.Metadata),
			gguf.KV{Key: gguf.KeySplitIndex, Value: uint16(i)}, gguf.KV{Key: gguf.KeySplitCount, Value: uint16(2)})
		var part bytes.Buffer
		must(0, gguf.Write(&part, must(gguf.NewHeader(metadata, half))(t), func(tensor gguf.Tensor, w io.Writer) error {
			old, _ := from.Tensor(tensor.Name)
			_, err := io.Copy(w, io.NewSectionReader(from, old.Offset, old.Bytes()))
			return err
		}))(t)
		paths = append(paths, gguf.PartName(prefix, i, 2))
		must(0, os.WriteFile(paths[i], part.Bytes(), 0o600))(t)
	}
	return paths
}

func TestExportWritesEveryPartThroughASmallCache(t *testing.T) {
	t.Parallel()
	parts := split(t, nodetest.New(t).File)
	s := nodetest.Publish(t, parts[0], publish.Options{ChunkBytes: 500})
	wantExport(t, s.StartChatter(node.Config{DiskBytes: s.Model.Bytes() / 8}), s.Model.Name(), parts...)
}

func TestAFailedExportLeavesNoFile(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	n := s.StartChatter(node.Config{})
	must(n.Pull(t.Context(), s.Model.Name(), false))(t)
	n.SetPaused("paused")
	dir := t.TempDir()
	_, err := n.Export(t.Context(), s.Model.Name(), filepath.Join(dir, "out.gguf"))
	if left := must(os.ReadDir(dir))(t); err == nil || len(left) > 0 {
		t.Errorf("got %v, and the files %v", err, left)
	}
}

func TestAnImportedFileIsServedInPlaceAfterARestart(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	for name, path := range map[string]string{"the same file": s.File, "the published header is needed": split(t, s.File)[1]} {
		t.Run(name, func(t *testing.T) {
			cfg := node.Config{DataDir: t.TempDir(), DiskBytes: s.Model.Bytes() / 8}
			n := s.StartChatter(cfg)
			if m := must(n.Import(t.Context(), s.Model.Name(), path))(t); m.LocalSlices != m.Slices {
				t.Fatalf("it has %d of %d slices", m.LocalSlices, m.Slices)
			}
			if used, _ := n.Store().Room.Usage(); used > int64(s.Model.SliceBytes(0)) {
				t.Errorf("it stored %d bytes, which is more than the header", used)
			}
			n.Close()
			cfg.Paused = "offline"
			wantExport(t, s.StartChatter(cfg), s.Model.Name(), s.File)
		})
	}

	must(s.StartChatter(node.Config{}).Import(t.Context(), s.Model.Name(), s.File))(t)
	s.Seed.Close()
	wantExport(t, s.StartChatter(node.Config{}), s.Model.Name(), s.File)
}

func TestWhatChangesInAnImportedFileIsFetchedInstead(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	mine, data := filepath.Join(t.TempDir(), "mine.gguf"), must(os.ReadFile(s.File))(t)
	must(0, os.WriteFile(mine, data, 0o600))(t)
	cfg := node.Config{DataDir: t.TempDir()}
	n := s.StartChatter(cfg)
	must(n.Import(t.Context(), s.Model.Name(), mine))(t)

	data[len(data)/2] ^= 1
	must(0, os.WriteFile(mine, data[:len(data)-5000], 0o600))(t)
	wantExport(t, n, s.Model.Name(), s.File)

	must(n.Remove(t.Context(), s.Model.Name()))(t)
	n.Close()
	if m := must(s.StartChatter(cfg).Show(t.Context(), s.Model.Name()))(t); m.LocalSlices > 0 {
		t.Errorf("%d slices came back after rm", m.LocalSlices)
	}
	must(os.Stat(mine))(t)
}
