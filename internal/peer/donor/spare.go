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
	// A donor looks up the other holders of meetSlices of its slices after firstMeet, and then at intervals that double up to meetEvery.
	firstMeet  = 2 * time.Second
	meetEvery  = 15 * time.Minute
	meetSlices = 32
)

// An inventory is what another donor says that it has of one version. Its word is no proof, and only orders deletions.
type inventory struct {
	peer  wire.Peer
	model *manifest.Manifest
	// trusted means that the operator trusts the donor.
	trusted bool
	// indexes lists the slices that it keeps. They are in uncounted instead if enrolment leaves the donor out, or it is a suspect.
	indexes, uncounted []uint32
	// undecided lists the slices that it may be about to delete, or has yet to verify.
	undecided []uint32
	// stale takes the place of indexes and uncounted, once the donor has failed to answer again.
	stale []uint32
}

// A roster holds the donors that are to be asked for their inventories of each version. Any seed in it is passed over.
type roster map[manifest.ModelID]map[wire.PeerID]wire.Peer

func (r roster) add(version manifest.ModelID, holders ...wire.Source) {
	if r[version] == nil {
		r[version] = make(map[wire.PeerID]wire.Peer)
	}
	for _, h := range holders {
		r[version][h.ID] = h.Peer
	}
}

func (r roster) merge(other roster) {
	for version, peers := range other {
		r.add(version)
		maps.Copy(r[version], peers)
	}
}

// retiredInventories asks the donors that may keep some retired slices. Each lookup may take as long as patience, and so may all
// the donors' answers together.
func (d *Donor) retiredInventories(ctx context.Context, hashes []manifest.Hash, patience time.Duration) []inventory {
	return d.askInventories(ctx, d.retiredRoster(ctx, hashes, patience), patience)
}

// retiredRoster returns the donors that may have some retired slices. One lookup for each version names nearly all who have many.
func (d *Donor) retiredRoster(ctx context.Context, hashes []manifest.Hash, patience time.Duration) roster {
	possible := make(roster)
	for _, r := range d.cfg.Metadata.Retired() {
		var refs []manifest.Ref
		for _, hash := range hashes {
			refs = append(refs, r.Refs(hash)...)
		}
		lookup, cancel := context.WithTimeout(ctx, patience)
		lists, _ := d.cfg.Trackers.PossibleHolders(lookup, shuffled(refs)[:min(len(refs), wire.MaxLookupRefs)]) // With no answer, nobody is asked.
		cancel()
		possible.add(r.ID(), slices.Concat(lists...)...)
	}
	return possible
}

// keepersOf returns the donors that keep each of some slices, by their inventories.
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

// meetHolders keeps other holders of the donor's slices in the address book, for askRemembered, until ctx ends. By fetching, a donor
// hears only of those that came before it. A change of models moves copies, so that is a time to look too.
func (d *Donor) meetHolders(ctx context.Context) {
	for pause := firstMeet; ; {
		select {
		case <-ctx.Done():
			return
		case <-d.cfg.Metadata.Changed():
		case <-time.After(pause):
		}
		var samples []audit.Sample
		for hashes := range batches(d.cfg.Store, meetSlices) {
			for _, hash := range hashes {
				samples = append(samples, d.samplesOf(hash)...)
			}
			break
		}
		lookup, cancel := context.WithTimeout(ctx, witnessTimeout)
		if len(lookUp(lookup, samples, d.cfg.Trackers.AnyHolders)) > 0 || pause < wire.Silence {
			pause = min(2*pause, meetEvery)
		}
		cancel()
	}
}

// askRemembered takes the place of lookUp while no tracker answers. The holders are the remembered donors that say that they keep a
// slice, and the remembered seeds.
func (d *Donor) askRemembered(ctx context.Context, samples []audit.Sample, patience time.Duration) (held []holding) {
	possible := make(roster)
	remembered := d.cfg.Trackers.Remembered()
	for _, s := range samples {
		held = append(held, holding{Sample: s})
		possible.add(s.Ref.Model, remembered...)
	}
	keepers := keepersOf(hashesOf(held), d.askInventories(ctx, possible, patience))
	seeds := d.rememberedSeeds()
	for i, h := range held {
		held[i].holders = slices.Concat(keepers[h.Slice.Hash], seeds)
	}
	return held
}

// askInventories returns the inventories of those of some donors that answer in time.
func (d *Donor) askInventories(ctx context.Context, possible roster, patience time.Duration) (inventories []inventory) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(inventoriesAtOnce)
	for _, m := range d.cfg.Metadata.All() {
		for _, peer := range possible[m.ID()] {
			if d.isSeed(peer.ID) {
				continue
			}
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
	signed := d.cfg.Metadata.Catalog()
	invite := signed.Credential(peer.ID, said.Invite)
	inv.trusted = signed.Trusts(invite)
	if signed.MayWitness(invite) {
		inv.indexes = said.Kept
	} else {
		inv.uncounted = said.Kept
	}
	return inv, err
}
