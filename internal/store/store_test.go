package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
)

// sampleBytes is the size of a sample slice. It makes four chunks, the last of them short.
const sampleBytes = 1000

// A sample is a slice and its bytes.
type sample struct {
	manifest.Slice
	hashes manifest.ChunkHashes
	data   []byte
}

func newSample(id int) sample { return sizedSample(id, sampleBytes, 262) }

func sizedSample(id, size, chunkBytes int) sample {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(id), byte(id >> 8), byte(id >> 16)}).Read(data)
	hashes := manifest.Cut(data, chunkBytes)
	return sample{hashes.Slice(), hashes, data}
}

func (x sample) run(first, count int) manifest.Run {
	offset, length := x.Span(first, count)
	run, err := x.hashes.Verify(first, x.data[offset:offset+length])
	if err != nil {
		panic(err)
	}
	return run
}

// add begins the slice x in a store, and writes the given number of its chunks, starting with the
// first.
func add(s *Store, x sample, chunks int) error {
	if _, err := s.Begin(x.hashes, true); err != nil {
		return err
	}
	for i := range chunks {
		if _, err := s.Put(x.run(i, 1)); err != nil {
			return err
		}
	}
	return nil
}

func mustAdd(t testing.TB, s *Store, samples ...sample) {
	t.Helper()
	for _, x := range samples {
		want(t, add(s, x, x.Chunks()), nil)
	}
	want(t, s.Sync(t.Context()), nil)
}

func want(t testing.TB, got, expected error) {
	t.Helper()
	if !errors.Is(got, expected) {
		t.Fatalf("got error %v, want %v", got, expected)
	}
}

func wantReadable(t testing.TB, r Reader, x sample) {
	t.Helper()
	if got, err := r.ReadChunks(x.Slice, 0, x.Chunks(), nil); err != nil || !bytes.Equal(got, x.data) {
		t.Fatalf("slice %.12s does not read back: %v", x.Hash, err)
	}
}

func openDir(t testing.TB, dir string, opts Options) *Store {
	t.Helper()
	s, err := Open(dir, opts)
	want(t, err, nil)
	t.Cleanup(func() { s.Close() })
	return s
}

func openMem(t testing.TB, d *memDisk, opts Options) *Store {
	t.Helper()
	s, err := open(d, opts)
	want(t, err, nil)
	t.Cleanup(func() { s.Close() })
	return s
}

// expectEvents returns a function that checks which events r has sent since the function was last
// called. It must be used in a synctest bubble.
func expectEvents(t *testing.T, r Reader) func(...Event) {
	var mu sync.Mutex
	var got []Event
	r.Watch(func(e Event) { mu.Lock(); got = append(got, e); mu.Unlock() })
	return func(expected ...Event) {
		t.Helper()
		synctest.Wait()
		mu.Lock()
		defer mu.Unlock()
		if !slices.Equal(got, expected) {
			t.Fatalf("got events %v, want %v", got, expected)
		}
		got = nil
	}
}

func flipByte(t testing.TB, path string, offset int64) {
	t.Helper()
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	want(t, err, nil)
	defer f.Close()
	b := []byte{0}
	f.ReadAt(b, offset)
	_, err = f.WriteAt([]byte{^b[0]}, offset)
	want(t, err, nil)
}

func TestChunksServeAtOnceButStoredWaitsForTheSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newMemDisk()
		x := newSample(1)
		slow := make(chan struct{})
		d.intercept(func(op string) error {
			if op == "sync" || op == "sync folder" {
				<-slow
			}
			return nil
		})
		s := openMem(t, d, Options{})
		events := expectEvents(t, s)

		_, err := s.Put(x.run(0, 1))
		want(t, err, ErrMissing)
		want(t, add(s, x, 2), nil)
		got, err := s.ReadChunks(x.Slice, 1, 1, nil)
		if err != nil || !bytes.Equal(got, x.run(1, 1).Bytes()) || s.Has(x.Hash) {
			t.Fatalf("an unfinished slice: whole %v, error %v", s.Has(x.Hash), err)
		}
		for _, r := range [][2]int{{1, 2}, {-1, 1}, {0, 0}, {3, 2}, {1 << 30, 1 << 30}} {
			_, err = s.ReadChunks(x.Slice, r[0], r[1], nil)
			want(t, err, ErrMissing)
		}

		for range 2 {
			// The second Put repeats the first, and must change nothing.
			if whole, err := s.Put(x.run(1, 3)); !whole || err != nil {
				t.Fatalf("the last Put gave %v, %v", whole, err)
			}
		}
		for range 2 {
			// The slice must not be durable before the file's sync, nor between that and the
			// folder's.
			events()
			wantReadable(t, s, x)
			want(t, add(s, newSample(2), 1), nil)
			if s.Durable(x.Hash) || len(s.List()) > 0 {
				t.Fatal("the slice is durable before it is synced")
			}
			slow <- struct{}{}
		}
		events(Event{x.Hash, Stored})
	})
}

