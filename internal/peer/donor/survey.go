package donor

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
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
	// hashes lists the slices in ascending order. The other lists refer to a slice by its position there, since a large donor has too
	// little memory for more.
	hashes []manifest.Hash
	// tracked says what a tracker has said of each.
	tracked []trackersWord
	// asked holds every donor that has been asked for its inventory, and answered those that gave it the last time.
	asked, answered roster
	// doubted holds the donors whose copies a tracker does not count, since they have failed an audit or are leaving.
	doubted map[wire.PeerID]bool
	// inventories holds the latest that each donor has given.
	inventories []inventory
	// kept, uncounted, undecided and stale hold what the lists of those names in the inventories say of the slices.
	kept, uncounted, undecided, stale []mention
	// reported holds the slices that a tracker says an unenrolled donor has, which has given no inventory.
	reported map[manifest.Hash]bool
	// origins holds, for each version, a seed or web server that has just proved one of its slices. A tracker also names a seed that has
	// died, or whose file has been deleted.
	origins map[manifest.ModelID]retain.Anchor
	// refused holds the versions that an origin has said that it lacks, and unheard those for which one has not answered.
	refused, unheard map[manifest.ModelID]bool
}

// A trackersWord says whether a tracker has answered for a slice, and knows of a seed that has it.
type trackersWord struct{ answered, onSeed bool }

// A mention says that a slice is in a list of one of survey.inventories. Lists of them are sorted by slice.
type mention struct{ slice, inventory int32 }

func (d *Donor) newSurvey() *survey {
	return &survey{donor: d, asked: make(roster), doubted: make(map[wire.PeerID]bool)}
}

// take asks donors and origins about some slices. Each answer may take as long as patience.
func (s *survey) take(ctx context.Context, hashes []manifest.Hash, patience time.Duration) {
	s.choose(hashes)
	var asking sync.WaitGroup
	defer asking.Wait()
	asking.Go(func() { s.askOrigins(ctx, patience) })
	s.askDonors(ctx, patience)
}

// choose sets the slices that are to be asked about, and takes over their list.
func (s *survey) choose(hashes []manifest.Hash) {
	slices.SortFunc(hashes, compareHashes)
	s.hashes = slices.Compact(hashes)
	s.tracked = make([]trackersWord, len(s.hashes))
}

func compareHashes(a, b manifest.Hash) int { return bytes.Compare(a[:], b[:]) }

// sample returns the first of a slice's samples, or one that has only its hash.
func (s *survey) sample(i int) audit.Sample {
	return append(s.donor.samplesOf(s.hashes[i]), audit.Sample{Slice: manifest.Slice{Hash: s.hashes[i]}})[0]
}

// position returns where a slice is in s.hashes, if it is there.
func (s *survey) position(hash manifest.Hash) (int, bool) {
	return slices.BinarySearchFunc(s.hashes, hash, compareHashes)
}

// ask returns the inventories of those of some donors that answer in time, and notes all of them for askAgain.
func (s *survey) ask(ctx context.Context, donors roster, patience time.Duration) []inventory {
	s.asked.merge(donors)
	inventories := s.donor.askInventories(ctx, donors, patience)
	for i := range inventories {
		if inv := &inventories[i]; s.doubted[inv.peer.ID] {
			inv.uncounted = append(inv.uncounted, inv.indexes...)
			inv.indexes = nil
		}
	}
	return inventories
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
				silent.add(m, wire.Source{Peer: peer})
			}
		}
	}
	back := s.ask(ctx, silent, forceLookupTimeout)
	s.hear(append(back, s.ask(ctx, s.answered, forcePatience)...))
}

