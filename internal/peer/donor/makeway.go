package donor

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A donor offers the room of a withdrawn or replaced model to its tracker, but deletes one of those slices only on a witness's
// word (witness.go), whether for an order or for its owner's limits. So no tracker, however wrong, can have the last copy deleted
// within its week. The operator can, by signing a catalogue that discards the retired models, and the owner can force it.
//
// The donor goes through its obsolete slices once, as far as room is needed. Those that are then left seem to be last copies,
// so it stops offering their room for a while.

const (
	// minWithholding and maxWithholding bound how long that is. It doubles for as long as no slice can be deleted.
	minWithholding = 5 * time.Second
	maxWithholding = 10 * time.Minute
	// excusePause is how long a witness is left alone after it has said that it is asked too often.
	excusePause = time.Second / 2
)

// A wayMaker is the state of a donor's search for obsolete slices that it may delete.
type wayMaker struct {
	// withheld is nil until a search has ended without enough room.
	withheld atomic.Pointer[withholding]

	// mu is held during a search, and guards the other fields.
	mu sync.Mutex
	// version is that of the catalogue under which the search began. It is zero between searches.
	version uint64
	// untried lists the slices that the search has yet to come to, the next one last.
	untried []manifest.Hash
	// failed holds the witnesses that have not answered during the search.
	failed map[wire.PeerID]bool
	pause  time.Duration
}

// A withholding says until when the room of the obsolete slices is not offered, unless the catalogue changes.
type withholding struct {
	until   time.Time
	version uint64
}

func (d *Donor) withholdsRetired() bool {
	w := d.way.withheld.Load()
	return w != nil && time.Now().Before(w.until) && w.version == d.cfg.Metadata.Catalog().Version
}

// withoutRetired returns space less the room that the obsolete slices fill.
func withoutRetired(space store.Space) store.Space {
	space.LimitBytes = max(space.LimitBytes-space.ObsoleteBytes, min(space.LimitBytes, space.UsedBytes))
	space.ObsoleteBytes = 0
	return space
}

// lackingBytes returns how much must be deleted for the donor to be within its limits, with all the slices that it is fetching.
func (d *Donor) lackingBytes() int64 {
	d.mu.Lock()
	wanted := make(map[manifest.Hash]int, len(d.fetching))
	for _, slice := range d.fetching {
		wanted[slice.Hash] = slice.Bytes
	}
	d.mu.Unlock()
	return max(d.cfg.Store.LackingBytes(wanted), d.ExcessBytes())
}

// makeWay deletes obsolete slices until no room is lacking, or no more may be deleted.
func (d *Donor) makeWay(ctx context.Context) {
	if d.cfg.Store.ObsoleteBytes() == 0 || d.lackingBytes() <= 0 {
		return
	}
	w := &d.way
	w.mu.Lock()
	defer w.mu.Unlock()
	// Each step takes more slices than the last, since most may turn out to be last copies.
	for least := 1; ctx.Err() == nil && !d.withholdsRetired(); least = min(2*least, wire.MaxHashedSpots) {
		lackingBytes := d.lackingBytes()
		signed := d.cfg.Metadata.Catalog()
		// A model may have been listed again while this donor was out of touch.
		if lackingBytes <= 0 || !d.cfg.Trackers.Corroborated() || d.awaitsManifest() {
			return
		}
		if w.version != signed.Version {
			w.begin(signed.Version, d.cfg.Store.Obsolete())
		}
		if len(w.untried) == 0 {
			w.end()
			return
		}
		if signed.DiscardsRetired() && d.cfg.Trackers.Current() && len(d.cfg.Metadata.Missing()) == 0 {
			if hash := w.next(); d.mayMakeWay(hash) {
				d.cfg.Store.Remove(hash)
			}
			continue
		}
		d.makeWayFrom(ctx, d.nextCandidates(lackingBytes, least))
	}
}

func (w *wayMaker) begin(version uint64, obsolete []manifest.Hash) {
	// In a random order, two donors seldom need each other as witnesses for one slice at the same time.
	rand.Shuffle(len(obsolete), func(i, j int) { obsolete[i], obsolete[j] = obsolete[j], obsolete[i] })
	w.version = version
	w.untried = obsolete
	w.failed = make(map[wire.PeerID]bool)
}

func (w *wayMaker) next() manifest.Hash {
	hash := w.untried[len(w.untried)-1]
	w.untried = w.untried[:len(w.untried)-1]
	return hash
}

func (w *wayMaker) end() {
	w.pause = min(max(2*w.pause, minWithholding), maxWithholding)
	w.withheld.Store(&withholding{time.Now().Add(w.pause), w.version})
	w.version = 0
}

