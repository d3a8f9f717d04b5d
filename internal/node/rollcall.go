package node

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/standin/rollcall"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// startRollCall lets the donor repair with the other donors while no tracker answers.
func (d *Donor) startRollCall() {
	d.run("roll call", func(ctx context.Context) error { return d.rollCall.Run(ctx, donor.Unled{Donor: d.donor}) })
	d.tasks.Go(d.tellRivalsTrackers)
	d.run("recorder of the donor's address", d.recordAddress)
}

// recordAddress keeps a file of where the donor can be dialled, for DonorAddress, until ctx ends.
func (d *Donor) recordAddress(ctx context.Context) error {
	path := filepath.Join(d.swarmDir, swarmdir.Address)
	defer os.Remove(path)
	for recorded := ""; ctxtime.Sleep(ctx, time.Second); {
		if addr := d.rollCall.Address(); addr != recorded {
			data, _ := json.Marshal(wire.Peer{ID: d.Self().ID, Role: wire.Donor, Reach: wire.ReachDialable, Addrs: []string{addr}}) // A Peer always can be.
			if durable.WriteFile(path, data, 0o600) == nil {
				recorded = addr
			}
		}
	}
	return nil
}

// DonorAddress returns the donor in a folder as other members can dial it, if it is running in a swarm and they can.
func DonorAddress(dir string, root catalog.Key) (p wire.Peer, ok bool) {
	data, _ := os.ReadFile(filepath.Join(swarmdir.Find(dir, root), swarmdir.Address)) // No file is no address.
	return p, json.Unmarshal(data, &p) == nil && len(p.Addrs) == 1 && p.Addrs[0] != "" && InUse(dir)
}

// RememberedPeers returns the peers of a swarm that the node in a folder remembers, the most useful first.
func RememberedPeers(dir string, root catalog.Key) (peers []wire.Peer) {
	data, _ := os.ReadFile(filepath.Join(swarmdir.Find(dir, root), swarmdir.Peers)) // No file is no peers.
	if json.Unmarshal(data, &peers) != nil {
		return nil
	}
	return peers
}

// WillingDonors asks some peers, and those that the first of some trackers names, whether their owners let their addresses go into
// invites. It returns up to n donors that say so before ctx ends. It visits them with a ticket, and does not join the swarm.
func WillingDonors(ctx context.Context, signed catalog.Catalog, ticket catalog.Signer, peers, trackers []wire.Peer, n int) ([]wire.Peer, error) {
	host, err := temporaryHost("", ticket, nil)
	if err != nil {
		return nil, err
	}
	defer host.Close()
	if len(trackers) > 0 && len(signed.Models) > 0 {
		named, _ := trackerclient.SomePeers(ctx, host, trackers[0], signed.Models[0].ID()) // An invite works without members.
		peers = slices.Concat(peers, named)
	}
	peers = slices.DeleteFunc(slices.Clone(peers), func(p wire.Peer) bool {
		return p.Role != wire.Donor || p.Reach != wire.ReachDialable || slices.Contains(signed.BannedPeers, p.ID)
	})
	return rollcall.Willing(ctx, host, peers, n), nil
}
