package store

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

const (
	// maxOriginHashes bounds the slices whose chunk hashes are kept in memory.
	maxOriginHashes = 1024
	// healInterval is how often a damaged slice is tried again. A seed has
	// nowhere to fetch it from, but its operator may restore the file.
	healInterval = 30 * time.Second
)

// Source is a published model in its own files.
type Source struct {
	Manifest *manifest.Manifest
	// Paths are the GGUF files, as manifest.Extent numbers them.
	Paths []string
	// ChunkHashes returns the hashes of a slice, given its index.
	ChunkHashes func(slice int) (manifest.ChunkHashes, error)
}

// Origin is the seed's Reader. It serves slices straight from the models' files,
// which it never writes, and verifies them as a Store does.
type Origin struct {
	watchers
	gate gate

	// using is held shared while files are read, and alone to replace them.
	using sync.RWMutex

	mu       sync.Mutex
	sources  []*openSource // changed only under using too
	rotten   map[manifest.Hash]bool
	unopened int // slices of the models whose files the last Set could not open
	hashes   map[manifest.Hash]manifest.ChunkHashes
	healer   *time.Timer // nil unless a try is due
}

// NewOrigin returns an Origin that holds nothing yet.
func NewOrigin() *Origin {
	return &Origin{
		gate:   newGate(),
		rotten: make(map[manifest.Hash]bool),
		hashes: make(map[manifest.Hash]manifest.ChunkHashes),
	}
}

// Set replaces the models that are served, and announces the difference. If some
// cannot be opened it serves the others, and returns an error as well.
func (o *Origin) Set(sources ...Source) (err error) {
	var opened []*openSource
	unopened := 0
	for _, source := range sources {
		s := &openSource{Source: source}
		if openErr := s.open(o.gate); openErr != nil {
			err = errors.Join(err, fmt.Errorf("serving model %s: %w", source.Manifest.Name(), openErr))
			unopened += source.Manifest.Len()
			continue
		}
		opened = append(opened, s)
	}

	o.using.Lock()
	defer o.using.Unlock()
	o.mu.Lock()
	defer o.mu.Unlock()
	before := o.heldLocked()
	for _, s := range o.sources {
		s.close()
	}
	o.sources, o.unopened = opened, unopened
	clear(o.rotten) // the files may be new ones
	for h := range o.heldLocked() {
		if !before[h] {
			o.announce(Event{h, Stored})
		}
		delete(before, h)
	}
	for h := range before {
		o.announce(Event{h, Dropped})
	}
	return err
}

// Close closes the files.
func (o *Origin) Close() error {
	err := o.Set()
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.healer != nil {
		o.healer.Stop()
		o.healer = nil
	}
	return err
}

// Has implements Reader. A slice is taken to be sound until a read shows otherwise.
func (o *Origin) Has(h manifest.Hash) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return !o.rotten[h] && slices.ContainsFunc(o.sources, func(s *openSource) bool { return s.Manifest.Contains(h) })
}

// Durable implements Reader.
func (o *Origin) Durable(h manifest.Hash) bool { return o.Has(h) }

// List implements Reader.
func (o *Origin) List() []manifest.Hash {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Collect(maps.Keys(o.heldLocked()))
}

// Damaged returns how many slices are withheld because they failed their check,
// or because their files could not be opened.
func (o *Origin) Damaged() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.rotten) + o.unopened
}

func (o *Origin) heldLocked() map[manifest.Hash]bool {
	held := make(map[manifest.Hash]bool)
	for _, s := range o.sources {
		for i := range s.Manifest.Len() {
			if h := s.Manifest.Slice(i).Hash; !o.rotten[h] {
				held[h] = true
			}
		}
	}
	return held
}

// Hashes implements Reader.
func (o *Origin) Hashes(slice manifest.Slice) (hashes manifest.ChunkHashes, err error) {
	err = o.serve(slice.Hash, func(_ io.ReaderAt, found manifest.ChunkHashes) error {
		hashes = found
		return nil
	})
	return hashes, err
}

