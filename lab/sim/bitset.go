package sim

import (
	"iter"
	"math/bits"
)

// bitset is a set of hosts, or of one model's slices.
type bitset []uint64

func newBitset(size int) bitset { return make(bitset, (size+63)/64) }

func (b bitset) has(i int) bool { return b[i/64]&(1<<(i%64)) != 0 }
func (b bitset) add(i int)      { b[i/64] |= 1 << (i % 64) }
func (b bitset) remove(i int)   { b[i/64] &^= 1 << (i % 64) }

// meets reports whether two sets have a member in common. The other may be shorter.
func (b bitset) meets(other bitset) bool {
	for w, word := range other {
		if b[w]&word != 0 {
			return true
		}
	}
	return false
}

// all yields the members, the lowest first.
func (b bitset) all() iter.Seq[int] {
	return func(yield func(int) bool) {
		for w, word := range b {
			for ; word != 0; word &= word - 1 {
				if !yield(64*w + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}
