//go:build unix

package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestLeaveHandsOverInTheSwarmThatWasDonatedTo(t *testing.T) {
	t.Parallel()
	first := newReadySwarm(t).trustEveryone()
	second := newSwarmOf(t, generate(t, 2))
	leaver := first.donor(1.1)
	first.awaitCopies(1, 1)
	first.seed.kill()
	leaver.kill()
	m := second.join(leaver.on)

	m.begin("leave", "--patience", "3s").fail("no other copy", "--force")
	if held := m.heldBytes(wire.Donor); held != modelBytes {
		t.Fatalf("it kept %d bytes of the first swarm's only copy", held)
	}
	first.donor(1.1)
	m.run("leave")
	first.volunteer().beginChat().wantReply(first.want)
}

func TestLeaveKeepsWhatItCannotReadAndWhatIsNotItsOwn(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t).trustEveryone()
	leaver := s.donor(1.1)
	s.awaitCopies(1, 1)
	s.seed.kill()
	leaver.kill()
	m := leaver.on

	// A link to itself cannot be read even by root.
	path := m.slices(wire.Donor)[0].Path
	aside := filepath.Join(filepath.Dir(path), "aside")
	check(t, os.Rename(path, aside))
	check(t, os.Symlink(filepath.Base(path), path))
	heir := s.donor(1.1)
	m.begin("leave", "--patience", "3s").fail("could not be read", "--force")

	check(t, os.Remove(path))
	check(t, os.Link(aside, path))
	m.run("leave")
	if held := heir.on.heldBytes(wire.Donor); held != modelBytes {
		t.Errorf("%d of %d bytes were handed on", held, modelBytes)
	}
	_, err := os.Stat(aside)
	check(t, err)
}

func TestAForcedLeaveDeletesOnlyTheDonorsOwnFiles(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	m := s.donor(1.1).on
	s.awaitCopies(1, 1)
	dir := filepath.Join(m.data, "donor")
	newer := filepath.Join(dir, "format-99")
	others := []string{filepath.Join(dir, "notes.txt"), filepath.Join(dir, "slices", "wedding.jpg")}
	for _, path := range append(others, newer) {
		check(t, os.WriteFile(path, nil, 0o600))
	}
	m.begin("leave", "--force").fail("a newer kestrel")

	check(t, os.Remove(newer))
	m.run("leave", "--force")
	for _, path := range others {
		check(t, os.Remove(path))
	}
	check(t, os.Remove(filepath.Join(dir, "slices")))
	check(t, os.Remove(dir))
}

func TestAForcedLeaveSparesAFolderThatAnotherDonorUses(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	first := s.donor(1.1).on
	s.awaitCopies(1, 1)
	second := s.volunteer()
	check(t, os.MkdirAll(filepath.Join(second.data, "donor"), 0o700))
	check(t, os.Symlink(filepath.Join(first.data, "donor", "slices"), filepath.Join(second.data, "donor", "slices")))
	second.begin("leave", "--force").fail("a folder of its own")
	second.begin("donate", "--disk", "1GB").fail("a folder of its own")
	if len(first.slices(wire.Donor)) == 0 {
		t.Error("the first donor's slices are gone")
	}
}

func TestAChatterSparesTheFolderOfADonorThatIsStopped(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	donor := s.donor(1.1)
	s.awaitCopies(1, 1)
	donor.kill()
	before := len(donor.on.slices(wire.Donor))
	other := s.volunteer()
	check(t, os.MkdirAll(filepath.Join(other.data, "chatter"), 0o700))
	check(t, os.RemoveAll(filepath.Join(other.data, "chatter", "slices")))
	check(t, os.Symlink(filepath.Join(donor.on.data, "donor", "slices"), filepath.Join(other.data, "chatter", "slices")))
	other.begin("rm", model).fail("a folder of its own")
	other.begin("config", "cache", share(0.5)).wait()
	if left := len(donor.on.slices(wire.Donor)); left != before {
		t.Errorf("%d of the donor's %d slices are left", left, before)
	}
}

