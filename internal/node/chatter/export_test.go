package chatter

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
)

func TestAnInterruptedExportLeavesNoMixtureOfVersionsAndIsFinishedLater(t *testing.T) {
	dataDir := t.TempDir()
	dir := t.TempDir()
	paths := []string{filepath.Join(dir, "1"), filepath.Join(dir, "2"), filepath.Join(dir, "3")}
	record := recordExport(dataDir, paths)
	// A folder under the second part's name stops the renaming half-way.
	err := errors.Join(os.WriteFile(paths[0], []byte("old"), 0o600), os.Mkdir(paths[1], 0o700))
	var files []*os.File
	for _, temp := range record.temps {
		f, createErr := os.Create(temp)
		err = errors.Join(err, createErr, os.WriteFile(temp, []byte("new"), 0o600))
		files = append(files, f)
	}
	if err != nil || record.commit(files) == nil {
		t.Fatalf("the second part was renamed, or the set-up failed: %v", err)
	}
	record.discardUnlessComplete()
	if _, err := os.Stat(paths[0]); err == nil {
		t.Error("there is a first part, so the old and the new parts can be opened together")
	}

	os.Remove(paths[1])
	new(destinations).settleExports(dataDir, slog.New(slog.DiscardHandler))
	for _, path := range paths {
		if data, err := os.ReadFile(path); string(data) != "new" {
			t.Errorf("after the next start %s has %q, with the error %v", path, data, err)
		}
	}
}

func TestAKilledExportIsNotFinishedOverWhatTheUserHasChanged(t *testing.T) {
	for name, change := range map[string]func(r *exportRecord, second string) error{
		"a temporary part is deleted": func(r *exportRecord, _ string) error { return os.Remove(r.temps[1]) },
		"another file has its name":   func(_ *exportRecord, second string) error { return os.WriteFile(second, []byte("the user's"), 0o600) },
	} {
		dataDir := t.TempDir()
		dir := t.TempDir()
		paths := []string{filepath.Join(dir, "1"), filepath.Join(dir, "2")}
		record := recordExport(dataDir, paths)
		var err error
		for i, temp := range record.temps {
			err = errors.Join(err, os.WriteFile(paths[i], []byte("old"), 0o600), os.WriteFile(temp, []byte("newer"), 0o600))
		}
		record.saveStamps()
		if err := errors.Join(err, os.Rename(record.path, record.path+completeSuffix), change(record, paths[1])); err != nil {
			t.Fatal(err)
		}
		new(destinations).settleExports(dataDir, slog.New(slog.DiscardHandler))
		for _, path := range paths {
			if data, err := os.ReadFile(path); err != nil || string(data) == "newer" {
				t.Errorf("when %s, %s has %q (%v)", name, path, data, err)
			}
		}
	}
}
