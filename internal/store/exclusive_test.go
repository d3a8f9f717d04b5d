//go:build unix

package store_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/store"
)

func TestTwoStoresNeverShareAFolder(t *testing.T) {
	t.Parallel()
	drive := t.TempDir()
	link := filepath.Join(t.TempDir(), "slices")
	if err := os.Symlink(drive, link); err != nil {
		t.Fatal(err)
	}
	wantRefusal := func(when string, opts store.Options) {
		t.Helper()
		second, err := store.Open(link, opts)
		if err == nil {
			second.Close()
		}
		if err == nil || !strings.Contains(err.Error(), "a folder of its own") {
			t.Errorf("%s, opening it gave %v", when, err)
		}
	}
	first, err := store.Open(drive, store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	wantRefusal("while another store has the folder open", store.Options{})
	first.Close()
	wantRefusal("while it is the stopped sibling's folder", store.Options{SiblingDir: drive})

	second, err := store.Open(link, store.Options{SiblingDir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	second.Close()
}

// A chatter that was let in would fill the folder, and then be refused its own slices.
func TestACacheIsRefusedADonorsFolderEvenIfThatIsEmpty(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	store.MarkDonated(dir)
	cache, err := store.Open(dir, store.Options{Evict: true})
	if err == nil {
		cache.Close()
	}
	if err == nil || !strings.Contains(err.Error(), store.DonorMark) {
		t.Errorf("opening it gave %v", err)
	}
}
