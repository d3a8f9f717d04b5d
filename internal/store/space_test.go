package store

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestSpaceIsWhatTheDiskReallyHas(t *testing.T) {
	d := newMemDisk()
	s := openMem(t, d, Options{CapBytes: 100 * sampleBytes, HeadroomBytes: 5000})
	mustAdd(t, s, newSample(1), newSample(2), newSample(3))
	s.Room.SetObsolete(newSample(3).Hash, true)
	for free, expected := range map[int64]Space{
		1 << 30: {UsedBytes: 2000, ObsoleteBytes: 1000, LimitBytes: 100_000},
		5500:    {UsedBytes: 2000, ObsoleteBytes: 1000, LimitBytes: 3500},
		4000:    {UsedBytes: 2000, ObsoleteBytes: 1000, LimitBytes: 2000, ShortBytes: 1000},
	} {
		d.free = free
		if got := s.Room.Space(); got != expected {
			t.Errorf("with %d bytes free, the space is %+v, want %+v", free, got, expected)
		}
	}
}

func TestObsoleteSlicesAreNotSpareRoom(t *testing.T) {
	s := openMem(t, newMemDisk(), Options{CapBytes: sampleBytes})
	mustAdd(t, s, newSample(1))
	s.Room.SetObsolete(newSample(1).Hash, true)
	if s.Room.Fits(sampleBytes) {
		t.Error("a slice for a neighbour would displace a withdrawn model's")
	}
}

func TestADiskThatRefusesWritesHasNoRoomUntilItTakesThemAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newMemDisk()
		s := openMem(t, d, Options{})
		d.fail("open", syscall.EROFS)
		want(t, add(s, newSample(1), 1), syscall.EROFS)
		time.Sleep(time.Hour)
		if s.Room.Fits(1) {
			t.Error("a read-only disk has room")
		}
		d.intercept(nil)
		time.Sleep(firstWriteWait)
		if !s.Room.Fits(1) || len(d.names) > 0 {
			t.Errorf("once it is writable, the error is %v, and it has %d files", s.Writes.Err(), len(d.names))
		}
	})
}

func TestAFolderThatWasRemovedIsMadeAgain(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows does not remove a folder that is open")
	}
	dir := filepath.Join(t.TempDir(), "slices")
	s := openDir(t, dir, Options{})
	mustAdd(t, s, newSample(1))
	want(t, os.RemoveAll(dir), nil)
	mustAdd(t, s, newSample(2))
	want(t, FileOf(dir, newSample(2).Slice).Verify(), nil)
	want(t, s.Verify(newSample(1).Hash), ErrRotten)
}

func TestARealHashWithAnotherSizeIsMissing(t *testing.T) {
	source, samples := newSource(t, 1)
	x := samples[len(samples)-1]
	o := NewOrigin()
	defer o.Close()
	want(t, o.Set(source), nil)
	s := openMem(t, newMemDisk(), Options{})
	mustAdd(t, s, x)

	for _, r := range []Reader{s, o} {
		for _, size := range []int{x.Bytes + 1, 4 * x.Bytes} {
			lie := x.Slice
			lie.Bytes = size
			_, err := r.Hashes(lie)
			want(t, err, ErrMissing)
			_, err = r.ReadChunks(lie, 0, 1, nil)
			want(t, err, ErrMissing)
		}
		wantReadable(t, r, x)
	}
}

func TestOriginServesButDoesNotVouchForADeletedOrReplacedFile(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows does not delete a file that the seed has open")
	}
	source, samples := newSource(t, 1)
	other, _ := newSource(t, 2)
	backup, _ := newSource(t, 1)
	x := samples[len(samples)-1]
	o := NewOrigin()
	defer o.Close()
	want(t, o.Set(source), nil)
	wantDoubted := func(when string) {
		t.Helper()
		want(t, o.Reopen(x.Hash), ErrMissing)
		if o.Damaged() != len(samples) {
			t.Errorf("%s, %d of %d slices count as damaged", when, o.Damaged(), len(samples))
		}
		wantReadable(t, o, x)
	}

	want(t, os.Remove(source.Paths[0]), nil)
	wantDoubted("without the file")
	want(t, o.Set(source), os.ErrNotExist)
	wantDoubted("after a change of the catalogue")
	want(t, os.Rename(other.Paths[0], source.Paths[0]), nil)
	want(t, o.Set(source), os.ErrNotExist)
	wantDoubted("with another model in its place")

	for i := range source.Manifest.Len() {
		data, err := os.ReadFile(backup.Paths[0])
		want(t, err, nil)
		data[source.Manifest.Extents(i)[0].Offset] ^= 1
		want(t, os.WriteFile(source.Paths[0], data, 0o600), nil)
		wantDoubted("with one bad byte in the new file")
	}

	want(t, os.Rename(backup.Paths[0], source.Paths[0]), nil)
	for began := time.Now(); o.Reopen(x.Hash) != nil && time.Since(began) < time.Minute; {
		time.Sleep(10 * time.Millisecond)
	}
	if o.Damaged() != 0 {
		t.Errorf("with the file back, %d slices count as damaged", o.Damaged())
	}
}

