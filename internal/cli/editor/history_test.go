package editor

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func isPublic() bool { return false }

func TestASavedMessageIsRecalled(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history")
	for _, message := range []string{"one\nline more", " ", "two"} {
		if _, err := readHistory(path, isPublic).Write(message); err != nil {
			t.Fatal(err)
		}
	}
	h := readHistory(path, isPublic)
	if first, _ := h.GetLine(0); h.Len() != 2 || first != "one\nline more" {
		t.Errorf("the history has %d messages, and the first is %q", h.Len(), first)
	}
}

func TestRootsHistoryFollowsNoLinkOutOfItsFolder(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root refuses such a link")
	}
	path := filepath.Join(t.TempDir(), "history")
	elsewhere := filepath.Join(t.TempDir(), "roots-file")
	if err := os.Symlink(elsewhere, path); err != nil {
		t.Fatal(err)
	}
	_, _ = readHistory(path, isPublic).Write("hi") // Only the file matters.
	if saved, err := os.ReadFile(elsewhere); err == nil {
		t.Errorf("the other file has %q", saved)
	}
}

func TestAMessageIsRecalledAsItWasTypedEvenAfterATornLine(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history")
	if err := os.WriteFile(path, []byte(`{"datetime":"2027-`), 0o600); err != nil {
		t.Fatal(err)
	}
	const message = "    if x:\n        y()"
	if _, err := readHistory(path, isPublic).Write(message); err != nil {
		t.Fatal(err)
	}
	h := readHistory(path, isPublic)
	if first, _ := h.GetLine(0); h.Len() != 1 || first != message {
		t.Errorf("the history has %d messages, and the first is %q", h.Len(), first)
	}
}

func TestRootsHistoryIsNotWrittenThroughAHardLink(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root refuses such a link")
	}
	path := filepath.Join(t.TempDir(), "history")
	elsewhere := filepath.Join(t.TempDir(), "roots-file")
	if err := errors.Join(os.WriteFile(elsewhere, nil, 0o600), os.Link(elsewhere, path), os.Chown(filepath.Dir(path), 1234, 1234)); err != nil {
		t.Fatal(err)
	}
	_, _ = readHistory(path, isPublic).Write("hi") // Only the file matters.
	if saved, _ := os.ReadFile(elsewhere); len(saved) > 0 {
		t.Errorf("the other file has %q", saved)
	}
}
