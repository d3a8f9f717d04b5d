package schedule

import (
	"cmp"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A prompt ends when its last slice has come, whatever their order. If every chat in a crowd fetched in the engine's order, each could
// serve only those that began after it, and the latest chats would have the fewest sources. So a chat fetches the rarest of the slices
// that it is all but certain to need as if its engine awaited them. They are called early. journal/going-rate.md says what that is worth.

// maxEarlyGain is how many bytes a turn may fetch early for each that its engine has waited for. It bounds what false counts can cost.
const maxEarlyGain = 3

// chooseEarly reviews which slices are fetched early.
func (d *downloader) chooseEarly() {
	m := d.turn.model
	commonest := 0
	blocked := false
	for _, w := range d.wants.order {
		if w.model == m && w.callers[wire.ClassDemand] > 0 {
			blocked = true
			commonest = max(commonest, int(m.copies[w.ref.Index]))
		}
	}
	promptInCrowd := blocked && d.turn.inProgress() && !d.turn.replying() && d.market.otherChats
	d.turn.inBulk = promptInCrowd && d.market.crowded && d.isSureOfMore(m, d.EarlyS*d.link.capacity())
	allowed := promptInCrowd && d.mayFetchEarly(m)
	room := d.EarlyS * d.link.capacity()
	for _, w := range slices.Backward(d.wants.order) {
		switch {
		case !w.early:
		case !allowed || w.hasCaller() || w.idleS(d.now) > d.StalledS:
			w.early = false
			d.classify(w)
		default:
			room -= w.bytes(w.all)
		}
	}
	if !allowed || room <= 0 {
		return
	}
	for _, index := range d.rarerThan(m, commonest) {
		if w := d.wants.byRef[m.ref(index)]; w != nil && (w.awaited() || w.hasCaller() || w.inTransit) {
			continue
		}
		if m.forecast.chances(index).inTurn < d.EarlyChance {
			continue
		}
		w := d.open(m, index)
		w.early = true
		w.surveyedAt = 0
		d.classify(w)
		if room -= w.bytes(w.all); room <= 0 {
			return
		}
	}
}

// mayFetchEarly reports whether this node's own chat would lose nothing by early slices. Its prompt must have begun to show
// how far the counts can be trusted. And the engine's own slices must keep coming, or the chat would give up.
func (d *downloader) mayFetchEarly(m *model) bool {
	engineIsServed := d.now.since(d.progressAt[wire.ClassDemand]) < d.StalledS && d.turn.earlyCredit > 0
	return m.forecast.ahead > 0 && engineIsServed
}

// isSureOfMore reports whether the missing slices that the turn is sure to need come to more than some bytes.
func (d *downloader) isSureOfMore(m *model, bytes float64) bool {
	for index := range m.sure.minus(m.held) {
		if bytes -= float64(d.Facts.Slice(m.ref(index)).Bytes); bytes < 0 {
			return true
		}
	}
	return false
}

// rarerThan returns the missing sure slices that some neighbours have, but fewer than a number. The rarest come about first.
func (d *downloader) rarerThan(m *model, copies int) (indexes []uint32) {
	for index := range m.sure.minus(m.held) {
		if m.copies[index] > 0 && int(m.copies[index]) < copies {
			indexes = append(indexes, index)
		}
	}
	rarity := func(index uint32) float64 { return float64(m.copies[index]) * (1 + d.shuffle(index)) }
	slices.SortFunc(indexes, func(a, b uint32) int { return cmp.Compare(rarity(a), rarity(b)) })
	return indexes
}

// countEarly takes new bytes of a want into the turn's credit for early slices.
func (t *turn) countEarly(w *want, bytes float64) {
	if w.callers[wire.ClassDemand] > 0 {
		t.earlyCredit += maxEarlyGain * bytes
	} else if w.early {
		t.earlyCredit -= bytes
	}
}
