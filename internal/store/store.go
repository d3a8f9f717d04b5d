// Package store keeps verified slices on disk, and reads them back verified.
//
// A Store is a folder with one file a slice. There is one way in:
//
//	Begin   reserves room, and creates NAME.part with the chunks' hashes
//	Put     writes verified chunks into it; they can be served at once
//	commit  syncs the file, renames it to NAME and syncs the folder
//	Stored  tells the watchers, who only now may report the slice
//
// Nothing on disk is trusted, not even a file's name. Every read is checked
// against the slice's hash, so a crash, a full disk or rot can cost a slice but
// cannot pass off a wrong byte.
//
// A slice can also stay in a file that the user already has: see Link.
// And two stores on one disk can share a slice's file: see Adopt.
//
// An Origin serves the same slices straight from the operator's GGUF files.
package store

import (
	"cmp"
	"container/list"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

var (
	// ErrMissing reports a slice, or a chunk of one, that is not here.
	ErrMissing = errors.New("not on this disk")
	// ErrRotten reports a slice that failed its check, and has been dropped.
	ErrRotten = errors.New("damaged on this disk")
	// ErrFull reports that the cap, or the disk itself, leaves no room.
	ErrFull = errors.New("no room on this disk")
	// ErrClosed reports use after Close.
	ErrClosed = errors.New("the store is closed")
)

// Reader is what a node can serve. It is safe for concurrent use.
type Reader interface {
	// Has reports whether the whole slice can be read. It does no I/O.
	Has(manifest.Hash) bool

	// Durable reports whether the whole slice would survive a power cut, and so
	// may be reported to a tracker. It does no I/O.
	Durable(manifest.Hash) bool

	// List returns the durable slices, in no order.
	List() []manifest.Hash

	// Hashes returns the chunk hashes of a slice, whole or not.
	Hashes(manifest.Slice) (manifest.ChunkHashes, error)

	// ReadChunks returns count verified chunks from first on, in buf if they
	// fit. The slice need not be whole.
	ReadChunks(s manifest.Slice, first, count int, buf []byte) ([]byte, error)

	// Watch calls f for each later event, until stop is called.
	Watch(f func(Event)) (stop func())
}

// Options are a Store's limits.
type Options struct {
	// CapBytes bounds the weights held, unfinished slices included at their
	// full size. Zero means no cap.
	CapBytes int64
	// HeadroomBytes is how much of the disk to leave free for others.
	HeadroomBytes int64
	// Evict lets Begin make room by dropping the unpinned slices that were used
	// longest ago. A donor's copies are promised to others, so it leaves this off.
	Evict bool
	// SiblingDir, if it is set, is the folder of the same volunteer's other store. It need not exist.
	SiblingDir string
	// Log may be nil.
	Log *slog.Logger
}

// Store is a folder of slices. It is safe for concurrent use, but only one
// Store may use a folder at a time.
type Store struct {
	watchers
	opts    Options // mu guards its limits
	disk    disk
	commits committer
	rot     chan struct{} // see Rot
	sibling siblingListing

	// naming is held while files are created, renamed or deleted, so that
	// entries and the folder change in step. It is taken before mu. Reads and
	// Put do not take it, and nobody holds it across a sync.
	naming sync.Mutex

	mu      sync.Mutex // never held across I/O
	closed  bool
	entries map[manifest.Hash]*entry
	byState [states]shelf
	pins    map[manifest.Hash]int
	handles list.List // of *handle, least recently used first
}

// Open opens or creates the store in dir, and recovers the chunks of slices
// that were unfinished. It reads no whole slice; Check does that. It does not
// evict either: a cap that has been lowered takes effect at the next Begin or Trim.
func Open(dir string, opts Options) (*Store, error) {
	d, err := openFolder(dir)
	if err != nil {
		return nil, fmt.Errorf("opening the store: %w", err)
	}
	return open(d, opts)
}

func open(d disk, opts Options) (*Store, error) {
	opts.CapBytes = cmp.Or(opts.CapBytes, math.MaxInt64)
	opts.Log = cmp.Or(opts.Log, slog.New(slog.DiscardHandler))
	s := &Store{
		opts:    opts,
		disk:    d,
		commits: newCommitter(),
		rot:     make(chan struct{}, 1),
		entries: make(map[manifest.Hash]*entry),
		pins:    make(map[manifest.Hash]int),
	}
	if err := s.restore(); err != nil {
		d.Close()
		return nil, fmt.Errorf("opening the store: %w", err)
	}
	go s.commitLoop()
	return s, nil
}

// Close makes the whole slices durable, and leaves the others to be resumed.
func (s *Store) Close() error {
	s.mu.Lock()
	again := s.closed
	s.closed = true
	s.mu.Unlock()
	if again {
		return nil
	}
	close(s.commits.stop)
	<-s.commits.stopped
	s.closeHandles()
	return s.disk.Close()
}

// Has implements Reader.
func (s *Store) Has(h manifest.Hash) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	e := s.entries[h]
	return e != nil && e.isWhole()
}

// Durable implements Reader.
func (s *Store) Durable(h manifest.Hash) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	e := s.entries[h]
	return e != nil && e.durable
}

// Have returns the chunks of a slice that can be read. It does no I/O.
func (s *Store) Have(h manifest.Hash) manifest.ChunkSet {
	s.mu.Lock()
	defer s.mu.Unlock()
	if e := s.entries[h]; e != nil {
		return e.have
	}
	return manifest.ChunkSet{}
}

// List implements Reader.
func (s *Store) List() []manifest.Hash {
	s.mu.Lock()
	defer s.mu.Unlock()
	hashes := make([]manifest.Hash, 0, len(s.entries))
	for h, e := range s.entries {
		if e.durable {
			hashes = append(hashes, h)
		}
	}
	return hashes
}

// Usage returns the bytes that are taken, and the cap, which is math.MaxInt64
// if there is none. Abandoned and obsolete slices are left out, since they give
// way to any Begin.
func (s *Store) Usage() (usedBytes, capBytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.byState[whole].bytes + s.byState[filling].bytes, s.opts.CapBytes
}

// FreeBytes returns how much more this user may write to the disk that holds
// dir, which must exist.
func FreeBytes(dir string) (int64, error) {
	free, _, err := DiskBytes(dir)
	return free, err
}

// DiskBytes is like FreeBytes, and also returns the size of the disk.
func DiskBytes(dir string) (freeBytes, totalBytes int64, err error) {
	freeBytes, totalBytes, err = diskBytes(dir)
	if err != nil {
		return 0, 0, &os.PathError{Op: "measuring free space", Path: dir, Err: err}
	}
	return freeBytes, totalBytes, nil
}

func sliceError(h manifest.Hash, err error) error {
	return fmt.Errorf("slice %.12s: %w", h, err)
}
