package store

import (
	"os"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A web server sends no chunk hashes, so its chunks cannot be verified until a slice is whole. So that a download can be stopped
// without losing them, they may wait in the slice's unfinished file. In place of the chunk hashes, that file then has a
// checksum of each chunk that is there, and zeros for the others.
//
// Its entry is abandoned, and has no chunks. So it counts toward the cap, is the first to go when room is needed, and is deleted
// with its model, but nothing can be read from it except through Unverified. Begin replaces it.

// Unverified keeps the chunks that cannot be verified yet.
type Unverified struct{ store *Store }

// Keep saves some chunks of a slice, by number, beside those that were saved before. It does nothing if the slice's
// chunk hashes are known. It makes room as Begin does.
func (u *Unverified) Keep(slice manifest.Slice, chunks map[int][]byte, evict bool) error {
	s := u.store
	defer s.Writes.begin()()
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	s.mu.Lock()
	e := s.index.entries[slice.Hash]
	closed := s.index.closed
	needless := e != nil && (e.unverified == nil || e.slice != slice)
	s.mu.Unlock()
	switch {
	case closed:
		return ErrClosed
	case needless || len(chunks) == 0 || !plausible(slice):
		return nil
	}

	isNew := e == nil
	if isNew {
		e = &entry{slice: slice}
		if err := s.Cache.makeRoom(footprint{capBytes: int64(slice.Bytes), diskBytes: int64(slice.Bytes)}, evict, nil); err != nil {
			return sliceError(slice.Hash, err)
		}
	} else if free, err := s.Room.freeBytes(); err != nil || free-int64(len(chunks)*slice.ChunkBytes) < s.Room.HeadroomBytes() {
		// No room on the disk is reserved for an abandoned slice, so others may have taken it.
		return sliceError(slice.Hash, ErrFull)
	}
	if err := s.opts.BeforeAdd(slice.Hash); err != nil {
		return sliceError(slice.Hash, err)
	}
	written, err := writeUnverified(s.disk, slice, chunks, isNew)
	if err != nil && isNew {
		s.discardFile(e.name())
	}
	if err != nil {
		return sliceError(slice.Hash, err)
	}
	s.drop(func() []*entry {
		e.addUnverified(written)
		return s.index.abandon(e)
	})
	return nil
}

func writeUnverified(d disk, slice manifest.Slice, chunks map[int][]byte, isNew bool) (written manifest.ChunkSet, _ error) {
	flag := os.O_RDWR
	if isNew {
		flag |= os.O_CREATE | os.O_TRUNC
	}
	f, err := d.Open(fileName(slice, false), flag)
	if err != nil {
		return written, err
	}
	defer f.Close()
	sums := make([]byte, slice.Chunks()*manifest.HashBytes)
	if !isNew {
		if _, err := f.ReadAt(sums, int64(slice.Bytes)); err != nil {
			return written, err
		}
	}
	for number, data := range chunks {
		offset, length := slice.Span(number, 1)
		if !inRange(slice, number, 1) || len(data) != length {
			return written, manifest.ErrMismatch
		}
		if _, err := f.WriteAt(data, int64(offset)); err != nil {
			return written, err
		}
		sum := manifest.Sum(data)
		copy(sums[number*manifest.HashBytes:], sum[:])
		written = written.Union(manifest.ChunkRange(number, 1))
	}
	_, err = f.WriteAt(sums, int64(slice.Bytes))
	return written, err
}

// Has reports whether Keep has saved chunks of a slice. It does no I/O.
func (u *Unverified) Has(h manifest.Hash) bool { return u.store.entryIf(h, hasUnverified) != nil }

func hasUnverified(e *entry) bool { return e.unverified != nil }

// Read returns, by number, the saved chunks of a slice that still are as they came. Nothing shows that they are right, so
// the caller must verify them before it uses them.
func (u *Unverified) Read(slice manifest.Slice) map[int][]byte {
	if !u.Has(slice.Hash) {
		return nil
	}
	f, err := u.store.disk.Open(fileName(slice, false), os.O_RDONLY)
	if err != nil {
		return nil // The chunks are fetched again.
	}
	defer f.Close()
	chunks := make(map[int][]byte)
	for number, sum := range readChecksums(f, slice) {
		offset, length := slice.Span(number, 1)
		data := make([]byte, length)
		if _, err := f.ReadAt(data, int64(offset)); err == nil && manifest.Sum(data) == sum {
			chunks[number] = data
		}
	}
	return chunks
}

// Drop deletes what Keep has saved of a slice.
func (u *Unverified) Drop(h manifest.Hash) {
	s := u.store
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	s.dropIf(h, hasUnverified)
}

// readChecksums returns, by the chunk's number, the checksums in an unfinished file that are not zero.
func readChecksums(f file, slice manifest.Slice) map[int]manifest.Hash {
	raw := make([]byte, slice.Chunks()*manifest.HashBytes)
	if _, err := f.ReadAt(raw, int64(slice.Bytes)); err != nil {
		return nil
	}
	sums := make(map[int]manifest.Hash)
	for number := range slice.Chunks() {
		if sum := manifest.Hash(raw[number*manifest.HashBytes:]); sum != (manifest.Hash{}) {
			sums[number] = sum
		}
	}
	return sums
}

// unverifiedChunks returns the chunks that an earlier process left unverified in a slice's unfinished file. A file that
// lists every chunk is not of that kind, but has damaged hashes.
func unverifiedChunks(d disk, slice manifest.Slice) (chunks manifest.ChunkSet) {
	f, err := d.Open(fileName(slice, false), os.O_RDONLY)
	if err != nil {
		return chunks
	}
	defer f.Close()
	sums := readChecksums(f, slice)
	if len(sums) == slice.Chunks() {
		return chunks
	}
	for number := range sums {
		chunks = chunks.Union(manifest.ChunkRange(number, 1))
	}
	return chunks
}
