package index

import (
	"iter"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// SetSeeds names the operator's seeds. Once any are named, other peers that
// call themselves seeds are ignored.
func (x *Index) SetSeeds(ids []wire.PeerID) { x.operatorSeeds = ids }

// Seeds yields the operator's seeds that are in touch.
func (x *Index) Seeds() iter.Seq[*Peer] {
	return func(yield func(*Peer) bool) {
		for _, p := range x.seeds {
			named := len(x.operatorSeeds) == 0 || slices.Contains(x.operatorSeeds, p.ID)
			usable := named && !p.quiet
			if usable && !yield(p) {
				return
			}
		}
	}
}

// seedsOf yields the operator's connected seeds that have s.
func (x *Index) seedsOf(s *Slice) iter.Seq[*Peer] {
	return func(yield func(*Peer) bool) {
		for p := range x.Seeds() {
			if p.Holds(s) && !yield(p) {
				return
			}
		}
	}
}

// OnSeed reports whether donors can fetch s from a live seed. They ask no seed for a model that is on the web, even if one has the
// slice as part of another model.
func (x *Index) OnSeed(s *Slice) bool {
	if s.model.OnWeb {
		return false
	}
	for range x.seedsOf(s) {
		return true
	}
	return false
}

// Seeded reports whether a live seed has s, or a web server should, and has not been failing.
func (x *Index) Seeded(s *Slice) bool {
	return x.OnSeed(s) || (s.model.OnWeb && !s.model.web[countedPool].Failing())
}
