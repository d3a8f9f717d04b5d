package donor

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// No tracker counts the copies of a withdrawn or replaced version, so its holders do, from the other donors' inventories. A holder
// that finds fewer than wire.Floor gives its own to the donors of highest rank for the slice, so that holders which act together choose
// the same ones. Only trusted donors take part, since among strangers such a copy might never give its room back
// (journal/repairing-retired-versions.md).

const (
	// A count of retired copies is followed by a pause of about pausePerInventory for each inventory, and at least minCountPause.
	pausePerInventory = 10 * time.Second
	minCountPause     = time.Minute
	// retiredGrace is how long a shortage must last before it is repaired, since a holder may only be restarting.
	retiredGrace = 2 * time.Minute
)

// Retired keeps up the copies of a donor's retired versions.
type Retired struct {
	donor *Donor
	// taking holds a value while a slice is taken, so that each is given room and memory in turn.
	taking chan struct{}
}

// A shortage is a slice of this donor's that has too few copies.
type shortage struct {
	index   uint32
	missing int
	// takers lists the trusted donors that lack it, the highest in rank first.
	takers []wire.Peer
}

// keepsUp returns the name of a retired version, if this donor is to give and take copies of it. The catalogue must name it as the operator's own,
// and as retired since the last discard.
func (r *Retired) keepsUp(id manifest.ModelID) (name string, ok bool) {
	now := r.donor.situation()
	if !now.Catalog.Trusts(now.Ticket) || !now.Current || now.Catalog.DiscardsRetired() {
		return "", false
	}
	for _, version := range slices.Backward(now.Catalog.Retired) {
		if version.Manifest == now.Catalog.DiscardedUpTo {
			break
		}
		if version.Manifest.ModelID() == id {
			return version.Name, !version.ByPublisher && !r.donor.cfg.Metadata.Disowned(version.Manifest)
		}
	}
	return "", false
}

// run repairs the shortages that last, until ctx ends.
func (r *Retired) run(ctx context.Context) {
	for pause := minCountPause; ctxtime.Sleep(ctx, pause/2+rand.N(pause)); {
		asked := r.repairAll(ctx, func() bool { return ctxtime.Sleep(ctx, retiredGrace) })
		pause = max(time.Duration(asked)*pausePerInventory, minCountPause)
	}
}

// repairAll counts every version, calls awaitGrace once if any is short, and then repairs those. It returns how many donors it has asked.
func (r *Retired) repairAll(ctx context.Context, awaitGrace func() (goOn bool)) (asked int) {
	var needy []metadata.Retired
	for _, version := range r.donor.cfg.Metadata.Retired() {
		short, inventories := r.count(ctx, version, 1)
		asked += inventories
		if len(short) > 0 {
			needy = append(needy, version)
		}
	}
	if len(needy) == 0 || !awaitGrace() {
		return asked
	}
	for _, version := range needy {
		asked += r.repair(ctx, version)
	}
	return asked
}

// count returns the shortages among this donor's slices of a version that somebody could take, and how many donors it has asked.
// Its own file counts as ownCopies.
func (r *Retired) count(ctx context.Context, version metadata.Retired, ownCopies int) (short []shortage, asked int) {
	d := r.donor
	if _, ok := r.keepsUp(version.ID()); !ok {
		return nil, 0
	}
	var hashes []manifest.Hash
	for hash := range d.cfg.Store.All {
		if version.Contains(hash) && len(d.cfg.Metadata.Refs(hash)) == 0 {
			hashes = append(hashes, hash)
		}
	}
	if len(hashes) == 0 {
		return nil, 0
	}
	possible := roster{version.ID(): d.retiredRoster(ctx, hashes, witnessTimeout)[version.ID()]}
	inventories := slices.DeleteFunc(d.askInventories(ctx, possible, forcePatience), func(inv inventory) bool { return !inv.trusted })
	for _, hash := range hashes {
		s := shortage{index: version.Refs(hash)[0].Index, missing: wire.Floor - ownCopies}
		for _, inv := range inventories {
			if _, keeps := slices.BinarySearch(inv.indexes, s.index); keeps {
				s.missing--
			} else if _, undecided := slices.BinarySearch(inv.undecided, s.index); !undecided {
				s.takers = append(s.takers, inv.peer)
			}
		}
		if s.missing > 0 && len(s.takers) > 0 {
			s.takers = highestFor(hash, s.takers)
			short = append(short, s)
		}
	}
	return short, len(possible[version.ID()])
}

// highestFor returns the few of some donors that rank highest for a slice, the highest first.
func highestFor(hash manifest.Hash, donors []wire.Peer) []wire.Peer {
	ranks := make(map[wire.PeerID]manifest.Hash, len(donors))
	for _, p := range donors {
		ranks[p.ID] = wire.Rank(hash, p.ID)
	}
	slices.SortFunc(donors, func(a, b wire.Peer) int { return compareHashes(ranks[b.ID], ranks[a.ID]) })
	return slices.Clone(donors[:min(len(donors), 2*wire.MaxSources)])
}

// repair offers each short slice of a version to one taker after another, and returns how many donors it has asked to count them.
func (r *Retired) repair(ctx context.Context, version metadata.Retired) (asked int) {
	short, asked := r.count(ctx, version, 1)
	declined := make(map[wire.PeerID]bool)
	for ctx.Err() == nil {
		shares := make(map[wire.PeerID][]*shortage)
		takers := make(map[wire.PeerID]wire.Peer)
		for i := range short {
			s := &short[i]
			s.takers = slices.DeleteFunc(s.takers, func(p wire.Peer) bool { return declined[p.ID] })
			if s.missing > 0 && len(s.takers) > 0 {
				next := s.takers[0]
				s.takers = s.takers[1:]
				shares[next.ID] = append(shares[next.ID], s)
				takers[next.ID] = next
			}
		}
		if len(shares) == 0 {
			break
		}
		for id, share := range shares {
			if err := r.give(ctx, takers[id], version, slices.Values(share), func(s *shortage) { s.missing-- }); err != nil {
				r.donor.cfg.Log.Debug("another donor has not taken copies of a retired version", "peer", id, "error", err)
				declined[id] = true
			}
		}
	}
	return asked
}
