package index

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A draw is a weighted random choice of peers to suggest to one asker. Each candidate gets a random time, exponentially
// distributed with its weight as the rate. Sorting by time then gives a weighted draw without replacement.
type draw struct {
	x             *Index
	pass          uint64
	asker         *Peer
	weight        func(*Peer) float64
	reachableOnly bool
	// birthday is the best of the peers that reachableOnly has left out, among those whose reach is birthdayReach.
	birthday      candidate
	birthdayReach wire.Reach
}

type candidate struct {
	peer  *Peer
	whole bool
	// unreachable means that NATs leave no direct path between the candidate and the asker.
	unreachable bool
	time        float64
	// networkRank is how many candidate sources from the same network are ranked ahead of this one.
	networkRank int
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
	unreachable := !d.asker.families.Meets(p.families)
	leftOut := unreachable && d.reachableOnly
	if leftOut && (d.birthdayReach == 0 || p.families.IPv4 != d.birthdayReach) {
		return
	}
	c := candidate{peer: p, whole: whole, unreachable: unreachable, time: d.x.rng.ExpFloat64() / d.weight(p)}
	switch {
	case !leftOut:
		d.x.candidates = append(d.x.candidates, c)
	case d.birthday.peer == nil || c.time < d.birthday.time:
		d.birthday = c
	}
}

// plentifulChatters is the number of chatters holding a slice above which a lookup considers only half
// as many of them. Uplinks are then plentiful, and the tracker's CPU is not.
const plentifulChatters = 5000

// enterHolders adds holders of slice s to the random draw of sources. It takes the donors from the given number of
// random networks, and the chatters from as many.
func (d *draw) enterHolders(s *Slice, networks int) {
	d.enterSample(peerList{peers: s.donors}, networks)
	if len(s.chatters) > plentifulChatters {
		networks /= 2
	}
	d.enterSample(s.chatterList(), networks)
}

// enterSample adds random holders to the draw until it has seen the given number of networks.
// Counting peers instead would let a few networks with many ids fill the sample.
func (d *draw) enterSample(holders peerList, networks int) {
	const (
		// stride is a prime, so that stepping by it scatters the sample and never visits a holder twice.
		stride   = 2147483647
		maxSteps = 2048
	)
	n := holders.len()
	if n == 0 {
		return
	}
	pass := d.x.newPass()
	at := d.x.rng.IntN(n)
	step := stride % n
	// Reading each peer is likely to miss the CPU's cache. Short loops over a batch of peers let those misses overlap.
	var (
		peers [sampledHolders]*Peer
		// before counts, for each peer in the batch, the peers of its network that were seen earlier.
		before [sampledHolders]int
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

// winners returns the best n candidates, in a list with capacity for spare more. Peers that are still fetching the slice
// may have none of it yet, so they get at most half of the entries that holders could fill.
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

// rank sorts the candidates, with those that the asker can reach first. It interleaves networks, so
// that none can push the others back by having many ids or claiming to be fast. If there are enough
// networks, it keeps only PerNetwork candidates from each.
func (d *draw) rank() []candidate {
	all := d.x.sorter.sort(d.x.candidates)
	pass := d.x.newPass()
	networks := 0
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

// spareDialable makes peers with open ports less likely to be chosen when they are scarce, to save them for askers
// behind symmetric NAT, who can reach nobody else.
func (d *draw) spareDialable() {
	const scarceShare = 0.4
	const handicap = 5
	all := d.x.candidates
	dialable := 0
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
