package trackerclient

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// bookPeers is how many peers are remembered. It is about as many as a chat can dial before it gives up.
	bookPeers = 256
	// minSavePause is the first pause between two saves of the address book. It doubles up to maxSavePause, since a node learns most in its first seconds.
	minSavePause = time.Second
	maxSavePause = 5 * time.Minute
)

// addressBook remembers the peers that trackers have named, across restarts too, for when no tracker answers.
// It does not record who holds which slice. The peers can be asked that, and the file then reveals nothing of its owner's chats.
// It is safe for concurrent use.
type addressBook struct {
	// path is the file that the book is saved to. If it is empty, the book is not saved.
	path    string
	isSeed  func(wire.PeerID) bool
	changed chan struct{}

	mu    sync.Mutex
	peers map[wire.PeerID]contact
}

type contact struct {
	wire.Peer
	// Named is when a tracker last named the peer.
	Named time.Time `json:"named"`
}

// openAddressBook loads the address book from a file. If the file is missing or damaged, the book starts empty.
func openAddressBook(path string, isSeed func(wire.PeerID) bool) *addressBook {
	b := &addressBook{path: path, isSeed: isSeed, changed: make(chan struct{}, 1), peers: make(map[wire.PeerID]contact)}
	var saved []contact
	if data, err := os.ReadFile(path); err != nil || json.Unmarshal(data, &saved) != nil {
		return b
	}
	for _, c := range saved {
		valid := c.Role <= wire.Seed && c.Reach <= wire.ReachSymmetric && len(c.Addrs) <= wire.MaxAddrs
		if valid {
			b.peers[c.ID] = c
		}
	}
	return b
}

// note records the peers in a tracker's answer.
func (b *addressBook) note(lists [][]wire.Source, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, list := range lists {
		for _, source := range list {
			old, known := b.peers[source.ID]
			b.peers[source.ID] = contact{source.Peer, now}
			if !known || !slices.Equal(old.Addrs, source.Addrs) {
				signal(b.changed)
			}
		}
	}
	if len(b.peers) > 2*bookPeers {
		kept := b.best()
		clear(b.peers)
		for _, c := range kept {
			b.peers[c.ID] = c
		}
	}
}

// rank says how useful a peer is to a node that has no tracker, where lower is better. Peers behind a NAT come last,
// because only a tracker can introduce them. Donors come before chatters, because they hold more and stay longer.
func (b *addressBook) rank(p wire.Peer) int {
	switch {
	case b.isSeed(p.ID):
		return 0
	case p.Reach != wire.ReachDialable:
		return 3
	case p.Role == wire.Chatter:
		return 2
	}
	return 1
}

// best returns the peers that are most worth keeping, at most bookPeers of them. Within a rank, every subnet gets one place before
// any gets a second, so that one person with many identities cannot push the rest out. The caller must hold mu.
func (b *addressBook) best() []contact {
	type group struct {
		rank   int
		subnet netip.Prefix
	}
	all := slices.SortedFunc(maps.Values(b.peers), func(x, y contact) int { return y.Named.Compare(x.Named) })
	members := make(map[group]int)
	turn := make(map[wire.PeerID]int)
	for _, c := range all {
		g := group{b.rank(c.Peer), network.SubnetOfPeer(c.Peer)}
		members[g]++
		turn[c.ID] = members[g]
	}
	slices.SortStableFunc(all, func(x, y contact) int {
		return cmp.Or(b.rank(x.Peer)-b.rank(y.Peer), turn[x.ID]-turn[y.ID])
	})
	return all[:min(len(all), bookPeers)]
}

// sources returns the remembered peers in the form of a tracker's answer, with the seeds last. Only the seeds are marked as having
// whole slices, so the others must be asked. The order within a rank is random, so that repeated lookups reach them all.
func (b *addressBook) sources() []wire.Source {
	b.mu.Lock()
	all := b.best()
	b.mu.Unlock()
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	slices.SortStableFunc(all, func(x, y contact) int { return b.rank(x.Peer) - b.rank(y.Peer) })
	var volunteers, seeds []wire.Source
	for _, c := range all {
		if b.isSeed(c.ID) {
			seeds = append(seeds, wire.Source{Peer: c.Peer, Whole: true})
		} else {
			volunteers = append(volunteers, wire.Source{Peer: c.Peer})
		}
	}
	return append(volunteers, seeds...)
}

// keepSaved saves the book when it has changed, until ctx ends, and then once more.
func (b *addressBook) keepSaved(ctx context.Context, failed func(error)) {
	for pause := minSavePause; b.path != ""; pause = min(2*pause, maxSavePause) {
		select {
		case <-b.changed:
		case <-ctx.Done():
			select {
			case <-b.changed:
			default:
				return
			}
		}
		if err := b.save(); err != nil {
			failed(err)
		}
		ctxtime.Sleep(ctx, pause)
	}
}

func (b *addressBook) save() error {
	b.mu.Lock()
	all := b.best()
	b.mu.Unlock()
	data, err := json.Marshal(all)
	if err != nil {
		return err
	}
	return durable.WriteFile(b.path, data, 0o600)
}
