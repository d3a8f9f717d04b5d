package schedule

import "slices"

// A source that needs seconds for one chunk adds little to a download, and is likely to be what a layer waits for. Its uploads also
// delay the requests and acknowledgements of its own chat. So it is asked only where quicker sources do not fill the downlink.
// See journal/no-floor-above-the-link.md.

const (
	// thinChunkS is the time for one chunk above which an uplink counts as thin.
	thinChunkS = 0.5
	// ampleShare is how much of the downlink the other sources must be able to fill, for thin ones to be left alone.
	ampleShare = 0.9
	// usualUpShare is what a slow line is taken to send, as a share of what it receives, until its uplink has been measured.
	usualUpShare = 1.0 / 8
)

// thinSources decides whether volunteers with thin uplinks are needed.
type thinSources struct {
	// reviewedAt is the time of the last plan whose survey has been looked at.
	reviewedAt instant
	// ampleAt is when the sources that are not thin could last have filled the downlink.
	ampleAt instant
}

// isThin reports whether a volunteer has measured its uplink, and found it thin.
func (s *state) isThin(n *neighbour) bool {
	return s.isThinRate(n.uplink) && !n.isOrigin() && !n.onLAN
}

func (s *state) isThinRate(bytesPerS float64) bool {
	return bytesPerS > 0 && bytesPerS*thinChunkS < s.chunkBytes
}

// spares reports whether a source is thin, and quicker ones have just been enough for the awaited slices.
func (t *thinSources) spares(d *downloader, n *neighbour) bool {
	if !d.isThin(n) {
		return false
	}
	if t.reviewedAt != d.plannedAt {
		t.reviewedAt = d.plannedAt
		supply := 0.0
		for _, other := range d.neighbours {
			if other.supplies && !d.isThin(other) {
				supply += other.potential(d)
			}
		}
		if supply >= ampleShare*d.link.capacity() {
			t.ampleAt = d.now
		}
	}
	return d.now.since(t.ampleAt) < d.StalledS
}

// potential returns how fast a source could deliver. An idle one is held back only by this node's downlink.
func (n *neighbour) potential(d *downloader) float64 {
	isIdle := n.uplink > 0 && n.load <= d.SpareLoad && !n.keepsAsksWaiting()
	if isIdle && d.now.since(n.deliveredAt) < d.StalledS {
		return max(n.supply, d.promisedRate(n))
	}
	return n.supply
}

// sparesFor reports whether a source is spared, and a quicker one offers all the rest of a want that has not stalled.
func (t *thinSources) sparesFor(d *downloader, n *neighbour, w *want) bool {
	offersAll := func(other *neighbour) bool { return !d.isThin(other) && w.missing().Minus(d.offer(other, w)).Empty() }
	return t.spares(d, n) && !w.lastResort && slices.ContainsFunc(d.neighbours, offersAll)
}
