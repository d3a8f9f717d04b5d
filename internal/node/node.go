// Package node wires the parts into a running tracker, seed, donor or chatter.
//
// It serves no HTTP, and has no flags and no terminal, so that the lab runs exactly what users do, at the least cost.
package node

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/network"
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

// Config describes a node. Role, DataDir and Invite are required.
type Config struct {
	Role    wire.Role
	DataDir string
	Invite  catalog.Invite
	Listen  string // host:port; either part may be empty
	Build   string // the name of this program's release, for `kestrel status`

	DiskBytes     int64 // caps the weights on disk; a donor needs one, and a chatter's 0 is none
	HeadroomBytes int64 // of the disk, left free whatever the cap

	UpBytesPerS, DownBytesPerS int64 // caps; 0 is none
	MaxConns                   int   // 0 suits the role
	NoRelay                    bool
	WholeLink                  bool // do not give way to the link's other users

	// Private keeps a chatter from telling anyone which slices it has or has used, and so from serving them.
	// That outlasts the node: see HoldsPrivateSlices.
	Private bool
	// Paused starts the node as after SetPaused with this reason.
	Paused string

	// Patience is how long a chat waits without any progress before it fails; 0 is exchange.DefaultPatience.
	Patience time.Duration
	// TokenTime is how long the synthetic engine takes over a token, so that it can stand in for a real one.
	TokenTime time.Duration

	// Llama says how a chatter runs real models.
	Llama llama.Config

	// OperatorDir is the folder, in package publish's form, whose models a seed serves.
	OperatorDir string
	// NewSwarm tells a tracker that nobody holds anything yet, so that it has nothing to catch up on.
	NewSwarm bool
	// Hosting is for the nodes on an operator's machine.
	Hosting network.Hosting
	// Sibling is a donor in the same process. A chatter shares its caps on rates.
	Sibling *Node
	// SiblingDir is the folder of the same volunteer's other node, whether or not that is running: the donor's for
	// a chatter, and the chatter's for a donor. A slice that is there is neither downloaded nor stored again.
	SiblingDir string

	// SeedOnly and Edge are for the lab: a baseline in which peers do not share, and emulated links.
	SeedOnly bool
	Edge     network.Edge
	// Rates stands in for the governor's rates on emulated links.
	Rates func() network.Rates
	// WebEdge is to models' web servers what Edge is to peers.
	WebEdge http.RoundTripper

	Log *slog.Logger
}

func (c Config) siblingHost() *network.Host {
	if c.Sibling == nil {
		return nil
	}
	return c.Sibling.host
}

func (c Config) siblingSlicesDir() string {
	if c.SiblingDir == "" {
		return ""
	}
	return filepath.Join(c.SiblingDir, SlicesDir)
}

func (c Config) pacing() network.Pacing {
	switch {
	case c.Edge != nil: // the bytes on an emulated link do not say how full it is
		return network.Unpaced
	case c.WholeLink:
		return network.Greedy
	default:
		return network.PaceByRole
	}
}

// Node is one member of a swarm. It is safe for concurrent use.
type Node struct {
	cfg Config
	log *slog.Logger

	swarmDir string // has what the node knows of its swarm
	// otherSwarms returns the manifests of the volunteer's other swarms, whose slices are in the same store.
	otherSwarms func() []*manifest.Manifest

	// A part is nil in the roles that do without it.
	metadata   *metadata.Store
	host       *network.Host
	store      *store.Store
	origin     *store.Origin
	operator   *publish.Folder
	trackers   *standin.Client
	exchange   *exchange.Exchange
	tracker    *tracker.Tracker
	donor      *donor.Donor
	prefetcher *pager.Prefetcher
	filler     *pager.Filler
	idle       *idler
	up         *rate.Limiter
	down       *exchange.DownloadCap

	models        loadedModels
	conversations conversations
	waits         waits
	pulling       backlog
	paused        atomic.Pointer[string] // the reason, or empty
	lacksRecords  atomic.Bool

	ctx       context.Context // the life of the tasks; its cause says why that ended
	cancel    context.CancelCauseFunc
	tasks     sync.WaitGroup
	resources []io.Closer // in the order of opening
	closeOnce sync.Once
	closeErr  error
}

