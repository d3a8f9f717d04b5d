//go:build unix

package store

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// TestPowerCutAtEveryStep simulates a power cut before every disk operation in turn, and after the
// last. For each cut it tries all four combinations of keeping or losing unsynced file names and
// unsynced bytes.
func TestPowerCutAtEveryStep(t *testing.T) {
	type crashState struct {
		step     string
		disk     *memDisk
		reported []manifest.Hash
	}
	samples := []sample{newSample(1), newSample(2), newSample(3)}
	d := newMemDisk()
	s := openMem(t, d, Options{})
	var mu sync.Mutex
	var cuts []crashState
	cut := func(op string) error {
		mu.Lock()
		defer mu.Unlock()
		reported := s.List()
		for keep := range 4 {
			step := fmt.Sprintf("cut %d, before %s, keeping %02b", len(cuts)/4, op, keep)
			cuts = append(cuts, crashState{step, d.crash(keep&2 != 0, keep&1 != 0), reported})
		}
		return nil
	}
	d.intercept(cut)
	mustAdd(t, s, samples[0])
	mustAdd(t, s, samples[1:]...)
	cut("the end")
	d.intercept(nil)

	for _, c := range cuts {
		s := openMem(t, c.disk, Options{})
		for _, h := range c.reported {
			if !s.Durable(h) {
				t.Fatalf("%s: a reported slice is lost", c.step)
			}
		}
		// Every slice that the restarted store lists as durable must also survive a second power
		// cut.
		reported := s.List()
		again := openMem(t, c.disk.crash(false, false), Options{})
		for _, h := range reported {
			if err := again.Verify(h); err != nil {
				t.Fatalf("%s: after a second cut: %v", c.step, err)
			}
		}
		mustAdd(t, s, samples...)
		for _, x := range samples {
			wantReadable(t, s, x)
		}
	}
}

func TestAWholeSliceSurvivesAKillBeforeItsCommit(t *testing.T) {
	d := newMemDisk()
	x := newSample(1)
	killed := make(chan *memDisk, 1)
	d.intercept(func(op string) error {
		if op == "sync" {
			killed <- d.crash(true, true)
		}
		return nil
	})
	mustAdd(t, openMem(t, d, Options{}), x)
	wantReadable(t, openMem(t, <-killed, Options{}), x)
}

func TestFullDisk(t *testing.T) {
	for _, op := range []string{"open", "write", "sync", "rename", "sync folder"} {
		t.Run(op, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d := newMemDisk()
				old := newSample(1)
				x := newSample(2)
				s := openMem(t, d, Options{})
				mustAdd(t, s, old)
				synctest.Wait()
				events := expectEvents(t, s)

				d.fail(op, syscall.ENOSPC)
				if err := add(s, x, 4); err != nil {
					want(t, err, ErrFull)
					events()
				} else {
					want(t, s.Sync(t.Context()), syscall.ENOSPC)
					events(Event{x.Hash, Dropped})
				}
				if used, _ := s.Room.Usage(); used != sampleBytes || len(d.names) != 1 {
					t.Errorf("%d bytes in %d files are left", used, len(d.names))
				}
				wantReadable(t, s, old)

				d.intercept(nil)
				mustAdd(t, s, x)
				events(Event{x.Hash, Stored})
			})
		})
	}
}

func TestDiskFillsInTheMiddleOfASlice(t *testing.T) {
	d := newMemDisk()
	x := newSample(1)
	s := openMem(t, d, Options{})
	want(t, add(s, x, 2), nil)
	d.fail("write", syscall.ENOSPC)
	_, err := s.Put(x.run(2, 2))
	want(t, err, ErrFull)
	if have := s.Have(x.Hash); have != manifest.ChunkRange(0, 2) {
		t.Errorf("has chunks %v", have)
	}
}

func TestRunningOutOfDescriptorsLosesNothing(t *testing.T) {
	d := newMemDisk()
	x := newSample(1)
	mustAdd(t, openMem(t, d, Options{}), x)
	d = d.crash(false, false)
	s := openMem(t, d, Options{})
	d.fail("open", syscall.EMFILE)
	_, err := s.Read(x.Slice, nil)
	want(t, err, syscall.EMFILE)
	want(t, s.Checker.Check(t.Context()), syscall.EMFILE)
	d.intercept(nil)
	wantReadable(t, s, x)
}

// TestAFileThatCannotBeReadIsGivenUp checks that a slice is dropped after a read error that
// retrying would not fix. Otherwise a donor's Check would never succeed, so its copies would never
// count, and a chat that needs the slice would always fail.
func TestAFileThatCannotBeReadIsGivenUp(t *testing.T) {
	// This is Linux's EUCLEAN, which has no name on other systems.
	const unclean = syscall.Errno(117)
	for cause, wantKept := range map[error]bool{
		io.ErrUnexpectedEOF: false, syscall.EIO: true, syscall.EBADMSG: true,
		syscall.EACCES: true, syscall.EISDIR: true, unclean: true, errors.New("unheard of"): true,
	} {
		d := newMemDisk()
		x := newSample(1)
		y := newSample(2)
		mustAdd(t, openMem(t, d, Options{}), x, y)
		d = d.crash(false, false)
		s := openMem(t, d, Options{Evict: true})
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
		if kept := openMem(t, d.crash(true, true), Options{}).Has(y.Hash); kept != wantKept {
			t.Errorf("%v: the file was kept: %v; only one that may be sound should be", cause, kept)
		}
	}
}

const writerEnv = "KESTREL_TEST_STORE_WRITER"

// TestKill9 kills a real process that is writing to a real folder.
func TestKill9(t *testing.T) {
	if dir := os.Getenv(writerEnv); dir != "" {
		s := openDir(t, dir, Options{})
		s.Watch(func(e Event) { fmt.Println(e.Hash) })
		for i := 0; i < 10_000; i++ {
			want(t, add(s, newSample(i), 4), nil)
			if i%3 == 0 {
				go s.Sync(t.Context())
			}
		}
		return
	}

	dir := t.TempDir()
	var reported []manifest.Hash
	for round := range 8 {
		writer := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestKill9$")
		writer.Env = append(os.Environ(), writerEnv+"="+dir)
		out, err := writer.StdoutPipe()
		want(t, err, nil)
		want(t, writer.Start(), nil)
		lines := bufio.NewScanner(out)
		for n := 0; lines.Scan(); n++ {
			var h manifest.Hash
			if h.UnmarshalText(bytes.TrimSpace(lines.Bytes())) == nil {
				reported = append(reported, h)
			}
			if n == round {
				writer.Process.Kill()
			}
		}
		writer.Wait()
	}

	s := openDir(t, dir, Options{})
	if len(reported) == 0 {
		t.Fatal("the writer reported nothing")
	}
	for _, h := range append(reported, s.List()...) {
		err := s.Verify(h)
		want(t, err, nil)
	}
}
