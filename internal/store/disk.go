package store

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/kestrel-commons/kestrel/internal/durable"
)

// disk is all that a Store asks of its folder. Tests put one in its place that
// fills up, fails, and forgets whatever was not synced.
type disk interface {
	// Name returns the folder's absolute path.
	Name() string
	// Open takes the flags of os.OpenFile.
	Open(name string, flag int) (file, error)
	Stat(name string) (fs.FileInfo, error)
	Rename(from, to string) error
	// Link makes name a hard link to a file outside the folder.
	Link(path, name string) error
	Remove(name string) error
	List() ([]fs.DirEntry, error)
	// Sync makes the folder's names durable.
	Sync() error
	FreeBytes() (int64, error)
	Close() error
}

type file interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Sync() error
}

// folder is the real disk. It goes through os.Root because, on Windows, files
// opened that way can be renamed and deleted while they are being read.
type folder struct {
	*os.Root
	gate         gate
	parentSynced atomic.Bool
}

func openFolder(dir string) (*folder, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	return &folder{Root: root, gate: newGate()}, nil
}

func (d *folder) Open(name string, flag int) (file, error) {
	defer d.gate.enter().leave()
	f, err := d.OpenFile(name, flag, 0o600)
	if err != nil {
		return nil, err
	}
	return gatedFile{f, d.gate}, nil
}

func (d *folder) Link(path, name string) error { return os.Link(path, filepath.Join(d.Name(), name)) }

func (d *folder) List() ([]fs.DirEntry, error) { return os.ReadDir(d.Name()) }

// Sync also syncs the folder's own name, the first time,
// so that starting with an empty disk waits for no sync.
func (d *folder) Sync() error {
	if !d.parentSynced.Load() {
		if err := durable.SyncDir(filepath.Dir(d.Name())); err != nil {
			return err
		}
		d.parentSynced.Store(true)
	}
	return durable.SyncDir(d.Name())
}

func (d *folder) FreeBytes() (int64, error) { return FreeBytes(d.Name()) }

// A gate bounds the reads and writes in progress. Each one that blocks takes a
// thread, and a slow disk is no faster for being asked by a hundred peers at once.
type gate chan struct{}

func newGate() gate { return make(gate, 2) }

func (g gate) enter() gate { g <- struct{}{}; return g }

func (g gate) leave() { <-g }

// gatedFile leaves Sync outside the gate, so that no read waits for one.
type gatedFile struct {
	*os.File
	gate gate
}

func (f gatedFile) ReadAt(p []byte, offset int64) (int, error) {
	if readCached(f.File, p, offset) {
		return len(p), nil
	}
	defer f.gate.enter().leave()
	return f.File.ReadAt(p, offset)
}

func (f gatedFile) WriteAt(p []byte, offset int64) (int, error) {
	defer f.gate.enter().leave()
	return f.File.WriteAt(p, offset)
}

// lost reports whether err shows that a file's bytes are gone, or that this user
// may not read them, as after a run under sudo. Waiting cures neither.
func lost(err error) bool {
	return isAny(err, io.EOF, io.ErrUnexpectedEOF, fs.ErrNotExist, fs.ErrPermission,
		syscall.EIO, syscall.EBADMSG) // the last is a failed checksum in the file system
}

// passing reports whether err is the machine's trouble and not the file's, such as
// having too many files open. That is no reason to give up a good copy.
func passing(err error) bool {
	return errors.Is(err, fs.ErrClosed) || overloaded(err) || diskFull(err)
}

func isAny(err error, causes ...error) bool {
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}
