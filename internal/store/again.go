package store

import (
	"os"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// VerifyAgain is like Verify, for a slice that is verified time and again, as those of a loaded model are.
func (s *Store) VerifyAgain(hash manifest.Hash, seals *manifest.Seals) error {
	s.mu.Lock()
	e, err := s.index.find(hash)
	isFinished := err == nil && e.renamed
	s.mu.Unlock()
	if !isFinished {
		return s.Verify(hash)
	}
	f, err := e.open(s.disk, fileName(e.slice, true), os.O_RDONLY)
	if err != nil {
		return s.handleError(e, err)
	}
	hashes, err := readHashes(f, e.slice)
	if err == nil {
		err = verify(f, hashes.With(seals))
	}
	f.Close()
	return s.handleError(e, err)
}
