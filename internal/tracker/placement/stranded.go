package placement

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A donor that is leaving deletes a slice only on an anchor's proof, and an imported file is a copy but no anchor. So a slice may
// have all its promised copies and yet be stranded on the leaver. It then gets one more, before any other spare copy is made.

// stranded reports whether a leaver cannot delete s until another copy is made, although s needs no repair.
func stranded(x *index.Index, leaver *index.Peer, s *index.Slice) bool {
	return onlyImported(x, s) && leaver.Stores(s)
}

// onlyImported reports whether s has its promised copies on trusted donors, but all in imported files, and is on no seed.
func onlyImported(x *index.Index, s *index.Slice) bool {
	if !x.TrustsDonors || x.Copies(s) < wire.Floor {
		return false
	}
	isAnchor := func(d *index.Peer) bool { return d.Counted() && d.Stores(s) }
	return !x.OnSeed(s) && !slices.ContainsFunc(s.Donors(), isAnchor)
}

// couldInherit reports whether d has the empty room for a stranded slice. Its network does not matter, since the copy need not count.
func couldInherit(d *index.Peer, s *index.Slice) bool {
	t := taker{Peer: d, roomBytes: d.FreeBytes}
	return t.fits(s, vacancy{}) && lacks(d, s)
}

// unorderedStranded lists the stranded slices that have no copy on its way.
func (r *round) unorderedStranded() (queue []*index.Slice) {
	leaves := func(p *index.Peer) bool { return p.Standing == wire.Leaving && !p.Quiet() }
	if !slices.ContainsFunc(r.x.Donors(), leaves) {
		return nil
	}
	for _, m := range r.scope.models {
		if m.Staged && r.stagedWaits {
			continue
		}
		for i := range m.Slices {
			s := &m.Slices[i]
			isStuck := func(p *index.Peer) bool { return leaves(p) && p.Stores(s) }
			if r.pool.Incoming(s) == 0 && onlyImported(r.x, s) && slices.ContainsFunc(s.Donors(), isStuck) {
				queue = append(queue, s)
			}
		}
	}
	return queue
}

// serveStranded orders a copy of each stranded slice. That takes no bandwidth or room that a promised copy is waiting for. Nothing
// is evicted for it, since the victim might be the only anchor of another.
func (r *round) serveStranded() {
	queue := r.unorderedStranded()
	if len(queue) == 0 || r.backlog {
		return
	}
	defer r.reserveBelow(r.floor)()
	defer r.crowdWithoutEvicting()()
	r.rng.Shuffle(len(queue), func(i, j int) { queue[i], queue[j] = queue[j], queue[i] })
	misses := 0
	for _, s := range queue {
		if misses == maxMisses || len(r.orders) >= maxOrders {
			return
		}
		if r.place(s, r.floor) == missed {
			misses++
		}
	}
}
