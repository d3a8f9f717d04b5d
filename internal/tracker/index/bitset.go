package index

import (
	"iter"
	"math/bits"
	"slices"
)

// A bitset is a set of slice or layer indexes. Most peers hold few of a model's slices, so it is kept
// as a sorted list until a bitmap would be smaller. The zero value is empty.
type bitset struct {
	few   []uint32
	words []uint64
}

func (b *bitset) has(i uint32) bool {
	if b.words == nil {
		_, found := slices.BinarySearch(b.few, i)
		return found
	}
	return b.words[i/64]&(1<<(i%64)) != 0
}

// add puts i in a set of numbers below size, and reports whether it is new.
func (b *bitset) add(i uint32, size int) bool {
	if b.words == nil && len(b.few) < size/64 {
		at, found := slices.BinarySearch(b.few, i)
		if !found {
			b.few = slices.Insert(withRoom(b.few), at, i)
		}
		return !found
	}
	if b.words == nil {
		b.words = make([]uint64, (size+63)/64)
		for _, old := range b.few {
			b.words[old/64] |= 1 << (old % 64)
		}
		b.few = nil
	}
	found := b.has(i)
	b.words[i/64] |= 1 << (i % 64)
	return !found
}

// withRoom returns list, or if that is full, a copy with an eighth more capacity. These lists are a quarter of a
// large tracker's memory, and append's faster growth would leave a third of that unused.
func withRoom(list []uint32) []uint32 {
	if len(list) < cap(list) {
		return list
	}
	return append(make([]uint32, 0, len(list)+len(list)/8+8), list...)
}

// remove takes i out of the set, and reports whether it was there.
func (b *bitset) remove(i uint32) bool {
	if b.words == nil {
		at, found := slices.BinarySearch(b.few, i)
		if found {
			b.few = slices.Delete(b.few, at, at+1)
		}
		return found
	}
	found := b.has(i)
	b.words[i/64] &^= 1 << (i % 64)
	return found
}

func (b *bitset) all() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for _, i := range b.few {
			if !yield(i) {
				return
			}
		}
		for w, word := range b.words {
			for ; word != 0; word &= word - 1 {
				if !yield(uint32(64*w + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}
