package store

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

const (
	// maxOriginHashes bounds the slices whose chunk hashes are kept in memory.
	maxOriginHashes = 1024
	// recheckInterval is how often a seed reads a damaged slice again. A seed has nowhere to fetch
	// the slice from, but its operator may restore the file.
	recheckInterval = 30 * time.Second
)

// Source is a published model, and the original GGUF files that hold it.
type Source struct {
	Manifest *manifest.Manifest
	// Paths are the model's GGUF files. The File of a manifest.Extent is an index into them.
	Paths []string
	// ChunkHashes returns the chunk hashes of a slice, given the slice's index in the manifest. It is nil for a replaced version.
	ChunkHashes func(slice int) (manifest.ChunkHashes, error)
}

// Origin is the seed's Reader. It serves slices straight from the models' files,
// which it never writes, and verifies them as a Store does.
type Origin struct {
	// Swarm is the root key of the seed's swarm (mark.go). It must be set before the first Set.
	Swarm catalog.Key

	watchers watchers
	reads    atomic.Int64

	// mu is never held while a file is touched, since one model's drive may hang while the others work.
	mu sync.Mutex
	// sources are the models being served, and unopened are those whose files the last call of Set
	// could not open. Both lists are replaced, and never changed.
	sources, unopened []*openSource
	// replaced has the versions that SetReplaced was last given, and offered those of them whose files it found (replaced.go).
	replaced, offered []*openSource
	// unreadable has the slices of those whose reading has failed since then.
	unreadable map[manifest.Hash]bool
	// rotten has the slices that failed their verification, and have not passed it since. A slice's value is true while it
	// is withheld, and false while it is offered because its file looks restored.
	rotten map[manifest.Hash]bool
	hashes map[manifest.Hash]manifest.ChunkHashes
	// recheckTimer runs recheckDamaged. It is nil while no recheck is scheduled.
	recheckTimer *time.Timer
}

// NewOrigin returns an Origin that holds nothing yet.
func NewOrigin() *Origin {
	return &Origin{
		rotten:     make(map[manifest.Hash]bool),
		unreadable: make(map[manifest.Hash]bool),
		hashes:     make(map[manifest.Hash]manifest.ChunkHashes),
	}
}

// Set replaces the models that are served, and tells the watchers which slices came and went. If
// some models cannot be opened, it serves the others and also returns an error.
func (o *Origin) Set(sources ...Source) error {
	o.mu.Lock()
	known := slices.Concat(o.sources, o.unopened)
	o.mu.Unlock()
	all, gone := o.reuse(known, sources)
	err := errors.Join(forEach(all, func(s *openSource) error {
		// Files that are open stay in use even if they have lost their names, since they may be the model's last copy.
		if s.isOpen() {
			return o.checkNames(s)
		}
		if err := s.unlessHung(s.open); err != nil {
			return fmt.Errorf("the seed cannot open the files of model %s: %w", s.Manifest.Name(), err)
		}
		return nil
	})...)
	o.replaceSources(all)
	forEach(gone, func(s *openSource) error {
		s.close()
		return nil
	})
	return err
}

// reuse returns an openSource for each of some sources, which is a known one if possible, and the known ones that are left over.
func (o *Origin) reuse(known []*openSource, sources []Source) (all, left []*openSource) {
	left = slices.Clone(known)
	for _, source := range sources {
		if i := slices.IndexFunc(left, source.isOpenAs); i >= 0 {
			all = append(all, left[i])
			left = slices.Delete(left, i, i+1)
		} else {
			all = append(all, &openSource{Source: source, limiter: newIOLimiter(), mark: seedMark(o.Swarm)})
		}
	}
	return all, left
}

