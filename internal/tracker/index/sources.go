package index

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A peer that has just looked a slice up will soon have chunks of it. Suggesting it to those who ask next
// lets a crowd download from each other, and not all from the first holders.
const (
	// keptFetchers is how many of the latest peers to look a slice up are remembered.
	keptFetchers    = 12
	fetcherLifetime = 60 * time.Second
	// sampledHolders is how many networks' donors one lookup considers. It considers as many networks' chatters.
	sampledHolders = 32
)

type fetcher struct {
	peer *Peer
	at   time.Time
	// whole means that the peer has reported holding the slice. It is stored here to save each lookup a search.
	whole bool
}

// Lookup is like Sources, and also notes that asker is fetching the slice.
func (x *Index) Lookup(asker *Peer, ref manifest.Ref, now time.Time) []wire.Source {
	sources := x.Sources(asker, ref, now)
	if s := x.Slice(ref); s != nil {
		s.addFetcher(asker, x.newPass(), now)
	}
	return sources
}

// Sources returns the sources of a slice that asker should try, best first and the seeds last.
func (x *Index) Sources(asker *Peer, ref manifest.Ref, now time.Time) []wire.Source {
	s := x.Slice(ref)
	if s == nil && x.model(ref.Model) != nil {
		return nil
	}
	if s == nil {
		// The asker must learn from each donor what it still has, since it shuns a source that refuses what it was said to have.
		// The same goes for a seed, which uploads a replaced version while it has the file, and no withdrawn one.
		return x.withSeeds(x.formerDonors(asker, ref, false), asker, false)
	}
	last := x.seedSources(asker, s)
	if !x.HasSource(s) {
		last = x.suspectSources(asker, s)
	}
	d := x.newDraw(asker, x.spareUplink)
	d.enterHolders(s, sampledHolders)
	d.enterFetchers(s, now)
	return append(d.winners(wire.MaxSources-len(last), len(last)), last...)
}

// suspectSources returns some of the donors that claim s, but have failed an audit. One rotten file is enough for that, so their other
// copies may well be sound. They are not said to have all of s, so the asker finds out from each what it has.
func (x *Index) suspectSources(asker *Peer, s *Slice) (sources []wire.Source) {
	for _, i := range x.rng.Perm(len(s.donors)) {
		p := s.donors[i]
		inReach := p != asker && !p.gone && !p.quiet
		if inReach && len(sources) < wire.MaxSources/4 {
			sources = append(sources, p.source(false))
		}
	}
	return sources
}

// Keepers is like Sources, but names only donors and seeds, since no other peer's copy can justify deleting one.
// In a swarm that enrols its donors, it says only of the counted ones that they have all of the slice.
func (x *Index) Keepers(asker *Peer, ref manifest.Ref, _ time.Time) []wire.Source {
	s := x.Slice(ref)
	if s == nil {
		return x.possibleKeepers(asker, ref)
	}
	keepers := x.seedSources(asker, s)
	if !x.Enrols() {
		d := x.newDraw(asker, x.spareUplink)
		d.enterSample(peerList{peers: s.donors}, sampledHolders)
		return withDoubtful(append(d.winners(wire.MaxSources-len(keepers), len(keepers)), keepers...), asker, s)
	}
	// Importers come last, so that they cannot crowd the anchors out of the list.
	for _, stores := range []bool{true, false} {
		for _, p := range s.donors {
			isOtherKeeper := p != asker && p.Counted()
			if isOtherKeeper && len(keepers) < wire.MaxSources && p.Stores(s) == stores {
				keepers = append(keepers, p.source(true))
			}
		}
	}
	return withDoubtful(keepers, asker, s)
}

// withDoubtful fills a short list of keepers with the donors that claim s, but are suspects or leaving. Their copies do not count, but
// may be the only other ones. They are not said to have all of s.
func withDoubtful(keepers []wire.Source, asker *Peer, s *Slice) []wire.Source {
	for _, p := range s.donors {
		if len(keepers) >= wire.MaxSources {
			break
		}
		if p != asker && p.doubtful() && !names(keepers, p) {
			keepers = append(keepers, p.source(false))
		}
	}
	return keepers
}

// doubtful reports whether p is in touch, but is a suspect or leaving.
func (p *Peer) doubtful() bool { return !p.quiet && (p.suspect || p.Standing == wire.Leaving) }

func names(sources []wire.Source, p *Peer) bool {
	return slices.ContainsFunc(sources, func(s wire.Source) bool { return s.ID == p.ID })
}

func (x *Index) seedSources(asker *Peer, s *Slice) (seeds []wire.Source) {
	for p := range x.seedsOf(s) {
		if p != asker && len(seeds) < wire.MaxSources/4 {
			seeds = append(seeds, p.source(true))
		}
	}
	return seeds
}

func (s *Slice) addFetcher(p *Peer, pass uint64, now time.Time) {
	s.fetchers = slices.DeleteFunc(s.fetchers, func(f fetcher) bool { return f.peer == p || !f.current(now) })
	if len(s.fetchers) == keptFetchers {
		i := mostDispensable(s.fetchers, pass)
		s.fetchers = slices.Delete(s.fetchers, i, i+1)
	}
	s.fetchers = append(s.fetchers, fetcher{p, now, p.Holds(s)})
}

// noteWhole records whether p holds all of s, if p is listed as fetching it.
func (s *Slice) noteWhole(p *Peer, whole bool) {
	for i := range s.fetchers {
		if s.fetchers[i].peer == p {
			s.fetchers[i].whole = whole
		}
	}
}

// mostDispensable chooses which of the peers that are listed as fetching a slice to forget first. It returns the
// position of the oldest one in the network that has most fetchers.
func mostDispensable(fetchers []fetcher, pass uint64) (place int) {
	most := 0
	for i, f := range slices.Backward(fetchers) {
		if newer := f.peer.subnet.meet(pass); newer >= most {
			place = i
			most = newer
		}
	}
	return place
}

func (f fetcher) current(now time.Time) bool {
	return f.peer.serves() && now.Sub(f.at) < fetcherLifetime
}