func TestRestartKeepsSlicesAndChunks(t *testing.T) {
	dir := t.TempDir()
	done := newSample(1)
	half := newSample(2)
	stranger := filepath.Join(dir, "notes.txt")
	want(t, os.WriteFile(stranger, nil, 0o600), nil)
	s := openDir(t, dir, Options{})
	want(t, add(s, done, 4), nil)
	want(t, add(s, half, 3), nil)
	want(t, s.Close(), nil)
	_, err := s.Read(done.Slice, nil)
	want(t, err, ErrClosed)
	flipByte(t, filepath.Join(dir, fileName(half.Slice, false)), 300)

	s = openDir(t, dir, Options{})
	got, err := s.Read(done.Slice, nil)
	want(t, err, nil)
	if !bytes.Equal(got, done.data) {
		t.Error("the finished slice changed")
	}
	have, err := s.Begin(half.hashes, false)
	if intact := manifest.ChunkRange(0, 1).Union(manifest.ChunkRange(2, 1)); err != nil || have != intact {
		t.Fatalf("resumed with chunks %v, %v", have, err)
	}
	mustAdd(t, s, half)
	files, err := Survey(dir)
	if err != nil || len(files) != 2 {
		t.Fatalf("surveyed %v, %v", files, err)
	}
	for _, f := range files {
		want(t, f.Verify(), nil)
	}
	_, err = os.Stat(stranger)
	want(t, err, nil)
}

func TestScrubStaysUnderAMegabyteASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const held = 20
		dir := t.TempDir()
		s := openDir(t, dir, Options{})
		for i := range held {
			x := newSample(i)
			mustAdd(t, s, x)
			// Damage the file, so that Scrub drops each slice that it reads and the test can count
			// them.
			want(t, os.Truncate(FileOf(dir, x.Slice).Path, 1), nil)
		}
		go s.Checker.Scrub(t.Context(), time.Microsecond)
		time.Sleep(held / 2 * sampleBytes * time.Microsecond)
		if read := held - len(s.List()); read == 0 || read > held/2 {
			t.Errorf("it read %d slices in the time that %d take at 1 MB/s", read, held/2)
		}
	})
}

func TestRotIsNeverServed(t *testing.T) {
	x := newSample(1)
	damages := map[string]func(t *testing.T, path string){
		"weights":   func(t *testing.T, path string) { flipByte(t, path, sampleBytes-1) },
		"hashes":    func(t *testing.T, path string) { flipByte(t, path, sampleBytes+1) },
		"truncated": func(_ *testing.T, path string) { os.Truncate(path, 500) },
		"deleted":   func(_ *testing.T, path string) { os.Remove(path) },
		"swapped": func(_ *testing.T, path string) {
			other := newSample(2)
			os.WriteFile(path, slices.Concat(other.data, other.hashes.Bytes()), 0o600)
		},
	}
	finders := map[string]func(t *testing.T, s *Store){
		"Read":  func(t *testing.T, s *Store) { _, err := s.Read(x.Slice, nil); want(t, err, ErrRotten) },
		"Check": func(t *testing.T, s *Store) { want(t, s.Checker.Check(t.Context()), nil) },
		"Scrub": func(t *testing.T, s *Store) { go s.Checker.Scrub(t.Context(), time.Hour); time.Sleep(time.Hour) },
	}
	for damageName, damage := range damages {
		for finderName, find := range finders {
			for kind, isCache := range map[string]bool{"cache": true, "donation": false} {
				t.Run(damageName+"/"+finderName+"/"+kind, func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						dir := t.TempDir()
						sound := newSample(3)
						s := openDir(t, dir, Options{})
						mustAdd(t, s, x, sound)
						s.Close()
						s = openDir(t, dir, Options{Evict: isCache})
						events := expectEvents(t, s)

						damage(t, FileOf(dir, x.Slice).Path)
						find(t, s)
						events(Event{x.Hash, Dropped})
						if files, _ := Survey(dir); len(files) != 1+len(s.Quarantine.List()) || s.Has(x.Hash) {
							t.Fatalf("the slice is still there: %v", files)
						}
						if kept := len(s.Quarantine.List()) > 0; kept != (!isCache && damageName != "deleted") {
							t.Errorf("the file was kept: %v; only a donated one should be", kept)
						}
						mustAdd(t, s, x)
						events(Event{x.Hash, Stored})
						wantReadable(t, s, x)
					})
				})
			}
		}
	}
}

