//go:build linux

package run

import (
	"errors"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/lab/virtual"
)

// diskWorkers is how many nodes' folders are copied or removed at once.
const diskWorkers = 16

// wipe erases all of a node's data but its key. Its settings are not on disk.
func wipe(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if e.Name() != node.KeyFile {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, e.Name())))
		}
	}
	return unlessGone(err)
}

// restore puts a snapshot in the place of a node's data.
func restore(dir, snapshot string) error {
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	return copyTree(dir, snapshot)
}

// copyTree copies a folder that may be in use, so that files vanish as it goes.
func copyTree(to, from string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(path string, e fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case e.IsDir():
			err = os.MkdirAll(filepath.Join(to, path), 0o700)
		case e.Type().IsRegular():
			err = copyFile(filepath.Join(to, path), filepath.Join(from, path))
		}
		return unlessGone(err)
	})
}

func copyFile(to, from string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(to, os.O_CREATE|os.O_WRONLY|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	// The hole with which a slice's file begins on virtual links is not filled in.
	hole, err := source.Seek(0, unix.SEEK_DATA)
	if errors.Is(err, unix.ENXIO) { // The file has no data.
		return target.Close()
	}
	if err == nil {
		_, err = io.Copy(io.NewOffsetWriter(target, hole), source)
	}
	return errors.Join(err, target.Close())
}

// place is where some of one slice's weights lie.
type place struct {
	path           string
	offset, length int64
}

// flip changes one byte in a share of the places, as a failing disk would.
func flip(places []place, share float64, rng *rand.Rand) error {
	hit := int(math.Round(share * float64(len(places))))
	for _, i := range rng.Perm(len(places))[:hit] {
		p := places[i]
		if err := unlessGone(flipByte(p.path, p.offset+rng.Int64N(p.length))); err != nil {
			return err
		}
	}
	return nil
}

func flipByte(path string, offset int64) error {
	if err := os.Chmod(path, 0o600); err != nil { // The store keeps slices read-only.
		return err
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	var b [1]byte
	_, err = file.ReadAt(b[:], offset)
	if err == nil {
		_, err = file.WriteAt([]byte{^b[0]}, offset)
	}
	return errors.Join(err, file.Close())
}

func unlessGone(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// stored says where the store in dir keeps each finished slice.
func stored(dir string, isVirtual bool) (places []place, err error) {
	files, err := store.Survey(dir)
	for _, f := range files {
		if f.Final {
			p := place{f.Path, 0, int64(f.Slice.Bytes)}
			if isVirtual {
				p.offset, p.length = virtual.States(f.Slice)
			}
			places = append(places, p)
		}
	}
	return places, err
}

// removeAll removes a folder of many folders, several at a time.
func removeAll(dir string) error {
	entries, err := os.ReadDir(dir)
	var g errgroup.Group
	g.SetLimit(diskWorkers)
	for _, e := range entries {
		g.Go(func() error { return os.RemoveAll(filepath.Join(dir, e.Name())) })
	}
	return errors.Join(unlessGone(err), g.Wait(), os.RemoveAll(dir))
}
