package donor

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network/httprange"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// originSamples is how many of a version's slices an origin is asked for, before it is taken to lack the version.
const originSamples = 3

// A survey is what a donor can learn in seconds of the other copies of many slices, when there is no time to have each proved.
type survey struct {
	donor *Donor
	held  []holding
	// onSeed has each slice that a tracker has answered for, and says whether it knows of a seed that has it.
	onSeed map[manifest.Hash]bool
	// asked holds every donor that has been asked for its inventory, and answered those that gave it the last time.
	asked, answered roster
	// inventories holds the latest that each donor has given.
	inventories []inventory
	// uncounted, undecided and stale hold, for each slice, the donors whose inventories have it in the list of that name.
	uncounted, undecided, stale map[manifest.Hash][]wire.Source
	// reported holds the slices that a tracker says an unenrolled donor has, which has given no inventory.
	reported map[manifest.Hash]bool
	// origins holds, for each version, a seed or web server that has just proved one of its slices. A tracker also names a seed that has
	// died, or whose file has been deleted.
	origins map[manifest.ModelID]retain.Anchor
	// refused holds the versions that an origin has said that it lacks, and unheard those for which one has not answered.
	refused, unheard map[manifest.ModelID]bool
}

func (d *Donor) newSurvey() *survey { return &survey{donor: d, asked: make(roster)} }

// take asks donors and origins about some slices. Each answer may take as long as patience.
func (s *survey) take(ctx context.Context, hashes []manifest.Hash, patience time.Duration) {
	var asking sync.WaitGroup
	defer asking.Wait()
	asking.Go(func() { s.askOrigins(ctx, hashes, patience) })
	s.askDonors(ctx, hashes, patience)
}

// ask returns the inventories of those of some donors that answer in time, and notes all of them for askAgain.
func (s *survey) ask(ctx context.Context, donors roster, patience time.Duration) []inventory {
	for m, peers := range donors {
		for _, peer := range peers {
			s.asked.add(m, peer)
		}
	}
	return s.donor.askInventories(ctx, donors, patience)
}

// askAgain renews the inventories. A donor that was busy or silent may be back, but is not waited for as long as the others.
func (s *survey) askAgain(ctx context.Context) {
	if len(s.inventories) == 0 { // Nobody has answered in two tries, so the swarm is out of reach.
		return
	}
	silent := make(roster)
	for m, peers := range s.asked {
		for id, peer := range peers {
			if _, answered := s.answered[m][id]; !answered {
				silent.add(m, peer)
			}
		}
	}
	back := s.ask(ctx, silent, forceLookupTimeout)
	s.hear(append(back, s.ask(ctx, s.answered, forcePatience)...))
}

// askUnenrolled returns the inventories of donors that have not been asked yet. Only an ordinary lookup names those that enrolment
// leaves out. Their copies matter even beside an enrolled donor's, since that one may be forced next. It fills in reported.
func (s *survey) askUnenrolled(ctx context.Context, asked roster, patience time.Duration) []inventory {
	d := s.donor
	var samples []audit.Sample
	for _, h := range s.held {
		if _, lookedUp := s.onSeed[h.Slice.Hash]; lookedUp {
			samples = append(samples, h.Sample)
		}
	}
	named := lookUpBriefly(ctx, samples, patience, d.cfg.Trackers.AnyHolders)
	settled := make(map[wire.PeerID]bool)
	for _, donors := range asked {
		for id := range donors {
			settled[id] = true
		}
	}
	for i, h := range named {
		named[i].holders = slices.DeleteFunc(h.holders, func(h wire.Source) bool { return settled[h.ID] || d.isSeed(h.ID) })
	}
	others := make(roster)
	d.enlist(others, named)
	inventories := s.ask(ctx, others, patience)
	for _, inv := range inventories {
		settled[inv.peer.ID] = true
	}
	s.reported = make(map[manifest.Hash]bool)
	for _, h := range named {
		s.reported[h.Slice.Hash] = slices.ContainsFunc(h.holders, func(h wire.Source) bool { return h.Whole && !settled[h.ID] })
	}
	return inventories
}

// hear replaces what the survey knows of other donors with what their inventories say. A donor that has given none this time may only
// be restarting, so its earlier word is kept, as stale.
func (s *survey) hear(inventories []inventory) {
	s.answered = make(roster)
	for _, inv := range inventories {
		s.answered.add(inv.model, inv.peer)
	}
	for _, old := range s.inventories {
		if _, answered := s.answered[old.model][old.peer.ID]; !answered {
			stale := slices.Concat(old.indexes, old.uncounted, old.stale)
			inventories = append(inventories, inventory{peer: old.peer, model: old.model, undecided: old.undecided, stale: stale})
		}
	}
	s.inventories = inventories
	hashes := hashesOf(s.held)
	keepers := keepersOf(hashes, inventories)
	for i, hash := range hashes {
		s.held[i].holders = keepers[hash]
	}
	s.uncounted = listersOf(hashes, inventories, func(inv inventory) []uint32 { return inv.uncounted })
	s.undecided = listersOf(hashes, inventories, func(inv inventory) []uint32 { return inv.undecided })
	s.stale = listersOf(hashes, inventories, func(inv inventory) []uint32 { return inv.stale })
}

