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
	sampledHolders  = 32 // donors, and as many chatters, that one lookup weighs
)

type fetcher struct {
	peer *Peer
	at   time.Time
}

// Lookup returns the sources of a slice that asker should try, best first and
// the seeds last, and notes that asker is fetching it.
func (x *Index) Lookup(asker *Peer, ref manifest.Ref, now time.Time) []wire.Source {
	s := x.Slice(ref)
	if s == nil {
		return nil
	}
	var seeds []wire.Source
	for p := range x.seedsOf(s) {
		if p != asker && len(seeds) < wire.MaxSources/4 {
			seeds = append(seeds, p.source(true))
		}
	}
	d := x.newDraw(asker, x.spareUplink)
	d.enterHolders(s, sampledHolders)
	d.enterFetchers(s, now)
	s.addFetcher(asker, now)
	return append(d.winners(wire.MaxSources-len(seeds), len(seeds)), seeds...)
}

func (s *Slice) addFetcher(p *Peer, now time.Time) {
	s.fetchers = slices.DeleteFunc(s.fetchers, func(f fetcher) bool { return f.peer == p || !f.current(now) })
	if len(s.fetchers) == keptFetchers {
		s.fetchers = slices.Delete(s.fetchers, 0, 1)
	}
	s.fetchers = append(s.fetchers, fetcher{p, now})
}

func (f fetcher) current(now time.Time) bool {
	return f.peer.serves() && now.Sub(f.at) < fetcherLifetime
}
