package donor

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A donor offers the room of a withdrawn or replaced model to its tracker, but deletes one of those slices only on an anchor's
// proof (package retain), whether for an order or for its owner's limits. So no tracker, however wrong, can have the last copy deleted.
// The operator can, by signing a catalogue that discards the retired models, and the owner can force it.
//
// A seed or a web origin proves such a slice, but the operator may delete that old file at any time. So the
// donor first goes through its obsolete slices for those that another donor keeps, and only then through the rest, as far as room is
// needed. Those that are then left seem to be last copies, so it stops offering their room for a while (withhold.go).

const (
	// inventoryPatience is how long an order for a copy waits for other donors to say which retired slices they keep.
	inventoryPatience = 2 * time.Second
	// inventoryLife is how long their word is relied on. A search rests whenever it has freed enough, perhaps for days.
	inventoryLife = 20 * time.Second
	// inventoryReuse is how long it also serves for the next stage of a search.
	inventoryReuse = time.Second / 4
	// firstPatience is how long an anchor may take before the search turns to the others. A repair needs room just when
	// donors have died, and the trackers go on naming those for some seconds.
	firstPatience = time.Second
	// minSearchBytes is the least that anchors are asked about at once. Reading that much costs less than another connection.
	minSearchBytes = 1 << 20
)

// A stage is one pass of a search through the obsolete slices.
type stage int

const (
	notBegun stage = iota
	// outranked takes the slices that a donor of higher rank keeps, so that donors who all need room do not take the same ones.
	outranked
	// spareAnywhere takes those that any other donor keeps.
	spareAnywhere
	// lastResort takes those that only a seed or a web origin may have.
	lastResort
)

// A wayMaker is the state of a donor's search for obsolete slices that it may delete.
type wayMaker struct {
	withheld withholding
	paces    paces[retain.AnchorID]

	// mu is held during a search, and guards the other fields.
	mu sync.Mutex
	// version is that of the catalogue under which the search began. It is zero between searches.
	version uint64
	// untried lists the slices that the search has yet to come to, the next one last.
	untried []manifest.Hash
	stage   stage
	// keepers holds the other donors that said, at heardAt, that they keep each obsolete slice.
	keepers  map[manifest.Hash][]wire.Source
	heardAt  time.Time
	decliner decliner
	// late holds the anchors that have taken longer than firstPatience, and postponed the slices that they may have. Those are
	// tried again at the end of the stage, during which patient is set.
	late      map[retain.AnchorID]bool
	postponed []manifest.Hash
	patient   bool
	// failed holds the anchors that have not answered during the search.
	failed map[retain.AnchorID]bool
	// answered holds the peers that have answered all that they were last asked.
	answered map[wire.PeerID]bool
}

// withoutRetired returns space less the room that the obsolete slices fill.
func withoutRetired(space store.Space) store.Space {
	space.LimitBytes = max(space.LimitBytes-space.ObsoleteBytes, min(space.LimitBytes, space.UsedBytes))
	space.ObsoleteBytes = 0
	return space
}

// lackingBytes returns how much must be deleted for the donor to be within its limits, with all the slices that it is fetching.
func (d *Donor) lackingBytes() int64 {
	return max(d.cfg.Store.Room.LackingBytes(d.wantedSlices()), d.ExcessBytes())
}

// wantedSlices returns the size of each slice that the donor is fetching.
func (d *Donor) wantedSlices() map[manifest.Hash]int {
	d.mu.Lock()
	defer d.mu.Unlock()
	wanted := make(map[manifest.Hash]int, len(d.fetching))
	for _, slice := range d.fetching {
		wanted[slice.Hash] = slice.Bytes
	}
	return wanted
}

