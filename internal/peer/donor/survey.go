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
	// asked holds the donors that trackers have named as keepers, and reported the slices that they say any other donor has.
	asked    map[wire.PeerID]bool
	reported map[manifest.Hash]bool
	// origins holds, for each version, a seed or web server that has just proved one of its slices. A tracker also names a seed that has
	// died, or whose file has been deleted.
	origins map[manifest.ModelID]retain.Anchor
	// refused holds the versions that an origin has said that it lacks, and unheard those for which one has not answered.
	refused, unheard map[manifest.ModelID]bool
}

// survey asks donors and origins about some slices. Each answer may take as long as patience.
func (d *Donor) survey(ctx context.Context, hashes []manifest.Hash, patience time.Duration) *survey {
	s := &survey{donor: d}
	var asking sync.WaitGroup
	defer asking.Wait()
	asking.Go(func() { s.askOrigins(ctx, hashes, patience) })
	s.askDonors(ctx, hashes, patience)
	if d.cfg.Metadata.Catalog().Enrols() {
		s.lookForUnenrolled(ctx, patience)
	}
	return s
}

// lookForUnenrolled fills in reported, for the listed slices that seem to be last copies. Only an ordinary lookup names such donors.
func (s *survey) lookForUnenrolled(ctx context.Context, patience time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	trackers := s.donor.cfg.Trackers
	var scarce []audit.Sample
	for _, h := range s.held {
		if len(h.holders) == 0 && s.donor.about(h.Slice.Hash).Listed && trackers.Led() {
			scarce = append(scarce, h.Sample)
		}
	}
	sourcesOf := func(ctx context.Context, refs []manifest.Ref) ([][]wire.Source, error) {
		return trackers.Lookup(ctx, refs, wire.ClassExtra)
	}
	isUnaskedDonor := func(h wire.Source) bool { return h.Whole && h.Role == wire.Donor && !s.asked[h.ID] }
	s.reported = make(map[manifest.Hash]bool)
	for batch := range slices.Chunk(scarce, wire.MaxLookupRefs) {
		for _, h := range lookUp(ctx, batch, sourcesOf) {
			s.reported[h.Slice.Hash] = slices.ContainsFunc(h.holders, isUnaskedDonor)
		}
	}
}

// askDonors fills in held, onSeed and asked.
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
	s.held = lookUp(ctx, listed, func(ctx context.Context, refs []manifest.Ref) ([][]wire.Source, error) {
		return d.holdersBriefly(ctx, refs, patience)
	})
	unanswered := listed[len(s.held):]
	confirmed := d.confirmKeepers(ctx, s.held, patience)
	s.asked = make(map[wire.PeerID]bool)
	for i, h := range s.held {
		for _, named := range h.holders {
			s.asked[named.ID] = true
		}
		s.onSeed[h.Slice.Hash] = len(d.donorsAmong(h.holders)) < len(h.holders)
		s.held[i].holders = confirmed[h.Slice.Hash]
	}
	// The tracker may have gone before the donor has noticed.
	if answers := len(s.held) > 0 || len(listed) == 0; answers && d.cfg.Trackers.Led() {
		keepers := keepersOf(unlistedHashes, d.retiredInventories(ctx, unlistedHashes, patience))
		for _, sample := range unlisted {
			s.held = append(s.held, holding{Sample: sample, holders: keepers[sample.Slice.Hash]})
			s.onSeed[sample.Slice.Hash] = false
		}
	} else {
		unanswered = append(unanswered, unlisted...)
	}
	s.held = append(s.held, d.askRemembered(ctx, unanswered, patience)...)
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
	sources.Reported = s.reported[h.Slice.Hash]
	_, sources.Probable = s.originOf(h)
	sources.Presumed = sources.Probable || s.unheard[h.Ref.Model] || (!answered && !s.refused[h.Ref.Model])
	return sources
}

// holdersBriefly is like trackerclient.Client.Holders, but goes on only for as long as the trackers answer promptly, and returns
// the lists that it has by then.
func (d *Donor) holdersBriefly(ctx context.Context, refs []manifest.Ref, patience time.Duration) (lists [][]wire.Source, _ error) {
	for batch := range slices.Chunk(refs, wire.MaxLookupRefs) {
		lookup, cancel := context.WithTimeout(ctx, patience)
		found, err := d.cfg.Trackers.Holders(lookup, batch)
		cancel()
		if err != nil {
			return lists, err
		}
		lists = append(lists, found...)
	}
	return lists, nil
}
