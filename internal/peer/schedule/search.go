package schedule

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Lookups for one want come firstRetryS apart, and twice as far each time, up to lastRetryS.
const (
	firstRetryS = 0.5
	lastRetryS  = 8.0
	// lookupsPerDial is how many lookups are allowed for each dial. They cost far less.
	lookupsPerDial = 7
)

// search is what is known of a want's sources beyond the neighbours.
type search struct {
	inFlight   bool
	lookups    int // that have ended
	retryAt    instant
	candidates []wire.Source // not yet connected, best first
	// The last answer's holders of the whole: promising volunteers, and any that are out of reach.
	reachable, unreachable int

	sentBySeed manifest.ChunkSet // chunks that a seed has said it has sent to others
	referredAt instant           // when it last did
}

// finder finds more sources while those at hand leave the downlink idle.
type finder struct {
	*state
	mesh           *mesh
	download       *downloader
	dials, lookups tokenBucket
	seedSources    []wire.Source // as last heard of
}

func newFinder(s *state, m *mesh, d *downloader) *finder {
	return &finder{
		state: s, mesh: m, download: d,
		dials: tokenBucket{perS: s.DialsPerS, burstS: s.BurstS}, lookups: tokenBucket{perS: lookupsPerDial * s.DialsPerS, burstS: s.BurstS},
	}
}

// findSources looks up and dials holders of the wants that lack supply. One that has next to none need not wait for the budgets.
func (f *finder) findSources() {
	d := f.download
	hungry := !d.link.full()
	if hungry {
		f.scout()
	}
	var lookups [classes][]manifest.Ref
	for _, w := range d.wants.order {
		h := &w.search
		lacking := f.shortfall(w, hungry)
		if lacking <= 0 || w.missing().Empty() || f.keepsToItsSources(w) {
			continue
		}
		starved := w.supply < w.chunkBytes && !w.guessed()
		f.dialOrigin(w)
		f.dialCandidates(w, lacking, starved)
		if !h.inFlight && f.now >= h.retryAt && (starved || (h.lookups == 0 && f.lookups.take(f.now))) {
			h.inFlight = true
			lookups[w.class] = append(lookups[w.class], w.ref)
		}
	}
	for class, refs := range lookups {
		if len(refs) > 0 {
			f.Effects.Lookup(refs, wire.Class(class))
		}
	}
	if hungry {
		f.discover()
	}
}

// keepsToItsSources reports whether an overloaded node is to keep to the sources that a want has. More would cost it CPU, and bring no more.
func (f *finder) keepsToItsSources(w *want) bool {
	return f.cpu.overloaded() && !w.lastResort && w.missing().Minus(w.nearby).Empty()
}

// shortfall returns how many more bytes a second a want could do with. A chat or a pull is to fill the downlink.
// Copying has many slices in hand at once, and is not worth many connections.
func (f *finder) shortfall(w *want, hungry bool) float64 {
	d := f.download
	switch {
	case w.awaited() && (w.finishS > d.downlinkS+slackS || d.supply < d.link.capacity()) && hungry:
		return max(d.link.capacity()-w.supply, w.chunkBytes)
	case w.awaited() && w.finishS > 2*d.downlinkS+f.LazyHedgeS:
		return d.link.capacity() - w.supply
	case w.class == wire.ClassPrefetch && w.hasCaller() && hungry:
		return d.link.capacity() - w.supply
	case w.class == wire.ClassRepair, w.relayReason != notRelayed:
		return f.typicalRate() - w.supply
	case w.hasCaller(), hungry && (w.class == wire.ClassPrefetch || !d.turn.inProgress()):
		return f.typicalRate()/3 - w.supply
	}
	return 0
}

// scout makes wants of the next few likely slices that no neighbour has, so that their holders are looked up and dialled in good time.
func (f *finder) scout() {
	d := f.download
	class := wire.ClassExtra
	places := f.Scouts
	if d.turn.inProgress() {
		class = wire.ClassPrefetch
	}
	for _, w := range d.wants.unasked[class] {
		if w.class == class && w.nearby.Empty() {
			places--
		}
	}
	for _, m := range f.models {
		if !m.guessing {
			continue
		}
		for index := range d.prefetch.unwantedLikely(m, class, nil) {
			if places <= 0 {
				return
			}
			if m.copies[index] == 0 {
				d.prefetch.openGuess(m, index)
				places--
			}
		}
		if class == wire.ClassExtra {
			d.prefetch.scoutFill(m, places)
		}
	}
}

// discover asks a tracker for peers with uplink to spare, whatever they hold.
func (f *finder) discover() {
	d := f.download
	if f.SeedOnly || len(d.wants.order) == 0 {
		return
	}
	w := d.wants.order[0]
	m := w.model
	bulk := w.awaited() || (f.role == wire.Chatter && w.relayReason == notRelayed && len(f.neighbours) < f.MeshSize) || (w.hasCaller() && w.class == wire.ClassPrefetch)
	if bulk && f.now.since(m.discoveredAt) > f.StalledS {
		m.discoveredAt = f.now
		f.Effects.Discover(m.id, max(f.MeshSize-len(f.neighbours)-f.mesh.dialsInProgress(), f.MeshSize/4))
	}
}

func (f *finder) discovered(sources []wire.Source) {
	for _, source := range sources {
		if f.mesh.mayDial(source.Peer) && f.mesh.promising(source.Peer) && f.dials.take(f.now) {
			f.mesh.dial(source.Peer, false)
		}
	}
}

