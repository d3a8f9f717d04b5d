package tracker

import (
	"cmp"
	"errors"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// usagePeriod sets the window of the traffic that the operator is shown,
	// which is the current period and the one before.
	usagePeriod = 5 * time.Minute
	// maxUnknownNetworks bounds the traffic table, since a volunteer can report networks that do not
	// exist. Once it is that large, only networks with a connected peer are added.
	maxUnknownNetworks = 1 << 14
	// maxReportedBytes caps one reported count of bytes, so that sums cannot overflow.
	maxReportedBytes = 1 << 36
)

// usage sums up what peers say that they have sent to each network, and received from it.
// It is for the operator's eyes only: volunteers can lie, so nothing is decided on it.
type usage struct {
	current, previous map[netip.Prefix]wire.NetworkUse
	// turned is when the current period of counting traffic began, and since is when the previous one did.
	turned, since time.Time
}

func newUsage(now time.Time) usage {
	return usage{current: make(map[netip.Prefix]wire.NetworkUse), turned: now, since: now}
}

func (u *usage) age(now time.Time) {
	if now.Sub(u.turned) >= usagePeriod {
		u.previous = u.current
		u.current = make(map[netip.Prefix]wire.NetworkUse)
		u.since = u.turned
		u.turned = now
	}
}

// noteTraffic adds the traffic that a peer has reported to the totals for each network.
func (t *Tracker) noteTraffic(from wire.PeerID, report []wire.Traffic) {
	fromSeed := len(report) > 0 && slices.Contains(t.cfg.Metadata.Catalog().Seeds, from)
	for _, traffic := range report {
		use, known := t.usage.current[traffic.Network]
		known = known || fromSeed || t.networks[traffic.Network] != nil
		tableFull := !known && len(t.usage.current) >= maxUnknownNetworks
		if !traffic.Network.IsValid() || tableFull {
			continue
		}
		if fromSeed {
			use.FromSeedsBytes += min(traffic.SentBytes, maxReportedBytes)
		} else {
			use.FromVolunteersBytes += min(traffic.SentBytes, maxReportedBytes)
		}
		use.GivenBytes += min(traffic.ReceivedBytes, maxReportedBytes)
		use.WishedBytes += min(traffic.WishedBytes, maxReportedBytes)
		t.usage.current[traffic.Network] = use
	}
}

// countSentBytes adds the bytes that the tracker itself has sent to each network's total. It
// skips networks that have been sent little more than heartbeats.
func (u *usage) countSentBytes(networks map[netip.Prefix]*allowance) {
	const notableBytes = 256 << 10
	for network, a := range networks {
		if a.uncountedBytes.Load() >= notableBytes {
			use := u.current[network]
			use.FromSeedsBytes += a.uncountedBytes.Swap(0)
			u.current[network] = use
		}
	}
}

// answerPeers answers the operator's question of who is in the swarm.
func (t *Tracker) answerPeers(s *session, m *wire.GetPeers) error {
	if catalog.Key(s.conn.Remote()) != t.cfg.Metadata.Catalog().Key {
		return errors.New("only the operator may list the peers")
	}
	peers := t.peers(m.Network)
	s.out.add(&peers)
	return nil
}

// peers returns the networks with the most traffic or peers. If within is set, it
// returns only the networks inside that, with their members.
func (t *Tracker) peers(within netip.Prefix) wire.Peers {
	t.mu.Lock()
	t.usage.countSentBytes(t.networks)
	answer := wire.Peers{Seconds: int(time.Since(t.usage.since).Seconds())}
	uses := maps.Clone(t.usage.current)
	for network, before := range t.usage.previous {
		use := uses[network]
		use.FromSeedsBytes += before.FromSeedsBytes
		use.FromVolunteersBytes += before.FromVolunteersBytes
		use.GivenBytes += before.GivenBytes
		use.WishedBytes += before.WishedBytes
		uses[network] = use
	}
	list := func(p *index.Peer) {
		if within.Overlaps(p.Network) && len(answer.Members) < wire.MaxListed {
			answer.Members = append(answer.Members, wire.Member{
				ID: p.ID, Network: p.Network, Role: p.Role.String(), Reach: p.Reach.String(),
				Slices: p.Claims(), Counted: p.Counted(), Suspect: p.Suspect(),
				Established: p.Established(), Invite: t.sessions[p.ID].conn.Ticket(),
			})
		}
	}
	for _, p := range t.index.Donors() { // A crowd of chatters must not keep them off the list.
		list(p)
	}
	for p := range t.index.Peers() {
		use := uses[p.Network]
		use.Peers++
		if p.Suspect() {
			use.Suspects++
		}
		uses[p.Network] = use
		if p.Role != wire.Donor {
			list(p)
		}
	}
	t.mu.Unlock()

	for network, use := range uses {
		if !within.IsValid() || within.Overlaps(network) {
			use.Network = network
			answer.Networks = append(answer.Networks, use)
		}
	}
	answer.Networks = outstanding(answer.Networks)
	slices.SortFunc(answer.Members, func(a, b wire.Member) int {
		return cmp.Or(cmp.Compare(b.Slices, a.Slices), slices.Compare(a.ID[:], b.ID[:]))
	})
	return answer
}

// outstanding returns the networks that rank highest by any one measure, with the biggest downloader first. Ranking by
// each measure means that volunteers' false reports cannot hide a network that the seed has seen download a lot.
func outstanding(uses []wire.NetworkUse) (kept []wire.NetworkUse) {
	byMost := func(measure func(wire.NetworkUse) int64) func(a, b wire.NetworkUse) int {
		return func(a, b wire.NetworkUse) int {
			return cmp.Or(cmp.Compare(measure(b), measure(a)), a.Network.Compare(b.Network))
		}
	}
	measures := wire.UseMeasures()
	for _, measure := range measures {
		slices.SortFunc(uses, byMost(measure))
		n := min(len(uses), wire.MaxListed/len(measures))
		kept = append(kept, uses[:n]...)
		uses = uses[n:]
	}
	slices.SortFunc(kept, byMost(wire.NetworkUse.TakenBytes))
	return kept
}
