package chatter

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAnExportSucceedsOnlyWithItsFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "model.gguf")
	err := os.WriteFile(path, []byte("old"), 0o600)
	record := recordExport(t.TempDir(), []string{path})
	files, createErr := record.create()
	if err := errors.Join(err, createErr, os.Remove(record.temps[0])); err != nil {
		t.Fatal(err)
	}
	if record.commit(files) == nil {
		t.Error("the export succeeded, and left the older file in place")
	}
}
