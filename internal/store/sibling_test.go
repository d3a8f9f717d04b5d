package store

import (
	"os"
	"testing"
)

// siblings returns a donor's store and a chatter's cache that are each other's sibling, and their
// folders. The cache has room for cacheSamples slices.
func siblings(t *testing.T, cacheSamples int64) (donor, cache *Store, donorDir, cacheDir string) {
	donorDir = t.TempDir()
	cacheDir = t.TempDir()
	donor = openDir(t, donorDir, Options{SiblingDir: cacheDir})
	cache = openDir(t, cacheDir, Options{SiblingDir: donorDir, CapBytes: cacheSamples * sampleBytes, Evict: true})
	return donor, cache, donorDir, cacheDir
}

func flipFirstByte(t *testing.T, f File) {
	t.Helper()
	data, err := os.ReadFile(f.Path)
	want(t, err, nil)
	data[0] ^= 1
	want(t, os.WriteFile(f.Path, data, 0o600), nil)
}

func TestAnAdoptedSliceIsOneFileThatEitherStoreMayDrop(t *testing.T) {
	donor, cache, donorDir, cacheDir := siblings(t, 1)
	x := newSample(1)
	y := newSample(2)
	z := newSample(3)
	mustAdd(t, donor, x, y, z)

	// Begin to download the slice, to check that adopting it replaces the unfinished copy.
	want(t, add(cache, x, 2), nil)
	if !cache.Sibling.Adopt(x.Slice, false) || !FileOf(cacheDir, x.Slice).SharedWith(donorDir) {
		t.Fatal("the cache does not share the donor's file")
	}
	if freeable := cache.Room.FreeableBytes(x.Hash); freeable != 0 {
		t.Errorf("removing a shared slice is said to free %d bytes", freeable)
	}
	if cache.Sibling.Adopt(y.Slice, false) || FileOf(cacheDir, y.Slice).SharedWith(donorDir) {
		t.Error("a slice was adopted beyond the cap")
	}
	if !cache.Sibling.Adopt(y.Slice, true) || cache.Has(x.Hash) {
		t.Error("adopting did not evict")
	}
	lose(cache, y.Hash)
	want(t, donor.Checker.Check(t.Context()), nil)
	for _, kept := range []sample{x, y, z} {
		wantReadable(t, donor, kept)
	}

	cache.Sibling.Adopt(z.Slice, true)
	lose(donor, z.Hash)
	want(t, cache.Close(), nil)
	wantReadable(t, openDir(t, cacheDir, Options{}), z)
}

func TestARottenFileIsNeitherAdoptedNorSwappedForASoundOne(t *testing.T) {
	donor, cache, donorDir, _ := siblings(t, 9)
	x := newSample(1)
	mustAdd(t, donor, x)
	flipFirstByte(t, FileOf(donorDir, x.Slice))
	if cache.Sibling.Adopt(x.Slice, true) {
		t.Fatal("a rotten slice was adopted")
	}
	mustAdd(t, cache, x)
	cache.Sibling.Deduplicate(t.Context())
	want(t, cache.Verify(x.Hash), nil)
}

func TestDeduplicateKeepsTheDonorsFile(t *testing.T) {
	donor, cache, donorDir, cacheDir := siblings(t, 9)
	x := newSample(1)
	mustAdd(t, donor, x)
	mustAdd(t, cache, x)
	before, err := os.Stat(FileOf(donorDir, x.Slice).Path)
	want(t, err, nil)

	cache.Sibling.Deduplicate(t.Context())
	after, err := os.Stat(FileOf(cacheDir, x.Slice).Path)
	want(t, err, nil)
	if names, _ := os.ReadDir(cacheDir); !os.SameFile(before, after) || len(names) != 1 {
		t.Errorf("the cache has %v, and not just the donor's file", names)
	}
	wantReadable(t, cache, x)
}

func TestADiskWithoutHardLinksGetsACopy(t *testing.T) {
	donor, _, donorDir, _ := siblings(t, 9)
	x := newSample(1)
	mustAdd(t, donor, x)
	cache := openMem(t, newMemDisk(), Options{SiblingDir: donorDir})
	if !cache.Sibling.Adopt(x.Slice, false) {
		t.Fatal("the slice was not adopted")
	}
	wantReadable(t, cache, x)
}

// fullDisk reports no free space whatever is deleted, as a real disk would if every file had
// another hard link.
type fullDisk struct{ disk }

func (fullDisk) FreeBytes() (int64, error) { return 0, nil }

func TestEvictingSharedFilesIsNotTakenForFreeRoom(t *testing.T) {
	donor, _, donorDir, _ := siblings(t, 9)
	x := newSample(1)
	y := newSample(2)
	mustAdd(t, donor, x, y)
	folder, err := openFolder(t.TempDir())
	want(t, err, nil)
	cache, err := open(fullDisk{folder}, Options{SiblingDir: donorDir, Evict: true})
	want(t, err, nil)
	defer cache.Close()

	if !cache.Sibling.Adopt(x.Slice, false) || !cache.Sibling.Adopt(y.Slice, false) {
		t.Fatal("a hard link was refused for lack of room on the disk")
	}
	want(t, add(cache, newSample(3), 1), ErrFull)
}
