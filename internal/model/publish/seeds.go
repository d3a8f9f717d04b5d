package publish

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// ErrSeedBanned means that a seed's key has been replaced or removed, and must not be listed again.
var ErrSeedBanned = errors.New("the catalogue bans this seed's key; start the seed again, so that it uses a new one")

// SetSeeds replaces the catalogue's list of seeds. A node that claims to be a seed is believed only
// if it is on that list.
func (f *Folder) SetSeeds(seeds []wire.PeerID) error {
	return f.update(func(d *draft) error {
		d.removeSeeds(without(d.Seeds, seeds...)...)
		d.Seeds = seeds
		return nil
	})
}

// ListSeed signs a seed into the catalogue, in place of the id formerly, which it had before it lost
// its key and which may be zero. Invites give the seed's address, so that a newcomer can start while
// no tracker answers. If addr is empty, the seed keeps the address that it has or formerly had.
//
// A seed that has neither was restored without its key or copied to another machine, and the two look
// alike. It is given the address of the first seed, which newcomers need in the first case. In the
// second it costs a failed dial, because a handshake checks the id.
func (f *Folder) ListSeed(id, formerly wire.PeerID, addr string) error {
	return ListSeedAs(f, id, formerly, addr, false)
}

// ListSeedAs is like Folder.ListSeed. With isServer it lists the seed first, and so as the operator's own.
func ListSeedAs(f *Folder, id, formerly wire.PeerID, addr string, isServer bool) error {
	return f.update(func(d *draft) error {
		if slices.Contains(d.BannedPeers, id) && !d.IsOperator(id) {
			return ErrSeedBanned
		}
		addr = SeedAddress(d.Catalog, id, formerly, addr)
		place := slices.IndexFunc(d.Seeds, func(listed wire.PeerID) bool { return listed == id || listed == formerly })
		if isServer {
			place = 0
		}
		d.removeSeeds(id, formerly)
		if len(d.Seeds) == catalog.MaxSeeds {
			d.removeSeeds(d.likeliestDeadSeed())
		}
		if place >= 0 { // Trackers take the first seed's word for the operator's.
			d.Seeds = slices.Insert(d.Seeds, place, id)
		}
		d.addSeed(id, addr)
		if formerly != id && slices.Contains(d.parent.Seeds, formerly) {
			d.banStolen(formerly) // Deleting the key is how an operator ends one that has leaked, and a backup may still have it.
		}
		return nil
	})
}

// RemoveSeed takes a seed off the catalogue, and bans its id.
func (f *Folder) RemoveSeed(id wire.PeerID) error {
	return f.update(func(d *draft) error {
		switch {
		case !slices.Contains(d.Seeds, id):
			return fmt.Errorf("the swarm has no seed with the id %v", id)
		case len(d.Seeds) == 1:
			return fmt.Errorf("%v is the swarm's only seed; start another first, or give this one a new key by deleting seed/identity.key", id)
		}
		d.removeSeeds(id)
		d.banStolen(id)
		return nil
	})
}

// seedsLeftBehind returns the seeds that theirs has put in the place of one which ours has replaced too, at the same address. Ours is
// where the server is now, as in mergeTrackers.
func seedsLeftBehind(base, ours, theirs catalog.Catalog) (left []wire.PeerID) {
	for _, replaced := range without(base.Seeds, slices.Concat(ours.Seeds, theirs.Seeds)...) {
		addr := base.SeedAddrs[replaced]
		successors := func(c catalog.Catalog) []wire.PeerID {
			return slices.DeleteFunc(without(c.Seeds, base.Seeds...), func(id wire.PeerID) bool { return c.SeedAddrs[id] != addr })
		}
		if addr != "" && len(successors(ours)) > 0 {
			left = union(left, without(successors(theirs), ours.Seeds...)...)
		}
	}
	return left
}

// banStolen bans the ids of nodes whose keys others may have, as far as there is room. A node that is later started
// with such a key, as from a backup, then knows to make another.
func (d *draft) banStolen(ids ...wire.PeerID) {
	banned := union(d.BannedPeers, ids...)
	d.BannedPeers = banned[:min(len(banned), catalog.MaxBans)]
}

func (d *draft) addSeed(id wire.PeerID, addr string) {
	d.Seeds = union(d.Seeds, id)
	if addr == "" {
		return
	}
	if d.SeedAddrs == nil {
		d.SeedAddrs = make(map[wire.PeerID]string)
	}
	d.SeedAddrs[id] = addr
}

func (d *draft) removeSeeds(ids ...wire.PeerID) {
	d.Seeds = without(d.Seeds, ids...)
	for _, id := range ids {
		delete(d.SeedAddrs, id)
	}
}

// likeliestDeadSeed returns the oldest seed whose address a later one has taken, or else the oldest of all.
func (d *draft) likeliestDeadSeed() wire.PeerID {
	for i, id := range d.Seeds {
		if slices.ContainsFunc(d.Seeds[i+1:], func(later wire.PeerID) bool { return d.SeedAddrs[later] == d.SeedAddrs[id] }) {
			return id
		}
	}
	return d.Seeds[0]
}
