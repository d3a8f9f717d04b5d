package hosting

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// InitSwarm makes the operator's folder, with this machine as the swarm's tracker and seed.
func InitSwarm(dir datadir.Dir, trackerAddrs []string, seedAddr string) (*publish.Folder, error) {
	trackerID, err := node.Identity(dir.Node(wire.Tracker))
	if err != nil {
		return nil, err
	}
	seedID, err := node.Identity(dir.Node(wire.Seed))
	if err != nil {
		return nil, err
	}
	return publish.Init(dir.Operator(), []wire.Peer{trackerAt(trackerID, trackerAddrs...)}, []wire.PeerID{seedID}, seedAddr)
}

// StartTracker starts a tracker. Unless cfg says where to listen, the tracker takes the port that the invite gives for it.
// An unpaced tracker has donors make extra copies as fast as their links allow.
func StartTracker(ctx context.Context, cfg node.Config, unpaced bool) (*node.Tracker, error) {
	id, err := node.Identity(cfg.DataDir)
	if err != nil {
		return nil, err
	}
	port := strconv.Itoa(defaultTrackerPort)
	for _, t := range cfg.Invite.Trackers {
		if t.ID == id && len(t.Addrs) > 0 {
			_, port, _ = net.SplitHostPort(t.Addrs[0])
		}
	}
	cfg.Listen = cmp.Or(cfg.Listen, ":"+port)
	n, err := node.StartTracker(ctx, cfg)
	if err == nil {
		n.Tracker().SetUnpaced(unpaced)
	}
	return n, err
}

// StartSeed starts the seed of the swarm that is run from dir, and ignores cfg.Invite. It first signs the seed's id into the
// catalogue if that lacks it. If advertise is not empty, it signs that in as the seed's address. If cfg.Listen has no port,
// the seed takes the one that the catalogue gives for it.
func StartSeed(ctx context.Context, dir datadir.Dir, cfg node.Config, advertise string) (*node.Seed, error) {
	folder, err := dir.OpenOperator()
	if err != nil {
		return nil, err
	}
	c, err := folder.Catalog()
	if err != nil {
		return nil, err
	}
	cfg.Invite = c.Invite()
	id, err := node.Identity(cfg.DataDir)
	if err != nil {
		return nil, err
	}
	if !slices.Contains(c.Seeds, id) {
		if c, err = listSeed(folder, c, id); err != nil {
			return nil, fmt.Errorf("cannot add this seed to the swarm's catalogue: %w", err)
		}
	}
	if advertise != "" && advertise != c.SeedAddrs[id] {
		if err := advertiseSeed(dir, id, advertise); err != nil {
			return nil, err
		}
	}
	cfg.Hosting.TrackerMayBeLocal = true
	cfg.Hosting.Advertised = cmp.Or(advertise, c.SeedAddrs[id])
	cfg.Listen = withSeedPort(cfg.Listen, cfg.Hosting.Advertised)
	return node.StartSeed(ctx, cfg)
}

// listSeed signs a new seed's id into the catalogue c, and returns the new catalogue.
//
// An id is new when the seed has lost its key, or when the operator's folder has been copied to another machine, and the two look
// alike. So the new id is given the address of the latest seed. After a lost key, newcomers need that address while no tracker
// answers. On another machine it is wrong, which costs a failed dial, because a handshake checks the id. A seed behind its tracker's
// router also gives that address to the tracker, so nobody outside can dial it until the operator has used --advertise.
func listSeed(folder *publish.Folder, c catalog.Catalog, id wire.PeerID) (catalog.Catalog, error) {
	var err error
	if earlier := c.DialableSeeds(); len(earlier) > 0 {
		err = folder.SetSeedAddress(id, earlier[len(earlier)-1].Addrs[0])
	} else {
		err = folder.SetSeeds(append(c.Seeds, id))
	}
	if err != nil {
		return c, err
	}
	return folder.Catalog()
}

func advertiseSeed(dir datadir.Dir, id wire.PeerID, addr string) error {
	if checked, err := WithPort(addr); err != nil || checked != addr {
		return fmt.Errorf("--advertise needs a host and a port, such as swarm.example.org:4101, and not %q", addr)
	}
	folder, err := dir.OpenOperatorToSign()
	if err != nil {
		return err
	}
	return folder.SetSeedAddress(id, addr)
}

// AwaitCatalog waits until the seed has passed the folder's catalogue to the tracker, which is where newcomers get it.
func AwaitCatalog(ctx context.Context, tracker *node.Tracker, folder *publish.Folder) error {
	c, err := folder.Catalog()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, time.Minute, errors.New("the seed cannot connect to the tracker on this machine; run again with --verbose to see why"))
	defer cancel()
	for received := range tracker.Metadata().Watch(ctx) {
		if received.Version >= c.Version {
			return nil
		}
	}
	return context.Cause(ctx)
}
