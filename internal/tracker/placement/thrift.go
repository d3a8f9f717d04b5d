package placement

import (
	"cmp"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Where no donor is trusted, any witness may be a stranger with no disk, so no copy is evicted or moved. A copy that is put in the
// wrong place then stays there. So surplus copies fill only half of each disk, none is made once the disks are nearly full,
// and the last of the room goes first to the slices that have the least choice.

// nearlyFull reports whether the pool lacks the room for one more copy of everything, beside some that it owes.
func (r *round) nearlyFull(owedBytes int64) bool {
	var freeBytes int64
	for _, p := range r.x.Donors() {
		if r.pool.Has(p) {
			freeBytes += min(p.FreeBytes, r.catalog.distinctBytes)
		}
	}
	return freeBytes-owedBytes < r.catalog.distinctBytes
}

// leastChoiceFirst sorts slices by how much of the pool's free room is on donors that have them already, the most first.
func (r *round) leastChoiceFirst(queue []*index.Slice) {
	barredBytes := make(map[*index.Slice]int64, len(queue))
	for _, s := range queue {
		for _, p := range s.Donors() {
			if r.pool.Has(p) {
				barredBytes[s] += min(p.FreeBytes, r.catalog.distinctBytes)
			}
		}
	}
	slices.SortFunc(queue, func(a, b *index.Slice) int { return cmp.Compare(barredBytes[b], barredBytes[a]) })
}

// keepReserve decides whether each disk's reserve is for repairs alone. It is, where the room could never be had back, once
// some model has had all its copies. Until then there is nothing to keep it for.
func (p Policy) keepReserve(x *index.Index) {
	x.ReserveIsKept = p.KeepsSurplus && slices.ContainsFunc(x.Models(), x.Counted().HasSpread)
}

// recall makes up for what a tracker that has just started cannot see, and then keeps p.Spreading up to date.
func (p *Planner) recall(x *index.Index) {
	pool := x.Counted()
	if !p.began {
		p.began = true
		for _, m := range x.Models() {
			hasCopies := MissingBytes(x, m) < wire.Floor*m.Bytes
			if hasCopies && !slices.Contains(p.Spreading, m.Layout.ID()) {
				pool.AssumeFloorWasReached([]*index.Model{m})
				p.assumedSpread = append(p.assumedSpread, m.Layout.ID())
			}
		}
	}
	p.Spreading = nil
	for _, m := range x.Models() {
		if id := m.Layout.ID(); !slices.Contains(p.assumedSpread, id) && !pool.HasSpread(m) {
			p.Spreading = append(p.Spreading, id)
		}
	}
}

// mayUseReserve reports whether the next promised copy of s, which has some made or on order, may go into a disk's reserve.
func mayUseReserve(x *index.Index, s *index.Slice, copies int) bool {
	return !x.ReserveIsKept || copies < x.Counted().PeakCopies(s)
}

// roomFor returns how much of p's free room the next promised copy of s may use.
func roomFor(x *index.Index, p *index.Peer, s *index.Slice) int64 {
	if mayUseReserve(x, s, x.Copies(s)) {
		return p.FreeBytes
	}
	return max(p.FreeBytes-reserveBytes(p), 0)
}
