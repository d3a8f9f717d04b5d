package chatter

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

func TestAReplysOpeningIsSyncedBeforeItIsSent(t *testing.T) {
	dir := t.TempDir()
	// The null device takes every write, and refuses every sync.
	if err := os.Symlink(os.DevNull, filepath.Join(dir, "1")); err != nil {
		t.Fatal(err)
	}
	f := newFingerprints(dir, false, nil)
	f.newTrail("m", "1", []engine.Message{{Role: "user", Content: "Tell me a story."}}).grow("Once")
	if len(f.failed) == 0 {
		t.Error("no sync was tried")
	}
}
