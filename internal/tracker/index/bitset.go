package index

import (
	"iter"
	"math/bits"
	"slices"
)

// A bitset is a set of slice or layer indexes. Most peers hold few of a model's slices, so it is kept
// as sorted lists until a bitmap would be smaller. The zero value is empty.
type bitset struct {
	// lists holds the low 16 bits of each index, in the list that its high bits select, as a Roaring bitmap does.
	lists [][]uint16
	// listed is how many indexes the lists hold.
	listed int
	words  []uint64
}

// search returns the place where i is, or would go, in its list.
func (b *bitset) search(i uint32) (at int, found bool) {
	if high := int(i >> 16); high < len(b.lists) {
		return slices.BinarySearch(b.lists[high], uint16(i))
	}
	return 0, false
}

func (b *bitset) has(i uint32) bool {
	if b.words == nil {
		_, found := b.search(i)
		return found
	}
	return b.words[i/64]&(1<<(i%64)) != 0
}

// add puts i in a set of numbers below size, and reports whether it is new.
func (b *bitset) add(i uint32, size int) bool {
	if b.words == nil && b.listed < size/64 {
		if b.lists == nil {
			b.lists = make([][]uint16, 1+size>>16)
		}
		at, found := b.search(i)
		if !found {
			b.lists[i>>16] = slices.Insert(withRoom(b.lists[i>>16]), at, uint16(i))
			b.listed++
		}
		return !found
	}
	if b.words == nil {
		words := make([]uint64, (size+63)/64)
		for old := range b.all() {
			words[old/64] |= 1 << (old % 64)
		}
		*b = bitset{words: words}
	}
	found := b.has(i)
	b.words[i/64] |= 1 << (i % 64)
	return !found
}

// withRoom returns list, or if that is full, a copy with an eighth more capacity. These lists are a large
// part of a tracker's memory, and append's faster growth would leave a third of that unused.
func withRoom(list []uint16) []uint16 {
	if len(list) < cap(list) {
		return list
	}
	return append(make([]uint16, 0, len(list)+len(list)/8+8), list...)
}

// remove takes i out of the set, and reports whether it was there.
func (b *bitset) remove(i uint32) bool {
	if b.words == nil {
		at, found := b.search(i)
		if found {
			b.lists[i>>16] = slices.Delete(b.lists[i>>16], at, at+1)
			b.listed--
		}
		return found
	}
	found := b.has(i)
	b.words[i/64] &^= 1 << (i % 64)
	return found
}

func (b *bitset) all() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for high, list := range b.lists {
			for _, low := range list {
				if !yield(uint32(high)<<16 | uint32(low)) {
					return
				}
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
