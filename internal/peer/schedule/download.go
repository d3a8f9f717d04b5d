package schedule

import (
	"cmp"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// downloader decides which source is asked for each chunk.
type downloader struct {
	*state
	mesh  *mesh
	wants wantList
	link  downlink
	turn  turn

	// offset is how far into a slice this node starts, and luck shuffles equally rare slices. They are
	// drawn at random, so that peers who want the same things get different ones to trade.
	offset float64
	luck   uint32

	hungry    [classes][]*want
	guessed   int
	touched   []*neighbour
	suppliers []*neighbour
	webTrial  webTrial

	// These are from the last plan, and are about the wants that a chat awaits.
	planned, nextPlan instant
	due               instant // a chunk that comes later holds the chat up
	downlinkS         float64 // how long the downlink alone would take
	supply            float64 // bytes a second from all their sources
}

// offer returns the chunks of a want that a neighbour may be asked for.
func (d *downloader) offer(n *neighbour, w *want) manifest.ChunkSet {
	switch {
	case d.now < n.resting && !w.lastResort:
	case !n.seed:
		return n.view(w.model).offer(w)
	case !d.usesOrigin(w, n.peer.ID, n.uplink):
	case w.lastResort:
		return w.all
	default:
		offer := w.all
		if w.idle > d.IdleFactor*d.link.capacity() {
			offer = offer.Minus(w.nearby)
		}
		if d.SuperSeed && d.now.since(w.search.seedBusy) < d.ReferS/2 {
			offer = offer.Minus(w.search.issued)
		}
		return offer
	}
	return manifest.ChunkSet{}
}

// fill gives a source the most urgent chunks that it can deliver in time.
func (d *downloader) fill(n *neighbour) {
	if n.gone || (!n.seed && len(n.views) == 0) {
		return
	}
	for _, w := range d.hungry[wire.ClassPrefetch] {
		if w.errand == spreading && w.class == wire.ClassPrefetch {
			if room := d.room(n, w.class); room > 0 {
				d.askUpTo(n, w, room)
			}
		}
	}
	if d.turn.open > 0 && !n.seed && d.TradeShare > 0 && d.room(n, wire.ClassPrefetch) > 0 && !d.link.full() && d.Rand.Float64() < d.TradeShare {
		d.fillClass(n, wire.ClassPrefetch)
	}
	for class := range classes {
		d.fillClass(n, class)
	}
}

func (d *downloader) fillClass(n *neighbour, class wire.Class) {
	if d.NoCopy && d.role == wire.Donor && (class == wire.ClassExtra || class == wire.ClassRepair) {
		return
	}
	if (len(d.hungry[class]) == 0 && class < wire.ClassPrefetch) || (d.link.room(class) <= 0 && class > wire.ClassRepair && d.turn.open > 0) {
		return
	}
	room := d.room(n, class)
	for _, w := range d.hungry[class] {
		if room <= 0 {
			return
		}
		if w.class == class {
			room -= d.askUpTo(n, w, room)
		}
	}
	for room > 0 && d.now >= n.resting && d.link.room(class) > 0 && d.guessed < d.MostGuesses {
		w := d.guess(n, class)
		if w == nil {
			return
		}
		asked := d.askUpTo(n, w, room)
		d.guessed++
		if asked == 0 {
			return
		}
		room -= asked
	}
}

// room returns how many more bytes a source may be asked for in a class: enough to keep
// an ask waiting there while its chunks are on their way, so that it can choose whom to serve.
func (d *downloader) room(n *neighbour, class wire.Class) float64 {
	batch := float64(d.batch(n)) * d.chunkBytes
	room := d.rate(n)*(max(n.rttS, min(n.tripS, d.StaleAskS))+d.AheadS) + batch - n.ahead(class)
	if room < batch || len(n.asks) >= maxQueue {
		return 0
	}
	return room
}

// batch returns how many chunks to take from a source at once.
func (d *downloader) batch(n *neighbour) int {
	return d.batchFor(min(n.uplink, d.link.capacity()), d.chunkBytes)
}

// askUpTo asks a source for up to room bytes of a want, and returns how many that was.
func (d *downloader) askUpTo(n *neighbour, w *want, room float64) float64 {
	if !n.seed && !n.view(w.model).hasSome(w.ref.Index) {
		return 0
	}
	free := w.unasked()
	if free.Empty() {
		return 0
	}
	free = free.Intersect(d.offer(n, w))
	if free.Empty() {
		return 0
	}
	// A want that its sources cannot deliver as fast as the downlink would take it does not wait for the downlink.
	if scarce := w.claimed() && w.finishS > d.ScarceDue*d.downlinkS && n.ahead(w.class) == 0; scarce {
		room = min(room, max(d.link.room(w.class), w.chunkBytes))
	} else {
		room = min(room, d.link.room(w.class))
	}
	if room < w.chunkBytes/2 {
		return 0
	}
	if w.awaited() {
		spareS := max(d.due.since(d.now), d.SlackS) - d.etaS(n, n.ahead(w.class), w.chunkBytes)
		if spareS < 0 {
			return 0
		}
		room = min(room, w.chunkBytes+spareS*d.rate(n))
	}
	if rare := free.Minus(w.nearby).Minus(w.search.issued); n.seed && !rare.Empty() {
		free = rare
	}
	count := max(1, int(room/w.chunkBytes))
	if batch := d.batch(n); count > batch {
		count -= count % batch
	}
	chunks := take(free, int(d.offset*float64(w.all.Len())), count)
	d.ask(n, w, chunks)
	return w.bytes(chunks)
}

// take returns up to most chunks of a set, starting at from and wrapping round.
func take(set manifest.ChunkSet, from, most int) (taken manifest.ChunkSet) {
	for most > 0 && !set.Empty() {
		first, count := set.NextRun(from, most)
		run := manifest.ChunkRange(first, count)
		taken, set, from, most = taken.Union(run), set.Minus(run), first+count, most-count
	}
	return taken
}

// overdue is an ask that is expected to take etaS more.
type overdue struct {
	ask
	from *neighbour
	etaS float64
}

// hedge moves the chunks that would hold a want up to quicker sources. They may then come
// twice, which is free only if the downlink is idle. Otherwise a move must gain much more.
func (d *downloader) hedge() {
	awaitedGainS := d.HedgeS
	if d.link.full() || d.hasOtherWork() {
		awaitedGainS = d.LazyHedgeS
	}
	gainS := func(w *want) float64 {
		if w.awaited() {
			return awaitedGainS
		}
		return 2 * d.LazyHedgeS
	}
	var late []overdue
	for _, n := range d.neighbours {
		position := 0.0
		for _, a := range n.asks {
			position += a.want.bytes(a.chunks)
			etaS := position/d.rate(n) + d.silenceS(n)
			holdsUp := a.want.unasked().Empty() || (a.want.awaited() && etaS > d.due.since(d.now)) || d.silenceS(n) > d.StalledS
			if holdsUp && etaS > gainS(a.want) && d.now.since(a.at) > n.rttS+d.SlackS {
				late = append(late, overdue{a, n, etaS})
			}
		}
	}
	slices.SortStableFunc(late, func(a, b overdue) int { return cmp.Compare(b.etaS, a.etaS) })
	for _, o := range late {
		to, chunks := d.relief(o, o.etaS-gainS(o.want))
		if to == nil {
			continue
		}
		if d.silenceS(o.from) > o.want.chunkBytes/d.rate(o.from)+d.HedgeS {
			if !o.from.seed && o.from.received == 0 {
				d.letDown(o.from)
			}
			d.pace(o.from, o.want.chunkBytes/2) // the silence tells against it, though nothing came
		}
		d.takeBack(o.from, o.want, chunks)
		d.ask(to, o.want, chunks)
	}
}

// relief finds the source that could soonest take over a late ask, within byS,
// and as much of the ask as leaves both sources finishing together.
func (d *downloader) relief(o overdue, byS float64) (to *neighbour, chunks manifest.ChunkSet) {
	w, soonestS := o.want, byS
	for _, n := range d.neighbours {
		if n == o.from || n.nextS >= soonestS || len(n.asks) >= maxQueue {
			continue
		}
		offer := d.offer(n, w).Intersect(o.chunks)
		if offer.Empty() {
			continue
		}
		if etaS := d.etaS(n, n.ahead(w.class), w.chunkBytes); etaS < soonestS {
			to, chunks, soonestS = n, offer, etaS
		}
	}
	if to == nil {
		return nil, chunks
	}
	count := min(chunks.Len(), 1+int((byS-soonestS)/w.chunkBytes/(1/d.rate(to)+1/d.rate(o.from))))
	// Sources send an ask from its lowest chunk up, so the highest are the least likely to be on their way.
	return to, chunks.Minus(take(chunks, 0, chunks.Len()-count))
}
