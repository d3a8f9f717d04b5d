package retain

import (
	"container/list"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

type testFile struct {
	slice                              manifest.Slice
	in                                 *list.List
	optional, imported, spared, shared bool
	holds                              []Hold
}

func (f *testFile) Slice() manifest.Slice { return f.slice }
func (f *testFile) DiskBytes() int64      { return int64(f.slice.Bytes) }
func (f *testFile) Optional() bool        { return f.optional }

// testFiles has the files in the order of their use. A file's index is the first byte of its hash.
type testFiles struct {
	all      []*testFile
	finished *list.List
}

func (fs *testFiles) Whole(h manifest.Hash) bool    { return fs.all[h[0]].in == fs.finished }
func (fs *testFiles) Imported(h manifest.Hash) bool { return fs.all[h[0]].imported }

func drawCache(r *rand.Rand) (Cache, []*testFile) {
	files := &testFiles{finished: list.New()}
	c := Cache{Files: files, Ledger: NewLedger(), Abandoned: list.New(), Filling: list.New(), Finished: files.finished}
	for i := range r.IntN(25) {
		f := &testFile{slice: manifest.Slice{Hash: manifest.Hash{byte(i)}, Bytes: 1 + r.IntN(9)}, optional: r.IntN(2) == 0}
		f.in = []*list.List{c.Abandoned, c.Filling, c.Finished}[min(r.IntN(8), 2)]
		if f.in == c.Finished {
			f.imported = r.IntN(6) == 0
			f.spared = r.IntN(6) == 0
			f.shared = r.IntN(6) == 0
		}
		for _, why := range []Hold{Import, Turn, Pull, Pin} {
			c.Ledger.Hold(why, f.slice.Hash)
			if r.IntN(6) == 0 {
				c.Ledger.Hold(why, f.slice.Hash)
				f.holds = append(f.holds, why)
			}
			c.Ledger.Release(why, f.slice.Hash)
		}
		f.in.PushBack(f)
		files.all = append(files.all, f)
	}
	return c, files.all
}

// lateness returns how late a file should be evicted, or -1 for never.
func lateness(c Cache, f *testFile, evicts bool) int {
	has := func(why Hold) bool { return slices.Contains(f.holds, why) }
	switch {
	case f.in == c.Abandoned:
		return 0
	case !evicts, (has(Pin) || f.spared) && !f.imported, f.in == c.Filling && (!f.optional || len(f.holds) > 0):
		return -1
	case has(Pull):
		return 4
	case has(Turn) || has(Import):
		return 3
	case f.in == c.Filling:
		return 2
	}
	return 1
}

func TestACacheEvictsTheLeastWantedAndNoMoreThanItMust(t *testing.T) {
	r := rand.New(rand.NewPCG(6, 6))
	for range 20_000 {
		c, files := drawCache(r)
		need := Need{CapBytes: r.Int64N(80) - 30, DiskBytes: r.Int64N(80) - 30, Evicts: r.IntN(5) > 0}
		need.Spared = func(h manifest.Hash) bool { return files[h[0]].spared }
		need.Shared = func(f File) bool { return f.(*testFile).shared }
		permits, left := c.Evict(need)

		byLateness := func(a, b *testFile) int { return lateness(c, a, need.Evicts) - lateness(c, b, need.Evicts) }
		for _, f := range slices.SortedStableFunc(slices.Values(files), byLateness) {
			helps := need.CapBytes > 0 || (need.DiskBytes > 0 && !f.shared)
			if !helps || lateness(c, f, need.Evicts) < 0 {
				continue
			}
			if len(permits) == 0 || permits[0].Hash() != f.slice.Hash || !permits[0].Holds() || permits[0].Covers(DamagedFile) {
				t.Fatalf("%+v is not the next to go", f)
			}
			permits = permits[1:]
			need.CapBytes -= f.DiskBytes()
			if !f.shared {
				need.DiskBytes -= f.DiskBytes()
			}
		}
		if len(permits) > 0 || left.CapBytes != need.CapBytes || left.DiskBytes != need.DiskBytes {
			t.Fatalf("%d slices too many go, and %+v is left in place of %+v", len(permits), left, need)
		}
	}
}

func TestNoHeldSliceIsRemovedOrPassesThrough(t *testing.T) {
	r := rand.New(rand.NewPCG(7, 7))
	for range 2000 {
		c, files := drawCache(r)
		for _, f := range files {
			one := []manifest.Hash{f.slice.Hash}
			if permits, ok := c.Remove(slices.Values(one)); ok != (len(f.holds) == 0) || ok != (len(permits) == 1) {
				t.Fatalf("removing %+v gives %d permits, and %v", f, len(permits), ok)
			}
			if redundant := len(c.Redundant(one)) > 0; redundant != f.imported {
				t.Fatalf("%+v is redundant: %v", f, redundant)
			}
			c.Ledger.Pass(one)
			meanwhile := []Hold{Import, Turn, Pull, Pin}[r.IntN(4)]
			c.Ledger.Hold(meanwhile, one[0])
			c.Ledger.Release(meanwhile, one[0])
			unwanted := f.in == c.Finished && len(f.holds) == 0 && meanwhile != Turn && meanwhile != Pull
			if goes := len(c.EndPass(one)) > 0; goes != unwanted || len(c.EndPass(one)) > 0 {
				t.Fatalf("%+v, held meanwhile for %d, goes: %v", f, meanwhile, goes)
			}
		}
	}
}
