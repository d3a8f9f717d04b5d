package schedule

import (
	"iter"
	"math/bits"
)

// bitset is a set of one model's slices. All of a model's bitsets have the same length.
type bitset []uint64

func newBitset(slices int) bitset { return make(bitset, (slices+63)/64) }

func (b bitset) has(i uint32) bool { return b[i/64]&(1<<(i%64)) != 0 }
func (b bitset) add(i uint32)      { b[i/64] |= 1 << (i % 64) }
func (b bitset) remove(i uint32)   { b[i/64] &^= 1 << (i % 64) }

// members yields the slices in a set whose words are computed on demand by the function word.
// It starts at the word that holds the slice numbered from, and wraps round.
func members(words int, from uint32, word func(w int) uint64) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		first := int(from/64) % max(words, 1)
		for k := range words {
			w := first + k
			if w >= words {
				w -= words
			}
			for rest := word(w); rest != 0; rest &= rest - 1 {
				if !yield(uint32(64*w + bits.TrailingZeros64(rest))) {
					return
				}
			}
		}
	}
}

func (b bitset) all() iter.Seq[uint32] {
	return members(len(b), 0, func(w int) uint64 { return b[w] })
}

// minus yields the slices that are in b and not in other.
func (b bitset) minus(other bitset) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for w, word := range b {
			for rest := word &^ other[w]; rest != 0; rest &= rest - 1 {
				if !yield(uint32(64*w + bits.TrailingZeros64(rest))) {
					return
				}
			}
		}
	}
}
