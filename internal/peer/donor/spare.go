package donor

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const inventoriesAtOnce = 32

// An inventory is what another donor says that it keeps of one version. Its word is no proof, and only orders deletions.
type inventory struct {
	peer    wire.Peer
	model   *manifest.Manifest
	indexes []uint32
}

// retiredInventories asks the donors that may keep some retired slices. Each lookup may take as long as patience, and so may all
// the donors' answers together.
func (d *Donor) retiredInventories(ctx context.Context, hashes []manifest.Hash, patience time.Duration) []inventory {
	possible := make(map[*manifest.Manifest]map[wire.PeerID]wire.Peer)
	for _, r := range d.cfg.Metadata.Retired() {
		possible[r.Manifest] = d.possibleDonors(ctx, r.Manifest, hashes, patience)
	}
	return d.askInventories(ctx, possible, patience)
}

// keepersOf returns the donors whose inventories have each of some slices.
func keepersOf(hashes []manifest.Hash, inventories []inventory) map[manifest.Hash][]wire.Source {
	keepers := make(map[manifest.Hash][]wire.Source, len(hashes))
	for _, hash := range hashes {
		keepers[hash] = nil
	}
	for _, inv := range inventories {
		isPeer := func(s wire.Source) bool { return s.ID == inv.peer.ID }
		for _, i := range inv.indexes {
			hash := inv.model.Slice(int(i)).Hash
			if known, wanted := keepers[hash]; wanted && !slices.ContainsFunc(known, isPeer) {
				keepers[hash] = append(known, wire.Source{Peer: inv.peer})
			}
		}
	}
	return keepers
}

// askRemembered takes the place of lookUp while no tracker answers. The holders are the remembered donors that say that they keep a
// slice, and the remembered seeds.
func (d *Donor) askRemembered(ctx context.Context, samples []audit.Sample, patience time.Duration) (held []holding) {
	remembered := d.cfg.Trackers.Remembered()
	for _, s := range samples {
		held = append(held, holding{Sample: s, holders: remembered})
	}
	keepers := d.confirmKeepers(ctx, held, patience)
	seeds := d.rememberedSeeds()
	for i, h := range held {
		held[i].holders = slices.Concat(keepers[h.Slice.Hash], seeds)
	}
	return held
}

// confirmKeepers is like keepersOf, for the donors among the holders of some slices. One that has died or is leaving names nothing.
func (d *Donor) confirmKeepers(ctx context.Context, held []holding, patience time.Duration) map[manifest.Hash][]wire.Source {
	possible := make(map[*manifest.Manifest]map[wire.PeerID]wire.Peer)
	for _, m := range d.cfg.Metadata.All() {
		donors := make(map[wire.PeerID]wire.Peer)
		for _, h := range held {
			for i := 0; h.Ref.Model == m.ID() && i < len(h.holders); i++ {
				donors[h.holders[i].ID] = h.holders[i].Peer
			}
		}
		maps.DeleteFunc(donors, func(id wire.PeerID, _ wire.Peer) bool { return d.isSeed(id) })
		possible[m] = donors
	}
	hashes := make([]manifest.Hash, len(held))
	for i, h := range held {
		hashes[i] = h.Slice.Hash
	}
	return keepersOf(hashes, d.askInventories(ctx, possible, patience))
}

// askInventories returns the inventories of those of some donors that answer in time.
func (d *Donor) askInventories(ctx context.Context, possible map[*manifest.Manifest]map[wire.PeerID]wire.Peer, patience time.Duration) (inventories []inventory) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(inventoriesAtOnce)
	for m, peers := range possible {
		for _, peer := range peers {
			asking.Go(func() error {
				if indexes, err := audit.Inventory(ctx, d.cfg.Host, peer, m); err == nil {
					mu.Lock()
					defer mu.Unlock()
					inventories = append(inventories, inventory{peer, m, indexes})
				}
				return nil
			})
		}
	}
	_ = asking.Wait() // No goroutine of the group returns an error.
	return inventories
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