func TestALeaveThatRefusesLeavesAPausedDonorRunning(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	m := s.donor(1.1).on
	s.awaitCopies(1, 1)
	m.run("pause")
	m.begin("leave").fail("paused", "--force")
	if m.config().Command != "donate" {
		t.Error("the donor has been stopped")
	}
}

func TestLeaveKeepsTheLastCopiesOfAWithdrawnModel(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t).trustEveryone()
	first, last := s.donor(1.1).on, s.donor(1.1).on
	s.awaitCopies(2, 2)
	s.deleteFile()
	s.operator.run("withdraw", model)
	s.awaitCatalog()
	first.run("leave")

	leave := last.begin("leave", "--patience", "5s")
	leave.fail("no other copy", "--force")
	wantWords(t, leave.stderr.String(), "has withdrawn")
	if held := last.heldBytes(wire.Donor); held != modelBytes {
		t.Errorf("it kept %d bytes of the only copy", held)
	}
}

func TestLeaveKeepsTheLastCopiesOfAReplacedVersion(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t).trustEveryone()
	first, last := s.donor(1.1), s.donor(1.1)
	s.awaitCopies(2, 2)
	last.on.run("config", "no-idle-fetch", "true") // It takes nothing of the new version, which would need the old one's room.
	first.kill()
	s.deleteFile()
	s.operator.run("publish", generate(t, 2), "--name", model)
	s.awaitCatalog()
	first.on.run("leave")

	leave := last.on.begin("leave", "--patience", "5s")
	leave.fail("no other copy", "--force")
	wantWords(t, leave.stderr.String(), "has replaced", "--delete-replaced")
	if held := last.on.heldBytes(wire.Donor); held < modelBytes {
		t.Errorf("it kept %d bytes of the only copy", held)
	}
}

// A theft puts every version in doubt that is not listed, including the operator's own.
func TestLeaveKeepsTheLastCopiesOfAWithdrawnModelAfterATheft(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	m := s.donor(1.1).on
	s.awaitCopies(1, 1)
	s.deleteFile()
	s.operator.run("withdraw", model)
	s.operator.run("rotate-key", "--stolen")
	s.awaitCatalog()
	m.begin("leave", "--patience", "5s").fail("no other copy", "--force")
	if held := m.heldBytes(wire.Donor); held != modelBytes {
		t.Errorf("it kept %d bytes of the only copy", held)
	}
}

func TestLeaveSaysThatItDeletesAReplacedVersion(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	d := s.donor(1.1)
	s.awaitCopies(1, 1)
	d.kill()
	s.operator.run("publish", generate(t, 2), "--name", model)
	s.awaitCatalog()
	leave := d.on.begin("leave", "--delete-replaced")
	leave.succeed()
	wantWords(t, leave.stderr.String(), "withdrawn or replaced")
}

func TestLeaveThatDeletesReplacedVersionsSparesOtherLastCopies(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	m := s.donor(1.1).on
	s.awaitCopies(1, 1)
	s.deleteFile()
	s.operator.run("withdraw", model)
	s.awaitCatalog()
	m.begin("leave", "--delete-replaced", "--patience", "5s").fail("no other copy", "--force")
	s.operator.run("publish", generate(t, 2), "--name", model) // That is no successor of the withdrawn model.
	s.awaitCatalog()
	m.begin("leave", "--delete-replaced", "--patience", "5s").fail("no other copy", "--force")
	if held := m.heldBytes(wire.Donor); held != modelBytes {
		t.Errorf("it kept %d bytes of a withdrawn model's only copy", held)
	}
}

