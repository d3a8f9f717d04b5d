// Package store keeps verified slices on disk, and reads them back verified.
//
// A Store is a folder with one file for each slice. A slice is stored in four steps:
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
// Package retain decides which slices are kept, and a slice is deleted only with its permit: see delete.go.
//
// A slice can also stay in a file that the user already has: see Imports.
// Chunks that cannot be verified yet may wait on the disk, where no read finds them: see Unverified.
// Two stores on one disk can share a slice's file: see Sibling.
//
// An Origin serves the same slices straight from the operator's GGUF files.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
)

var (
	// ErrMissing means that the store does not hold the slice, or the chunk, that was asked for.
	ErrMissing = errors.New("the weights are not on this disk")
	// ErrRotten means that a stored slice did not match its hash or could not be read, and has been
	// dropped.
	ErrRotten = errors.New("the weights were damaged on this disk")
	// ErrFull means that there is no room for a slice, either under the store's cap or on the disk.
	ErrFull = errors.New("there is no room on this disk")
	// ErrInUse means that slices were not deleted because a task holds them.
	ErrInUse = errors.New("the weights are in use")
	// ErrClosed means that the store was used after Close.
	ErrClosed = errors.New("the store of slices has been closed")
)

// Reader gives access to the slices that a node can serve to its peers. It is safe for concurrent
// use.
type Reader interface {
	// Has reports whether the whole slice can be read. It does no I/O.
	Has(manifest.Hash) bool

	// Durable reports whether the whole slice would survive a power cut, and so
	// may be reported to a tracker. It does no I/O.
	Durable(manifest.Hash) bool

	// List returns the durable slices, in no order.
	List() []manifest.Hash

	// Hashes returns the chunk hashes of a slice, which need not be whole.
	Hashes(manifest.Slice) (manifest.ChunkHashes, error)

	// ReadChunks returns count verified chunks, starting at chunk first. It uses buf if that is
	// large enough. The slice need not be whole.
	ReadChunks(s manifest.Slice, first, count int, buf []byte) ([]byte, error)

	// Reopen makes later reads of a slice use the file that has the slice's name now. A file that is
	// already open can still be read after it has been deleted or replaced, so call Reopen before
	// telling anyone that the slice is safe here. If the file is gone, Reopen or the next read fails.
	// Reopen also syncs the file, which may have been restored from a backup a moment ago.
	Reopen(manifest.Hash) error

	// VerifyOnDisk verifies all of a durable slice as the disk has it, whatever the system has cached. A proof that lets
	// another node delete its copy needs that.
	VerifyOnDisk(manifest.Hash) error

	// Watch calls f for each later event, in order, until stop is called. No lock is held during
	// the call, so f may use the Reader. It must not block for long, because other events wait
	// behind it. An event arrives some time after the change that it reports, and a few may arrive
	// after stop.
	Watch(f func(Event)) (stop func())
}

// Options are a Store's limits.
type Options struct {
	// CapBytes limits the total size of the slices in the store. An unfinished slice counts at its
	// full size. Zero means no limit.
	CapBytes int64
	// HeadroomBytes is how much disk space the store must leave free for other programs.
	HeadroomBytes int64
	// Evict lets Begin make room by dropping the least recently used slices that are not pinned. A
	// chatter's cache turns it on. A donor leaves it off, because the swarm counts on its copies.
	Evict bool
	// OrderFile, if it is set, is where the order in which slices were used is kept from one run to the next.
	OrderFile string
	// HideUse keeps chats from changing the order of the slices that were here at the start. Others may know that those were here,
	// and could later tell from the survivors which were used.
	HideUse bool
	// SiblingDir, if it is set, is the folder of the same volunteer's other store. It need not exist.
	SiblingDir string
	// CheckCap, if it is set, is asked before slices are evicted down to a cap that the store is already
	// over. If it returns an error, nothing is evicted, and whatever needed the room fails with that error.
	CheckCap func(s *Store, capBytes int64) error
	// Models, if it is set, returns the models whose slices may be in the store, so that each one's dense weights are evicted
	// after its experts. It is called before a slice is added, so it must be quick, and must not use the store.
	Models func() []*manifest.Manifest
	// LoadKept, if it is set, returns the versions that the owner keeps. It is given the store's folder, and what is in it. It is called
	// when the store opens, and when a Rescan has found slices. It must not use the store.
	LoadKept func(dir string, locate Locator) retain.Kept
	// BeforeAdd, if it is set, is called before a slice gets a file in the folder, has an unfinished file continued, or is spared from
	// eviction for a turn whose use is hidden, and never twice at once. If it returns an error, the slice is not stored.
	BeforeAdd func(manifest.Hash) error
	// MayTakeIn, if it is set, is asked before Cache.Rescan takes in any files. It must not use the store.
	MayTakeIn func() bool
	// Medium, if it is set, stands between the store and the files of its slices.
	Medium Medium
	// Log receives warnings about damaged or undeletable files. If it is nil, they are discarded.
	Log *slog.Logger
}