// ReadChunks implements Reader.
func (o *Origin) ReadChunks(slice manifest.Slice, first, count int, buf []byte) (data []byte, err error) {
	if !inRange(slice, first, count) {
		return nil, sliceError(slice.Hash, ErrMissing)
	}
	err = o.serve(slice.Hash, func(r io.ReaderAt, hashes manifest.ChunkHashes) (err error) {
		data, err = readChunks(r, hashes, first, count, buf)
		return err
	})
	return data, err
}

// serve calls read for a slice, and withdraws the slice if it is damaged.
func (o *Origin) serve(h manifest.Hash, read func(io.ReaderAt, manifest.ChunkHashes) error) error {
	o.using.RLock()
	defer o.using.RUnlock()
	if !o.Has(h) {
		return sliceError(h, ErrMissing)
	}
	err := o.tryEach(h, read)
	if err == nil {
		return nil
	}
	if passing(err) {
		return sliceError(h, err)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.rotten[h] {
		o.rotten[h] = true
		o.announce(Event{h, Dropped})
	}
	if o.healer == nil {
		o.healer = time.AfterFunc(healInterval, o.heal)
	}
	return sliceError(h, fmt.Errorf("%w (%s)", ErrRotten, err.Error()))
}

// tryEach calls read for each place where a slice lies, until one is sound. The
// caller holds using.
func (o *Origin) tryEach(h manifest.Hash, read func(io.ReaderAt, manifest.ChunkHashes) error) error {
	err := ErrMissing
	for _, s := range o.sources {
		for ref := range s.Manifest.Places(h) {
			var hashes manifest.ChunkHashes
			hashes, err = o.chunkHashes(s, int(ref.Index))
			if err == nil {
				err = read(extentReader[gatedFile]{s.files, s.Manifest.Extents(int(ref.Index))}, hashes)
			}
			if err == nil {
				return nil
			}
			err = fmt.Errorf("%s of %s: %w", s.Manifest.Describe(int(ref.Index)), s.Paths[0], err)
		}
	}
	return err
}

func (o *Origin) chunkHashes(s *openSource, slice int) (manifest.ChunkHashes, error) {
	h := s.Manifest.Slice(slice).Hash
	o.mu.Lock()
	hashes, ok := o.hashes[h]
	o.mu.Unlock()
	if ok {
		return hashes, nil
	}
	o.gate.enter()
	hashes, err := s.ChunkHashes(slice)
	o.gate.leave()
	if err != nil {
		return hashes, err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.hashes) >= maxOriginHashes {
		clear(o.hashes) // a seed sends each slice about once, so little is lost
	}
	o.hashes[h] = hashes
	return hashes, nil
}

// heal offers again the damaged slices that have become sound.
func (o *Origin) heal() {
	// A restored file may be a new one under the old name.
	o.using.Lock()
	for _, s := range o.sources {
		_ = s.open(o.gate) // the old files serve on, and the next try may do better
	}
	o.using.Unlock()

	o.mu.Lock()
	rotten := slices.Collect(maps.Keys(o.rotten))
	o.mu.Unlock()
	for _, h := range rotten {
		o.using.RLock()
		err := o.tryEach(h, verify)
		o.mu.Lock()
		if err == nil && o.rotten[h] {
			delete(o.rotten, h)
			o.announce(Event{h, Stored})
		}
		o.mu.Unlock()
		o.using.RUnlock()
	}

	o.mu.Lock()
	defer o.mu.Unlock()
	o.healer = nil
	if len(o.rotten) > 0 {
		o.healer = time.AfterFunc(healInterval, o.heal)
	}
}

type openSource struct {
	Source
	files []gatedFile
}

// open replaces all of the files, or none.
func (s *openSource) open(g gate) error {
	var fresh openSource
	defer fresh.close()
	for _, path := range s.Paths {
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		fresh.files = append(fresh.files, gatedFile{f, g})
	}
	s.files, fresh.files = fresh.files, s.files
	return nil
}

func (s *openSource) close() {
	for _, f := range s.files {
		f.Close()
	}
}

// An extentReader reads a slice that is scattered over a model's files.
type extentReader[F io.ReaderAt] struct {
	files   []F
	extents []manifest.Extent
}

func (r extentReader[F]) ReadAt(p []byte, offset int64) (int, error) {
	if err := manifest.ReadExtents(r.files, r.extents, offset, p); err != nil {
		return 0, err
	}
	return len(p), nil
}