// replaceSources serves those of the models whose files are open.
func (o *Origin) replaceSources(all []*openSource) {
	var opened, unopened []*openSource
	for _, s := range all {
		if s.isOpen() {
			opened = append(opened, s)
		} else {
			unopened = append(unopened, s)
		}
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	before := o.sources
	o.sources = opened
	o.unopened = unopened
	o.announceLocked(Stored, opened, before)
	o.announceLocked(Dropped, before, opened)
	// A damaged slice stays so until it has been verified again. That is tried at once, because the
	// files may have been replaced.
	maps.DeleteFunc(o.rotten, func(h manifest.Hash, _ bool) bool { return !anyContains(opened, h) })
	if o.recheckTimer != nil && o.recheckTimer.Stop() {
		o.recheckTimer.Reset(0)
	}
}

// announceLocked sends an event for each sound slice that is in some models, and in none of the others.
func (o *Origin) announceLocked(kind Kind, sources, others []*openSource) {
	changed := slices.DeleteFunc(slices.Clone(sources), func(s *openSource) bool { return slices.Contains(others, s) })
	for h := range hashesOf(changed) {
		if !o.rotten[h] && !anyContains(others, h) {
			o.watchers.announce(Event{h, kind})
		}
	}
}

func anyContains(sources []*openSource, h manifest.Hash) bool {
	return slices.ContainsFunc(sources, func(s *openSource) bool { return s.Manifest.Contains(h) })
}

func hashesOf(sources []*openSource) map[manifest.Hash]bool {
	hashes := make(map[manifest.Hash]bool)
	for _, s := range sources {
		for i := range s.Manifest.Len() {
			hashes[s.Manifest.Slice(i).Hash] = true
		}
	}
	return hashes
}

// served returns the models that are being served. The caller must not change the list.
func (o *Origin) served() []*openSource {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.sources
}

// Close closes the files.
func (o *Origin) Close() error {
	err := o.Set()
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.recheckTimer != nil {
		o.recheckTimer.Stop()
		o.recheckTimer = nil
	}
	return err
}

// Watch implements Reader.
func (o *Origin) Watch(f func(Event)) (stop func()) { return o.watchers.add(f) }

// Has implements Reader. It assumes that a slice is intact until a read shows otherwise.
func (o *Origin) Has(h manifest.Hash) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.holdsLocked(h) || o.offersReplacedLocked(h)
}

func (o *Origin) holdsLocked(h manifest.Hash) bool {
	return !o.rotten[h] && anyContains(o.sources, h)
}

// Durable implements Reader.
func (o *Origin) Durable(h manifest.Hash) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.holdsLocked(h)
}

// List implements Reader.
func (o *Origin) List() []manifest.Hash {
	hashes := slices.Collect(maps.Keys(hashesOf(o.served())))
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.DeleteFunc(hashes, func(h manifest.Hash) bool { return o.rotten[h] })
}

// Damaged returns how many slices have failed their verification, or lie in files that could not be
// opened, that have been deleted or replaced since, or whose drive does not answer.
func (o *Origin) Damaged() int {
	damaged := o.namelessSlices()
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, s := range o.unopened {
		damaged += s.Manifest.Len()
	}
	return damaged + len(o.rotten)
}

// Hashes implements Reader.
func (o *Origin) Hashes(slice manifest.Slice) (hashes manifest.ChunkHashes, err error) {
	err = o.serve(slice, func(_ io.ReaderAt, found manifest.ChunkHashes) error {
		hashes = found
		return nil
	})
	return hashes, err
}

// Reads counts the calls of ReadChunks.
func (o *Origin) Reads() int64 { return o.reads.Load() }

// ReadChunks implements Reader.
func (o *Origin) ReadChunks(slice manifest.Slice, first, count int, buf []byte) (data []byte, err error) {
	o.reads.Add(1)
	if !inRange(slice, first, count) {
		return nil, sliceError(slice.Hash, ErrMissing)
	}
	err = o.serve(slice, func(r io.ReaderAt, hashes manifest.ChunkHashes) (err error) {
		data, err = readChunks(r, hashes.OnOneCore(), first, count, buf)
		return err
	})
	return data, err
}

