package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestADonorThatStartsWithoutItsSlicesKeepsARetiredManifest(t *testing.T) {
	s := nodetest.New(t)
	cfg := node.Config{DataDir: t.TempDir(), DiskBytes: 1 << 20}
	d := s.StartDonor(cfg)
	s.Await("a copy", func() bool { return len(d.Store().List()) > 0 })
	if err := s.Operator.Withdraw(s.Model.Name()); err != nil {
		t.Fatal(err)
	}
	s.Await("the withdrawal", func() bool { return len(d.Metadata().Retired()) > 0 })
	d.Close()

	if err := os.Rename(filepath.Join(cfg.DataDir, node.SlicesDir), filepath.Join(t.TempDir(), "away")); err != nil {
		t.Fatal(err)
	}
	d = s.StartDonor(cfg)
	s.Await("a tracker", d.TrackerClient().Current)
	time.Sleep(time.Second) // Nothing shows that a manifest has not been deleted.
	if len(d.Metadata().Retired()) == 0 {
		t.Error("it has forgotten the version")
	}
}

func TestADonorTakesNoCopiesWhileItsDriveIsAway(t *testing.T) {
	s := nodetest.New(t)
	cfg := node.Config{DataDir: t.TempDir(), DiskBytes: 1 << 20}
	s.StartDonor(cfg).Close()
	if err := os.RemoveAll(filepath.Join(cfg.DataDir, node.SlicesDir)); err != nil {
		t.Fatal(err)
	}
	note := filepath.Join(cfg.DataDir, "slices-on-own-drive")
	expectDrive := func() {
		if err := os.WriteFile(note, nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	expectDrive()
	d := s.StartDonor(cfg)
	other := s.StartDonor(node.Config{DiskBytes: cfg.DiskBytes})
	s.Await("another donor to fill", func() bool { return len(other.Store().List()) == s.Model.Len() })
	if held := len(d.Store().List()); held > 0 {
		t.Fatalf("it has put %d slices into the bare mount point", held)
	}

	os.Remove(note)
	s.Await("a copy once no drive is expected", func() bool { return len(d.Store().List()) > 0 })

	// The copies that it has now are like those that a fetch leaves in the mount point when the drive goes.
	s.Await("it to fill", func() bool { return len(d.Store().List()) == s.Model.Len() })
	d.Close()
	expectDrive()
	d = s.StartDonor(cfg)
	s.Await("it to check its disk", func() bool { return d.TrackerClient().Standing() == wire.Keeping })
	sample := audit.Sample{Ref: s.Model.Ref(0), Slice: s.Model.Slice(0)}
	vouches := func() bool {
		testimony, _ := audit.ExamineWitness(t.Context(), other.Host(), audit.Claim{Peer: d.Self(), Keeper: true, Samples: []audit.Sample{sample}})
		return len(testimony.Proved) > 0
	}
	if vouches() {
		t.Error("it is a witness for a copy that the drive will hide")
	}
	os.Remove(note)
	s.Await("it to be a witness again", vouches)
}

func TestADriveIsMissedEvenIfItsMountPointIsOnAThirdFileSystem(t *testing.T) {
	dir := t.TempDir()
	third, err := os.MkdirTemp("/dev/shm", "mount")
	if err != nil {
		t.Skip("there is no second file system:", err)
	}
	t.Cleanup(func() { os.RemoveAll(third) })
	if store.SameDisk(dir, third) {
		t.Skip("there is no second file system")
	}
	if third, err = filepath.EvalSymlinks(third); err != nil {
		t.Fatal(err)
	}
	if err := os.Symlink(third, filepath.Join(dir, node.SlicesDir)); err != nil {
		t.Fatal(err)
	}
	for mount, absent := range map[string]bool{third: true, filepath.Dir(third): false, "/another/drive": false, "": false} {
		if err := os.WriteFile(filepath.Join(dir, "slices-on-own-drive"), []byte(mount), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := node.CheckDrive(dir); (err != nil) != absent {
			t.Errorf("with a drive that was at %q: %v", mount, err)
		}
	}
}

func TestADonorDeletesNothingFromAnotherDonorsDriveThatComesAfterItsStart(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	var donors [2]*node.Donor
	var folders [2]string
	for i := range donors {
		cfg := node.Config{DataDir: t.TempDir(), DiskBytes: 1 << 20}
		folders[i] = t.TempDir()
		if err := os.Symlink(folders[i], filepath.Join(cfg.DataDir, node.SlicesDir)); err != nil {
			t.Skip("this system makes no links:", err)
		}
		donors[i] = s.StartDonor(cfg)
		s.Await("a donor to fill", func() bool { return len(donors[i].Store().List()) == s.Model.Len() })
	}
	donors[1].Close()
	d := donors[0]
	for _, own := range []bool{false, true} {
		folder := folders[1]
		if own {
			folder = folders[0]
		}
		link := filepath.Join(t.TempDir(), "link")
		if err := errors.Join(os.Symlink(folder, link), os.Rename(link, d.Store().Dir())); err != nil {
			t.Fatal(err)
		}
		d.SetLimits(node.Limits{DiskBytes: 1})
		err := d.Donor().Force(t.Context(), 1, true)
		files, _ := store.Survey(folder)
		if own && (err != nil || len(files) == s.Model.Len()) {
			t.Errorf("its own drive still has %d slices: %v", len(files), err)
		}
		if !own && (!errors.Is(err, store.ErrShared) || len(files) < s.Model.Len()) {
			t.Errorf("the other's drive has only %d slices: %v", len(files), err)
		}
	}
}
