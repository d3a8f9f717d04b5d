package index

import (
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Neighbours returns up to n peers that asker can reach, to serve its chat with a model. A peer's
// chance grows with its spare uplink, and with how many popular slices it has. A peer with none may
// be chosen too, since it can fetch slices to pass them on.
func (x *Index) Neighbours(asker *Peer, id manifest.ModelID, n int, now time.Time) []wire.Source {
	const networksPerSlice = 8

	m := x.model(id)
	if m == nil || len(m.Slices) == 0 {
		return nil
	}
	hot := x.Demand(id, now)
	d := x.newDraw(asker, x.spareUplink)
	d.reachableOnly = true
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
	return d.winners(n, 0)
}
