package manifest

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"sync"
)

// Seals make it cheaper to verify a chunk that this process has verified before. A seal is the chunk's GMAC, with its hash for the nonce,
// under a random key. Neither the key nor any seal leaves the process, so nobody can make other bytes that have the same seal.
// See journal/cheap-turns.md.
//
// The zero value is ready for use, by several goroutines at once. It takes about 50 bytes for each chunk that it has seen.
type Seals struct {
	mu  sync.Mutex
	mac cipher.AEAD
	// known has the seals by the starts of their chunks' hashes. A chunk that has been verified only once has zeros, since most are
	// never verified again, and sealing them would be wasted.
	known map[seal]seal
}

type seal [16]byte

// With returns the same hashes, but their Verify uses some Seals, unless those are nil.
func (h ChunkHashes) With(seals *Seals) ChunkHashes {
	h.seals = seals
	return h
}

// matches reports whether a chunk has the hash want.
func (h ChunkHashes) matches(chunk []byte, want Hash) bool {
	s := h.seals
	if s == nil {
		return h.sum(chunk) == want
	}
	var got seal
	if known, isRepeat := s.lookUp(want); isRepeat {
		s.mac.Seal(got[:0], want[:], nil, chunk)
		if got == known && known != (seal{}) {
			return true
		}
	}
	if h.sum(chunk) != want {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.known[seal(want[:])] = got
	return true
}

func (s *Seals) lookUp(chunk Hash) (known seal, isRepeat bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.known == nil {
		s.known = make(map[seal]seal)
		key := make([]byte, aes.BlockSize)
		// None of these calls can fail with these sizes.
		_, _ = rand.Read(key)
		block, _ := aes.NewCipher(key)
		s.mac, _ = cipher.NewGCMWithNonceSize(block, HashBytes)
	}
	known, isRepeat = s.known[seal(chunk[:])]
	return known, isRepeat
}
