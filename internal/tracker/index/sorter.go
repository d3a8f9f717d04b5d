package index

import (
	"math"
	"slices"
)

// A sorter orders the candidates of a draw: reachable ones first, then by rank
// within their network, then by their random time.
//
// Sorting structs took a third of a lookup's time. So it sorts integers that pack those three values and the
// candidate's position, which needs no comparison function and moves no pointers.
type sorter struct {
	keys     []uint64
	unsorted []candidate
}

// These constants are the widths, in bits, of the fields of the integer by which a candidate source is
// sorted. Above them is one bit that marks an unreachable candidate.
const (
	networkRankBits = 12
	// timeBits is the width of the sort key's field for a candidate's random time. It holds the bits of a
	// positive float32, which sort in the same order as its value.
	timeBits  = 31
	placeBits = 20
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
