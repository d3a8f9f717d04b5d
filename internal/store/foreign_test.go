package store

import (
	"bytes"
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
		want(t, s.Check(t.Context()), nil)
		wantReadable(t, openMem(t, d.crash(false, false), Options{}), x)
	})
	t.Run("while it runs", func(t *testing.T) {
		d := newMemDisk()
		s := openMem(t, d, Options{})
		copyUnsynced(t, d, x)
		s.takeInStrays(t.Context())
		wantReadable(t, s, x)
		wantReadable(t, openMem(t, d.crash(false, false), Options{}), x)
	})
	t.Run("onto a disk that fails", func(t *testing.T) {
		d := newMemDisk()
		copyUnsynced(t, d, x)
		s := openMem(t, d, Options{})
		d.fail("sync", syscall.EIO)
		want(t, s.Check(t.Context()), syscall.EIO)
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
	s.reread(x.Hash)
	wantReadable(t, s, x)
}