// A tracker that has just been restarted names the seed as a witness, but has nothing copied yet.
func TestLeaveDeletesNothingBeforeATrackerHasHadItCopied(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	leaver := s.donor(1.1)
	s.awaitCopies(1, 1)
	leaver.kill()
	s.tracker.kill()
	s.startTracker()
	leaver.on.begin("leave", "--patience", "8s").fail("no tracker is ready", "--force")
	if held := leaver.on.heldBytes(wire.Donor); held != modelBytes {
		t.Errorf("it kept %d bytes of the only donated copy", held)
	}
}

func TestLeaveHandsASliceOnInEverySwarmThatListsIt(t *testing.T) {
	t.Parallel()
	first := newReadySwarm(t).trustEveryone()
	second := newSwarmOf(t, first.file, "--new-swarm")
	leaver := first.donor(1.1)
	first.awaitCopies(1, 1)
	first.seed.kill()
	leaver.kill()
	m := second.join(leaver.on)
	m.donate(1.1)
	second.await("the donor has reported", func(status wire.Status) bool { return status.Followers == 1 })

	m.begin("leave", "--patience", "3s").fail("no other copy", "--force")
	if held := m.heldBytes(wire.Donor); held != modelBytes {
		t.Fatalf("it kept %d bytes of the first swarm's only copy", held)
	}
	first.donor(1.1)
	m.run("leave")
	first.volunteer().beginChat().wantReply(first.want)
}

func TestASliceThatAMovedDonorFetchesAgainIsStillTheEarlierSwarms(t *testing.T) {
	t.Parallel()
	first := newReadySwarm(t)
	second := newSwarmOf(t, first.file, "--new-swarm")
	d := first.donor(1.1)
	first.awaitCopies(1, 1)
	d.kill()
	m := second.join(d.on)

	// A link to itself cannot be read even by root.
	path := m.slices(wire.Donor)[0].Path
	check(t, os.Remove(path))
	check(t, os.Symlink(filepath.Base(path), path))
	d = m.donate(1.1)
	second.awaitCopies(1, 1)
	// If the slice counted as the second swarm's, the donor could meet this cap by deleting it.
	m.begin("config", "disk", fmt.Sprint(modelBytes-1)).fail("another swarm", "kestrel leave")
	d.kill()
	d = m.daemon("donate", "--disk", fmt.Sprint(modelBytes-1))
	eventually(t, "it has deleted all that it may", func() bool { return strings.Contains(d.stderr.String(), "keeps the slices that are left") })
	if held := m.heldBytes(wire.Donor); held != modelBytes {
		t.Errorf("it kept %d of the %d bytes of the first swarm's only donated copy", held, modelBytes)
	}
}

func TestLeaveRefusesWhileTheDriveWithTheSlicesIsAbsent(t *testing.T) {
	t.Parallel()
	drive, err := os.MkdirTemp("/dev/shm", "slices")
	if err != nil {
		t.Skip("there is no second file system:", err)
	}
	t.Cleanup(func() { os.RemoveAll(drive) })
	s := newReadySwarm(t)
	m := s.volunteer()
	folder := filepath.Join(m.data, "donor", "slices")
	check(t, os.MkdirAll(filepath.Dir(folder), 0o700))
	if store.SameDisk(drive, m.data) {
		t.Skip("there is no second file system")
	}
	check(t, os.Symlink(drive, folder))
	d := m.donate(1.1)
	s.awaitCopies(1, 1)
	d.kill()

	// A drive that is not mounted leaves an empty folder in its place.
	check(t, os.Remove(folder))
	check(t, os.Mkdir(folder, 0o700))
	m.begin("leave").fail("mount", "--force")

	check(t, os.Remove(folder))
	check(t, os.Symlink(drive, folder))
	m.run("leave")
	left, _ := os.ReadDir(filepath.Dir(folder))
	onDrive, _ := os.ReadDir(drive)
	if target, _ := os.Readlink(folder); target != drive || len(left) != 1 || len(onDrive) > 0 {
		t.Errorf("only the owner's link should be left, but the donor's folder has %v, and the drive %v", left, onDrive)
	}
}
