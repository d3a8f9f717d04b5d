package node

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestADonorSparesAFolderThatIsMountedFromTheSameDisk(t *testing.T) {
	first, second := newDonorDir(t, ""), newDonorDir(t, "")
	claimSlices(first)
	if err := os.WriteFile(donorMarkPath(first), []byte(second), 0o600); err != nil {
		t.Fatal(err)
	}
	mount := filepath.Join(second, SlicesDir)
	if err := syscall.Mount(filepath.Join(first, SlicesDir), mount, "", syscall.MS_BIND, ""); err != nil {
		t.Skip("this test needs root:", err)
	}
	defer syscall.Unmount(mount, syscall.MNT_DETACH)
	if CheckOwnSlices(second) == nil {
		t.Error("the second donor may use the first one's slices")
	}
}

func TestANamedPipeInPlaceOfTheMarkHangsNoDonor(t *testing.T) {
	dir := newDonorDir(t, "")
	if err := syscall.Mkfifo(donorMarkPath(dir), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := CheckOwnSlices(dir); err != nil {
		t.Error(err)
	}
	claimSlices(dir)
}
