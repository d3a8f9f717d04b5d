package store

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

func TestFilesThatABackupHoldsAreNotEvictedForTheDisk(t *testing.T) {
	dir := t.TempDir()
	held, loose := newSample(1), newSample(2)
	first := openDir(t, dir, Options{})
	mustAdd(t, first, held, loose)
	want(t, first.Close(), nil)
	want(t, os.Link(FileOf(dir, held.Slice).Path, filepath.Join(t.TempDir(), "backup")), nil)

	folder, err := openFolder(dir)
	want(t, err, nil)
	s, err := open(fullDisk{folder}, Options{Evict: true})
	want(t, err, nil)
	defer s.Close()
	want(t, add(s, newSample(3), 1), nil)
	want(t, s.Cache.MakeRoom([]manifest.Slice{newSample(4).Slice}, nil), ErrFull)
	if !s.Has(held.Hash) || s.Has(loose.Hash) || s.Room.FreeableBytes(held.Hash) > 0 {
		t.Errorf("the store has %d slices, and counts on %d bytes from the one in the backup", len(s.List()), s.Room.FreeableBytes(held.Hash))
	}
}

const largeSliceBytes = 16 << 20

// A lazyDisk has 100 large slices, and shows the room of those that are deleted only after catchUp.
type lazyDisk struct {
	*memDisk
	shown, hidden atomic.Int64
}

func (d *lazyDisk) FreeBytes() (int64, error) { return d.shown.Load(), nil }
func (d *lazyDisk) catchUp()                  { d.shown.Add(d.hidden.Swap(0)) }

func (d *lazyDisk) Remove(name string) error {
	if _, _, isSlice := parseName(name); isSlice {
		d.hidden.Add(largeSliceBytes)
	}
	return d.memDisk.Remove(name)
}

// openLazy returns a cache whose disk lacks the room of 40 slices.
func openLazy(t *testing.T) (*Store, *lazyDisk) {
	d := &lazyDisk{memDisk: newMemDisk()}
	for i := range 100 {
		slice := manifest.Slice{Hash: manifest.Hash{byte(i)}, Bytes: largeSliceBytes, ChunkBytes: 1 << 20}
		d.names[fileName(slice, true)] = &memFile{disk: d.memDisk}
	}
	s, err := open(d, Options{Evict: true, HeadroomBytes: 40*largeSliceBytes - 10*sampleBytes})
	want(t, err, nil)
	t.Cleanup(func() { s.Close() })
	return s, d
}

func TestEvictionStopsWhenItFreesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, d := openLazy(t)
		for i := range 3 {
			want(t, add(s, newSample(i), 1), ErrFull)
			want(t, add(s, newSample(i), 1), ErrFull)
			want(t, s.Close(), nil)
			next, err := open(d, s.opts)
			want(t, err, nil)
			defer next.Close()
			s = next
		}
		if left := len(s.List()); left != 100-maxUnfreedBytes/largeSliceBytes {
			t.Errorf("under a snapshot that cannot be seen, %d of 100 slices are left", left)
		}
	})
}

func TestADiskThatShowsRoomLateLosesNoMoreThanIsNeeded(t *testing.T) {
	for _, canSync := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			s, d := openLazy(t)
			s.Room.meter.isLate = func() bool { return canSync }
			s.Room.meter.catchUp = d.catchUp
			for i := range 3 {
				defer time.AfterFunc(time.Duration(i+1)*5*time.Second, d.catchUp).Stop()
			}
			want(t, add(s, newSample(1), 1), nil)
			if !canSync {
				time.Sleep(time.Minute)
			}
			want(t, add(s, newSample(2), 1), nil)
			if left, short := len(s.List()), s.Room.Space().ShortBytes; left != 60 || short > 0 {
				t.Errorf("when canSync is %v, %d of 100 slices are left, and %d bytes are lacking", canSync, left, short)
			}
		})
	}
}

func TestEvictionGoesOnOnceTheSnapshotHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, d := openLazy(t)
		want(t, add(s, newSample(0), 1), ErrFull)
		// The room comes, and is then filled again.
		for i, freeBytes := range []int64{2 * maxUnfreedBytes, 0} {
			want(t, s.Close(), nil)
			d.shown.Store(freeBytes)
			next, err := open(d, Options{Evict: true})
			want(t, err, nil)
			defer next.Close()
			s = next
			want(t, add(s, newSample(i), 1), nil)
		}
	})
}

func TestAKillDoesNotForgetThatEvictionFreesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, d := openLazy(t)
		want(t, add(s, newSample(0), 1), ErrFull)
		next, err := open(&lazyDisk{memDisk: d.crash(true, true)}, s.opts)
		want(t, err, nil)
		defer next.Close()
		want(t, add(next, newSample(0), 1), ErrFull)
		if lost := len(s.List()) - len(next.List()); lost > 0 {
			t.Errorf("the next process has deleted %d more slices", lost)
		}
	})
}