// serve calls read with a slice's bytes and chunk hashes. If the slice proves damaged, the Origin
// stops offering it.
func (o *Origin) serve(slice manifest.Slice, read func(io.ReaderAt, manifest.ChunkHashes) error) error {
	h := slice.Hash
	o.mu.Lock()
	sources := o.sources
	listed := o.holdsLocked(h)
	held := listed || o.offersReplacedLocked(h)
	if !listed {
		sources = o.offered
	}
	o.mu.Unlock()
	if !held {
		return sliceError(h, ErrMissing)
	}
	var misdescribed error
	err := o.tryEach(sources, h, func(r io.ReaderAt, hashes manifest.ChunkHashes) error {
		if !sameShape(hashes.Slice(), slice) {
			misdescribed = sliceError(h, ErrMissing)
			return nil
		}
		return read(r, hashes)
	})
	if err == nil {
		return misdescribed
	}
	if transient(err) {
		return sliceError(h, err)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if !listed {
		o.unreadable[h] = true
		o.announceReplacedLocked(h)
		return sliceError(h, err)
	}
	if !o.holdsLocked(h) && !o.rotten[h] {
		return sliceError(h, ErrMissing) // Its model has been withdrawn meanwhile.
	}
	if !o.rotten[h] {
		o.rotten[h] = true
		o.watchers.announce(Event{h, Dropped})
	}
	if o.recheckTimer == nil {
		o.recheckTimer = time.AfterFunc(recheckInterval, o.recheckDamaged)
	}
	return sliceError(h, fmt.Errorf("%w (%s)", ErrRotten, err.Error()))
}

// tryEach calls read for each place where a slice lies in some models' files, until a call succeeds.
func (o *Origin) tryEach(sources []*openSource, h manifest.Hash, read func(io.ReaderAt, manifest.ChunkHashes) error) error {
	err := ErrMissing
	for _, s := range sources {
		for ref := range s.Manifest.Places(h) {
			if err = o.readSlice(s, int(ref.Index), read); err == nil {
				return nil
			}
			err = fmt.Errorf("%s of %s: %w", s.Manifest.Describe(int(ref.Index)), s.Paths[0], err)
		}
	}
	return err
}

// readSlice calls read with the bytes and the chunk hashes of the model's slice that has the given index.
func (o *Origin) readSlice(s *openSource, slice int, read func(io.ReaderAt, manifest.ChunkHashes) error) error {
	return s.use(func(files []limitedFile) error { return o.readIn(files, s, slice, read) })
}

// readIn is like readSlice, in files that need not be the model's yet.
func (o *Origin) readIn(files []limitedFile, s *openSource, slice int, read func(io.ReaderAt, manifest.ChunkHashes) error) error {
	data := extentReader[limitedFile]{files, s.Manifest.Extents(slice)}
	hashes, err := o.chunkHashes(s, slice, data)
	if err != nil {
		return err
	}
	return read(data, hashes)
}

func (o *Origin) chunkHashes(s *openSource, slice int, data io.ReaderAt) (manifest.ChunkHashes, error) {
	h := s.Manifest.Slice(slice).Hash
	o.mu.Lock()
	hashes, ok := o.hashes[h]
	o.mu.Unlock()
	if ok {
		return hashes, nil
	}
	var err error
	if s.ChunkHashes == nil {
		hashes, err = hashChunks(data, s.Manifest.Slice(slice))
	} else {
		s.limiter.acquire()
		hashes, err = s.ChunkHashes(slice)
		s.limiter.release()
	}
	if err != nil {
		return hashes, err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.hashes) >= maxOriginHashes {
		// When the cache of chunk hashes is full, empty all of it. That costs little, because a
		// seed sends each slice about once.
		clear(o.hashes)
	}
	o.hashes[h] = hashes
	return hashes, nil
}

// recheckDamaged reads each damaged slice again, and resumes serving those that are now intact.
func (o *Origin) recheckDamaged() {
	o.mu.Lock()
	rotten := slices.Collect(maps.Keys(o.rotten))
	o.mu.Unlock()
	// Open the damaged models' files again, because a restored file may be a new file under the old name.
	// If that fails, the ones that are already open stay in use until the next recheck.
	forEach(o.served(), func(s *openSource) error {
		if !slices.ContainsFunc(rotten, s.Manifest.Contains) {
			return nil
		}
		return s.unlessHung(s.open)
	})
	for i, h := range rotten {
		o.noteRecheck(h, o.tryEach(o.served(), h, verify) == nil, rotten[i+1:])
	}

	o.mu.Lock()
	defer o.mu.Unlock()
	o.recheckTimer = nil
	if len(o.rotten) > 0 {
		o.recheckTimer = time.AfterFunc(recheckInterval, o.recheckDamaged)
	}
}

// noteRecheck records whether a damaged slice is intact again. If it is, its file has probably been restored, and reading
// all of that can take many minutes. So the model's slices that are yet to be rechecked are offered at once. That is safe,
// because every read is verified.
func (o *Origin) noteRecheck(h manifest.Hash, intact bool, unchecked []manifest.Hash) {
	o.mu.Lock()
	defer o.mu.Unlock()
	withheld, damaged := o.rotten[h]
	if !intact {
		if damaged && !withheld {
			o.rotten[h] = true
			o.watchers.announce(Event{h, Dropped})
		}
		return
	}
	delete(o.rotten, h)
	if !withheld {
		return
	}
	o.watchers.announce(Event{h, Stored})
	for _, s := range o.sources {
		if !s.Manifest.Contains(h) {
			continue
		}
		for _, other := range unchecked {
			if o.rotten[other] && s.Manifest.Contains(other) {
				o.rotten[other] = false
				o.watchers.announce(Event{other, Stored})
			}
		}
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