// mayMakeWay reports whether a slice is still obsolete under the catalogue with which the search began.
func (d *Donor) mayMakeWay(hash manifest.Hash) bool {
	unlisted := len(d.cfg.Metadata.Refs(hash)) == 0 && !d.mayBeInMissingVersion(hash)
	return unlisted && !d.ofOtherSwarm(hash) && d.cfg.Metadata.Catalog().Version == d.way.version
}

// nextCandidates takes enough of the untried slices to free the given room, and at least least of them if there are that many.
func (d *Donor) nextCandidates(bytes int64, least int) (candidates []holding) {
	for len(d.way.untried) > 0 && len(candidates) < wire.MaxHashedSpots && (bytes > 0 || len(candidates) < least) {
		if sample, ok := d.obsoleteSample(d.way.next()); ok {
			candidates = append(candidates, holding{Sample: sample})
			bytes -= int64(sample.Slice.Bytes)
		}
	}
	return candidates
}

// obsoleteSample returns the sample by which witnesses are asked for an obsolete slice, or false if the slice has gone.
func (d *Donor) obsoleteSample(hash manifest.Hash) (audit.Sample, bool) {
	for _, m := range d.cfg.Metadata.Retired() {
		if refs := m.Refs(hash); len(refs) > 0 {
			return audit.Sample{Ref: refs[0], Slice: m.Slice(int(refs[0].Index))}, d.cfg.Store.Has(hash)
		}
	}
	return d.orphanSample(hash)
}

// makeWayFrom asks the candidates' other holders in turn, and deletes those that one of them proves, while room is lacking.
func (d *Donor) makeWayFrom(ctx context.Context, candidates []holding) {
	refs := make([]manifest.Ref, len(candidates))
	for i, c := range candidates {
		refs[i] = c.Ref
	}
	lookup, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	lists, _ := d.cfg.Trackers.Holders(lookup, refs) // If no tracker answers, every copy counts as the last.
	holders := make(map[manifest.Ref][]wire.Source)
	var witnesses []wire.Source
	for i, list := range lists {
		holders[refs[i]] = list
		for _, s := range list {
			if !slices.ContainsFunc(witnesses, func(w wire.Source) bool { return w.ID == s.ID }) {
				witnesses = append(witnesses, s)
			}
		}
	}
	rand.Shuffle(len(witnesses), func(i, j int) { witnesses[i], witnesses[j] = witnesses[j], witnesses[i] })
	for _, w := range witnesses {
		var samples []audit.Sample
		for _, c := range candidates {
			named := slices.ContainsFunc(holders[c.Ref], func(s wire.Source) bool { return s.ID == w.ID })
			if named && d.cfg.Store.Has(c.Slice.Hash) {
				samples = append(samples, c.Sample)
			}
		}
		if len(samples) > 0 && !d.way.failed[w.ID] && d.lackingBytes() > 0 {
			d.way.failed[w.ID] = d.makeWayOn(ctx, w.Peer, samples) != nil && ctx.Err() == nil
		}
	}
	if d.lackingBytes() <= 0 { // Those that are left were not needed, and need not be last copies.
		for _, c := range candidates {
			d.way.untried = slices.Insert(d.way.untried, 0, c.Slice.Hash)
		}
	}
}

// makeWayOn deletes those of some slices that a witness proves, while room is lacking. It returns an error if the witness
// stops answering.
func (d *Donor) makeWayOn(ctx context.Context, witness wire.Peer, samples []audit.Sample) error {
	claim := audit.Claim{Peer: witness, Keeper: !slices.Contains(d.cfg.Metadata.Catalog().Seeds, witness.ID), Patience: witnessTimeout}
	for heard := time.Now(); d.lackingBytes() > 0; {
		claim.Samples = samples
		err := d.makeWayOnClaim(ctx, claim)
		var excused *audit.ExcusedError
		if !errors.As(err, &excused) {
			return err
		}
		if answered := slices.IndexFunc(samples, func(s audit.Sample) bool { return s.Ref == excused.Ref }); answered > 0 {
			samples = samples[answered:]
			heard = time.Now()
		}
		if time.Since(heard) > witnessTimeout || !ctxtime.Sleep(ctx, excusePause) {
			return err
		}
	}
	return nil
}

func (d *Donor) makeWayOnClaim(ctx context.Context, claim audit.Claim) error {
	var hashes []manifest.Hash
	for _, s := range claim.Samples {
		hashes = append(hashes, s.Slice.Hash)
	}
	defer d.cfg.Trackers.Deleting(hashes...)()
	ctx, cancel := context.WithTimeout(ctx, challengeTimeout)
	defer cancel()
	testimony, err := d.examineWitness(ctx, claim)
	for _, s := range testimony.Proved {
		if d.lackingBytes() > 0 && d.mayMakeWay(s.Slice.Hash) && d.removeOn(s.Slice.Hash, testimony) {
			d.way.pause = 0
		}
	}
	return err
}
