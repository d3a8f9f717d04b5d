// Package node starts and stops the members of a swarm. Each role is a type, and embeds what it shares with others:
//
//	Node                    a data folder, an identity, sockets and the catalogue
//	├── Tracker             adds package tracker
//	└── Peer                adds a client of the trackers, and the exchange of slices
//	    ├── Seed            adds the operator's model files
//	    └── Volunteer       adds a store of slices, and its owner's limits
//	        ├── Donor       adds package donor
//	        └── Chatter     adds package chatter
//
// A node runs until it is closed, and not only for as long as the context that started it, because leaving the
// swarm gracefully takes a working node. No function that starts a node waits for the network.
//
// The package serves no HTTP, and has no flags and no terminal, so that the lab can run the same code as users do.
package node

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// errSplit describes a node that has seen two conflicting catalogues.
var errSplit = errors.New("the swarm is split between two catalogues, each with changes that the other lacks; " +
	"its operator must run `kestrel catch-up`, or `kestrel rotate-key --stolen` if one is a thief's")

// Member is a running node in any role: a *Tracker, *Seed, *Donor or *Chatter.
type Member interface {
	// Self returns what others need to know to contact the node.
	Self() wire.Peer
	// Metadata returns the node's catalogue and manifests.
	Metadata() *metadata.Store
	// Host returns the node's sockets and connections.
	Host() *network.Host
	// RelayedBytes returns how many bytes the node has relayed for peers that have no direct path to each other.
	RelayedBytes() int64
	// Done returns a channel that is closed when the node has stopped working.
	Done() <-chan struct{}
	// Close stops the node.
	Close() error
}

// Node is the part that every role has. It and the types that embed it are safe for concurrent use.
type Node struct {
	cfg  Config
	role wire.Role
	log  *slog.Logger
	key  ed25519.PrivateKey

	// swarmDir is the folder in which the node keeps what it knows of its swarm.
	swarmDir string
	metadata *metadata.Store
	host     *network.Host
	// up caps the rate of upload. The nodes of one process share it.
	up *rate.Limiter
	// relayCap shares up among a tracker's relayed connections and manifests.
	relayCap *network.Cap
	// onPeer, if set, is called with the id of each peer whose access is checked.
	onPeer atomic.Pointer[func(wire.PeerID)]

	// ctx ends when the node stops, and its cause says why.
	ctx    context.Context
	cancel context.CancelCauseFunc
	tasks  sync.WaitGroup
	// resources lists what must be closed when the node stops, in the order in which it was opened.
	resources []io.Closer
	closeOnce sync.Once
	closeErr  error
}

// start opens what every role has, and then calls startRole to add the rest. If either step fails, nothing is left running.
func start[R Member](ctx context.Context, role wire.Role, cfg Config, startRole func(*Node) (R, error)) (member R, err error) {
	n := &Node{cfg: cfg, role: role, log: cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))}
	n.ctx, n.cancel = context.WithCancelCause(context.WithoutCancel(ctx))
	err = n.open()
	if err == nil {
		member, err = startRole(n)
	}
	if err != nil {
		_ = n.stop() // An error in stopping is ignored, because the one that prevented the start matters more.
	}
	return member, err
}

// open locks the data folder, reads the node's key and catalogue, and opens its sockets.
func (n *Node) open() error {
	lock, err := Lock(n.cfg.DataDir)
	if err != nil {
		return err
	}
	n.own(lock)
	if err := markFormat(n.cfg.DataDir); err != nil {
		return err
	}
	if n.role == wire.Chatter {
		n.cfg.Private, err = settlePrivacy(n.cfg.DataDir, n.cfg.Private)
		if err != nil {
			return err
		}
	}
	n.key, err = keyFor(n.role, n.cfg.DataDir, n.log)
	if err != nil {
		return err
	}
	n.swarmDir = claimSwarmDir(n.role, n.cfg)
	openLibrary := metadata.Open
	if n.role == wire.Chatter {
		openLibrary = metadata.OpenReleased
	}
	n.metadata, err = openLibrary(filepath.Join(n.swarmDir, swarmdir.Library), n.cfg.Invite)
	if err != nil {
		return err
	}
	n.own(n.metadata)
	if n.role == wire.Donor {
		n.metadata.SaveTicket()
	}
	n.shareCatalogWithSibling()
	n.tasks.Go(n.reportRivals)
	n.tasks.Go(func() { n.metadata.KeepSaved(n.ctx) })
	n.up = uploadLimiter(n.cfg)
	n.relayCap = network.NewCap(n.up)
	n.host, err = listen(n.cfg.DataDir, network.Config{
		Key: n.key, Ticket: n.cfg.Invite.Ticket.Private(), Endorsement: n.cfg.Invite.Ticket.Endorsement(), Role: n.role, Listen: n.cfg.Listen,
		MaxConns: n.cfg.MaxConns, NoRelay: n.cfg.NoRelay, RelayCap: n.relayCap,
		Paused: n.cfg.Paused != "", Pacing: n.cfg.pacing(), Sibling: n.cfg.siblingHost(), Edge: n.cfg.Edge, Log: n.log,
		Hosting: n.cfg.Hosting, Memory: n.cfg.Memory, Stack: n.cfg.Stack, OldestVersion: oldestVersionFor(n),
	})
	if err != nil {
		return fmt.Errorf("cannot listen for peers: %w", err)
	}
	n.own(n.host)
	n.enforceAccess()
	return nil
}

// uploadLimiter returns the limiter of the node beside which this one runs, or else a new one.
func uploadLimiter(cfg Config) *rate.Limiter {
	switch {
	case cfg.Sibling != nil:
		return cfg.Sibling.up
	case cfg.UplinkOf != nil:
		return cfg.UplinkOf.up
	}
	return newLimiter(cfg.UpBytesPerS)
}

// Split returns an error that describes the conflict if the node has seen a catalogue which conflicts with its own.
func (n *Node) Split() error {
	switch {
	case n.metadata.RivalIsRetired():
		return publish.ErrRetiredKey
	case n.metadata.Rival() != nil:
		return errSplit
	}
	return nil
}

// reportRivals logs each catalogue that the node refuses because it conflicts with the node's own.
func (n *Node) reportRivals() {
	var reported []byte
	for range n.metadata.Watch(n.ctx) {
		rival := n.metadata.Rival()
		if err := n.Split(); err != nil && !bytes.Equal(rival, reported) {
			reported = rival
			n.log.Warn(err.Error())
		}
	}
}

// forgetRetired deletes the manifest of each version that the catalogue no longer lists, now and after every change, until the node
// stops. That suits trackers and seeds, which have no store of slices. A donor keeps each until it is discarded. A chatter keeps them all,
// since its user may have the weights on a drive that is unplugged, or in a file that is yet to be imported.
func (n *Node) forgetRetired() {
	n.tasks.Go(func() {
		for range n.metadata.Watch(n.ctx) {
			for _, retired := range n.metadata.Retired() {
				n.metadata.Forget(retired.ID())
			}
		}
	})
}

// Self returns what others need to know to contact the node.
func (n *Node) Self() wire.Peer { return n.host.Self() }

// Metadata returns the node's catalogue and manifests.
func (n *Node) Metadata() *metadata.Store { return n.metadata }

// Host returns the node's sockets and connections.
func (n *Node) Host() *network.Host { return n.host }
