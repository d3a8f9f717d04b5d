package manifest

import (
	"crypto/rand"
	"errors"
	"testing"
)

func TestOneCoreVerifiesTheSameBytes(t *testing.T) {
	for _, chunkBytes := range []int{1, 1024, serialBytes - 1, serialBytes, serialBytes + 1, DefaultChunkBytes, 1<<20 + 77} {
		data := make([]byte, 2*chunkBytes+chunkBytes/3)
		rand.Read(data)
		hashes := Cut(data, chunkBytes).OnOneCore()
		if _, err := hashes.Verify(0, data); err != nil {
			t.Errorf("chunks of %d bytes: %v", chunkBytes, err)
		}
		for _, at := range []int{0, chunkBytes - 1, len(data) - 1} {
			data[at]++
			if _, err := hashes.Verify(0, data); !errors.Is(err, ErrMismatch) {
				t.Errorf("chunks of %d bytes, with byte %d changed: %v", chunkBytes, at, err)
			}
			data[at]--
		}
	}
}
