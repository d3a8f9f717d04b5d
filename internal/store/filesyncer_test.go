package store

import (
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

func TestASeedSyncsItsFileAndItsNameBeforeAProof(t *testing.T) {
	source, samples := newSource(t, 1)
	path, err := filepath.EvalSymlinks(source.Paths[0])
	want(t, err, nil)
	source.Paths = []string{path}
	o := NewOrigin()
	defer o.Close()
	want(t, o.Set(source), nil)
	var synced []string
	var failure error
	o.served()[0].syncer.syncPath = func(path string) error {
		synced = append(synced, path)
		return failure
	}
	prove := func() error { return o.Reopen(samples[0].Hash) }

	want(t, prove(), nil)
	want(t, prove(), nil)
	if expected := []string{path, filepath.Dir(path), path}; !slices.Equal(synced, expected) {
		t.Errorf("it synced %q, want %q", synced, expected)
	}

	failure = syscall.EIO
	want(t, prove(), ErrMissing)
	failure = nil
	want(t, prove(), ErrMissing) // The system has forgotten which pages it could not write.
	wantReadable(t, o, samples[0])
	want(t, os.Chtimes(path, time.Time{}, time.Now().Add(time.Minute)), nil)
	want(t, prove(), nil)
}

func TestAFileThatIsReplacedUnderADonorIsSyncedBeforeAProof(t *testing.T) {
	d := newMemDisk()
	x := newSample(1)
	s := openMem(t, d, Options{})
	mustAdd(t, s, x)
	copyUnsynced(t, d, x)
	want(t, d.Sync(), nil) // The new name may reach the disk before the bytes do.
	want(t, s.Reopen(x.Hash), nil)
	wantReadable(t, openMem(t, d.crash(false, false), Options{}), x)

	copyUnsynced(t, d, x)
	d.fail("sync", syscall.EIO)
	want(t, s.Reopen(x.Hash), ErrRotten)
}

// folderSyncCounter is a real folder that counts its own syncs.
type folderSyncCounter struct {
	disk
	syncs atomic.Int32
}

func (d *folderSyncCounter) Sync() error {
	d.syncs.Add(1)
	return d.disk.Sync()
}

func TestAProofWaitsForTheDiskOnlyIfTheFileHasBeenTouched(t *testing.T) {
	folder, err := openFolder(t.TempDir())
	want(t, err, nil)
	d := &folderSyncCounter{disk: folder}
	s, err := open(d, Options{})
	want(t, err, nil)
	defer s.Close()
	x := newSample(1)
	mustAdd(t, s, x)
	syncs := func() bool {
		before := d.syncs.Load()
		want(t, s.Reopen(x.Hash), nil)
		return d.syncs.Load() > before
	}
	if syncs() && runtime.GOOS != "windows" {
		t.Error("it synced a file that it had just written itself")
	}

	// A backup is restored with its time.
	path := FileOf(s.Dir(), x.Slice).Path
	written, err := s.Modified(x.Hash)
	want(t, err, nil)
	want(t, os.WriteFile(path+".tmp", slices.Concat(x.data, x.hashes.Bytes()), 0o600), nil)
	want(t, os.Chtimes(path+".tmp", time.Time{}, written), nil)
	want(t, os.Rename(path+".tmp", path), nil)
	if !syncs() {
		t.Error("it did not sync the restored file")
	}
}
