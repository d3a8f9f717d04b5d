package store

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// unsyncedDisk is a real folder whose files cannot be synced until release is closed.
type unsyncedDisk struct {
	disk
	release chan struct{}
}

type unsyncedFile struct {
	file
	release chan struct{}
}

func (d unsyncedDisk) Open(name string, flag int) (file, error) {
	f, err := d.disk.Open(name, flag)
	return unsyncedFile{f, d.release}, err
}

func (f unsyncedFile) Sync() error {
	<-f.release
	return f.file.Sync()
}

func TestAFileThatIsDeletedBeforeItsSyncIsNoticed(t *testing.T) {
	folder, err := openFolder(t.TempDir())
	want(t, err, nil)
	release := make(chan struct{})
	s, err := open(unsyncedDisk{folder, release}, Options{})
	want(t, err, nil)
	defer s.Close()
	defer close(release)
	for i, use := range []func(x sample) error{
		func(x sample) error { return s.Verify(x.Hash) },
		func(x sample) error { _, err := s.Locate(x.Slice); return err },
		func(x sample) error { _, err := s.Read(x.Slice, nil); return err },
	} {
		x := newSample(i)
		want(t, add(s, x, x.Chunks()), nil)
		want(t, use(x), nil)
		want(t, folder.Remove(fileName(x.Slice, false)), nil)
		want(t, use(x), ErrRotten)
	}
}

func TestAnUnfinishedFileThatCannotBeOpenedIsKept(t *testing.T) {
	d := newMemDisk()
	x := newSample(1)
	s := openMem(t, d, Options{})
	want(t, add(s, x, 2), nil)
	s.Close()
	d.fail("open", syscall.EMFILE)
	openMem(t, d, Options{}).Close()
	d.intercept(nil)
	if have := openMem(t, d, Options{}).Have(x.Hash); have.Len() != 2 {
		t.Errorf("%d of its 2 chunks are left", have.Len())
	}
}

// readOnlyDisk is a folder from which nothing can be deleted.
type readOnlyDisk struct{ disk }

func (readOnlyDisk) Remove(string) error { return fs.ErrPermission }

func TestDeleteReportsAFileThatStays(t *testing.T) {
	folder, err := openFolder(t.TempDir())
	want(t, err, nil)
	s, err := open(readOnlyDisk{folder}, Options{})
	want(t, err, nil)
	defer s.Close()
	x := newSample(1)
	mustAdd(t, s, x)
	if freed, err := s.Cache.Remove(setOf(x)); freed != 0 || !errors.Is(err, fs.ErrPermission) {
		t.Errorf("it freed %d bytes, with the error %v", freed, err)
	}
	wantReadable(t, s, x)
}

func TestDeletingSomeImportedSlicesKeepsTheOthers(t *testing.T) {
	dir := t.TempDir()
	x := newSample(1)
	y := newSample(2)
	path := dir + "/mine"
	want(t, os.WriteFile(path, append(x.data, y.data...), 0o600), nil)
	s := openDir(t, dir, Options{})
	want(t, s.Imports.Link([]string{path}, nil, []Link{linkAt(x, 0), linkAt(y, sampleBytes)}), nil)
	_, err := s.Cache.Remove(setOf(x))
	want(t, err, nil)
	for range 2 {
		if wantReadable(t, s, y); s.Has(x.Hash) {
			t.Error("the deleted slice is still there")
		}
		s.Close()
		s = openDir(t, dir, Options{})
	}
}

func TestAFailedEvictionBesideASiblingDeletesNothing(t *testing.T) {
	donor, _, donorDir, _ := siblings(t, 9)
	shared := newSample(1)
	mustAdd(t, donor, shared)
	folder, err := openFolder(t.TempDir())
	want(t, err, nil)
	cache, err := open(fullDisk{folder}, Options{SiblingDir: donorDir, Evict: true})
	want(t, err, nil)
	defer cache.Close()
	cache.Sibling.Adopt(shared.Slice, false)
	want(t, add(cache, newSample(3), 1), ErrFull)
	wantReadable(t, cache, shared)
}

func setOf(x sample) map[manifest.Hash]bool { return map[manifest.Hash]bool{x.Hash: true} }

