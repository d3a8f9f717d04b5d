package control

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/node"
)

func TestACopyOfAFolderDoesNotReachTheOriginalsProcess(t *testing.T) {
	_, original := connect(t, nil)
	copied := t.TempDir()
	link := filepath.Join(t.TempDir(), "link")
	if err := errors.Join(os.CopyFS(copied, os.DirFS(original.dataDir)), os.Symlink(original.dataDir, link)); err != nil {
		t.Fatal(err)
	}
	if _, found := FindProcess(t.Context(), copied); found || (endpoint{}).holds(copied) {
		t.Error("the copy reaches the original's process")
	}
	lock, err := node.Lock(copied)
	if err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	if _, found := FindProcess(t.Context(), copied); found {
		t.Error("the copy reaches the original's process while another command holds the copy")
	}
	if _, found := FindProcess(t.Context(), link); !found {
		t.Error("another path to the original does not reach its process")
	}
}
