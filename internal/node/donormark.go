package node

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// The mark in a donor's folder of slices holds the path of that donor's own folder. Another donor is refused only if the
// first is still found there, so a donor that has been moved, restored or given a new key is never shut out.

func donorMarkPath(dir string) string { return filepath.Join(dir, SlicesDir, store.DonorMark) }

// claimSlices marks the slices of the donor in dir as its own. If that fails, the next start tries again.
func claimSlices(dir string) {
	store.MarkDonated(filepath.Join(dir, SlicesDir))
	path, err := filepath.Abs(dir)
	if marked, _ := os.ReadFile(donorMarkPath(dir)); err == nil && string(marked) != path {
		_ = durable.WriteFile(donorMarkPath(dir), []byte(path), 0o600) // That replaces a link, and does not follow it.
	}
}

// CheckOwnSlices returns an error if the donor in dir would use the folder of slices of another donor, which may be stopped.
func CheckOwnSlices(dir string) error {
	marked, _ := os.ReadFile(donorMarkPath(dir)) // Without a mark, nothing is known of another donor.
	other, slices := string(marked), filepath.Join(dir, SlicesDir)
	if !filepath.IsAbs(other) || !sameFolder(filepath.Join(other, SlicesDir), slices) {
		return nil
	}
	// A folder with no key has no donor in it, and one with our key is our own or a copy of it.
	theirs, _ := ReadKey(other)
	ours, _ := ReadKey(dir)
	if theirs == nil || theirs.Equal(ours) {
		return nil
	}
	return fmt.Errorf("%w as %s, and each would delete the other's; have that link or mount lead to a folder of its own, "+
		"or delete %s if the donor in %s is not used any more", store.ErrShared, slices, donorMarkPath(dir), other)
}

func sameFolder(a, b string) bool {
	first, firstErr := os.Stat(a)
	second, secondErr := os.Stat(b)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}
