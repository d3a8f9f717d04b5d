package chatter

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAnInterruptedExportLeavesNoMixtureOfVersions(t *testing.T) {
	dir := t.TempDir()
	var files []*os.File
	var paths []string
	for _, name := range []string{"1", "2", "3"} {
		path := filepath.Join(dir, name)
		f, err := os.Create(path + ".new")
		if err == nil {
			err = os.WriteFile(path, []byte("old"), 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		files = append(files, f)
		paths = append(paths, path)
	}
	paths[1] = filepath.Join(dir, "no such folder", "2")
	if commitParts(files, paths) == nil {
		t.Fatal("the second part was renamed")
	}
	if _, err := os.Stat(paths[0]); err == nil {
		t.Error("there is a first part, so the old and the new parts can be opened together")
	}
}
