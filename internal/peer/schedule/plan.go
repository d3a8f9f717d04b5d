package schedule

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// survey is what the last plan found of a want's sources.
type survey struct {
	supply    float64 // bytes a second that volunteers should deliver
	surveyed  instant
	allSupply float64
	idle      float64
	uplinks   float64           // their uplinks together
	nearby    manifest.ChunkSet // the chunks that any of them has
	finishS   float64           // how soon all sources could deliver the rest, if they did nothing else
	// lastResort says that it has stalled, so that even sources that are resting may be asked.
	lastResort bool
}

// holders returns about how many volunteers have a slice, which tells a source how scarce it is.
func (w *want) holders() int {
	holders := max(int(w.model.copies[w.ref.Index]), w.search.listed)
	if !w.claimed() && w.errand == noErrand {
		holders = max(holders, 1) // it is likely because some chat has had it
	}
	return min(holders, wire.MaxHolders)
}

// stir notes that a want's sources have changed. Unless a chat is waiting, that can wait for the beat.
func (d *downloader) stir(w *want) {
	if w.awaited() {
		d.nextPlan = min(d.nextPlan, max(d.now, d.planned.plus(d.QuickBeatS/3)))
	}
}

// plan looks at all wants and sources together. Until the next one, each source is simply refilled as it delivers.
func (d *downloader) plan() {
	d.planned, d.nextPlan = d.now, d.now.plus(d.BeatS)
	d.link.age()
	for _, m := range d.models {
		if len(m.demand) > 0 && d.now.since(m.guessed) > 1 {
			d.reguess(m)
		}
	}
	for _, n := range d.neighbours {
		n.nextS = d.etaS(n, n.ahead(wire.ClassDemand), d.chunkBytes)
		n.supply = 1 / (1/d.rate(n) + d.silenceS(n)/d.chunkBytes)
	}
	d.surveyAll()
	// A source does most good on the slice that has the fewest others.
	slices.SortStableFunc(d.wants.order, func(a, b *want) int {
		if a.class == b.class && a.errand != b.errand {
			return cmp.Compare(b.errand, a.errand)
		}
		if a.class != b.class || a.claimed() != b.claimed() || !a.awaited() {
			return cmp.Compare(a.class, b.class)
		}
		if d.ByMissing {
			return cmp.Compare(b.finishS, a.finishS)
		}
		return cmp.Compare(a.uplinks, b.uplinks)
	})
	d.guessed = 0
	for class := range d.hungry {
		d.hungry[class] = d.hungry[class][:0]
	}
	for _, w := range d.wants.order {
		w.listed = false
		if !w.unasked().Empty() {
			d.list(w)
		}
		if !w.claimed() && w.errand == noErrand {
			d.guessed++
		}
	}
	// The quickest sources choose first, since the downlink's room may run out.
	slices.SortFunc(d.neighbours, func(a, b *neighbour) int { return cmp.Compare(a.nextS, b.nextS) })
	for _, n := range d.neighbours {
		d.fill(n)
	}
	d.hedge()
}

// surveyAll surveys the wants, and sets the deadline of those that a chat awaits. It cannot go on
// until it has them all, so they share one: the soonest that the downlink and the sources allow.
func (d *downloader) surveyAll() {
	var awaitedBytes, slowestS float64
	d.suppliers = d.suppliers[:0]
	for _, n := range d.neighbours {
		n.supplies = false
	}
	for _, w := range d.wants.order {
		if !w.claimed() && (w.class == wire.ClassExtra || w.missing().Empty() || d.now.since(w.surveyed) < 1) {
			continue
		}
		d.survey(w)
		if w.awaited() {
			awaitedBytes += w.bytes(w.missing())
			slowestS = max(slowestS, w.finishS)
		}
	}
	d.supply = 0
	for _, n := range d.neighbours {
		if n.supplies {
			d.supply += n.supply
		}
	}
	d.downlinkS = awaitedBytes / d.link.capacity()
	dueS := max(d.downlinkS, slowestS, awaitedBytes/max(d.supply, 1e-9))
	d.due = d.now.plus(dueS + d.SlackS)
	if d.wants.awaited > 0 && !d.hasOtherWork() {
		d.nextPlan = d.now.plus(min(max(dueS/4, d.QuickBeatS), d.BeatS))
	}
}

func (d *downloader) survey(w *want) {
	missing, unasked := w.missing(), w.unasked()
	w.survey = survey{surveyed: d.now, lastResort: w.lastResort && w.idleS(d.now) > d.StalledS}
	supply, soonestS := 0.0, math.Inf(1)
	count := func(n *neighbour, offer manifest.ChunkSet) float64 {
		share := float64(offer.Len()) / float64(missing.Len())
		supply += n.supply * share
		n.supplies = n.supplies || w.awaited()
		if !offer.Intersect(unasked).Empty() {
			soonestS = min(soonestS, n.nextS)
		}
		return share
	}
	for _, n := range d.neighbours {
		v := n.view(w.model)
		if !v.hasSome(w.ref.Index) || d.now < n.resting {
			continue
		}
		offer := v.offer(w).Intersect(missing)
		if !offer.Empty() {
			share := count(n, offer)
			w.supply += n.supply * share
			w.uplinks += cmp.Or(n.uplink, d.ordinary()) * share
			w.idle += cmp.Or(n.uplink, d.ordinary()) * max(0, 1-n.load/d.HelpLoad)
			w.nearby = w.nearby.Union(offer)
		}
	}
	w.lastResort = w.lastResort || (w.claimed() && w.supply < w.chunkBytes && w.idleS(d.now) > d.StalledS)
	for _, n := range d.seeds {
		if offer := d.offer(n, w).Intersect(missing); !offer.Empty() {
			count(n, offer)
		}
	}
	if math.IsInf(soonestS, 1) {
		soonestS = 0
	}
	w.allSupply = supply
	w.finishS = soonestS + w.bytes(missing)/max(supply, 1e-9)
}

// usesSeed reports whether a seed is a source of a want. It is the only way in for a new
// model, so it is spared wherever its uplink would add little to the volunteers'.
func (d *downloader) usesSeed(w *want, uplink float64) bool {
	switch h := &w.search; {
	case d.SeedOnly, w.lastResort && (w.class != wire.ClassExtra || w.idleS(d.now) > 10*d.StalledS):
		return true
	case w.handedOn && w.idleS(d.now) < d.StalledS/2:
		return false
	case w.claimed() && h.lookups == 0 && w.idleS(d.now) < firstRetryS && w.model.copies[w.ref.Index] > 0:
		return false
	case w.class == wire.ClassRepair || w.class == wire.ClassExtra:
		return w.claimed() && h.lookups > 0 && w.holders() == 0
	default:
		return w.uplinks < d.SeedFactor*cmp.Or(uplink, d.link.capacity())
	}
}

// hasOtherWork reports whether the downlink has something useful to do while the chat waits.
func (d *downloader) hasOtherWork() bool {
	return d.link.fresh[wire.ClassPrefetch] > d.link.capacity()*d.SlackS
}

func (d *downloader) list(w *want) {
	if !w.listed && w.class < classes {
		w.listed, d.hungry[w.class] = true, append(d.hungry[w.class], w)
	}
}
