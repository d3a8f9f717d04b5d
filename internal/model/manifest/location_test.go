package manifest

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestALocationIsReadAndVerified(t *testing.T) {
	want := []byte("ef\x00\x00abc")
	hashes := Cut(want, 3)
	for name, test := range map[string]struct {
		fileName, contents string
		want               error
	}{
		"sound":           {"final", "abcdef", nil},
		"not yet renamed": {"former", "abcdef", nil},
		"rotten":          {"final", "abXdef", ErrMismatch},
		"gone":            {"other", "abcdef", fs.ErrNotExist},
	} {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, test.fileName), []byte(test.contents), 0o600); err != nil {
			t.Fatal(err)
		}
		location := Location{
			Slice: hashes.Slice(), ChunkHashes: hashes.Bytes(), Extents: []Extent{{0, 4, 2}, {Zeros, 0, 2}, {0, 0, 3}},
			Paths: []string{filepath.Join(dir, "final")}, FormerPath: filepath.Join(dir, "former"),
		}
		got := bytes.Repeat([]byte{'?'}, len(want))
		if err := location.Read(got); !errors.Is(err, test.want) || (err == nil && !bytes.Equal(got, want)) {
			t.Errorf("%s: read %q, %v", name, got, err)
		}
	}
}
