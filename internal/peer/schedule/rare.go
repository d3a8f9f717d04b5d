package schedule

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// In a model whose chats keep to the same experts, a miss is a small part of all bytes, but the chat can do nothing else meanwhile.
// And it has no warning, so it cannot have been spared earlier. Such a miss therefore goes ahead of other chats' bulk.

// isRareMiss reports whether the engine awaits an expert that hardly any chat uses. No neighbour is then likely to want it next.
func (d *downloader) isRareMiss(w *want) bool {
	f := w.model.forecast
	if w.callers[wire.ClassDemand] == 0 || f.counts[w.ref.Index].asked > 0 {
		return false
	}
	layer := d.Facts.Layer(w.ref)
	isCounted := layer >= 0 && layer < w.model.countedLayers
	return isCounted && f.hazard(count{}) < d.RareChance && f.keepsToListed()
}

// keepsToListed reports whether at least two thirds of the first prompt's experts were ones that the trackers list.
func (f *forecast) keepsToListed() bool {
	listed := 0.0
	for _, s := range f.scores[1:] {
		listed += s.used
	}
	return listed >= 2*f.scores[0].used
}

// rareMissS returns the urgency that the chat adds at one source, because that owes it chunks of a rare miss.
func (d *downloader) rareMissS(n *neighbour) float64 {
	if d.turn.inProgress() && slices.ContainsFunc(n.asks, func(a ask) bool { return d.isRareMiss(a.want) }) {
		return d.RareMissS
	}
	return 0
}

// fullLinkUnused is the unused share below which an uplink counts as full. It is also about the most that giving way can cost.
const fullLinkUnused = 0.05

// giveWay returns how many times its own duration a batch of some rank is to postpone the next one.
//
// A full link is shared equally by about ten connections, however they rank, and a requester whose batches wait in it loses its turns
// to yet more. So while a much more urgent rare miss is held up like that, other batches are spaced out until the queue has drained.
func (u *uploader) giveWay(served rank) (stretch float64) {
	if unused, known := u.link.unusedShare(); !known || unused > fullLinkUnused || served.tier == tierOwed {
		return 1
	}
	for _, n := range u.requesters {
		q := &n.queue[0]
		isHeldUp := len(n.unwritten) >= maxUnwritten && q.Class == wire.ClassDemand && q.Relay
		if isHeldUp && (rank{tierChat, n.urgencyS - u.GiveWayS}).beats(served) {
			return u.GiveWayGap
		}
	}
	return 1
}
