package test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// linkedVolunteer returns a new machine whose donor would keep its slices in the folder drive.
func (s *swarm) linkedVolunteer(drive string) *machine {
	m := s.volunteer()
	check(m.t, os.MkdirAll(filepath.Join(m.data, "donor"), 0o700))
	check(m.t, os.Symlink(drive, filepath.Join(m.data, "donor", "slices")))
	return m
}

// stoppedDonorOn returns a machine whose donor has put the whole model in the folder drive, and has been killed.
func (s *swarm) stoppedDonorOn(drive string) *machine {
	m := s.linkedVolunteer(drive)
	donor := m.daemon("donate", "--disk", "1GB")
	s.awaitCopies(1, 1)
	donor.kill()
	return m
}

func TestADonorSparesTheFolderOfAnotherThatIsStopped(t *testing.T) {
	t.Parallel()
	s, drive := newReadySwarm(t), t.TempDir()
	first, second := s.stoppedDonorOn(drive), s.linkedVolunteer(drive)
	second.begin("leave", "--force").fail("a folder of its own")
	second.begin("donate", "--disk", "1GB").fail("a folder of its own")
	second.begin("leave", "--force").fail("a folder of its own")
	if held := first.heldBytes(wire.Donor); held != modelBytes {
		t.Errorf("%d bytes of the first donor's slices are left", held)
	}
	first.run("leave", "--force")
}

func TestADonorKeepsItsLinkedFolderWhenItIsMovedCopiedOrGivenANewKey(t *testing.T) {
	t.Parallel()
	s, drive := newReadySwarm(t), t.TempDir()
	first, moved, copied := s.stoppedDonorOn(drive), s.volunteer(), s.linkedVolunteer(drive)
	key := func(m *machine) string { return filepath.Join(m.data, "donor", node.KeyFile) }
	donate := func(m *machine) {
		donor := m.daemon("donate", "--disk", "1GB")
		eventually(t, "the donor has claimed the folder", func() bool {
			mark, _ := os.ReadFile(filepath.Join(drive, ".donated"))
			return string(mark) == filepath.Join(m.data, "donor")
		})
		donor.kill()
	}
	check(t, os.Rename(filepath.Join(first.data, "donor"), filepath.Join(moved.data, "donor")))
	donate(moved)
	check(t, os.WriteFile(key(copied), readFile(t, key(moved)), 0o600))
	donate(copied)
	check(t, os.Remove(key(copied)))
	copied.run("leave", "--force")
}

func TestADonorSparesTheFolderOfAnotherThatItCannotSee(t *testing.T) {
	t.Parallel()
	s, drive := newReadySwarm(t), t.TempDir()
	first, second := s.stoppedDonorOn(drive), s.linkedVolunteer(drive)
	// The first donor's folder is out of sight, as it is from another container.
	dir, hidden := filepath.Join(first.data, "donor"), filepath.Join(first.data, "hidden")
	check(t, os.Rename(dir, hidden))
	second.begin("leave", "--force").fail("a folder of its own")
	second.begin("donate", "--disk", "1GB").fail("a folder of its own")
	// Containers have their data folders at one path.
	check(t, os.Rename(filepath.Join(second.data, "donor"), dir))
	first.begin("leave", "--force").fail("a folder of its own")
	check(t, os.Rename(dir, filepath.Join(second.data, "donor")))
	check(t, os.Rename(hidden, dir))
	if held := first.heldBytes(wire.Donor); held != modelBytes {
		t.Errorf("%d bytes of the first donor's slices are left", held)
	}

	// The remedy that the error names gives the folder to the second donor.
	check(t, os.Remove(filepath.Join(drive, ".donated")))
	second.run("leave", "--force")
	if left, _ := os.ReadDir(drive); len(left) > 0 {
		t.Errorf("the folder still has %v", left)
	}
}
