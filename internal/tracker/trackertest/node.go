package trackertest

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/time/rate"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/peer/exchange"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/tracker"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Node is one member of a Swarm. It keeps its key, port and disk across restarts.
type Node struct {
	ID  wire.PeerID
	Dir string

	// The fields below take effect at the next Start.
	Listen string
	// Ticket is the secret of the node's named invite, if it has one.
	Ticket   catalog.Signer
	NewSwarm bool
	// CutFrom is a node that this one is prevented from dialling.
	CutFrom wire.PeerID
	// Disguise, if set, wraps the node's store, so that it can lie about what it holds.
	Disguise func(store.Reader) store.Reader
	// Gate, if set, keeps a donor from fetching anything until the channel is closed.
	Gate <-chan struct{}

	// Each Start creates those of the parts below that the node's role needs.
	Host     *network.Host
	Metadata *metadata.Store
	Store    *store.Store
	// Upload caps the node's proofs and manifests. It begins with no limit.
	Upload *rate.Limiter
	// Holdings is the slices that the node serves, after any Disguise.
	Holdings      store.Reader
	TrackerClient *trackerclient.Client
	Exchange      *exchange.Exchange
	Donor         *donor.Donor
	Tracker       *tracker.Tracker

	swarm    *Swarm
	role     wire.Role
	key      ed25519.PrivateKey
	capBytes int64
	edge     *edge
	served   *store.Served
	cancel   context.CancelFunc
	running  sync.WaitGroup
	closers  []io.Closer
}

// SlicesDir returns the folder of the node's store.
func (n *Node) SlicesDir() string { return filepath.Join(n.Dir, "slices") }

func (n *Node) listen() {
	var err error
	n.edge = &edge{cutFrom: n.CutFrom}
	n.Host, err = network.New(network.Config{
		Key: n.key, Ticket: n.Ticket.Private(), Endorsement: n.Ticket.Endorsement(), Role: n.role, Listen: n.Listen, Edge: n.edge,
	})
	n.swarm.must(err)
	host, _, _ := net.SplitHostPort(n.Listen)
	n.Listen = net.JoinHostPort(host, strconv.Itoa(int(n.Host.Port())))
	n.closers = append(n.closers, n.Host)
}

// Start starts the node, and returns it.
func (n *Node) Start() *Node {
	s := n.swarm
	s.t.Helper()
	if len(n.closers) == 0 {
		n.listen()
	}
	var ctx context.Context
	ctx, n.cancel = context.WithCancel(context.Background())
	run := func(part func(context.Context) error) {
		n.running.Go(func() {
			if err := part(ctx); err != nil && ctx.Err() == nil {
				s.t.Errorf("%v %v: %v", n.role, n.ID, err)
			}
		})
	}
	var err error
	invite := s.Invite
	invite.Ticket = n.Ticket
	n.Metadata, err = metadata.Open(filepath.Join(n.Dir, "library"), invite)
	s.must(err)
	n.closers = append(n.closers, n.Metadata)
	n.Upload = rate.NewLimiter(rate.Inf, 1)
	if n.role == wire.Tracker {
		n.Tracker = tracker.New(tracker.Config{Host: n.Host, Key: n.key, Metadata: n.Metadata, NewSwarm: n.NewSwarm, Uplink: network.NewCap(n.Upload)})
		n.Tracker.SetUnpaced(true)
		run(n.Tracker.Run)
		return n
	}

	holdings := n.openHoldings(ctx)
	if n.Disguise != nil {
		holdings = n.Disguise(holdings)
	}
	n.Holdings = holdings
	n.TrackerClient = trackerclient.New(trackerclient.Config{
		Host: n.Host, Metadata: n.Metadata, Holdings: holdings, VoucherFile: filepath.Join(n.Dir, "voucher"), Served: n.served, Upload: n.Upload,
	})
	n.Exchange = exchange.New(exchange.Config{Host: n.Host, Trackers: n.TrackerClient, Metadata: n.Metadata, Reader: holdings, Store: n.Store})
	if n.role == wire.Donor {
		n.Donor = donor.New(donor.Config{Host: n.Host, Trackers: n.TrackerClient, Metadata: n.Metadata, Store: n.Store, Fetcher: gated{n.Exchange, n.Gate}})
		run(n.Donor.Run)
	}
	run(n.TrackerClient.Run)
	run(n.Exchange.Run)
	return n
}

func (n *Node) openHoldings(ctx context.Context) store.Reader {
	if n.role != wire.Seed {
		var err error
		n.Store, err = store.Open(n.SlicesDir(), store.Options{CapBytes: n.capBytes, Evict: n.role == wire.Chatter})
		n.swarm.must(err)
		n.closers = append(n.closers, n.Store)
		return n.Store
	}
	origin := store.NewOrigin()
	meta := n.Metadata
	served := store.OpenServed(filepath.Join(n.Dir, "served"))
	n.served = served
	n.closers = append(n.closers, origin)
	n.running.Go(func() {
		n.swarm.Folder.Follow(ctx, slog.New(slog.DiscardHandler), func(snapshot publish.Snapshot) error {
			if _, err := meta.Offer(snapshot.Envelope); err != nil {
				return err
			}
			var sources []store.Source
			for _, source := range snapshot.Sources {
				if _, err := meta.Profiles.Take(&wire.Manifest{Raw: source.Manifest.Raw(), Profile: source.Profile}); err != nil {
					return err
				}
				if len(source.Paths) == 0 { // The model is on a web server.
					continue
				}
				sources = append(sources, store.Source{Manifest: source.Manifest, Paths: source.Paths, ChunkHashes: source.ChunkHashes})
			}
			return errors.Join(served.SetListed(sources), origin.Set(sources...))
		})
	})
	return origin
}

type gated struct {
	donor.Fetcher
	gate <-chan struct{}
}

func (g gated) Fetch(ctx context.Context, class wire.Class, refs ...manifest.Ref) error {
	if g.gate != nil {
		select {
		case <-g.gate:
		case <-ctx.Done():
		}
	}
	return g.Fetcher.Fetch(ctx, class, refs...)
}

// Stop stops the node without any hand-over. Its connections are closed.
func (n *Node) Stop() {
	if n.cancel != nil {
		n.cancel()
	}
	n.running.Wait()
	for _, c := range slices.Backward(n.closers) {
		// The node is stopping, so an error in closing cannot affect the test.
		_ = c.Close()
	}
	n.closers = nil
}
