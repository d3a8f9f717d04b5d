package store

import (
	"errors"
	"io"
	"os"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// cutShort leaves a slice's file as a move from another drive would half-way, and returns the function that ends the move.
func cutShort(t *testing.T, dir string, x sample) (finish func()) {
	path := FileOf(dir, x.Slice).Path
	data, err := os.ReadFile(path)
	want(t, err, nil)
	want(t, os.Remove(path), nil)
	f, err := os.Create(path)
	want(t, err, nil)
	t.Cleanup(func() { f.Close() })
	_, err = f.Write(data[:100])
	want(t, err, nil)
	return func() {
		_, err := f.Write(data[100:])
		want(t, err, nil)
	}
}

func TestADonatedFileThatIsStillBeingMovedInSurvivesTheCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		x := newSample(1)
		s := openDir(t, dir, Options{})
		mustAdd(t, s, x)
		s.Close()
		finish := cutShort(t, dir, x)

		s = openDir(t, dir, Options{})
		go s.Quarantine.Recover(t.Context())
		want(t, s.Checker.Check(t.Context()), nil)
		time.Sleep(time.Minute)
		if s.Has(x.Hash) {
			t.Fatal("half a file counts as a copy")
		}
		finish()
		time.Sleep(time.Minute)
		wantReadable(t, s, x)
		if scrap(s, x.Hash); s.Verify(x.Hash) != nil || !s.Durable(x.Hash) {
			t.Error("a copy that counts again was deleted as a damaged file")
		}
	})
}

func TestAFileInQuarantineTakesRoomThatOnlyItsReplacementGets(t *testing.T) {
	dir := t.TempDir()
	x, y, other := newSample(1), newSample(2), newSample(3)
	s := openDir(t, dir, Options{CapBytes: 2 * sampleBytes})
	mustAdd(t, s, x, y)
	cutShort(t, dir, x)
	cutShort(t, dir, y)
	want(t, s.Checker.Check(t.Context()), nil)
	if limit := s.Room.Space().LimitBytes; limit != 0 {
		t.Errorf("it offers %d bytes that damaged files take", limit)
	}
	want(t, add(s, other, 4), ErrFull)

	want(t, add(s, x, 2), nil)
	mustAdd(t, s, y, x)
	wantReadable(t, s, x)
	if left := s.Quarantine.List(); len(left) > 0 || s.Room.Space().LimitBytes != 2*sampleBytes {
		t.Errorf("%d replaced files are in quarantine, and the room is %+v", len(left), s.Room.Space())
	}
}

func TestAFileInQuarantineGoesOnlyWhenThatIsSafeOrForced(t *testing.T) {
	x, y := newSample(1), newSample(2)
	for name, remove := range map[string]func(*Store){
		"on a proof":     func(s *Store) { scrap(s, x.Hash) },
		"with its model": func(s *Store) { lose(s, x.Hash) },
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			s := openDir(t, dir, Options{CapBytes: 2 * sampleBytes})
			mustAdd(t, s, x, y)
			cutShort(t, dir, x)
			want(t, s.Checker.Check(t.Context()), nil)
			s.Room.SetLimits(sampleBytes, 0)
			s.Cache.Trim()
			s.Cache.FreeAbandoned(sampleBytes)
			s.Delete(unproved(x.Hash))
			if files, _ := Survey(dir); len(files) != 2 {
				t.Fatalf("only %v are left", files)
			}
			remove(s)
			if files, _ := Survey(dir); len(files) != 1 || files[0].Slice != y.Slice || len(s.Quarantine.List()) > 0 {
				t.Errorf("%v are left", files)
			}
		})
	}
}

func TestAReplacementWhoseNameCannotBeSyncedIsKept(t *testing.T) {
	d := newMemDisk()
	x := newSample(1)
	s := openMem(t, d, Options{})
	mustAdd(t, s, x)
	d.fail("read", syscall.EIO)
	want(t, s.Verify(x.Hash), ErrRotten)
	d.fail("sync folder", syscall.EIO)
	want(t, add(s, x, 4), nil)
	want(t, s.Sync(t.Context()), syscall.EIO)
	d.intercept(nil)
	if !s.Quarantine.reread(x.Hash) {
		t.Error("both the old file and the new one are gone")
	}
}

func TestOfTwoFilesWithOneHashTheSoundOneIsKept(t *testing.T) {
	dir := t.TempDir()
	x := newSample(1)
	s := openDir(t, dir, Options{})
	mustAdd(t, s, x)
	s.Close()
	twin := x.Slice
	twin.Bytes = 100 // Its name is listed first.
	want(t, os.WriteFile(FileOf(dir, twin).Path, slices.Repeat([]byte{1}, 200), 0o600), nil)
	wantReadable(t, openDir(t, dir, Options{}), x)
}

func TestAFileThatIsSoundAgainCountsAlthoughItsReplacementWasGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		x := newSample(1)
		s := openDir(t, dir, Options{})
		mustAdd(t, s, x)
		finish := cutShort(t, dir, x)
		want(t, s.Checker.Check(t.Context()), nil)
		go s.Quarantine.Recover(t.Context())
		want(t, add(s, x, 2), nil)
		finish()
		time.Sleep(3 * maxReread)

		s.Abandon(x.Hash)
		time.Sleep(time.Minute)
		wantReadable(t, s, x)
		if files, _ := Survey(dir); len(files) != 1 {
			t.Errorf("%v are left", files)
		}
	})
}

func TestAnAbandonedReplacementGivesItsRoomBackToTheFileInQuarantine(t *testing.T) {
	dir := t.TempDir()
	x := newSample(1)
	s := openDir(t, dir, Options{CapBytes: sampleBytes})
	mustAdd(t, s, x)
	cutShort(t, dir, x)
	want(t, s.Checker.Check(t.Context()), nil)
	want(t, add(s, x, 2), nil)
	s.Abandon(x.Hash)

	want(t, add(s, newSample(2), 4), ErrFull)
	if usedBytes, _ := s.Room.Usage(); usedBytes != sampleBytes {
		t.Errorf("it says that it uses %d bytes", usedBytes)
	}
	mustAdd(t, s, x)
	if usedBytes, _ := s.Room.Usage(); usedBytes != sampleBytes {
		t.Errorf("after the replacement it says that it uses %d bytes", usedBytes)
	}
}

func TestADonatedFileThatCannotBeReadIsKeptWhateverTheCause(t *testing.T) {
	// This is Linux's EUCLEAN, which has no name on other systems.
	const unclean = syscall.Errno(117)
	for _, cause := range []error{io.ErrUnexpectedEOF, syscall.EIO, syscall.EBADMSG, syscall.EACCES, syscall.EISDIR, unclean, errors.New("unheard of")} {
		d := newMemDisk()
		x, y := newSample(1), newSample(2)
		mustAdd(t, openMem(t, d, Options{}), x, y)
		d = d.crash(false, false)
		s := openMem(t, d, Options{})
		d.fail("open", cause)
		_, err := s.Read(x.Slice, nil)
		want(t, err, ErrRotten)
		want(t, s.Checker.Check(t.Context()), nil)
		if held := len(s.List()); held > 0 {
			t.Errorf("%v: %d unreadable slices are still listed", cause, held)
		}
		d.intercept(nil)
		mustAdd(t, s, x)
		wantReadable(t, s, x)
		if !openMem(t, d.crash(true, true), Options{}).Has(y.Hash) {
			t.Errorf("%v: the file was deleted", cause)
		}
	}
}
