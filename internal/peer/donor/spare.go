package donor

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const inventoriesAtOnce = 32

// retiredKeepers returns the other donors that say that they keep each of some retired slices. Their word is no proof, and only
// orders deletions. Each lookup may take as long as patience, and so may all the donors' answers together.
func (d *Donor) retiredKeepers(ctx context.Context, hashes []manifest.Hash, patience time.Duration) map[manifest.Hash][]wire.PeerID {
	possible := make(map[*manifest.Manifest]map[wire.PeerID]wire.Peer)
	for _, r := range d.cfg.Metadata.Retired() {
		possible[r.Manifest] = d.possibleDonors(ctx, r.Manifest, hashes, patience)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var (
		mu      sync.Mutex
		keepers = make(map[manifest.Hash][]wire.PeerID)
		asking  errgroup.Group
	)
	asking.SetLimit(inventoriesAtOnce)
	for m, peers := range possible {
		for _, peer := range peers {
			asking.Go(func() error {
				indexes, _ := audit.Inventory(ctx, d.cfg.Host, peer, m) // A donor that does not answer counts as having none.
				mu.Lock()
				defer mu.Unlock()
				for _, i := range indexes {
					if hash := m.Slice(int(i)).Hash; d.cfg.Store.Has(hash) && !slices.Contains(keepers[hash], peer.ID) {
						keepers[hash] = append(keepers[hash], peer.ID)
					}
				}
				return nil
			})
		}
	}
	_ = asking.Wait() // No goroutine of the group returns an error.
	return keepers
}

// possibleDonors returns the donors that may have those of some slices that are m's. One lookup names nearly all who have many.
func (d *Donor) possibleDonors(ctx context.Context, m *manifest.Manifest, hashes []manifest.Hash, patience time.Duration) map[wire.PeerID]wire.Peer {
	var refs []manifest.Ref
	for _, hash := range hashes {
		refs = append(refs, m.Refs(hash)...)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	lists, _ := d.cfg.Trackers.PossibleHolders(ctx, shuffled(refs)[:min(len(refs), wire.MaxLookupRefs)]) // With no answer, nobody is asked.
	donors := make(map[wire.PeerID]wire.Peer)
	for _, s := range slices.Concat(lists...) {
		if !d.isSeed(s.ID) {
			donors[s.ID] = s.Peer
		}
	}
	return donors
}

// mostKeptFirst returns those of some slices that have keepers, beginning with those that have the most.
func mostKeptFirst(hashes []manifest.Hash, keepers map[manifest.Hash][]wire.PeerID) []manifest.Hash {
	spare := slices.DeleteFunc(slices.Clone(hashes), func(h manifest.Hash) bool { return len(keepers[h]) == 0 })
	slices.SortStableFunc(spare, func(a, b manifest.Hash) int { return len(keepers[b]) - len(keepers[a]) })
	return spare
}