// dialOrigin dials the seeds or the web server of a want's model, if they may be asked for it. It first gives a lookup the chance to find volunteers.
func (f *finder) dialOrigin(w *want) {
	if w.search.lookups == 0 && !w.lastResort {
		return
	}
	retry := w.lastResort && f.now >= w.search.retryAt
	if web := &w.model.web; web.source == nil && f.download.usesWeb(w) {
		if f.now >= web.avoidedUntil || retry {
			f.mesh.dialWeb(w.model)
		}
	}
	for _, seed := range f.seedSources {
		if f.byID[seed.ID] != nil || !f.download.usesSeed(w, float64(seed.UpBytesPerS)) {
			continue
		}
		if f.mesh.promising(seed.Peer) || retry {
			f.mesh.dial(seed.Peer, f.download.stuck(w))
		}
	}
}

// dialCandidates dials a want's best prospects, until they should make up what it lacks. As a last resort it
// dials them all: the best may be dead or lying, and every lookup would name them again.
func (f *finder) dialCandidates(w *want, lacking float64, starved bool) {
	prospects := w.search.candidates
	if w.lastResort && f.cpu.overloaded() { // it dials one at a time, which must not always be the same
		f.Rand.Shuffle(len(prospects), func(i, j int) { prospects[i], prospects[j] = prospects[j], prospects[i] })
	}
	for _, p := range prospects {
		switch {
		case f.mesh.dialling[p.ID]:
		case !f.mesh.mayDial(p.Peer):
			continue
		case w.lastResort && w.class != wire.ClassExtra && f.needsCircuit(w):
			f.mesh.dial(p.Peer, true)
		case w.lastResort && w.class != wire.ClassExtra && f.Facts.Reaches(p.Peer):
			f.mesh.dial(p.Peer, false)
		case lacking > 0 && f.mesh.promising(p.Peer) && (f.isIdleHolder(w, p) || f.dials.take(f.now) || (starved && w.hasCaller())):
			f.mesh.dial(p.Peer, false)
		default:
			continue
		}
		lacking -= f.expectedRate(p)
		starved = false
	}
}

// needsCircuit reports whether a want may be fetched through a tracker. If a neighbour has it, the chat may only
// be waiting its turn in a crowd, so it holds out until its starving has made it the most urgent there.
func (f *finder) needsCircuit(w *want) bool {
	return f.download.stuck(w) && (w.nearby.Empty() || w.idleS(f.now) > stuckS+starvedS)
}

// isIdleHolder reports whether a prospect is sure to repay a chat's dial. In a crowd there are none, and dials are rationed.
func (f *finder) isIdleHolder(w *want, p wire.Source) bool {
	return p.Whole && p.Load < f.SpareLoad && (w.awaited() || w.class == wire.ClassPrefetch)
}

// expectedRate returns the rate to hope for from a prospect.
func (f *finder) expectedRate(source wire.Source) float64 {
	return f.download.advertisedRate(float64(source.UpBytesPerS), source.Load)
}

// found takes a tracker's answer for one want.
func (f *finder) found(w *want, sources []wire.Source) {
	h := &w.search
	h.retryAt = f.now.plus(min(math.Ldexp(firstRetryS, min(h.lookups, 8)), lastRetryS))
	h.inFlight = false
	h.lookups = h.lookups + 1
	h.reachable = 0
	h.unreachable = 0
	h.candidates = nil
	for _, source := range sources {
		if f.Facts.IsSeed(source.ID) {
			f.seedSources = append(slices.DeleteFunc(f.seedSources, func(s wire.Source) bool { return s.ID == source.ID }), source)
			if !f.Facts.Reaches(source.Peer) {
				h.unreachable++
			}
			continue
		}
		if source.Whole && f.mesh.promising(source.Peer) {
			h.reachable++
		} else if source.Whole && f.byID[source.ID] == nil {
			h.unreachable++
		}
		f.addCandidate(w, source)
	}
	slices.SortStableFunc(h.candidates, func(a, b wire.Source) int { return cmp.Compare(f.expectedRate(b), f.expectedRate(a)) })
	f.download.replanSoon(w)
}

// addCandidate notes that a peer is said to have some of a want.
func (f *finder) addCandidate(w *want, source wire.Source) {
	h := &w.search
	switch n := f.byID[source.ID]; {
	case f.SeedOnly:
	case n != nil:
		f.useAsSource(n, w, source)
	case len(h.candidates) < wire.MaxNeighbours && !slices.ContainsFunc(h.candidates, func(p wire.Source) bool { return p.ID == source.ID }):
		h.candidates = append(h.candidates, source)
	}
}

// useAsSource makes a neighbour a source of a want on another's word, which saves waiting for its own.
func (f *finder) useAsSource(n *neighbour, w *want, source wire.Source) {
	if source.UpBytesPerS > 0 {
		n.uplink = float64(source.UpBytesPerS)
		n.load = source.Load
	}
	if source.Whole {
		n.viewOrNew(w.model).gain(w.ref.Index)
		f.download.markDirty(n)
		f.download.replanSoon(w)
	}
}

// dialEnded takes a peer off every want's prospects. If it is now a neighbour, it becomes their source.
func (f *finder) dialEnded(id wire.PeerID) {
	for _, w := range f.download.wants.order {
		h := &w.search
		i := slices.IndexFunc(h.candidates, func(p wire.Source) bool { return p.ID == id })
		if i < 0 {
			continue
		}
		if n := f.byID[id]; n != nil {
			f.useAsSource(n, w, h.candidates[i])
		}
		h.candidates = slices.Delete(h.candidates, i, i+1)
		f.download.replanSoon(w)
	}
}
