package index

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A peer that has just looked a slice up will soon have chunks of it. Naming it
// to those who ask next is what turns a crowd into a tree.
const (
	keptFetchers    = 12 // for each slice, the latest
	fetcherLifetime = 60 * time.Second
	sampledHolders  = 32 // networks whose donors one lookup weighs, and as many for chatters
)

type fetcher struct {
	peer  *Peer
	at    time.Time
	whole bool // the peer has reported the slice; kept here, where a lookup finds it at once
}

// Lookup is like Sources, and also notes that asker is fetching the slice.
func (x *Index) Lookup(asker *Peer, ref manifest.Ref, now time.Time) []wire.Source {
	sources := x.Sources(asker, ref, now)
	if s := x.Slice(ref); s != nil {
		x.addFetcher(s, asker, now)
	}
	return sources
}

// Sources returns the sources of a slice that asker should try, best first and the seeds last.
func (x *Index) Sources(asker *Peer, ref manifest.Ref, now time.Time) []wire.Source {
	s := x.Slice(ref)
	if s == nil {
		return nil
	}
	seeds := x.seedSources(asker, s)
	d := x.newDraw(asker, x.spareUplink)
	d.enterHolders(s, sampledHolders)
	d.enterFetchers(s, now)
	return append(d.winners(wire.MaxSources-len(seeds), len(seeds)), seeds...)
}

// Keepers is like Sources. But in a swarm that enrols its donors, it names only
// the counted donors and the seeds, since no other peer can witness a deletion.
func (x *Index) Keepers(asker *Peer, ref manifest.Ref, now time.Time) []wire.Source {
	s := x.Slice(ref)
	if s == nil || !x.Enrols() {
		return x.Sources(asker, ref, now)
	}
	keepers := x.seedSources(asker, s)
	for _, p := range s.donors {
		if p != asker && p.Counted() && len(keepers) < wire.MaxSources {
			keepers = append(keepers, p.source(true))
		}
	}
	return keepers
}

func (x *Index) seedSources(asker *Peer, s *Slice) (seeds []wire.Source) {
	for p := range x.seedsOf(s) {
		if p != asker && len(seeds) < wire.MaxSources/4 {
			seeds = append(seeds, p.source(true))
		}
	}
	return seeds
}

func (x *Index) addFetcher(s *Slice, p *Peer, now time.Time) {
	s.fetchers = slices.DeleteFunc(s.fetchers, func(f fetcher) bool { return f.peer == p || !f.current(now) })
	if len(s.fetchers) == keptFetchers {
		i := mostDispensable(s.fetchers, x.newPass())
		s.fetchers = slices.Delete(s.fetchers, i, i+1)
	}
	s.fetchers = append(s.fetchers, fetcher{p, now, p.Holds(s)})
}

// noteWhole says whether p now has s, in case it is among the fetchers.
func (s *Slice) noteWhole(p *Peer, whole bool) {
	for i := range s.fetchers {
		if s.fetchers[i].peer == p {
			s.fetchers[i].whole = whole
		}
	}
}

// mostDispensable returns the place of the oldest fetcher in the network that has most.
func mostDispensable(fetchers []fetcher, pass uint64) (place int) {
	most := 0
	for i, f := range slices.Backward(fetchers) {
		if newer := f.peer.subnet.meet(pass); newer >= most {
			place, most = i, newer
		}
	}
	return place
}

func (f fetcher) current(now time.Time) bool {
	return f.peer.serves() && now.Sub(f.at) < fetcherLifetime
}
