package index

import (
	"net/netip"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Each network has one vote on which slices are popular, and its chatters share that vote equally. A
// chatter's ballot outlives its session, so reconnecting gains it nothing.
const (
	// maxBallots is how many chatters in one network may vote on one model.
	maxBallots = 8
	// wholeVote is the weight of one network's vote on which slices are popular. Every number up to
	// maxBallots divides it exactly.
	wholeVote = 840

	// ballotLifetime is how long a chatter's ballot, which is the record of the slices that it has used,
	// is kept after it last changed.
	ballotLifetime = 6 * time.Hour
	// maxVotingNetworks bounds the memory that ballots take. With more networks than
	// this, the ballots of chatters that have left expire early.
	maxVotingNetworks = 1 << 14
)

// A ballot records which slices of one model a chatter has used.
type ballot struct {
	voter wire.PeerID
	used  bitset
	// reached is the set of layers in which the chatter has used a slice.
	reached bitset
	changed time.Time
}

// votes counts chatters, to measure popularity. Each slice has a count of those who have used it, and each layer has a count of
// those who have used any of its slices.
type votes struct {
	ballots int32
	// weight is the ballots' total weight, in which each network counts as wholeVote.
	weight int32
}

func (v *votes) add(change votes) {
	v.ballots += change.ballots
	v.weight += change.weight
}

// vote records that p's chats have used some slices.
func (x *Index) vote(p *Peer, m *Model, used []uint32, now time.Time) {
	b := x.ballotOf(p, m)
	if b == nil {
		return
	}
	one := votes{1, wholeVote / int32(len(m.ballots[p.Network]))}
	for s := range m.each(used) {
		if b.used.add(s.index, len(m.Slices)) {
			s.asked.add(one)
			b.changed = now
			m.usedAt = now
		}
		if b.reached.add(uint32(s.layer), len(m.reached)) {
			m.reached[s.layer].add(one)
		}
	}
}

// ballotOf returns p's ballot, which is the record of the slices that it has used, creating it if need
// be. It returns nil if connected chatters already hold all of the ballots of p's network.
func (x *Index) ballotOf(p *Peer, m *Model) *ballot {
	box := m.ballots[p.Network]
	if i := slices.IndexFunc(box, func(b *ballot) bool { return b.voter == p.ID }); i >= 0 {
		return box[i]
	}
	fresh := &ballot{voter: p.ID}
	if len(box) < maxBallots {
		m.setBallots(p.Network, append(slices.Clip(box), fresh))
		return fresh
	}
	oldest := slices.IndexFunc(box, func(b *ballot) bool { return x.peers[b.voter] == nil })
	if oldest < 0 {
		return nil
	}
	m.tally(box[oldest], votes{-1, -wholeVote / maxBallots})
	m.ballots[p.Network] = append(slices.Delete(box, oldest, oldest+1), fresh)
	return fresh
}

// setBallots replaces a network's ballots, and divides the network's one vote equally among the new ones.
func (m *Model) setBallots(network netip.Prefix, box []*ballot) {
	old := m.ballots[network]
	for _, b := range old {
		m.tally(b, votes{-1, -wholeVote / int32(len(old))})
	}
	for _, b := range box {
		m.tally(b, votes{1, wholeVote / int32(len(box))})
	}
	m.ballots[network] = box
	if len(box) == 0 {
		delete(m.ballots, network)
	}
}

func (m *Model) tally(b *ballot, change votes) {
	for i := range b.used.all() {
		m.Slices[i].asked.add(change)
	}
	for layer := range b.reached.all() {
		m.reached[layer].add(change)
	}
}

func (x *Index) expireBallots(now time.Time) {
	if now.Sub(x.ballotsExpired) < time.Minute {
		return
	}
	x.ballotsExpired = now
	for _, m := range x.models {
		crowded := len(m.ballots) > maxVotingNetworks
		expired := func(b *ballot) bool {
			age := now.Sub(b.changed)
			return age >= ballotLifetime || (crowded && age >= ballotLifetime/24 && x.peers[b.voter] == nil)
		}
		for network, box := range m.ballots {
			if slices.ContainsFunc(box, expired) {
				m.setBallots(network, slices.DeleteFunc(slices.Clone(box), expired))
			}
		}
	}
}
