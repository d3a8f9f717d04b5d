package schedule

import "github.com/kestrel-commons/kestrel/internal/model/manifest"

// A tracker has two donors copy a slice from its only holder at once. If the two trade, the holder need send each chunk only once.

// sharesOneHolder reports whether a want is a donor's copy from a slice's only volunteer.
func (d *downloader) sharesOneHolder(w *want) bool {
	return d.originPolicy.copiesForDonor(w) && w.holders() == 1
}

// chunksToTrade returns up to count of the free chunks of a want, if possible ones that no other donor has fetched yet. It starts
// anywhere, since in a fixed order one donor would catch the other up, and then both would ask for the same chunks.
func (d *downloader) chunksToTrade(w *want, free manifest.ChunkSet, count int) manifest.ChunkSet {
	rare := free
	for _, n := range d.neighbours {
		if v := n.view(w.model); v.hasSome(w.ref.Index) && !v.holds.has(w.ref.Index) {
			rare = rare.Minus(v.offer(w))
		}
	}
	if rare.Empty() {
		rare = free
	}
	return takeChunks(rare, d.Rand.IntN(w.all.Len()), count)
}
