package wire

import "github.com/kestrel-commons/kestrel/internal/model/manifest"

// KindGraft is sent only in the simulation. A real node does not know it, and skips it.
const KindGraft Kind = 20

// Graft comes from a busy holder of a slice. With Chunks, it asks an idle neighbour to take those from it, and to pass
// them on. With Branches, it tells an asker which peers do so.
type Graft struct {
	Ref      manifest.Ref
	Chunks   manifest.ChunkSet
	Branches []Peer
}

// Kind implements Message.
func (*Graft) Kind() Kind { return KindGraft }

func (m *Graft) fields(c *codec) {
	c.ref(&m.Ref)
	c.chunkSet(&m.Chunks)
	list(c, &m.Branches, MaxOthers, (*codec).peer)
}
