package store

import (
	"fmt"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// Hashes implements Reader.
func (s *Store) Hashes(slice manifest.Slice) (hashes manifest.ChunkHashes, err error) {
	err = s.use(slice, manifest.ChunkSet{}, func(h *handle) error {
		hashes = h.hashes
		return nil
	})
	return hashes, err
}

// ReadChunks implements Reader. It does not mark the slice as recently used, so that the owner's
// chats, and not the requests of peers, decide what a full store keeps.
func (s *Store) ReadChunks(slice manifest.Slice, first, count int, buf []byte) (data []byte, err error) {
	if !inRange(slice, first, count) {
		return nil, sliceError(slice.Hash, ErrMissing)
	}
	err = s.use(slice, manifest.ChunkRange(first, count), func(h *handle) (err error) {
		data, err = readChunks(h.file, h.hashes.OnOneCore(), first, count, buf)
		return err
	})
	return data, err
}

// Read returns a whole, verified slice, using buf if it is large enough. Like Verify, it opens a
// finished file again, so it fails for a file that has been deleted or replaced since it was last
// opened.
func (s *Store) Read(slice manifest.Slice, buf []byte) (data []byte, err error) {
	if err := s.reopen(slice.Hash); err != nil {
		return nil, err
	}
	err = s.use(slice, allChunks(slice), func(h *handle) (err error) {
		data, err = readChunks(h.file, h.hashes, 0, slice.Chunks(), buf)
		return err
	})
	return data, err
}

// use calls f with a slice's open file and chunk hashes. It returns ErrMissing if the store lacks
// the slice or any of the chunks in need.
func (s *Store) use(slice manifest.Slice, need manifest.ChunkSet, f func(*handle) error) error {
	s.mu.Lock()
	e, err := s.index.find(slice.Hash)
	if err == nil && (!sameShape(e.slice, slice) || e.unverified != nil || !need.Minus(e.have).Empty()) {
		err = ErrMissing
	}
	if err != nil {
		s.mu.Unlock()
		return sliceError(slice.Hash, err)
	}
	h := s.handles.borrowLocked(e)
	s.mu.Unlock()

	err = s.handles.load(h)
	if err == nil {
		err = f(h)
	}
	s.handles.release(h)
	return s.handleError(e, err)
}

// handleError turns an error from using e's file into one of this package's errors, and drops the
// slice if the file is at fault.
func (s *Store) handleError(e *entry, err error) error {
	if err == nil {
		return nil
	}
	s.mu.Lock()
	dropped := e.dropped()
	durable := e.durable
	s.mu.Unlock()
	// Once a slice's file is durable it is never written again, so any error that is not temporary
	// means that the file is damaged.
	fileAtFault := damaged(err) || (durable && !transient(err))
	switch {
	case dropped:
		err = ErrMissing
	case fileAtFault:
		s.discard(e, err)
		if e.link != nil && s.Imports.Linked(e.slice.Hash) {
			// Any number of earlier imports may lead to a file that has rotted or been overwritten, and a caller tries only a few times.
			_ = s.Verify(e.slice.Hash)
		}
		if durable {
			select {
			case s.Checker.rot <- struct{}{}:
			default:
			}
		}
		err = fmt.Errorf("%w (%s)", ErrRotten, err.Error())
	}
	return sliceError(e.slice.Hash, ExplainFull(err))
}
