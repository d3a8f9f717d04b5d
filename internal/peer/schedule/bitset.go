package schedule

import "math/bits"

// bitset is a set of slice indexes.
type bitset []uint64

func (b bitset) has(i uint32) bool { return int(i/64) < len(b) && b[i/64]&(1<<(i%64)) != 0 }

func (b *bitset) add(i uint32) {
	if short := int(i/64) + 1 - len(*b); short > 0 {
		*b = append(*b, make(bitset, short)...)
	}
	(*b)[i/64] |= 1 << (i % 64)
}

func (b bitset) remove(i uint32) {
	if b.has(i) {
		b[i/64] &^= 1 << (i % 64)
	}
}

// minus lists, in order, the members of b that are not in other.
func (b bitset) minus(other bitset) (members []uint32) {
	for w, word := range b {
		if w < len(other) {
			word &^= other[w]
		}
		for ; word != 0; word &= word - 1 {
			members = append(members, uint32(64*w+bits.TrailingZeros64(word)))
		}
	}
	return members
}
