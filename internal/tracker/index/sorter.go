package index

import (
	"math"
	"slices"
)

// A sorter puts candidates in order: those that can be reached first, then by turn, then by time.
//
// Sorting was a third of a lookup. So it sorts integers that pack those three and the candidate's place, which
// needs no call for each comparison, and moves no pointers while the garbage collector runs.
type sorter struct {
	keys     []uint64
	unsorted []candidate
}

// These are the widths of a key's fields, after one bit for being unreachable.
const (
	networkRankBits = 12
	timeBits        = 31 // those of a positive float32, which sort as the number does
	placeBits       = 20
)

// sort sorts all in place, and returns it.
func (s *sorter) sort(all []candidate) []candidate {
	s.unsorted = append(s.unsorted[:0], all...)
	s.keys = s.keys[:0]
	for place := range all {
		c := &all[place]
		key := uint64(min(c.networkRank, 1<<networkRankBits-1))
		if c.unreachable {
			key |= 1 << networkRankBits
		}
		key = key<<timeBits | uint64(math.Float32bits(float32(c.time)))
		s.keys = append(s.keys, key<<placeBits|uint64(place))
	}
	slices.Sort(s.keys)
	for i, key := range s.keys {
		all[i] = s.unsorted[key%(1<<placeBits)]
	}
	return all
}
