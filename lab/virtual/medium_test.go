//go:build linux

package virtual

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
)

const testChunkBytes = 64 << 10

// publishOne returns a Medium that knows one slice, whose last chunk is short.
func publishOne(t *testing.T) (*Medium, manifest.Slice, []byte) {
	weights := randomBytes(3*testChunkBytes + 100)
	model := must(os.Create(filepath.Join(t.TempDir(), "model")))
	must(model.WriteAt(weights, 7))
	s := manifest.Cut(weights, testChunkBytes).Slice()
	m := &Medium{
		slices: map[manifest.Hash]origin{s.Hash: {0, []manifest.Extent{{Offset: 7, Length: int64(len(weights))}}}},
		files:  []*os.File{model},
	}
	t.Cleanup(func() { m.Close() })
	return m, s, weights
}

func TestTheMediumHidesNoWrongOrMissingByte(t *testing.T) {
	m, s, weights := publishOne(t)
	file := must(os.Create(filepath.Join(t.TempDir(), "slice")))
	defer file.Close()
	w := m.Writer(s, file)
	chunks := slices.Collect(slices.Chunk(weights, testChunkBytes))
	wrong := slices.Clone(chunks[1])
	wrong[500]++
	must(w.WriteAt([]byte("hashes"), int64(s.Bytes)))
	must(w.WriteAt(slices.Concat(chunks[0], wrong), 0))
	must(w.WriteAt(chunks[3], 3*testChunkBytes))
	if _, err := w.WriteAt(chunks[2][:10], 2*testChunkBytes); err == nil {
		t.Error("a part of a chunk was taken")
	}

	all := make([]byte, s.Bytes+len("hashes"))
	must(m.Reader(s, file).ReadAt(all, 0))
	got := slices.Collect(slices.Chunk(all, testChunkBytes))
	for what, ok := range map[string]bool{
		"a right chunk reads right":       bytes.Equal(got[0], chunks[0]),
		"a wrong chunk reads wrong":       !bytes.Equal(got[1], chunks[1]),
		"a missing chunk reads as zeros":  bytes.Count(got[2], []byte{0}) == testChunkBytes,
		"the hashes follow the weights":   bytes.Equal(got[3], append(chunks[3], "hashes"...)),
		"the file is not taken for whole": !Holds(file.Name(), s),
	} {
		if !ok {
			t.Errorf("it is not so that %s", what)
		}
	}
}

func TestAStoreOnTheMediumFindsRot(t *testing.T) {
	m, s, weights := publishOne(t)
	dir := t.TempDir()
	st := must(store.Open(dir, store.Options{Medium: m}))
	if err := errors.Join(st.Add(s, weights), st.Close()); err != nil {
		t.Fatal(err)
	}
	st = must(store.Open(dir, store.Options{Medium: m}))
	defer st.Close()
	path := store.FileOf(dir, s).Path
	if err := st.VerifyOnDisk(s.Hash); err != nil || !Holds(path, s) || bytes.Contains(must(os.ReadFile(path)), weights[:100]) {
		t.Fatalf("the slice is not there, or its file has its weights: %v", err)
	}

	os.Chmod(path, 0o600)
	file := must(os.OpenFile(path, os.O_WRONLY, 0))
	defer file.Close()
	offset, _ := States(s)
	must(file.WriteAt([]byte{^byte(asPublished)}, offset+2))
	if Holds(path, s) || !errors.Is(st.VerifyOnDisk(s.Hash), store.ErrRotten) {
		t.Error("a flipped byte went unnoticed")
	}
}
