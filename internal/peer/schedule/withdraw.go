package schedule

import "github.com/kestrel-commons/kestrel/internal/model/manifest"

// In a crowd, all of a chat's sources begin to serve it at about the same time, when its urgency reaches the going rate. So an ask
// that seems stuck is often on its way, and would come twice if it were moved at once. A chat that has other work therefore moves
// it in two steps. It withdraws the ask, and asks again only for what has still not come a little later. See journal/second-copies.md.

// withdrawal is the chunks of a want whose asks were cancelled, and which may not be asked for again before a time.
type withdrawal struct {
	chunks    manifest.ChunkSet
	at, until instant
}

// hasOtherWork reports whether the chat can fill its downlink with other slices while one is late, and holds no other chat up.
func (t *turn) hasOtherWork() bool { return t.inBulk && !t.leads }

// canWait reports whether an overdue ask is to be moved in two steps. A slice that has stopped the engine for long goes straight to
// a chosen source, or it might be asked of the same silent one again.
func (h *hedger) canWait(o overdue) bool {
	d := h.download
	stallsEngine := o.want.hasCaller() && o.want.idleS(h.now) > h.StalledS
	return d.turn.hasOtherWork() && !stallsEngine && !d.seemsDead(o.from)
}

// withdraw cancels some chunks of an overdue ask, unless an earlier plan's withdrawal from the same slice is still running.
func (h *hedger) withdraw(o overdue, chunks manifest.ChunkSet) {
	w := o.want
	if !w.withdrawn.chunks.Empty() && w.withdrawn.at < h.now {
		return
	}
	crossingS := min(w.chunkBytes/h.download.link.equalShare(), h.StalledS)
	h.download.penalizeSilence(o.from, w)
	h.download.cancelAt(o.from, w, chunks)
	w.withdrawn = withdrawal{chunks: w.withdrawn.chunks.Union(chunks), at: h.now, until: h.now.plus(h.WithdrawS + crossingS)}
}

// endWithdrawals lets the chunks that have had their time to arrive be asked for again.
func (h *hedger) endWithdrawals() {
	wants := &h.download.wants
	for _, w := range wants.order {
		if !w.withdrawn.chunks.Empty() && h.now >= w.withdrawn.until {
			w.withdrawn = withdrawal{}
			wants.queue(w)
		}
	}
}
