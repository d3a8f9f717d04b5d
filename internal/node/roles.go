package node

import (
	"crypto/ed25519"
	"errors"
	"path/filepath"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/network/httprange"
	"github.com/kestrel-commons/kestrel/internal/node/linkspeed"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/peer/exchange"
	"github.com/kestrel-commons/kestrel/internal/peer/pager"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/standin"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/tracker"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func (n *Node) startTracker(key ed25519.PrivateKey, uplink *network.Cap) error {
	n.tracker = tracker.New(tracker.Config{
		Build: n.cfg.Build, Host: n.host, Key: key, Metadata: n.metadata, NewSwarm: n.cfg.NewSwarm, Uplink: uplink, Log: n.log,
	})
	n.run("tracker", n.tracker.Run)
	return nil
}

func (n *Node) startDonor() error {
	if n.cfg.DiskBytes <= 0 {
		return errors.New("a donor must be told how much disk to give")
	}
	if err := n.openStore(); err != nil {
		return err
	}
	n.startPeer(n.store)
	n.donor = donor.New(donor.Config{
		Host: n.host, Trackers: n.trackers.Client, Metadata: n.metadata, Store: n.store, Fetcher: donorFetcher{n}, Log: n.log,
		OfOtherSwarm: func(h manifest.Hash) bool { return anyHas(n.otherSwarms(), h) },
	})
	n.run("donor", n.donor.Run)
	return nil
}

func (n *Node) startChatter() error {
	if err := n.openStore(); err != nil {
		return err
	}
	n.startPeer(n.store)
	n.run("cache", n.trimCache)
	n.run("speed", n.recordSpeed)
	n.prefetcher = pager.NewPrefetcher(n.fetcher(), n.trackers)
	n.filler = pager.NewFiller(pager.FillerConfig{Exchange: n.fetcher(), Prefetcher: n.prefetcher, Store: n.store})
	n.idle = startIdler(n)
	return nil
}

func (n *Node) openStore() (err error) {
	n.store, err = store.Open(filepath.Join(n.cfg.DataDir, SlicesDir), store.Options{
		CapBytes: n.cfg.DiskBytes, HeadroomBytes: n.cfg.HeadroomBytes, Evict: n.cfg.Role == wire.Chatter,
		SiblingDir: n.cfg.siblingSlicesDir(), Log: n.log,
	})
	if err == nil {
		n.own(n.store)
	}
	return err
}

// startPeer starts what every role but the tracker has: a way to find peers, and to trade slices with them.
func (n *Node) startPeer(holdings store.Reader) {
	n.up = newLimiter(n.cfg.UpBytesPerS)
	n.down = new(exchange.DownloadCap)
	n.down.Set(n.cfg.DownBytesPerS)
	if sibling := n.cfg.Sibling; sibling != nil {
		n.up, n.down = sibling.up, sibling.down
	}
	trackers := trackerclient.New(trackerclient.Config{
		Host: n.host, Metadata: n.metadata, Holdings: holdings, Private: n.cfg.Private, Patience: n.cfg.Patience, Log: n.log,
		Build:       n.cfg.Build,
		PeersPath:   filepath.Join(n.swarmDir, swarmdir.Peers),
		VoucherFile: filepath.Join(n.swarmDir, swarmdir.Voucher),
	})
	standIns := standin.Config{
		Host: n.host, Metadata: n.metadata, Holdings: holdings, Trackers: trackers, Private: n.cfg.Private, Log: n.log,
		Load: func() (int64, float64) { return n.exchange.Load() },
	}
	n.trackers = standin.NewClient(standIns)
	n.exchange = exchange.New(exchange.Config{
		Host: n.host, Trackers: n.trackers, Metadata: n.metadata, Reader: holdings, Store: n.store,
		Web: n.newWebClient(), Up: n.up, Down: n.down, Rates: n.startLinkMemory().Rates, Patience: n.cfg.Patience, Log: n.log,
		SeedOnly: n.cfg.SeedOnly, NoRelay: n.cfg.NoRelay, Private: n.cfg.Private,
	})
	trackers.SetLoad(n.exchange.Load)
	n.run("tracker client", trackers.Run)
	if n.cfg.Role != wire.Seed {
		n.run("stand-in client", n.trackers.Run)
	}
	if n.cfg.Role != wire.Chatter {
		n.run("stand-in server", standin.NewServer(standIns).Run)
	}
	n.run("exchange", n.exchange.Run)
}

// linkSpeedFile is where, in its folder, a node remembers how fast its link is.
const linkSpeedFile = "link.json"

func (n *Node) startLinkMemory() *linkspeed.Memory {
	governed := n.cfg.Rates
	if governed == nil {
		governed = n.host.Rates
	}
	memory := linkspeed.Open(filepath.Join(n.cfg.DataDir, linkSpeedFile), governed, n.log)
	n.run("link memory", memory.Run)
	return memory
}

// newWebClient returns the client of models' web servers. It trusts the invite, which the user chose, and not
// the catalogue, which the operator can change, to say whether this is a swarm in the user's own network.
func (n *Node) newWebClient() *httprange.Client {
	var trackers []string
	for _, t := range n.cfg.Invite.Trackers {
		trackers = append(trackers, t.Addrs...)
	}
	client := httprange.NewClient(httprange.Config{
		Permit: httprange.Beside(trackers), Halted: n.Paused, Hub: httprange.HubFromEnvironment(), Transport: n.cfg.WebEdge,
	})
	n.own(client)
	return client
}
