package donor

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	inventoriesAtOnce = 32
	// Every meetEvery, a donor looks up the other holders of meetSlices of its slices.
	meetEvery  = 15 * time.Minute
	meetSlices = 32
)

// An inventory is what another donor says that it has of one version. Its word is no proof, and only orders deletions.
type inventory struct {
	peer  wire.Peer
	model *manifest.Manifest
	// indexes lists the slices that it keeps. They are in uncounted instead if enrolment leaves the donor out.
	indexes, uncounted []uint32
	// undecided lists the slices that it may be about to delete.
	undecided []uint32
	// stale takes the place of indexes and uncounted, once the donor has failed to answer again.
	stale []uint32
}

// A roster holds the donors that are to be asked for their inventories of each version.
type roster map[*manifest.Manifest]map[wire.PeerID]wire.Peer

func (r roster) add(m *manifest.Manifest, peer wire.Peer) {
	if r[m] == nil {
		r[m] = make(map[wire.PeerID]wire.Peer)
	}
	r[m][peer.ID] = peer
}

// retiredInventories asks the donors that may keep some retired slices. Each lookup may take as long as patience, and so may all
// the donors' answers together.
func (d *Donor) retiredInventories(ctx context.Context, hashes []manifest.Hash, patience time.Duration) []inventory {
	return d.askInventories(ctx, d.retiredRoster(ctx, hashes, patience), patience)
}

func (d *Donor) retiredRoster(ctx context.Context, hashes []manifest.Hash, patience time.Duration) roster {
	possible := make(roster)
	for _, r := range d.cfg.Metadata.Retired() {
		possible[r.Manifest] = d.possibleDonors(ctx, r.Manifest, hashes, patience)
	}
	return possible
}

// keepersOf returns the donors that keep each of some slices, by their inventories.
func keepersOf(hashes []manifest.Hash, inventories []inventory) map[manifest.Hash][]wire.Source {
	return listersOf(hashes, inventories, func(inv inventory) []uint32 { return inv.indexes })
}

// listersOf returns the donors that have each of some slices in one of their inventories' lists.
func listersOf(hashes []manifest.Hash, inventories []inventory, list func(inventory) []uint32) map[manifest.Hash][]wire.Source {
	keepers := make(map[manifest.Hash][]wire.Source, len(hashes))
	for _, hash := range hashes {
		keepers[hash] = nil
	}
	for _, inv := range inventories {
		isPeer := func(s wire.Source) bool { return s.ID == inv.peer.ID }
		for _, i := range list(inv) {
			hash := inv.model.Slice(int(i)).Hash
			if known, wanted := keepers[hash]; wanted && !slices.ContainsFunc(known, isPeer) {
				keepers[hash] = append(known, wire.Source{Peer: inv.peer})
			}
		}
	}
	return keepers
}

// meetHolders keeps other holders of the donor's slices in the address book, for askRemembered, until ctx ends. By fetching, a donor
// hears only of those that came before it. A change of models moves copies, so that is a time to look too.
func (d *Donor) meetHolders(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.cfg.Metadata.Changed():
		case <-time.After(meetEvery):
		}
		var samples []audit.Sample
		for hashes := range batches(d.cfg.Store, meetSlices) {
			for _, hash := range hashes {
				samples = append(samples, d.samplesOf(hash)...)
			}
			break
		}
		lookUpBriefly(ctx, samples, witnessTimeout, d.cfg.Trackers.AnyHolders)
	}
}

// askRemembered takes the place of lookUp while no tracker answers. The holders are the remembered donors that say that they keep a
// slice, and the remembered seeds.
func (d *Donor) askRemembered(ctx context.Context, samples []audit.Sample, patience time.Duration) (held []holding) {
	held = d.amongRemembered(samples)
	possible := make(roster)
	d.enlist(possible, held)
	keepers := keepersOf(hashesOf(held), d.askInventories(ctx, possible, patience))
	seeds := d.rememberedSeeds()
	for i, h := range held {
		held[i].holders = slices.Concat(keepers[h.Slice.Hash], seeds)
	}
	return held
}

// amongRemembered returns holdings that name every remembered peer as a holder.
func (d *Donor) amongRemembered(samples []audit.Sample) (held []holding) {
	remembered := d.cfg.Trackers.Remembered()
	for _, s := range samples {
		held = append(held, holding{Sample: s, holders: remembered})
	}
	return held
}

// enlist adds to a roster the donors among the holders of some slices.
func (d *Donor) enlist(r roster, held []holding) {
	for _, m := range d.cfg.Metadata.All() {
		for _, h := range held {
			for i := 0; h.Ref.Model == m.ID() && i < len(h.holders); i++ {
				r.add(m, h.holders[i].Peer)
			}
		}
		maps.DeleteFunc(r[m], func(id wire.PeerID, _ wire.Peer) bool { return d.isSeed(id) })
	}
}

// askInventories returns the inventories of those of some donors that answer in time. One that is leaving does not.
func (d *Donor) askInventories(ctx context.Context, possible roster, patience time.Duration) (inventories []inventory) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(inventoriesAtOnce)
	for m, peers := range possible {
		for _, peer := range peers {
			asking.Go(func() error {
				inv, err := d.askInventory(ctx, peer, m)
				for errors.Is(err, audit.ErrBusy) && patience > inventoryPatience && ctxtime.Sleep(ctx, excusePause) {
					inv, err = d.askInventory(ctx, peer, m)
				}
				if err == nil {
					mu.Lock()
					defer mu.Unlock()
					inventories = append(inventories, inv)
				}
				return nil
			})
		}
	}
	_ = asking.Wait() // No goroutine of the group returns an error.
	return inventories
}

func (d *Donor) askInventory(ctx context.Context, peer wire.Peer, m *manifest.Manifest) (inventory, error) {
	said, err := audit.AskInventory(ctx, d.cfg.Host, peer, m)
	inv := inventory{peer: peer, model: m, undecided: said.Undecided}
	if signed := d.cfg.Metadata.Catalog(); signed.MayWitness(signed.Credential(peer.ID, said.Invite)) {
		inv.indexes = said.Kept
	} else {
		inv.uncounted = said.Kept
	}
	return inv, err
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
