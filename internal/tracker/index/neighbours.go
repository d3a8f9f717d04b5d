package index

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Neighbours returns up to n peers that asker can reach, to serve its chat with a model. A peer's
// chance grows with its spare uplink, and with how many popular slices it has. A peer with none may
// be chosen too, since it can fetch slices to pass them on.
func (x *Index) Neighbours(asker *Peer, id manifest.ModelID, n int, now time.Time) []wire.Source {
	return x.FindNeighbours(asker, wire.FindNeighbours{Model: id, Count: n}, now)
}

// FindNeighbours is Neighbours for a whole query. If that asks for a peer to meet by a birthday punch, such a peer comes first.
func (x *Index) FindNeighbours(asker *Peer, query wire.FindNeighbours, now time.Time) []wire.Source {
	const networksPerSlice = 8

	id := query.Model
	n := query.Count
	m := x.model(id)
	if m == nil || len(m.Slices) == 0 {
		return nil
	}
	hot := x.Demand(id, now)
	d := x.newDraw(asker, x.spareUplink)
	d.reachableOnly = true
	d.birthdayReach = query.BirthdayReach
	for range n {
		// While no slice is known to be popular, rank the peers by whether they have the model's
		// first slice, which every chat needs.
		s := &m.Slices[0]
		if len(hot) > 0 {
			s = &m.Slices[hot[x.rng.IntN(len(hot))].Index]
		}
		d.enterHolders(s, networksPerSlice)
		d.enterFetchers(s, now)
	}
	d.enterSample(peerList{peers: x.volunteers}, networksPerSlice*n)
	if c := d.birthday; c.peer != nil {
		c.peer.named++
		return slices.Insert(d.winners(n-1, 1), 0, c.peer.source(c.whole))
	}
	return d.winners(n, 0)
}
