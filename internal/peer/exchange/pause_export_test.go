package exchange

import (
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// SlowChunkExtendsPatience reports whether a fetch waits longer than usual while a peer sends it a chunk that never ends.
func (x *Exchange) SlowChunkExtendsPatience(from wire.PeerID) bool {
	f := new(fetch)
	l := &link{x: x, id: from}
	x.do(func() {
		x.links[from] = l
		x.waiting[manifest.Ref{}] = []*fetch{f}
	})
	defer x.do(func() {
		delete(x.links, from)
		delete(x.waiting, manifest.Ref{})
	})
	for range 2 * patienceTicks {
		l.noteArriving(manifest.Ref{}, 1)
		exhausted := false
		x.do(func() { exhausted = f.patience.tick() })
		if exhausted {
			return false
		}
	}
	return true
}