// makeWay deletes obsolete slices until no room is lacking, or no more may be deleted.
func (d *Donor) makeWay(ctx context.Context) {
	if d.cfg.Store.Room.ObsoleteBytes() == 0 || d.lackingBytes() <= 0 {
		return
	}
	w := &d.way
	w.mu.Lock()
	defer w.mu.Unlock()
	// Each step takes more slices than the last, since most may turn out to be last copies.
	for least := 1; ctx.Err() == nil && !d.withholdsRetired(); least = min(2*least, wire.MaxHashedSpots) {
		lackingBytes := d.lackingBytes()
		now := d.situation()
		if lackingBytes <= 0 || !now.MakesWay() {
			return
		}
		if w.version != now.Catalog.Version {
			w.begin(now.Catalog.Version)
		}
		if len(w.untried) > 0 && time.Since(w.heardAt) > inventoryLife {
			w.untried = d.slicesOfStage(ctx, w.stage, w.untried)
		}
		if len(w.untried) == 0 && len(w.postponed) > 0 {
			w.untried = w.postponed
			w.postponed = nil
			w.patient = true
		}
		if len(w.untried) == 0 && w.stage < lastResort {
			w.stage++
			w.patient = false
			w.untried = d.slicesOfStage(ctx, w.stage, d.cfg.Store.Room.Obsolete())
			continue
		}
		if len(w.untried) == 0 {
			w.end()
			return
		}
		if now.Discards() {
			if hash := w.next(); d.freesRoom(hash) {
				d.delete(now.Judge(d.about(hash), retain.MakeWay))
			}
			continue
		}
		if w.stage == lastResort && d.leavesOrdersToOthers(ctx) {
			w.withheld.shorten()
			w.end()
			return
		}
		d.makeWayFrom(ctx, d.nextCandidates(max(lackingBytes, minSearchBytes), least))
	}
}

func (w *wayMaker) begin(version uint64) {
	w.version = version
	w.untried = nil
	w.stage = notBegun
	w.postponed = nil
	w.late = make(map[retain.AnchorID]bool)
	w.failed = make(map[retain.AnchorID]bool)
	w.answered = make(map[wire.PeerID]bool)
}

// slicesOfStage returns those of some obsolete slices that a stage is to try, the first one last. The order rests on the other
// donors' word. Where those are trusted, one that has not given its word in time may still give a proof.
func (d *Donor) slicesOfStage(ctx context.Context, s stage, obsolete []manifest.Hash) (chosen []manifest.Hash) {
	w := &d.way
	now := d.situation()
	if now.Discards() {
		return obsolete
	}
	if time.Since(w.heardAt) > inventoryReuse {
		all := d.cfg.Store.Room.Obsolete()
		inventories := d.retiredInventories(ctx, all, inventoryPatience)
		w.keepers = keepersOf(all, inventories)
		w.decliner.sparers = sparersAmong(inventories)
		w.heardAt = time.Now()
	}
	held := make([]holding, len(obsolete))
	for i, hash := range obsolete {
		held[i] = holding{Sample: audit.Sample{Slice: manifest.Slice{Hash: hash}}, holders: w.keepers[hash]}
	}
	for _, h := range slices.Backward(d.inOrder(held, d.sourcesIfProved)) {
		maybeSpare := s == spareAnywhere && (len(h.holders) > 0 || now.Catalog.Evicts())
		if maybeSpare || s == lastResort || h.place.Outranked() {
			chosen = append(chosen, h.Slice.Hash)
		}
	}
	return chosen
}

func shuffled[T any](list []T) []T {
	rand.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	return list
}

func (w *wayMaker) next() manifest.Hash {
	hash := w.untried[len(w.untried)-1]
	w.untried = w.untried[:len(w.untried)-1]
	return hash
}

func (w *wayMaker) end() {
	w.withheld.begin(w.version, w.answered)
	w.version = 0
}

// nextCandidates takes enough of the untried slices to free the given room, and at least least of them if there are that many.
func (d *Donor) nextCandidates(bytes int64, least int) (candidates []audit.Sample) {
	untried := func(yield func(manifest.Hash) bool) {
		for len(d.way.untried) > 0 && yield(d.way.next()) {
		}
	}
	for samples := range d.provable(untried, retain.MakeWay) {
		if !d.freesRoom(samples[0].Slice.Hash) {
			continue
		}
		candidates = append(candidates, samples[0])
		bytes -= int64(samples[0].Slice.Bytes)
		if enough := bytes <= 0 && len(candidates) >= least; enough || len(candidates) == wire.MaxHashedSpots {
			break
		}
	}
	return candidates
}