// askDonors fills in everything that does not concern origins.
func (s *survey) askDonors(ctx context.Context, hashes []manifest.Hash, patience time.Duration) {
	d := s.donor
	var listed, unlisted []audit.Sample
	var unlistedHashes []manifest.Hash
	for _, hash := range hashes {
		sample := append(d.samplesOf(hash), audit.Sample{Slice: manifest.Slice{Hash: hash}})[0]
		if d.about(hash).Listed {
			listed = append(listed, sample)
		} else {
			unlisted = append(unlisted, sample)
			unlistedHashes = append(unlistedHashes, hash)
		}
	}
	s.onSeed = make(map[manifest.Hash]bool)
	s.held = lookUpBriefly(ctx, listed, patience, d.cfg.Trackers.Holders)
	unanswered := listed[len(s.held):]
	for _, h := range s.held {
		s.onSeed[h.Slice.Hash] = len(d.donorsAmong(h.holders)) < len(h.holders)
	}
	asked := make(roster)
	// The tracker may have gone before the donor has noticed.
	if answers := len(s.held) > 0 || len(listed) == 0; answers && d.cfg.Trackers.Led() {
		asked = d.retiredRoster(ctx, unlistedHashes, patience)
		if len(listed) == 0 { // Nothing has shown that the tracker answers.
			d.enlist(asked, d.amongRemembered(unlisted))
		}
		for _, sample := range unlisted {
			s.held = append(s.held, holding{Sample: sample})
			s.onSeed[sample.Slice.Hash] = false
		}
	} else {
		unanswered = append(unanswered, unlisted...)
	}
	s.held = append(s.held, d.amongRemembered(unanswered)...)
	d.enlist(asked, s.held)
	inventories := s.ask(ctx, asked, patience)
	if d.cfg.Metadata.Catalog().Enrols() && d.cfg.Trackers.Led() {
		inventories = append(inventories, s.askUnenrolled(ctx, asked, patience)...)
	}
	s.hear(inventories)
}

// askOrigins fills in origins, refused and unheard.
func (s *survey) askOrigins(ctx context.Context, hashes []manifest.Hash, patience time.Duration) {
	d := s.donor
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	samples := make(map[manifest.ModelID][]audit.Sample)
	for _, hash := range hashes {
		ofSlice := d.samplesOf(hash)
		if len(ofSlice) == 0 {
			continue
		}
		if version := ofSlice[0].Ref.Model; len(samples[version]) < originSamples && d.about(hash).Ours() {
			samples[version] = append(samples[version], ofSlice[0])
		}
	}
	s.origins = make(map[manifest.ModelID]retain.Anchor)
	s.refused = make(map[manifest.ModelID]bool)
	s.unheard = make(map[manifest.ModelID]bool)
	var mu sync.Mutex
	var asking sync.WaitGroup
	for version, some := range samples {
		for _, a := range d.anchorsOf(some[0].Slice.Hash, d.rememberedSeeds()) {
			asking.Go(func() {
				proofs, err := d.askForOne(ctx, a, some...)
				mu.Lock()
				defer mu.Unlock()
				switch {
				case len(proofs) > 0:
					s.origins[version] = a
				case err == nil, errors.Is(err, httprange.ErrRefused), errors.Is(err, manifest.ErrMismatch):
					s.refused[version] = true
				default:
					s.unheard[version] = true
				}
			})
		}
	}
	asking.Wait()
}

// originOf returns an origin that probably has a slice, since it has proved another of that version and no tracker denies it.
func (s *survey) originOf(h holding) (_ retain.Anchor, found bool) {
	origin, found := s.origins[h.Ref.Model]
	seeded, answered := s.onSeed[h.Slice.Hash]
	denied := answered && !seeded && !origin.OnWeb() && s.donor.about(h.Slice.Hash).Listed
	return origin, found && !denied
}

// sources returns what is known of a slice's other copies.
func (s *survey) sources(h holding) retain.Sources {
	_, answered := s.onSeed[h.Slice.Hash]
	sources := s.donor.sourcesIfProved(h)
	sources.Anchored = false
	sources.Reported = s.reported[h.Slice.Hash] || len(s.uncounted[h.Slice.Hash]) > 0
	sources.Silent = len(s.stale[h.Slice.Hash]) > 0
	sources.Undecided = s.donor.donorsAmong(s.undecided[h.Slice.Hash])
	_, sources.Probable = s.originOf(h)
	sources.Presumed = sources.Probable || s.unheard[h.Ref.Model] || (!answered && !s.refused[h.Ref.Model])
	return sources
}

// lookUpBriefly is like lookUp, but goes on only for as long as the trackers answer promptly.
func lookUpBriefly(ctx context.Context, samples []audit.Sample, patience time.Duration, holders holdersFunc) (held []holding) {
	for batch := range slices.Chunk(samples, wire.MaxLookupRefs) {
		lookup, cancel := context.WithTimeout(ctx, patience)
		found := lookUp(lookup, batch, holders)
		late := lookup.Err() != nil
		cancel()
		if held = append(held, found...); late || len(found) < len(batch) {
			break
		}
	}
	return held
}