func linkAt(x sample, offset int64) Link {
	return Link{Hashes: x.hashes, Extents: []manifest.Extent{{Offset: offset, Length: int64(x.Bytes)}}}
}

func TestAFileCountsAgainOnceItCanBeRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newMemDisk()
		x := newSample(1)
		y := newSample(2)
		s := openMem(t, d, Options{})
		mustAdd(t, s, x, y)
		go s.Quarantine.Recover(t.Context())
		d.fail("open", syscall.EACCES)
		want(t, s.Checker.Check(t.Context()), nil)
		time.Sleep(time.Minute)
		d.intercept(nil)
		if s.Has(y.Hash) || !s.Sibling.Adopt(x.Slice, false) {
			t.Error("a slice counted while it could not be read, or was not read again when it was needed")
		}
		time.Sleep(2 * time.Minute)
		wantReadable(t, s, y)
	})
}

func TestDeleteFreesAFullDiskBeforeItShortensAList(t *testing.T) {
	d := newMemDisk()
	x := newSample(1)
	y := newSample(2)
	s := openMem(t, d, Options{})
	mustAdd(t, s, x)
	want(t, s.Imports.Link([]string{"/away"}, nil, []Link{linkAt(x, 0), linkAt(y, sampleBytes)}), nil)
	d.fail("write", syscall.ENOSPC)
	if freed, err := s.Cache.Remove(setOf(x)); freed != sampleBytes || err != nil {
		t.Errorf("it freed %d bytes, with the error %v", freed, err)
	}
}

func TestADriveThatDoesNotAnswerDelaysRelinkOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &silentDisk{disk: newMemDisk()}
		s, err := open(d, Options{})
		want(t, err, nil)
		defer s.Close()
		want(t, s.Imports.Link([]string{"/away"}, nil, []Link{linkAt(newSample(1), 0)}), nil)
		d.silence = make(chan struct{})
		defer close(d.silence)
		began := time.Now()
		s.Imports.Relink()
		s.Imports.Relink()
		mustAdd(t, s, newSample(2))
		if took := time.Since(began); took != lookPatience {
			t.Errorf("two looks took %v", took)
		}
	})
}

// silentDisk answers no Stat while silence is open.
type silentDisk struct {
	disk
	silence chan struct{}
}

func (d *silentDisk) Stat(name string) (fs.FileInfo, error) {
	if d.silence != nil {
		<-d.silence
	}
	return d.disk.Stat(name)
}

func TestFilesThatTheSiblingSharesAreNoRoomForAPull(t *testing.T) {
	donor, _, donorDir, _ := siblings(t, 9)
	shared := newSample(1)
	mustAdd(t, donor, shared)
	folder, err := openFolder(t.TempDir())
	want(t, err, nil)
	cache, err := open(fullDisk{folder}, Options{SiblingDir: donorDir, Evict: true})
	want(t, err, nil)
	defer cache.Close()
	cache.Sibling.Adopt(shared.Slice, false)
	for wanted, wantBytes := range map[bool]int64{true: sampleBytes, false: 0} {
		if got := cache.Room.CapacityFor(func(manifest.Hash) bool { return wanted }); got != wantBytes {
			t.Errorf("if the shared slice is wanted (%t), there is room for %d bytes, want %d", wanted, got, wantBytes)
		}
	}
}

func TestASliceThatIsLinkedAheadCanBeReadBeforeAndAfterItsFileIsReplaced(t *testing.T) {
	dir := t.TempDir()
	x := newSample(1)
	path := dir + "/mine"
	want(t, os.WriteFile(path, append([]byte("header"), x.data...), 0o600), nil)
	s := openDir(t, dir, Options{})
	want(t, s.Imports.Link([]string{path}, nil, []Link{linkAt(x, 6)}), nil)
	want(t, s.Imports.LinkAhead([]string{path}, nil, []Link{linkAt(x, 0)}), nil)
	for range 2 {
		s.Close()
		s = openDir(t, dir, Options{})
		s.Verify(x.Hash) // This passes over a link that does not fit the file.
		wantReadable(t, s, x)
		want(t, os.WriteFile(path, x.data, 0o600), nil)
	}
}
