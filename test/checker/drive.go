//go:build linux

package main

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
)

const identityFile = "identity.key"

// A drive is a machine's data folder: a small file system of its own, so that it can really be full.
type drive struct {
	dir, nodeDir string
	// roomy is held by whoever needs free space on the drive, or has filled it on purpose.
	roomy sync.Mutex

	mu sync.Mutex
	// tamperings is how often the checker itself has changed the drive's files.
	tamperings int
	// rotten holds the digests of the files that the checker has corrupted.
	rotten map[string]bool
}

// An image is a node's folder at some moment, by path.
type image map[string][]byte

func mountDrive(dir, role string) (*drive, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	d := &drive{dir: dir, nodeDir: filepath.Join(dir, role), rotten: map[string]bool{}}
	return d, syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=16m,mode=700")
}

// enlarge makes room on the drive for a user who sets no limit on its cache.
func (d *drive) enlarge() error { return syscall.Mount("", d.dir, "", syscall.MS_REMOUNT, "size=512m") }

// survey returns the digests of the finished slices, less those that the checker has spoiled, which it names.
func (d *drive) survey() (digests map[string]string, damaged []string, tamperings int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	digests = readSlices(filepath.Join(d.nodeDir, "slices"))
	for name, digest := range digests {
		if d.rotten[digest] {
			damaged = append(damaged, name)
			delete(digests, name)
		}
	}
	return digests, damaged, d.tamperings
}

// hasGivenUp reports whether a slice's file is gone, although the checker has changed nothing since it counted its tamperings.
func (d *drive) hasGivenUp(slice string, tamperings int) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	_, err := os.Stat(filepath.Join(d.nodeDir, "slices", slice))
	return errors.Is(err, fs.ErrNotExist) && d.tamperings == tamperings
}

// heldBytes adds up the finished slices.
func (d *drive) heldBytes() (total int) {
	for name := range listSlices(filepath.Join(d.nodeDir, "slices")) {
		total += weightBytes(name)
	}
	return total
}

// snapshot copies the node's folder into memory. The node may be running, so files that vanish meanwhile are left out.
func (d *drive) snapshot() image {
	files := image{}
	filepath.WalkDir(d.nodeDir, func(path string, entry fs.DirEntry, err error) error { //nolint:errcheck // The callback never fails.
		if err == nil && entry.Type().IsRegular() {
			if data, err := os.ReadFile(path); err == nil {
				files[path] = data
			}
		}
		return nil
	})
	return files
}

// restore makes the node's folder hold just these files.
func (d *drive) restore(files image) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.tamperings++
	err := os.RemoveAll(d.nodeDir)
	for path, data := range files {
		err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, data, 0o600))
	}
	return err
}

func (d *drive) wipe(keepIdentity bool) error {
	files := d.snapshot()
	maps.DeleteFunc(files, func(path string, _ []byte) bool { return !keepIdentity || filepath.Base(path) != identityFile })
	return d.restore(files)
}

// rot spoils a third of the slices, catalogues and manifests in place: mostly by one bit, and sometimes by a lost tail.
func (d *drive) rot(rng *rand.Rand, spare func(path string) bool) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.tamperings++
	files := d.snapshot()
	for _, path := range slices.Sorted(maps.Keys(files)) {
		data := files[path]
		if len(data) == 0 || filepath.Base(path) == identityFile || spare(path) || rng.IntN(3) > 0 {
			continue
		}
		if at := rng.IntN(len(data)); rng.IntN(5) == 0 {
			data = data[:at]
		} else {
			data[at] ^= 1 << rng.IntN(8)
		}
		d.rotten[digest(data)] = true
		if err := overwrite(path, data); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// overwrite changes a file under those who have it open.
func overwrite(path string, data []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, f.Truncate(int64(len(data))), f.Close())
}

// fill uses up every free block of the drive, until free is called.
func (d *drive) fill() error {
	d.roomy.Lock()
	f, err := os.Create(filepath.Join(d.dir, "filler"))
	if err != nil {
		return err
	}
	defer f.Close()
	for block := make([]byte, 1<<20); err == nil; {
		_, err = f.Write(block)
	}
	if errors.Is(err, syscall.ENOSPC) {
		return nil
	}
	return err
}

func (d *drive) free() error {
	defer d.roomy.Unlock()
	return os.Remove(filepath.Join(d.dir, "filler"))
}