// Store is a folder of slices. It is safe for concurrent use, but only one
// Store can use a folder at a time: see ErrShared.
type Store struct {
	Room       Room
	Cache      Cache
	Imports    Imports
	Sibling    Sibling
	Quarantine Quarantine
	Checker    Checker
	Unverified Unverified
	Writes     Writes

	// opts holds the store's options. Its CapBytes and HeadroomBytes can change, and mu guards them.
	opts     Options
	disk     disk
	watchers watchers
	commits  *committer
	found    foundFiles

	// namesMu is held while files are created, renamed or deleted, so that the index and the folder
	// change together. It is taken before mu. Reads and Put do not take it, and nobody holds it
	// during a sync.
	namesMu sync.Mutex

	// mu guards the index and the open files. It is never held during I/O.
	mu      sync.Mutex
	index   index
	handles handleCache
}

// Open opens or creates the store in dir, and recovers the chunks of slices
// that were unfinished. It reads no whole slice; Check does that. It does not
// evict either: a cap that has been lowered takes effect at the next Begin or Trim.
func Open(dir string, opts Options) (*Store, error) {
	if err := checkApart(dir, opts.SiblingDir); err != nil {
		return nil, err
	}
	if opts.Evict {
		if err := checkNotDonated(dir); err != nil {
			return nil, err
		}
	}
	d, err := openFolder(dir)
	if err != nil {
		return nil, fmt.Errorf("cannot open the folder that stores the slices: %w", err)
	}
	return open(withMedium(d, opts.Medium), opts)
}

func open(d disk, opts Options) (*Store, error) {
	opts.CapBytes = cmp.Or(opts.CapBytes, math.MaxInt64)
	opts.Log = cmp.Or(opts.Log, slog.New(slog.DiscardHandler))
	if opts.BeforeAdd == nil {
		opts.BeforeAdd = func(manifest.Hash) error { return nil }
	}
	metered := newMeter(d)
	metered.persists = opts.Evict
	s := &Store{opts: opts, disk: metered, index: newIndex()}
	s.Room = Room{store: s, meter: metered}
	s.Cache = Cache{store: s, ledger: retain.NewLedger()}
	s.Imports = Imports{store: s, copying: make(map[manifest.Hash]int)}
	s.Sibling = Sibling{store: s, dir: opts.SiblingDir}
	s.Quarantine = Quarantine{store: s}
	s.Checker = Checker{store: s, rot: make(chan struct{}, 1)}
	s.Unverified = Unverified{store: s}
	s.Writes = Writes{store: s}
	s.found = foundFiles{store: s}
	s.commits = newCommitter(s)
	s.handles = handleCache{disk: d, mu: &s.mu}
	if err := s.restore(); err != nil {
		d.Close()
		return nil, fmt.Errorf("cannot open the folder that stores the slices: %w", err)
	}
	s.Cache.loadKept()
	go s.commits.run()
	return s, nil
}

// Close closes the store. It first makes the whole slices durable, unless that takes over closePatience. The others stay on disk,
// as the unfinished ones do, and the next Open takes them up.
func (s *Store) Close() error {
	s.mu.Lock()
	again := s.index.closed
	s.index.closed = true
	s.mu.Unlock()
	if again {
		return nil
	}
	s.commits.stop()
	s.Cache.SaveOrder()
	s.handles.closeAll()
	return s.disk.Close()
}

