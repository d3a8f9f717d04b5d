package index

import (
	"net/netip"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Each network has one vote on what is popular, which its chatters share equally. A
// chatter's ballot outlives its session, so it gains nothing by dialling again.
const (
	maxBallots = 8   // in one network, for one model
	wholeVote  = 840 // which every number up to maxBallots divides

	ballotLifetime = 6 * time.Hour // after its last change
	// maxVotingNetworks bounds the memory that chatters leave behind. Beyond it, their ballots expire early.
	maxVotingNetworks = 1 << 14
)

// ballot is the slices of one model that a chatter has used.
type ballot struct {
	voter   wire.PeerID
	used    bitset
	reached bitset // the layers of those
	changed time.Time
}

// votes sums the ballots that name a slice, or a layer.
type votes struct {
	ballots int32
	weight  int32 // in which a network has wholeVote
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
			b.changed, m.usedAt = now, now
		}
		if b.reached.add(uint32(s.layer), len(m.reached)) {
			m.reached[s.layer].add(one)
		}
	}
}

// ballotOf returns p's ballot, or nil if live chatters have all of its network's.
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

// setBallots replaces a network's ballots, and shares its vote among them afresh.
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
