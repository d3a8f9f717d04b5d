package store

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"os"
	"sync"
	"testing/fstest"
)

// memDisk is a disk in memory that can simulate a power cut, in which anything that was not synced
// may be lost.
type memDisk struct {
	mu          sync.Mutex
	names       map[string]*memFile
	syncedNames map[string]*memFile
	free        int64
	open        int
	// before, if set, is called before each disk operation. If it returns an error, the operation
	// fails with that error.
	before func(op string) error
}

type memFile struct {
	disk         *memDisk
	data, synced []byte
}

func newMemDisk() *memDisk { return &memDisk{names: map[string]*memFile{}, free: 1 << 40} }

func (d *memDisk) do(op string, f func() error) error {
	d.mu.Lock()
	before := d.before
	d.mu.Unlock()
	if before != nil {
		if err := before(op); err != nil {
			return err
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return f()
}

func (d *memDisk) intercept(before func(op string) error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.before = before
}

func (d *memDisk) fail(op string, err error) {
	d.intercept(func(this string) error {
		if this == op {
			return err
		}
		return nil
	})
}

// crash returns a copy of the disk as a restart would find it. keepNames and keepBytes say whether
// unsynced file names and unsynced bytes survive, because a real file system may keep either
// without the other.
func (d *memDisk) crash(keepNames, keepBytes bool) *memDisk {
	d.mu.Lock()
	defer d.mu.Unlock()
	after := newMemDisk()
	names := d.syncedNames
	if keepNames {
		names = d.names
	}
	for name, f := range names {
		data := f.synced
		if keepBytes {
			data = f.data
		}
		after.names[name] = &memFile{disk: after, data: bytes.Clone(data), synced: f.synced}
	}
	return after
}

func (d *memDisk) Open(name string, flag int) (f file, err error) {
	err = d.do("open", func() error {
		if flag&os.O_CREATE != 0 {
			d.names[name] = &memFile{disk: d}
		}
		if d.names[name] == nil {
			return fs.ErrNotExist
		}
		f = d.names[name]
		d.open++
		return nil
	})
	return f, err
}

func (d *memDisk) Name() string { return "" }

func (d *memDisk) Stat(string) (fs.FileInfo, error) { return nil, errors.ErrUnsupported }

func (d *memDisk) Link(string, string) error { return errors.ErrUnsupported }

func (d *memDisk) Rename(from, to string) error {
	return d.do("rename", func() error {
		if d.names[from] == nil {
			return fs.ErrNotExist
		}
		d.names[to] = d.names[from]
		delete(d.names, from)
		return nil
	})
}

func (d *memDisk) Remove(name string) error {
	return d.do("remove", func() error { delete(d.names, name); return nil })
}

func (d *memDisk) Visit(visit func(string)) error {
	listing, err := d.List()
	for _, item := range listing {
		visit(item.Name())
	}
	return err
}

func (d *memDisk) List() ([]fs.DirEntry, error) {
	listing := fstest.MapFS{}
	for name := range d.names {
		listing[name] = &fstest.MapFile{}
	}
	return listing.ReadDir(".")
}

func (d *memDisk) Sync() error {
	return d.do("sync folder", func() error { d.syncedNames = maps.Clone(d.names); return nil })
}

func (d *memDisk) FreeBytes() (int64, error) { return d.free, nil }
func (d *memDisk) Close() error              { return nil }

func (f *memFile) ReadAt(p []byte, offset int64) (n int, err error) {
	err = f.disk.do("read", func() error {
		n, err = bytes.NewReader(f.data).ReadAt(p, offset)
		return err
	})
	return n, err
}

func (f *memFile) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.disk.do("write", func() error {
		f.data = append(f.data, make([]byte, max(0, int(offset)+len(p)-len(f.data)))...)
		n = copy(f.data[offset:], p)
		return nil
	})
	return n, err
}

func (f *memFile) Sync() error {
	return f.disk.do("sync", func() error { f.synced = bytes.Clone(f.data); return nil })
}

func (f *memFile) Close() error {
	return f.disk.do("close", func() error { f.disk.open--; return nil })
}