// makeWayFrom asks the candidates' anchors in turn, and deletes those that one of them proves, while room is lacking.
// An anchor that turns out to be slow goes to the end of the line, where it is waited for.
func (d *Donor) makeWayFrom(ctx context.Context, candidates []audit.Sample) {
	lookup, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	var plan []retain.Deletion
	for _, h := range lookUp(lookup, candidates, d.cfg.Trackers.Holders) {
		if d.way.stage == outranked { // A tracker also names donors that have died, or have deleted the slice.
			seeds := slices.DeleteFunc(h.holders, func(s wire.Source) bool { return !d.isSeed(s.ID) })
			h.holders = append(seeds, d.way.keepers[h.Slice.Hash]...)
		}
		plan = append(plan, d.deletionOf(h, d.ofAnotherStage))
	}
	unasked := make(map[manifest.Hash]bool)
	line := errandsOf(plan)
	slowLast(&d.way.paces, line, errand.ID)
	for i := range len(line) - 1 {
		line[i].stopAfter = firstPatience
	}
	for ; len(line) > 0; line = line[1:] {
		e := line[0]
		e.samples = slices.DeleteFunc(e.samples, func(s audit.Sample) bool { return !d.cfg.Store.Has(s.Slice.Hash) })
		if len(e.samples) == 0 || d.lackingBytes() <= 0 {
			continue
		}
		if settled, slow := d.tryAnchor(ctx, e); slow {
			e.stopAfter = 0
			line = append(line, e)
		} else if !settled {
			for _, s := range e.samples {
				unasked[s.Slice.Hash] = true
			}
		}
	}
	if d.lackingBytes() <= 0 { // Those that are left were not needed, and need not be last copies.
		d.putBack(candidates)
		return
	}
	d.way.postponed = slices.AppendSeq(d.way.postponed, maps.Keys(unasked))
}

// putBack returns to the search those of some candidates that are still stored. They keep their turn, unless a later one has gone
// in their place, since no anchor may have them then.
func (d *Donor) putBack(candidates []audit.Sample) {
	w := &d.way
	passedOver := false
	for _, c := range slices.Backward(candidates) {
		switch hash := c.Slice.Hash; {
		case !d.cfg.Store.Has(hash):
			passedOver = true
		case passedOver:
			w.untried = slices.Insert(w.untried, 0, hash)
		default:
			w.untried = append(w.untried, hash)
		}
	}
}

// tryAnchor runs an errand, unless its anchor has kept the search waiting. Unless settled is true, the anchor is to be asked later.
// If slow is true, the errand's stopAfter has cut it short.
func (d *Donor) tryAnchor(ctx context.Context, e errand) (settled, slow bool) {
	w := &d.way
	// An eviction may free the room meanwhile, and the fetches must not wait for this anchor then.
	ctx, stop := ctxtime.Watch(ctx, firstPatience/4, func(context.Context) error {
		if d.lackingBytes() <= 0 {
			return context.Canceled
		}
		return nil
	})
	defer stop()
	fails := func(patience time.Duration) bool {
		began := time.Now()
		provedAny, err := d.deleteProved(ctx, e, retain.MakeWay, patience)
		if provedAny {
			w.withheld.shorten()
			w.paces.note(e.ID(), time.Since(began)/time.Duration(len(e.samples)))
		}
		slow = errors.Is(err, audit.ErrSlow)
		w.answered[e.Peer.ID] = err == nil || slow
		return err != nil && !slow
	}
	switch id := e.ID(); {
	case w.failed[id]:
	case w.patient || e.OnWeb():
		w.failed[id] = fails(witnessTimeout) && ctx.Err() == nil
		return ctx.Err() == nil, slow
	case w.late[id]:
		return false, false
	default:
		w.late[id] = fails(firstPatience)
		return !w.late[id], slow
	}
	return true, false
}

// ofAnotherStage reports whether an anchor is not asked at this stage of the search. Where donors are trusted, they are asked first,
// and the origins as a last resort.
func (d *Donor) ofAnotherStage(a retain.Anchor) bool {
	isOrigin := a.OnWeb() || d.isSeed(a.Peer.ID)
	return d.cfg.Metadata.Catalog().Evicts() && isOrigin != (d.way.stage == lastResort)
}