// Start starts a node, without waiting for the network. It runs until Close, and not only for as long as ctx,
// because leaving gracefully takes a working node.
func Start(ctx context.Context, cfg Config) (*Node, error) {
	n := &Node{cfg: cfg, log: cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))}
	n.paused.Store(&cfg.Paused)
	n.ctx, n.cancel = context.WithCancelCause(context.WithoutCancel(ctx))
	if err := n.start(); err != nil {
		_ = n.stop() // the first error is the one to tell
		return nil, err
	}
	return n, nil
}

func (n *Node) start() error {
	lock, err := Lock(n.cfg.DataDir)
	if err != nil {
		return err
	}
	n.own(lock)
	if err := markFormat(n.cfg.DataDir); err != nil {
		return err
	}
	if n.cfg.Role == wire.Chatter {
		n.cfg.Private, err = settlePrivacy(n.cfg.DataDir, n.cfg.Private)
		if err != nil {
			return err
		}
	}
	key, err := keyFor(n.cfg.Role, n.cfg.DataDir)
	if err != nil {
		return err
	}
	n.swarmDir = claimSwarmDir(n.cfg)
	n.otherSwarms = sync.OnceValue(func() []*manifest.Manifest { return swarmdir.OtherManifests(n.cfg.DataDir, n.cfg.Invite.Root) })
	n.metadata, err = metadata.Open(filepath.Join(n.swarmDir, swarmdir.Library), n.cfg.Invite)
	if err != nil {
		return err
	}
	var uplink *network.Cap // a tracker's circuits and manifests share it
	if n.cfg.UpBytesPerS > 0 {
		uplink = network.NewCap(newLimiter(n.cfg.UpBytesPerS))
	}
	n.host, err = n.listen(network.Config{
		Key: key, Ticket: n.cfg.Invite.Ticket.Private(), Role: n.cfg.Role, Listen: n.cfg.Listen,
		MaxConns: n.cfg.MaxConns, NoRelay: n.cfg.NoRelay, RelayCap: uplink,
		Paused: n.cfg.Paused != "", Pacing: n.cfg.pacing(), Sibling: n.cfg.siblingHost(), Edge: n.cfg.Edge, Log: n.log,
		Hosting: n.cfg.Hosting,
	})
	if err != nil {
		return fmt.Errorf("listening for peers: %w", err)
	}
	n.own(n.host)
	n.enforceAccess()

	if err := n.startRole(key, uplink); err != nil {
		return err
	}
	n.run("metadata", n.forgetUnused)
	return nil
}

func (n *Node) startRole(key ed25519.PrivateKey, uplink *network.Cap) error {
	switch n.cfg.Role {
	case wire.Tracker:
		return n.startTracker(key, uplink)
	case wire.Seed:
		return n.startSeed()
	case wire.Donor:
		return n.startDonor()
	default:
		return n.startChatter()
	}
}

// Self returns what others need to know to contact the node.
func (n *Node) Self() wire.Peer { return n.host.Self() }

// Metadata returns the node's catalogue and manifests.
func (n *Node) Metadata() *metadata.Store { return n.metadata }

// Host returns the node's presence on the network.
func (n *Node) Host() *network.Host { return n.host }

// Store returns a chatter's or a donor's slices.
func (n *Node) Store() *store.Store { return n.store }

// Origin returns a seed's slices.
func (n *Node) Origin() *store.Origin { return n.origin }

// TrackerClient returns the node's client of the trackers, unless it is one.
func (n *Node) TrackerClient() *trackerclient.Client {
	if n.trackers == nil {
		return nil
	}
	return n.trackers.Client
}

// StandIns returns how many peers are standing in for the trackers, which none do while a tracker answers.
func (n *Node) StandIns() int { return n.trackers.StandIns() }

// Exchange returns what moves the node's weights, unless it is a tracker.
func (n *Node) Exchange() *exchange.Exchange { return n.exchange }

// Tracker returns a tracker's own part.
func (n *Node) Tracker() *tracker.Tracker { return n.tracker }

// Donor returns a donor's own part.
func (n *Node) Donor() *donor.Donor { return n.donor }

// Stats returns what the node has moved since it started.
func (n *Node) Stats() exchange.Stats {
	if n.exchange == nil {
		return exchange.Stats{}
	}
	return n.exchange.Stats()
}

// RelayedBytes returns what the node has handled on others' behalf: in a tracker's circuits, or for a volunteer's neighbours.
func (n *Node) RelayedBytes() int64 {
	if n.exchange != nil {
		return n.exchange.Stats().HelpedBytes
	}
	return n.host.RelayedBytes()
}
