package index

import (
	"iter"
	"math/bits"
)

// bitset is a set of small numbers. The zero value is empty.
type bitset []uint64

func (b bitset) has(i uint32) bool { return int(i/64) < len(b) && b[i/64]&(1<<(i%64)) != 0 }

// add puts i, which is less than size, in the set, and reports whether it is new.
func (b *bitset) add(i uint32, size int) bool {
	if *b == nil {
		*b = make(bitset, (size+63)/64)
	}
	if b.has(i) {
		return false
	}
	(*b)[i/64] |= 1 << (i % 64)
	return true
}

// remove takes i out of the set, and reports whether it was there.
func (b bitset) remove(i uint32) bool {
	if !b.has(i) {
		return false
	}
	b[i/64] &^= 1 << (i % 64)
	return true
}

func (b bitset) all() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for w, word := range b {
			for ; word != 0; word &= word - 1 {
				if !yield(uint32(64*w + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}
