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

// newDonorDir returns the folder of a donor whose slices are a link to drive, or an ordinary folder if drive is empty.
func newDonorDir(t *testing.T, drive string) string {
	t.Helper()
	dir := t.TempDir()
	if _, err := Identity(dir); err != nil {
		t.Fatal(err)
	}
	if drive == "" {
		_ = os.Mkdir(filepath.Join(dir, SlicesDir), 0o700) // The test fails without it.
	} else if err := os.Symlink(drive, filepath.Join(dir, SlicesDir)); err != nil {
		t.Skip("this system makes no links:", err)
	}
	return dir
}

func TestWhoMayUseAClaimedFolderOfSlices(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	want := func(allowed bool, dir, who string) {
		t.Helper()
		if err := CheckOwnSlices(dir); (err == nil) != allowed {
			t.Errorf("%s got %v", who, err)
		}
	}
	hide := func(dir string) { check(os.WriteFile(donorMarkPath(dir), []byte(filepath.Join(dir, "unseen")), 0o600)) }

	plain := newDonorDir(t, "")
	linked := newDonorDir(t, filepath.Join(plain, SlicesDir))
	claimSlices(plain)
	hide(plain)
	want(true, plain, "the owner")
	want(false, linked, "a donor with a link to another's folder")
	if copied := newDonorDir(t, ""); slicesAreInside(copied) {
		check(os.CopyFS(filepath.Join(copied, SlicesDir), os.DirFS(filepath.Join(plain, SlicesDir))))
		want(true, copied, "a donor with a copy of the folder")
	}

	check(os.Remove(donorMarkPath(plain)))
	want(true, linked, "a donor whose owner has deleted the mark")
	claimSlices(linked)
	hide(linked)
	want(false, plain, "the donor that had the folder before")
	check(os.Remove(filepath.Join(linked, KeyFile)))
	want(true, linked, "an owner that has lost its key")

	ours, _ := claimsOn(linked)
	removeMarks(linked, ours)
	want(false, linked, "a donor with a link to an earlier version's folder")
	check(os.WriteFile(donorMarkPath(linked), []byte(linked), 0o600))
	want(true, linked, "an owner that has been upgraded")
}
