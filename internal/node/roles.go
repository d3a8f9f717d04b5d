package node

import (
	"crypto/ed25519"
	"errors"
	"path/filepath"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/peer/exchange"
	"github.com/kestrel-commons/kestrel/internal/peer/relay"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/tracker"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func (n *Node) startTracker(key ed25519.PrivateKey) error {
	n.tracker = tracker.New(tracker.Config{Host: n.host, Key: key, Library: n.library, NewSwarm: n.cfg.NewSwarm, Log: n.log})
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
		Host: n.host, Directory: n.directory, Library: n.library, Store: n.store, Fetcher: n.exchange, Log: n.log,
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
	if n.lends() {
		n.run("lending", n.lend)
	}
	return nil
}

func (n *Node) lends() bool {
	return n.cfg.Role == wire.Chatter && !n.cfg.NoRelay && !n.cfg.SeedOnly && !n.cfg.Private
}

func (n *Node) openStore() (err error) {
	n.store, err = store.Open(filepath.Join(n.cfg.DataDir, SlicesDir), store.Options{
		CapBytes: n.cfg.DiskBytes, HeadroomBytes: n.cfg.HeadroomBytes, Evict: n.cfg.Role == wire.Chatter, Log: n.log,
	})
	if err == nil {
		n.own(n.store)
	}
	return err
}

// startPeer starts what every role but the tracker has: a way to find peers, and to trade slices with them.
func (n *Node) startPeer(holdings store.Reader) {
	n.up, n.down = newLimiter(n.cfg.UpBytesPerS), newLimiter(n.cfg.DownBytesPerS)
	if sibling := n.cfg.Sibling; sibling != nil {
		n.up, n.down = sibling.up, sibling.down
	}
	n.directory = trackerclient.New(trackerclient.Config{
		Host: n.host, Library: n.library, Holdings: holdings, Lends: n.lends(), Private: n.cfg.Private, Patience: n.cfg.Patience, Log: n.log,
		PeersPath:   filepath.Join(n.cfg.DataDir, peersFile),
		VoucherFile: filepath.Join(n.cfg.DataDir, voucherFile),
	})
	cfg := exchange.Config{
		Host: n.host, Directory: n.directory, Library: n.library, Reader: holdings, Store: n.store,
		Up: n.up, Down: n.down, Patience: n.cfg.Patience, SeedOnly: n.cfg.SeedOnly, Private: n.cfg.Private, Log: n.log,
	}
	fetches := n.store != nil && !n.cfg.SeedOnly
	if fetches {
		seeker := relay.NewSeeker(n.directory, n.host, n.library, n.store)
		cfg.Directory, cfg.AllowsCircuit = seeker, seeker.AllowsCircuit
	}
	n.exchange = exchange.New(cfg)
	if fetches && !n.cfg.NoRelay && !n.cfg.Private {
		n.volunteer = relay.NewVolunteer(n.library, n.store, n.exchange.Fetch)
		n.host.Handle(network.Errand, n.volunteer.Serve)
	}
	n.directory.SetLoad(n.exchange.Load)
	n.run("directory", n.directory.Run)
	n.run("exchange", n.exchange.Run)
}
