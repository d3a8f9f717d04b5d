package store

import (
	"fmt"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// Hashes implements Reader.
func (s *Store) Hashes(slice manifest.Slice) (hashes manifest.ChunkHashes, err error) {
	err = s.use(slice.Hash, manifest.ChunkSet{}, func(h *handle) error {
		hashes = h.hashes
		return nil
	})
	return hashes, err
}

// ReadChunks implements Reader. Serving a peer does not count as use: it is the
// owner's chats that decide what a full store keeps.
func (s *Store) ReadChunks(slice manifest.Slice, first, count int, buf []byte) (data []byte, err error) {
	if !inRange(slice, first, count) {
		return nil, sliceError(slice.Hash, ErrMissing)
	}
	err = s.use(slice.Hash, manifest.ChunkRange(first, count), func(h *handle) (err error) {
		data, err = readChunks(h.file, h.hashes, first, count, buf)
		return err
	})
	return data, err
}

// Read returns a whole, verified slice, in buf if it fits. It opens a finished file afresh,
// as Verify does, so a slice that it returns could also be read after a restart.
func (s *Store) Read(slice manifest.Slice, buf []byte) ([]byte, error) {
	s.forgetHandle(slice.Hash)
	return s.ReadChunks(slice, 0, slice.Chunks(), buf)
}

// use calls f with the loaded handle of a slice, if it has the chunks needed.
func (s *Store) use(hash manifest.Hash, need manifest.ChunkSet, f func(*handle) error) error {
	s.mu.Lock()
	e, err := s.findLocked(hash)
	if err == nil && !need.Minus(e.have).Empty() {
		err = ErrMissing
	}
	if err != nil {
		s.mu.Unlock()
		return sliceError(hash, err)
	}
	h := s.borrowLocked(e)
	s.mu.Unlock()

	err = s.load(h)
	if err == nil {
		err = f(h)
	}
	s.giveBack(h)
	return s.judge(e, err)
}

func (s *Store) findLocked(hash manifest.Hash) (*entry, error) {
	if s.closed {
		return nil, ErrClosed
	}
	if e := s.entries[hash]; e != nil {
		return e, nil
	}
	return nil, ErrMissing
}

// judge turns the outcome of using e's file into one of the package's errors,
// and drops the slice if the file is at fault.
func (s *Store) judge(e *entry, err error) error {
	if err == nil {
		return nil
	}
	s.mu.Lock()
	dropped, durable := e.dropped(), e.durable
	s.mu.Unlock()
	switch {
	case dropped:
		err = ErrMissing
	case damaged(err), durable && !passing(err): // a durable file is only ever read
		s.discard(e, err)
		if durable {
			s.noteRot()
		}
		err = fmt.Errorf("%w (%s)", ErrRotten, err.Error())
	case diskFull(err):
		err = fmt.Errorf("%w: %w", ErrFull, err)
	}
	return sliceError(e.slice.Hash, err)
}
