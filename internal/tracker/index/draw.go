package index

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// draw is a weighted random choice of peers for one asker. Each candidate runs
// a race whose time is exponential with its weight as the rate; the order of
// finishing is then a weighted draw without replacement.
type draw struct {
	x             *Index
	pass          uint64
	asker         *Peer
	weight        func(*Peer) float64
	reachableOnly bool
}

type candidate struct {
	peer        *Peer
	whole       bool
	unreachable bool // it has no direct path to the asker
	time        float64
	networkRank int // how many of its own network finished ahead of it
}

func (x *Index) newDraw(asker *Peer, weight func(*Peer) float64) draw {
	x.candidates = x.candidates[:0]
	asker.drawn = x.newPass()
	return draw{x: x, pass: asker.drawn, asker: asker, weight: weight}
}

func (d *draw) enter(p *Peer, whole bool) {
	if p.drawn == d.pass || !p.serves() {
		return
	}
	p.drawn = d.pass
	unreachable := !d.asker.Reach.Meets(p.Reach)
	if unreachable && d.reachableOnly {
		return
	}
	d.x.candidates = append(d.x.candidates, candidate{peer: p, whole: whole, unreachable: unreachable, time: d.x.rng.ExpFloat64() / d.weight(p)})
}

// Where a slice has over plentifulChatters, uplinks are not scarce and the tracker's time is, so half as many are weighed.
const plentifulChatters = 5000

// enterHolders enters the donors that have s from some random networks, and the chatters from as many.
func (d *draw) enterHolders(s *Slice, networks int) {
	d.enterSample(peerList{peers: s.donors}, networks)
	if len(s.chatters) > plentifulChatters {
		networks /= 2
	}
	d.enterSample(s.chatterList(), networks)
}

// enterSample walks through holders until it has met so many networks. Counting peers
// instead would let a few networks with many names fill the sample.
func (d *draw) enterSample(holders peerList, networks int) {
	const (
		stride   = 2147483647 // a prime, so that the walk is scattered and visits no place twice
		maxSteps = 2048
	)
	n := holders.len()
	if n == 0 {
		return
	}
	pass, at, step := d.x.newPass(), d.x.rng.IntN(n), stride%n
	// Among many peers, each one met is a miss in the processor's cache. Short loops over a batch let those overlap.
	var (
		peers  [sampledHolders]*Peer
		before [sampledHolders]int // how many of the same network were met earlier
	)
	for left := min(n, maxSteps); left > 0 && networks > 0; {
		batch := peers[:min(left, networks, len(peers))]
		left -= len(batch)
		for i := range batch {
			at = (at + step) % n
			batch[i] = holders.at(at)
		}
		for i, p := range batch {
			before[i] = p.subnet.meet(pass)
		}
		for i, p := range batch {
			if before[i] < wire.MaxSources {
				d.enter(p, true)
			}
			if before[i] == 0 {
				networks--
			}
		}
	}
}

func (d *draw) enterFetchers(s *Slice, now time.Time) {
	for _, f := range s.fetchers {
		if f.current(now) {
			d.enter(f.peer, f.whole)
		}
	}
}

// winners returns the first n, with room for spare more. Fetchers may have nothing yet, so
// they cannot crowd holders out: they get at most half of the places that holders could fill.
func (d *draw) winners(n, spare int) []wire.Source {
	d.spareDialable()
	all := d.rank()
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
			if fetchers <= 0 {
				continue
			}
			fetchers--
		}
		c.peer.named++
		sources = append(sources, c.peer.source(c.whole))
	}
	return sources
}

// rank puts the candidates in order, those that the asker can reach first. The networks
// take turns, so that none can push the others back by having many names or by
// claiming to be fast. Where there are enough networks, each has only PerNetwork turns.
func (d *draw) rank() []candidate {
	all := d.x.sorter.sort(d.x.candidates)
	pass, networks := d.x.newPass(), 0
	for i := range all {
		all[i].networkRank = all[i].peer.subnet.meet(pass)
		if all[i].networkRank == 0 {
			networks++
		}
	}
	if networks == len(all) {
		return all
	}
	if networks >= SpreadNetworks {
		all = slices.DeleteFunc(all, func(c candidate) bool { return c.networkRank >= PerNetwork })
	}
	return d.x.sorter.sort(all)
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
