package retain

import (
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
	// marks has the marked slices, and says of each whether it has been marked all along. It is nil before the first pass.
	marks map[shortHash]bool
}

// A shortHash is the start of a hash. Those of a large donor take half as much memory as the whole ones.
type shortHash [15]byte

// A Candidate is a slice that has a file of the donor's own.
type Candidate struct {
	Slice manifest.Slice
	Place Place
}

// Discount returns a slice's sources without the donors that may be relying on this one's promise.
func (s *Settlement) Discount(hash manifest.Hash, sources Sources) Sources {
	if s.marks != nil && !s.marks[shortHash(hash[:])] {
		sources.Undecided = nil
	}
	return sources
}

// Mark returns the slices that are to be marked during the next pass, given all that are left, in the order of deletion. If settled is
// true no pass is needed, and the excess is to go in that order.
func (s *Settlement) Mark(order []Candidate, excessBytes int64) (marks []manifest.Hash, settled bool) {
	first := s.marks == nil
	settled = !first
	next := make(map[shortHash]bool)
	// The first slices that make up the excess are marked, and so are as many of those that have never been promised.
	unpromisedBytes := excessBytes
	for _, c := range order {
		key := shortHash(c.Slice.Hash[:])
		allAlong, wasMarked := s.marks[key]
		allAlong = (first || allAlong) && unpromisedBytes > 0
		if allAlong {
			unpromisedBytes -= int64(c.Slice.Bytes)
		}
		isMarked := allAlong || excessBytes > 0
		if isMarked {
			next[key] = allAlong
		}
		excessBytes -= int64(c.Slice.Bytes)
		settled = settled && isMarked == wasMarked
	}
	s.marks = next
	marks = make([]manifest.Hash, 0, len(next))
	for _, c := range order {
		if s.isMarked(c) {
			marks = append(marks, c.Slice.Hash)
		}
	}
	return marks, settled
}

func (s *Settlement) isMarked(c Candidate) bool {
	_, marked := s.marks[shortHash(c.Slice.Hash[:])]
	return marked
}

// Spare returns the slices that may go on what others have said since the last marks were set. It overwrites order.
func (s *Settlement) Spare(order []Candidate, excessBytes int64) []Candidate {
	return slices.DeleteFunc(firstBytes(order, excessBytes), func(c Candidate) bool { return !s.isMarked(c) || !c.Place.spare() })
}

// firstBytes returns as many of the first candidates as it takes to free some room.
func firstBytes(order []Candidate, bytes int64) []Candidate {
	n := 0
	for ; n < len(order) && bytes > 0; n++ {
		bytes -= int64(order[n].Slice.Bytes)
	}
	return order[:n]
}