// askUnenrolled returns the inventories of donors that have not been asked yet. Only an ordinary lookup names those that enrolment
// leaves out. Their copies matter even beside an enrolled donor's, since that one may be forced next. It fills in reported.
func (s *survey) askUnenrolled(ctx context.Context, asked roster, patience time.Duration) []inventory {
	settled := make(map[wire.PeerID]bool)
	for _, donors := range asked {
		for id := range donors {
			settled[id] = true
		}
	}
	others := make(roster)
	named := make(map[wire.PeerID][]int)
	s.lookUp(ctx, func(i int) bool { return s.tracked[i].answered }, patience, s.donor.cfg.Trackers.AnyHolders, func(i int, h holding) {
		for _, holder := range h.holders {
			if !settled[holder.ID] && !s.donor.isSeed(holder.ID) {
				others.add(h.Ref.Model, holder)
				if holder.Whole {
					named[holder.ID] = append(named[holder.ID], i)
				}
			}
		}
	})
	inventories := s.ask(ctx, others, patience)
	for _, inv := range inventories {
		delete(named, inv.peer.ID)
	}
	s.reported = make(map[manifest.Hash]bool)
	for _, positions := range named {
		for _, i := range positions {
			s.reported[s.hashes[i]] = true
		}
	}
	return inventories
}

// hear replaces what the survey knows of other donors with what their inventories say. A donor that has given none this time may only
// be restarting, so its earlier word is kept, as stale.
func (s *survey) hear(inventories []inventory) {
	s.answered = make(roster)
	for _, inv := range inventories {
		s.answered.add(inv.model.ID(), wire.Source{Peer: inv.peer})
	}
	for _, old := range s.inventories {
		if _, answered := s.answered[old.model.ID()][old.peer.ID]; !answered {
			stale := slices.Concat(old.indexes, old.uncounted, old.stale)
			inventories = append(inventories, inventory{peer: old.peer, model: old.model, undecided: old.undecided, stale: stale})
		}
	}
	s.inventories = inventories
	s.kept = s.mentions(func(inv inventory) []uint32 { return inv.indexes })
	s.uncounted = s.mentions(func(inv inventory) []uint32 { return inv.uncounted })
	s.undecided = s.mentions(func(inv inventory) []uint32 { return inv.undecided })
	s.stale = s.mentions(func(inv inventory) []uint32 { return inv.stale })
}

// mentions returns what one of the lists in each inventory says of the slices.
func (s *survey) mentions(list func(inventory) []uint32) (all []mention) {
	for n, inv := range s.inventories {
		for _, index := range list(inv) {
			if i, wanted := s.position(inv.model.Slice(int(index)).Hash); wanted {
				all = append(all, mention{int32(i), int32(n)})
			}
		}
	}
	slices.SortFunc(all, func(a, b mention) int { return int(a.slice - b.slice) })
	return all
}

// donorsIn returns the donors that some mentions name for a slice.
func (s *survey) donorsIn(mentions []mention, i int) (donors []wire.PeerID) {
	for _, m := range mentionsOf(mentions, i) {
		if id := s.inventories[m.inventory].peer.ID; !slices.Contains(donors, id) {
			donors = append(donors, id)
		}
	}
	return donors
}

// witnessesIn returns the donors that some lists of mentions name for a slice.
func (s *survey) witnessesIn(i int, lists ...[]mention) (witnesses []retain.Anchor) {
	for _, mentions := range lists {
		for _, m := range mentionsOf(mentions, i) {
			peer := s.inventories[m.inventory].peer
			witnesses = append(witnesses, retain.Anchor{Peer: peer, Relayed: !s.donor.cfg.Host.Reaches(peer)})
		}
	}
	return witnesses
}

func mentionsOf(mentions []mention, i int) []mention {
	bySlice := func(m mention, i int) int { return int(m.slice) - i }
	first, _ := slices.BinarySearchFunc(mentions, i, bySlice)
	end, _ := slices.BinarySearchFunc(mentions, i+1, bySlice)
	return mentions[first:end]
}

