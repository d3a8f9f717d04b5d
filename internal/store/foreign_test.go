package store

import (
	"bytes"
	"sync/atomic"
	"syscall"
	"testing"
)

// copyUnsynced puts a slice's finished file on a disk, as `cp` would.
func copyUnsynced(t *testing.T, to *memDisk, x sample) {
	from := newMemDisk()
	mustAdd(t, openMem(t, from, Options{}), x)
	for name, f := range from.crash(true, true).names {
		to.do("copy", func() error {
			to.names[name] = &memFile{disk: to, data: bytes.Clone(f.data)}
			return nil
		})
	}
}

func TestFilesThatWereCopiedInAreSyncedBeforeTheyAreReported(t *testing.T) {
	x := newSample(1)
	t.Run("before the start", func(t *testing.T) {
		d := newMemDisk()
		copyUnsynced(t, d, x)
		s := openMem(t, d, Options{})
		want(t, s.Checker.Check(t.Context()), nil)
		wantReadable(t, openMem(t, d.crash(false, false), Options{}), x)
	})
	t.Run("while it runs", func(t *testing.T) {
		d := newMemDisk()
		s := openMem(t, d, Options{})
		copyUnsynced(t, d, x)
		s.Quarantine.TakeInStrays(t.Context())
		wantReadable(t, s, x)
		wantReadable(t, openMem(t, d.crash(false, false), Options{}), x)
	})
	t.Run("onto a disk that fails", func(t *testing.T) {
		d := newMemDisk()
		copyUnsynced(t, d, x)
		s := openMem(t, d, Options{})
		d.fail("sync", syscall.EIO)
		want(t, s.Checker.Check(t.Context()), nil)
		if s.Durable(x.Hash) {
			t.Error("a file that could not be synced counts")
		}

		// A second sync saves only what has been written again.
		written := false
		d.intercept(func(op string) error {
			written = written || op == "write"
			return nil
		})
		s.Quarantine.reread(x.Hash)
		wantReadable(t, s, x)
		if !written {
			t.Error("it counts on a second sync alone")
		}
	})
}

func TestASoundFileIsNotDeletedForTheRottenOneThatItReplaced(t *testing.T) {
	x := newSample(1)
	d := newMemDisk()
	s := openMem(t, d, Options{})
	mustAdd(t, s, x)
	wantReadable(t, s, x) // The store now has the file open.
	d.do("rot", func() error {
		data := d.names[fileName(x.Slice, true)].data
		data[len(data)/2] ^= 1
		return nil
	})
	copyUnsynced(t, d, x)
	_, err := s.ReadChunks(x.Slice, 0, x.Chunks(), nil)
	want(t, err, ErrRotten)
	s.Quarantine.reread(x.Hash)
	wantReadable(t, s, x)
}

// syncCounter counts the syncs of the files on a disk.
type syncCounter struct {
	disk
	syncs *atomic.Int64
}

type countedFile struct {
	file
	syncs *atomic.Int64
}

func (d syncCounter) Open(name string, flag int) (file, error) {
	f, err := d.disk.Open(name, flag)
	return countedFile{f, d.syncs}, err
}

func (f countedFile) Sync() error {
	f.syncs.Add(1)
	return f.file.Sync()
}

func TestAFileThatIsTakenFromTheSiblingIsSynced(t *testing.T) {
	x := newSample(1)
	sibling := t.TempDir()
	mustAdd(t, openDir(t, sibling, Options{}), x)
	folder, err := openFolder(t.TempDir())
	want(t, err, nil)
	var syncs atomic.Int64
	s, err := open(syncCounter{folder, &syncs}, Options{SiblingDir: sibling})
	want(t, err, nil)
	defer s.Close()
	s.Sibling.Adopt(x.Slice, false)
	want(t, s.Sync(t.Context()), nil)
	if !s.Durable(x.Hash) || syncs.Load() == 0 {
		t.Errorf("durable: %v, after %d syncs", s.Durable(x.Hash), syncs.Load())
	}
}