func TestFilesThatVanishOrAreOverwrittenAreNoticedWithoutBeingAskedFor(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		s := openDir(t, dir, Options{})
		gone, overwritten, sound := newSample(1), newSample(2), newSample(3)
		mustAdd(t, s, gone, overwritten, sound)
		go s.Checker.WatchFiles(t.Context(), time.Second)
		synctest.Wait()

		want(t, os.Remove(FileOf(dir, gone.Slice).Path), nil)
		path := FileOf(dir, overwritten.Slice).Path
		want(t, os.WriteFile(path, make([]byte, 2*sampleBytes), 0o600), nil)
		want(t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)), nil) // A file's clock is too coarse to show a write so soon after the last.
		time.Sleep(2 * time.Second)
		if held := s.List(); len(held) != 1 || held[0] != sound.Hash {
			t.Errorf("the store lists %d slices, and has one", len(held))
		}
	})
}

func TestAFileThatIsOverwrittenSoonAfterItArrivesIsNoticed(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		s := openDir(t, dir, Options{})
		go s.Checker.WatchFiles(t.Context(), time.Minute)
		synctest.Wait()
		overwritten, sound := newSample(1), newSample(2)
		mustAdd(t, s, overwritten, sound)
		want(t, s.Sync(t.Context()), nil)

		_, notedNs := s.Checker.lastWatched(sound.Hash)
		if at, err := s.Modified(sound.Hash); err != nil || at.UnixNano() != notedNs {
			t.Errorf("a sound file would be read again: its time is %v, and %v was noted (%v)", at, time.Unix(0, notedNs), err)
		}

		path := FileOf(dir, overwritten.Slice).Path
		want(t, os.WriteFile(path, make([]byte, 2*sampleBytes), 0o600), nil)
		want(t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)), nil)
		time.Sleep(time.Minute + time.Second)
		if held := s.List(); len(held) != 1 || held[0] != sound.Hash {
			t.Errorf("the store lists %d slices, and has one", len(held))
		}
	})
}

func TestFilesCountAgainWhenTheirFolderComesBack(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows does not rename a folder that is open")
	}
	dir := filepath.Join(t.TempDir(), "slices")
	synctest.Test(t, func(t *testing.T) {
		s := openDir(t, dir, Options{})
		mustAdd(t, s, newSample(1))
		go s.Checker.WatchFiles(t.Context(), time.Second)
		go s.Quarantine.Recover(t.Context())
		want(t, os.Rename(dir, dir+".away"), nil)
		time.Sleep(time.Minute + time.Second/2)
		if s.Has(newSample(1).Hash) {
			t.Error("a slice counts while its folder is away")
		}
		want(t, os.Remove(dir), nil)
		want(t, os.Rename(dir+".away", dir), nil)
		time.Sleep(2 * time.Second)
		wantReadable(t, s, newSample(1))
	})
}

func TestADiskWhoseWritesHangIsNoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newMemDisk()
		s := openMem(t, d, Options{})
		mustAdd(t, s, newSample(1))
		time.Sleep(time.Hour)
		thaw := make(chan struct{})
		d.intercept(func(op string) error {
			if op == "open" {
				<-thaw
			}
			return nil
		})
		added := make(chan error)
		go func() { added <- add(s, newSample(2), 1) }()
		time.Sleep(writePatience / 2)
		early := s.Writes.Hang()
		time.Sleep(writePatience / 2)
		late := s.Writes.Hang()
		close(thaw)
		if err := <-added; err != nil || early || !late || s.Writes.Hang() {
			t.Errorf("it hangs early: %v, late: %v, and after the thaw: %v; the error is %v", early, late, s.Writes.Hang(), err)
		}
	})
}

func TestADiskWhoseSyncsHangIsNoticed(t *testing.T) {
	for _, hung := range []string{"sync", "sync folder"} {
		synctest.Test(t, func(t *testing.T) {
			d := newMemDisk()
			s := openMem(t, d, Options{})
			thaw := make(chan struct{})
			d.intercept(func(op string) error {
				if op == hung {
					<-thaw
				}
				return nil
			})
			err := add(s, newSample(1), newSample(1).Chunks())
			time.Sleep(writePatience)
			late := s.Writes.Hang()
			close(thaw)
			if err := errors.Join(err, s.Sync(t.Context())); err != nil || !late || s.Writes.Hang() {
				t.Errorf("with a hung %s it hangs: %v, and after the thaw: %v; the error is %v", hung, late, s.Writes.Hang(), err)
			}
		})
	}
}
