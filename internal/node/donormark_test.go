package node

import (
	"os"
	"path/filepath"
	"testing"
)

func TestADonorsMarkIsNotWrittenThroughALink(t *testing.T) {
	dir := t.TempDir()
	other := filepath.Join(t.TempDir(), "other")
	if err := os.WriteFile(other, []byte("precious"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := os.Mkdir(filepath.Join(dir, SlicesDir), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.Symlink(other, donorMarkPath(dir)); err != nil {
		t.Skip("this system makes no links:", err)
	}
	claimSlices(dir)
	if text, _ := os.ReadFile(other); string(text) != "precious" {
		t.Errorf("the file that the link led to now holds %q", text)
	}
}