// Dir returns the absolute path of the store's folder.
func (s *Store) Dir() string { return s.disk.Name() }

// Watch implements Reader.
func (s *Store) Watch(f func(Event)) (stop func()) { return s.watchers.add(f) }

// Has implements Reader.
func (s *Store) Has(h manifest.Hash) bool { return s.entryIf(h, (*entry).isWhole) != nil }

// Durable implements Reader.
func (s *Store) Durable(h manifest.Hash) bool { return s.entryIf(h, (*entry).isDurable) != nil }

// Find returns the durable slice that has a hash. Its file's name describes it, so no manifest is needed.
func (s *Store) Find(h manifest.Hash) (manifest.Slice, bool) {
	if e := s.entryIf(h, (*entry).isDurable); e != nil {
		return e.slice, true
	}
	return manifest.Slice{}, false
}

// entryIf returns a slice's entry, or nil unless there is one that passes a test. It calls test while holding s.mu.
func (s *Store) entryIf(h manifest.Hash, test func(*entry) bool) *entry {
	s.mu.Lock()
	defer s.mu.Unlock()
	if e := s.index.entries[h]; e != nil && test(e) {
		return e
	}
	return nil
}

// findIf is like entryIf, but returns ErrMissing or ErrClosed in place of nil.
func (s *Store) findIf(h manifest.Hash, test func(*entry) bool) (*entry, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	e, err := s.index.find(h)
	if err != nil || !test(e) {
		return nil, sliceError(h, cmp.Or(err, ErrMissing))
	}
	return e, nil
}

// Have returns the chunks of a slice that can be read. It does no I/O.
func (s *Store) Have(h manifest.Hash) manifest.ChunkSet {
	s.mu.Lock()
	defer s.mu.Unlock()
	if e := s.index.entries[h]; e != nil {
		return e.have
	}
	return manifest.ChunkSet{}
}

// List implements Reader.
func (s *Store) List() []manifest.Hash {
	entries := s.durableEntries()
	hashes := make([]manifest.Hash, len(entries))
	for i, e := range entries {
		hashes[i] = e.slice.Hash
	}
	return hashes
}

// All yields the slices that are durable when it begins, in a random order. It takes a quarter of List's memory meanwhile.
func (s *Store) All(yield func(manifest.Hash) bool) {
	entries := s.durableEntries()
	for i := range entries {
		j := i + rand.N(len(entries)-i)
		entries[i], entries[j] = entries[j], entries[i]
		if !yield(entries[i].slice.Hash) {
			return
		}
	}
}

func (s *Store) durableEntries() []*entry {
	s.mu.Lock()
	defer s.mu.Unlock()
	entries := make([]*entry, 0, len(s.index.entries))
	for _, e := range s.index.entries {
		if e.durable {
			entries = append(entries, e)
		}
	}
	return entries
}

// Len returns the number of durable slices.
func (s *Store) Len() (n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range s.index.entries {
		if e.durable {
			n++
		}
	}
	return n
}

// UnknownFreeBytes stands for the free space of a disk that reports no size, as some network and memory file systems do. It is
// more than any cap, so such a disk counts as full only once it has refused a write.
const UnknownFreeBytes = 1 << 56

// FreeBytes returns how much more this user may write to the disk that holds
// dir, which must exist, or UnknownFreeBytes.
func FreeBytes(dir string) (int64, error) {
	free, _, err := DiskBytes(dir)
	return free, err
}

// DiskBytes is like FreeBytes, and also returns the size of the disk, which is zero if it is not known.
func DiskBytes(dir string) (freeBytes, totalBytes int64, err error) {
	freeBytes, totalBytes, err = diskBytes(dir)
	if err != nil {
		return 0, 0, &os.PathError{Op: "measuring free space", Path: dir, Err: err}
	}
	if totalBytes == 0 {
		freeBytes = UnknownFreeBytes
	}
	return freeBytes, totalBytes, nil
}

func sliceError(h manifest.Hash, err error) error {
	return fmt.Errorf("slice %.12s: %w", h, err)
}
