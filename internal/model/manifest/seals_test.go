package manifest

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSealsPassOnlyTheBytesOfTheirOwnChunk(t *testing.T) {
	data := []byte("two chunks, both sealed!")
	hashes := Cut(data, 12).With(new(Seals))
	for round := range 4 {
		damaged := slices.Clone(data)
		damaged[5*round] ^= 1
		for _, wrong := range [][]byte{damaged, damaged, slices.Concat(data[12:], data[:12])} {
			if _, err := hashes.Verify(0, wrong); !errors.Is(err, ErrMismatch) {
				t.Errorf("after %d checks, %q gives %v", round, wrong, err)
			}
		}
		if _, err := hashes.Verify(0, data); err != nil {
			t.Errorf("after %d checks, the right bytes give %v", round, err)
		}
	}
}

func BenchmarkVerifyingAgain(b *testing.B) {
	data := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for name, seals := range map[string]*Seals{"hashed": nil, "sealed": new(Seals)} {
		b.Run(name, func(b *testing.B) {
			hashes := Cut(data, DefaultChunkBytes).OnOneCore().With(seals)
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				_, _ = hashes.Verify(0, data)
			}
		})
	}
}
