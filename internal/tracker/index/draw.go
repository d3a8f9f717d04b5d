package index

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// draw is a weighted random choice of peers for one asker. Each candidate runs
// a race whose time is exponential with its weight as the rate; the order of
// finishing is then a weighted draw without replacement.
type draw struct {
	x             *Index
	asker         *Peer
	weight        func(*Peer) float64
	reachableOnly bool
}

type candidate struct {
	peer   *Peer
	whole  bool
	walled bool // it has no direct path to the asker
	time   float64
}

func (x *Index) newDraw(asker *Peer, weight func(*Peer) float64) draw {
	x.draws++
	x.candidates = x.candidates[:0]
	asker.drawn = x.draws
	return draw{x: x, asker: asker, weight: weight}
}

func (d *draw) enter(p *Peer, whole bool) {
	if p.drawn == d.x.draws || !p.serves() {
		return
	}
	p.drawn = d.x.draws
	walled := !d.asker.Reach.Meets(p.Reach)
	if walled && d.reachableOnly {
		return
	}
	d.x.candidates = append(d.x.candidates, candidate{p, whole, walled, d.x.rng.ExpFloat64() / d.weight(p)})
}

// enterHolders enters about most of the donors that have s, and as many chatters.
func (d *draw) enterHolders(s *Slice, most int) {
	for _, holders := range [...][]*Peer{s.donors, s.chatters} {
		for i := range min(most, len(holders)) {
			if len(holders) > most {
				i = d.x.rng.IntN(len(holders))
			}
			d.enter(holders[i], true)
		}
	}
}

func (d *draw) enterFetchers(s *Slice, now time.Time) {
	for _, f := range s.fetchers {
		if f.current(now) {
			d.enter(f.peer, f.peer.Holds(s))
		}
	}
}

// winners returns the first n, with room for spare more. Those that the asker
// can reach come first. Fetchers may have nothing yet, so they cannot crowd
// holders out: they get at most half of the places that holders could fill.
func (d *draw) winners(n, spare int) []wire.Source {
	all := d.x.candidates
	d.spareDialable()
	slices.SortFunc(all, func(a, b candidate) int {
		switch {
		case a.walled == b.walled:
			return cmp.Compare(a.time, b.time)
		case b.walled:
			return -1
		}
		return 1
	})
	holders := 0
	for _, c := range all {
		if c.whole {
			holders++
		}
	}
	fetchers := n - min(holders, (n+1)/2)
	sources := make([]wire.Source, 0, min(n, len(all))+spare)
	for _, c := range all {
		if len(sources) == n {
			break
		}
		if !c.whole {
			if fetchers--; fetchers < 0 {
				continue
			}
		}
		c.peer.named++
		sources = append(sources, c.peer.source(c.whole))
	}
	return sources
}

// spareDialable handicaps dialable candidates where they are scarce, if the asker
// has others to turn to. Peers behind symmetric NAT do not.
func (d *draw) spareDialable() {
	const scarceShare, handicap = 0.4, 5
	all, dialable := d.x.candidates, 0
	for _, c := range all {
		if c.peer.Reach == wire.ReachDialable {
			dialable++
		}
	}
	if d.asker.Reach == wire.ReachSymmetric || float64(dialable) >= scarceShare*float64(len(all)) {
		return
	}
	for i := range all {
		if all[i].peer.Reach == wire.ReachDialable {
			all[i].time *= handicap
		}
	}
}

func (p *Peer) source(whole bool) wire.Source {
	return wire.Source{Peer: p.Peer, Whole: whole, UpBytesPerS: p.UpBytesPerS, Load: p.Load}
}
