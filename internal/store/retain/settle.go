package retain

import (
	"maps"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A Settlement is one donor's part in deciding who keeps what, among donors that are forced to shrink at the same time. None waits
// for another. Each begins with all of its slices marked, so that its inventory calls them undecided. To take a mark away is to
// promise the slice, since others may then delete theirs.
//
//  1. A donor promises no more than fits in its cap.
//  2. It relies on another's copy only if it has marked its own, and has then heard that the other is unmarked.
//  3. It gives up any other slice only once it has made its promises, and has then heard of no second keeper of any of them.
//
// Of two donors that promise the same slice, the later hears of that, and exchanges it for one that nobody keeps. So a slice is lost
// only if its holders are left with nothing but last copies.
//
// In each pass the donor calls Mark, asks the others afresh, and deletes what Spare returns. The zero value is ready for the first.
type Settlement struct {
	// unpromised holds those of the marked slices that have been marked all along.
	marked, unpromised map[manifest.Hash]bool
}

// A Candidate is a slice that has a file of the donor's own.
type Candidate struct {
	Slice manifest.Slice
	Place Place
}

// Discount returns a slice's sources without the donors that may be relying on this one's promise.
func (s *Settlement) Discount(hash manifest.Hash, sources Sources) Sources {
	if s.marked != nil && !s.unpromised[hash] {
		sources.Undecided = nil
	}
	return sources
}

// Mark returns the slices that are to be marked during the next pass, given all that are left, in the order of deletion. If settled is
// true no pass is needed, and the excess is to go in that order.
func (s *Settlement) Mark(order []Candidate, excessBytes int64) (marks []manifest.Hash, settled bool) {
	first := s.marked == nil
	if first {
		s.unpromised = setOf(order)
	}
	before := setOf(among(order, s.marked))
	s.unpromised = setOf(firstBytes(among(order, s.unpromised), excessBytes))
	s.marked = setOf(firstBytes(order, excessBytes))
	maps.Copy(s.marked, s.unpromised)
	return slices.Collect(maps.Keys(s.marked)), !first && maps.Equal(s.marked, before)
}

// Spare returns the slices that may go on what others have said since the last marks were set.
func (s *Settlement) Spare(order []Candidate, excessBytes int64) []Candidate {
	return slices.DeleteFunc(among(firstBytes(order, excessBytes), s.marked), func(c Candidate) bool { return !c.Place.spare() })
}

func setOf(candidates []Candidate) map[manifest.Hash]bool {
	set := make(map[manifest.Hash]bool, len(candidates))
	for _, c := range candidates {
		set[c.Slice.Hash] = true
	}
	return set
}

func among(candidates []Candidate, set map[manifest.Hash]bool) []Candidate {
	return slices.DeleteFunc(slices.Clone(candidates), func(c Candidate) bool { return !set[c.Slice.Hash] })
}

// firstBytes returns as many of the first candidates as it takes to free some room.
func firstBytes(order []Candidate, bytes int64) []Candidate {
	n := 0
	for ; n < len(order) && bytes > 0; n++ {
		bytes -= int64(order[n].Slice.Bytes)
	}
	return order[:n]
}
