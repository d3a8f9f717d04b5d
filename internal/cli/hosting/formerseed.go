package hosting

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// This file decides whose place a seed with a new key takes.

// formerSeed returns the id under which the catalogue lists this machine's seed, if the seed has since lost its key and
// now has another id. Without a record of that, it is the seed beside this machine's tracker. It is zero if there is none.
func formerSeed(dir datadir.Dir, c catalog.Catalog, id wire.PeerID) wire.PeerID {
	if slices.Contains(c.Seeds, id) {
		return wire.PeerID{}
	}
	if last := dir.LastSeed(); slices.Contains(c.Seeds, last) {
		return last
	}
	key, err := node.ReadKey(dir.Node(wire.Tracker))
	if err != nil {
		return wire.PeerID{}
	}
	for _, t := range c.Trackers {
		isOwn := t.ID == wire.PeerID(key.Public().(ed25519.PublicKey)) && len(t.Addrs) > 0
		for _, seed := range c.Seeds {
			if isOwn && c.SeedAddrs[seed] == SeedBeside(t.Addrs[0]) {
				return seed
			}
		}
	}
	return wire.PeerID{}
}

// SeedID returns the id of this machine's seed, or zero if it has no key.
func SeedID(dir datadir.Dir) wire.PeerID {
	key, err := node.ReadKey(dir.Node(wire.Seed))
	if err != nil {
		return wire.PeerID{}
	}
	return wire.PeerID(key.Public().(ed25519.PublicKey))
}

// outlivesServer reports whether a new seed runs beside a later tracker, while neither the first tracker nor the first seed answers.
// The operator has then moved here, since a spare is set up while the server runs.
func outlivesServer(ctx context.Context, c catalog.Catalog, id wire.PeerID, cfg node.Config, swarm *datadir.Copies) bool {
	besideLater := slices.IndexFunc(c.Trackers, func(t wire.Peer) bool { return t.ID == cfg.BesideTracker }) > 0
	if !besideLater || len(c.Seeds) == 0 || slices.Contains(c.Seeds, id) {
		return false
	}
	swarm.Collect()
	answering := swarm.Trackers() // During a pause none is asked, so none answers.
	isFirst := func(t wire.Peer) bool { return t.ID == c.Trackers[0].ID }
	return len(answering) > 0 && !slices.ContainsFunc(answering, isFirst) && !answersAt(ctx, c.SeedAddrs[c.Seeds[0]])
}

// ReclaimFirstPlace lists this machine's seed first again, if the first tracker runs here, and a seed elsewhere has taken that place while
// this server was out of reach. Call it once the folder has caught up, which such a seed's change forces.
func ReclaimFirstPlace(dir datadir.Dir, folder *publish.Folder) error {
	c, err := folder.Catalog()
	if err != nil {
		return err
	}
	own := slices.IndexFunc(c.Seeds, dir.HasNode(wire.Seed))
	isServer := len(c.Trackers) > 0 && dir.HasNode(wire.Tracker)(c.Trackers[0].ID) && node.InUse(dir.Node(wire.Tracker))
	if !isServer || own <= 0 || c.SeedAddrs[c.Seeds[own]] == c.SeedAddrs[c.Seeds[0]] {
		return nil
	}
	return publish.ListSeedAs(folder, c.Seeds[own], wire.PeerID{}, "", true)
}

// answersAt reports whether anything accepts connections at an address.
func answersAt(ctx context.Context, addr string) bool {
	dialer := net.Dialer{Timeout: 3 * time.Second}
	conn, err := dialer.DialContext(ctx, "tcp", addr)
	if err == nil {
		_ = conn.Close() // Nothing was sent.
	}
	return err == nil
}

var errFirstOrSecond = errors.New("neither the listed seed nor its tracker answers, so nothing shows whether this seed replaces that one; " +
	"start the tracker, here if the server has moved, or on the first machine if this is a second seed; " +
	"if that tracker is gone for good, run `kestrel trackers --remove`, and start the seed again")

// runsElsewhere reports whether the data folder is a copy of one that is still in use. That is so if it has the key of a listed tracker
// which answers, but is not running from this folder. If that tracker is down, the error is errFirstOrSecond.
func runsElsewhere(dir datadir.Dir, c catalog.Catalog, swarm *datadir.Copies) (bool, error) {
	isOwn := func(t wire.Peer) bool { return dir.HasNode(wire.Tracker)(t.ID) }
	swarm.Collect()
	switch {
	case !slices.ContainsFunc(c.Trackers, isOwn), node.InUse(dir.Node(wire.Tracker)):
		return false, nil
	case slices.ContainsFunc(swarm.Trackers(), isOwn):
		return true, nil
	}
	return false, errFirstOrSecond
}
