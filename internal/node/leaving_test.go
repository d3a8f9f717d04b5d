package node

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAMarkOfLeavingThatStaysIsReported(t *testing.T) {
	dir := t.TempDir()
	MarkLeaving(dir)
	if was, err := CancelLeaving(dir); !was || err != nil || IsLeaving(dir) {
		t.Errorf("that there was a mark is %v, and its removal ended with %v", was, err)
	}
	if err := os.MkdirAll(filepath.Join(dir, leavingFile, "cannot be removed"), 0o700); err != nil {
		t.Fatal(err)
	}
	if _, err := CancelLeaving(dir); err == nil {
		t.Error("the owner is told that the donor stays, although it is still marked as leaving")
	}
}
