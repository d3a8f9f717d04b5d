package schedule

import "github.com/kestrel-commons/kestrel/internal/wire"

// In a large crowd, a chat spends its dials on the holders of what it lacks, and those are busy. The uplinks that still idle belong to
// volunteers that hold little or none of the model, such as those who chat with another. Two rules bring them in. A chat keeps some
// dials for uplinks with room, and such an uplink stocks a few of the slices that it is then wished. See journal/second-copies.md.

// idleDialBurstS is how many seconds' worth of the dials for idle uplinks may be saved up.
const idleDialBurstS = 10

// admitDiscovered reports whether a peer that a tracker has suggested may be dialled now. A chat in a crowd that has most of its
// neighbours would only displace another chat at a busy peer.
func (f *finder) admitDiscovered(source wire.Source) bool {
	if f.download.turn.inBulk && len(f.neighbours) >= f.MeshSize*3/4 {
		return source.Load < f.ContestedLoad-loadMargin && f.idleDials.take(f.now)
	}
	return f.dials.take(f.now)
}

// needsStock reports whether this node should fetch wished slices of a model that it does not chat with, although its uplink is
// fairly busy. The first few slices are those that it passes on most often.
func (h *helper) needsStock(m *model) bool {
	if h.link.load() > h.StockLoad || h.download.turn.model == m {
		return false
	}
	roomBytes := h.StockS * max(h.link.estimate(), 2*h.typicalRate())
	for index := range members(len(m.held), 0, func(w int) uint64 { return m.held[w] | m.wanted[w] }) {
		if roomBytes -= float64(h.Facts.Slice(m.ref(index)).Bytes); roomBytes <= 0 {
			break
		}
	}
	return roomBytes > 0
}