// askDonors fills in everything that does not concern origins.
func (s *survey) askDonors(ctx context.Context, patience time.Duration) {
	d := s.donor
	listed := make([]bool, len(s.hashes))
	var unlisted []manifest.Hash
	for i, hash := range s.hashes {
		if listed[i] = d.about(hash).Listed; !listed[i] {
			unlisted = append(unlisted, hash)
		}
	}
	asked := make(roster)
	s.lookUp(ctx, func(i int) bool { return listed[i] }, patience, d.cfg.Trackers.PossibleHolders, func(i int, h holding) {
		s.tracked[i] = trackersWord{answered: true}
		for _, holder := range h.holders {
			s.tracked[i].onSeed = s.tracked[i].onSeed || (holder.Whole && d.isSeed(holder.ID))
			s.doubted[holder.ID] = !holder.Whole
		}
		asked.add(h.Ref.Model, h.holders...)
	})
	// The tracker may have gone before the donor has noticed. Only an answer shows that it has not.
	hasAnswered := len(asked) > 0
	guesses := (hasAnswered || len(unlisted) == len(s.hashes)) && d.cfg.Trackers.Led()
	if guesses {
		asked.merge(d.retiredRoster(ctx, unlisted, patience))
	}
	unanswered := make(map[manifest.ModelID]bool)
	for i := range s.hashes {
		guessed := guesses && !listed[i]
		if !s.tracked[i].answered && !(guessed && hasAnswered) {
			unanswered[s.sample(i).Ref.Model] = true
		}
		s.tracked[i].answered = s.tracked[i].answered || guessed
	}
	for version := range unanswered {
		asked.add(version, d.cfg.Trackers.Remembered()...)
	}
	inventories := s.ask(ctx, asked, patience)
	if d.cfg.Metadata.Catalog().Enrols() && d.cfg.Trackers.Led() {
		inventories = append(inventories, s.askUnenrolled(ctx, asked, patience)...)
	}
	s.hear(inventories)
}

// askOrigins fills in origins, refused and unheard.
func (s *survey) askOrigins(ctx context.Context, patience time.Duration) {
	d := s.donor
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	samples := make(map[manifest.ModelID][]audit.Sample)
	start := rand.N(len(s.hashes) + 1) // A second try asks for other slices.
	for n := range s.hashes {
		hash := s.hashes[(start+n)%len(s.hashes)]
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
func (s *survey) originOf(i int, version manifest.ModelID) (_ retain.Anchor, found bool) {
	origin, found := s.origins[version]
	denied := s.tracked[i] == trackersWord{answered: true} && !origin.OnWeb() && s.donor.about(s.hashes[i]).Listed
	// A web server may be that of another model, which shares only some of the slices.
	lacks := origin.OnWeb() && !origin.Model.Contains(s.hashes[i])
	return origin, found && !denied && !lacks
}

// sources returns what is known of a slice's other copies.
func (s *survey) sources(i int, version manifest.ModelID) retain.Sources {
	_, probable := s.originOf(i, version)
	return retain.Sources{
		Doubled:   s.donor.cfg.Store.Imports.Imported(s.hashes[i]),
		Probable:  probable,
		Donors:    s.donorsIn(s.kept, i),
		Reported:  s.reported[s.hashes[i]] || len(s.donorsIn(s.uncounted, i)) > 0,
		Silent:    len(s.donorsIn(s.stale, i)) > 0,
		Undecided: s.donorsIn(s.undecided, i),
		Presumed:  probable || s.unheard[version] || (!s.tracked[i].answered && !s.refused[version]),
	}
}

// lookUp calls visit with the holders of each wanted slice, for as long as the trackers answer promptly.
func (s *survey) lookUp(ctx context.Context, wanted func(i int) bool, patience time.Duration, holders holdersFunc, visit func(int, holding)) {
	for next, prompt := 0, true; prompt && next < len(s.hashes); {
		var positions []int
		var samples []audit.Sample
		for ; next < len(s.hashes) && len(samples) < wire.MaxLookupRefs; next++ {
			if wanted(next) {
				positions = append(positions, next)
				samples = append(samples, s.sample(next))
			}
		}
		lookup, cancel := context.WithTimeout(ctx, patience)
		found := lookUp(lookup, samples, holders)
		prompt = lookup.Err() == nil && len(found) == len(samples)
		cancel()
		for n, h := range found {
			visit(positions[n], h)
		}
	}
}