func TestOpenFilesAreBoundedAndAllClosed(t *testing.T) {
	d := newMemDisk()
	s := openMem(t, d, Options{})
	for i := range 3 * maxHandles {
		mustAdd(t, s, newSample(i))
	}
	for i := range 3 * maxHandles {
		wantReadable(t, s, newSample(i))
	}
	if d.open > maxHandles {
		t.Errorf("%d files are open", d.open)
	}
	lose(s, newSample(3*maxHandles-1).Hash)
	s.Close()
	if d.open != 0 {
		t.Errorf("%d files were left open", d.open)
	}
}

// TestConcurrentUse runs every operation at once on a few slices, so that the race detector sees
// slices dropped in the middle of writes, commits and reads.
func TestConcurrentUse(t *testing.T) {
	const capBytes = 5 * sampleBytes
	dir := t.TempDir()
	s := openDir(t, dir, Options{CapBytes: capBytes, Evict: true})
	var wg sync.WaitGroup
	for worker := range 8 {
		wg.Go(func() {
			random := rand.New(rand.NewPCG(uint64(worker), 0))
			for range 400 {
				var err error
				switch x := newSample(random.IntN(8)); random.IntN(10) {
				case 0:
					lose(s, x.Hash)
				case 1:
					s.Abandon(x.Hash)
				case 2:
					err = s.Sync(t.Context())
					if err == nil {
						err = s.Verify(x.Hash)
					}
				case 3, 4, 5:
					var got []byte
					got, err = s.Read(x.Slice, nil)
					if err == nil && !bytes.Equal(got, x.data) {
						t.Error("read wrong bytes")
					}
				default:
					release := s.Cache.Hold(retain.Pin, x.Hash)
					err = add(s, x, 2+random.IntN(3))
					release()
				}
				if err != nil && !errors.Is(err, ErrMissing) && !errors.Is(err, ErrFull) {
					t.Error(err)
				}
			}
		})
	}
	wg.Wait()
	s.Close()
	files, _ := Survey(dir)
	if len(files) != len(s.index.entries) || len(files)*sampleBytes > capBytes {
		t.Errorf("%d files for %d entries", len(files), len(s.index.entries))
	}
	for _, f := range files {
		if f.Final {
			want(t, f.Verify(), nil)
		}
	}
}

func FuzzParseName(f *testing.F) {
	f.Add(fileName(newSample(1).Slice, true))
	f.Add(fileName(newSample(1).Slice, false))
	f.Add(manifest.Hash{}.String() + "-1-0")
	f.Fuzz(func(t *testing.T, name string) {
		if s, _, ok := parseName(name); ok && (allChunks(s).Len() != s.Chunks() || !filepath.IsLocal(name)) {
			t.Errorf("accepted %q", name)
		}
	})
}

// TestCheckWaitsUntilItsDropsAreHeard checks that Check returns only after its watchers know of
// each dropped slice. A donor tells trackers that its copies count as soon as Check returns.
func TestCheckWaitsUntilItsDropsAreHeard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		x := newSample(1)
		s := openDir(t, dir, Options{})
		mustAdd(t, s, x)
		heard := false
		s.Watch(func(Event) { time.Sleep(time.Second); heard = true })
		want(t, os.Remove(FileOf(dir, x.Slice).Path), nil)
		want(t, s.Checker.Check(t.Context()), nil)
		if !heard {
			t.Error("Check returned before its watcher had heard")
		}
	})
}
