package store

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
)

func forced(slice retain.Slice) retain.Permit {
	return new(retain.Donor).Judge(slice, retain.Sacrifice).Permit(nil)
}

// lose deletes every file that the store has for a slice.
func lose(s *Store, h manifest.Hash) { s.Delete(forced(retain.Slice{Hash: h})) }

// scrap deletes a slice's file if that is in quarantine.
func scrap(s *Store, h manifest.Hash) { s.Delete(forced(retain.Slice{Hash: h, Damaged: true})) }

// unproved returns a permit for a deletion that needs a witness, and has none.
func unproved(h manifest.Hash) retain.Permit {
	return new(retain.Donor).Judge(retain.Slice{Hash: h, Listed: true}, retain.Shed).Permit(nil)
}

func TestAnAbandonedReplacementDoesNotTakeTheFileInQuarantineWithIt(t *testing.T) {
	dir := t.TempDir()
	x := newSample(1)
	s := openDir(t, dir, Options{})
	mustAdd(t, s, x)
	cutShort(t, dir, x)
	want(t, s.Checker.Check(t.Context()), nil)
	want(t, add(s, x, 1), nil)
	s.Abandon(x.Hash)
	s.Cache.FreeAbandoned(sampleBytes)
	if files, _ := Survey(dir); len(files) != 1 || !files[0].Final {
		t.Errorf("%v are left", files)
	}
}

func TestAPermitIsCheckedAfterTheWaitForTheDisk(t *testing.T) {
	x := newSample(1)
	s := openMem(t, newMemDisk(), Options{})
	mustAdd(t, s, x)
	provedAt := time.Now()
	moment := func() (time.Time, catalog.Stamp) {
		if s.namesMu.TryLock() {
			defer s.namesMu.Unlock()
			return provedAt, catalog.Stamp{}
		}
		return provedAt.Add(retain.ProofLife), catalog.Stamp{} // The lock took that long to get.
	}
	step := new(retain.Donor).Judge(retain.Slice{Hash: x.Hash, Listed: true}, retain.Shed)
	permit := step.Permit(moment, retain.Proof{Hash: x.Hash, FromWeb: true, At: provedAt})
	if deleted, _ := s.Delete(permit); !permit.Holds() || deleted || !s.Has(x.Hash) {
		t.Error("a slice was deleted on a proof that had gone stale")
	}
}

func TestASliceThatTheDiskWillNotDeleteStillCounts(t *testing.T) {
	x := newSample(1)
	disk := newMemDisk()
	s := openMem(t, disk, Options{})
	mustAdd(t, s, x)
	disk.fail("remove", syscall.EROFS)
	deleted, err := s.Delete(forced(retain.Slice{Hash: x.Hash}))
	if deleted || !errors.Is(err, syscall.EROFS) || !s.Durable(x.Hash) {
		t.Errorf("deleted is %v, the error is %v, and the store has %v", deleted, err, s.List())
	}
}
