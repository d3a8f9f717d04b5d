package datadir

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// RunsSwarm reports whether this is an operator's data folder.
func (d Dir) RunsSwarm() bool {
	_, err := os.Stat(d.Operator())
	return err == nil
}

// OpenOperator opens the operator's folder. The error wraps publish.ErrNoSwarm if there is none.
func (d Dir) OpenOperator() (*publish.Folder, error) {
	folder, err := publish.Open(d.Operator())
	if errors.Is(err, publish.ErrNoSwarm) {
		err = fmt.Errorf("%w; start one with `kestrel init`", err)
	}
	return folder, err
}

// OperatorsCatalog is like Dir.OpenOperator, and also returns the folder's catalogue. That is zero after an error.
func OperatorsCatalog(d Dir) (*publish.Folder, catalog.Catalog, error) {
	folder, err := d.OpenOperator()
	if err != nil {
		return nil, catalog.Catalog{}, err
	}
	c, err := folder.Catalog()
	return folder, c, err
}

// OpenOperatorWithSwarm opens the operator's folder for a command that changes the catalogue, and also returns what the
// folder compares itself with. Each change is refused if a tracker that answers, or this machine's tracker or seed, has
// seen changes that the folder lacks.
func (d Dir) OpenOperatorWithSwarm(ctx context.Context) (*publish.Folder, *Copies, error) {
	folder, err := d.OpenOperator()
	if err != nil {
		return nil, nil, err
	}
	copies := &Copies{ctx: ctx, dir: d, folder: folder, mayAsk: func() bool { return true }}
	return folder.WithCopies(copies.Collect).WithCheck(func() error { return context.Cause(ctx) }), copies, nil
}

const (
	// askTimeout is how long a command waits for a tracker. Signing works without one.
	askTimeout = 3 * time.Second
	// askAgainAfter is for how long their answers are used, so that a short command asks only once.
	askAgainAfter = 5 * time.Second
)

// Copies collects the copies of a swarm's catalogue that its operator's machine can get. It is for one command, whose
// context it holds, and is safe for concurrent use.
type Copies struct {
	ctx    context.Context
	dir    Dir
	folder *publish.Folder

	mu      sync.Mutex
	heard   node.Heard
	askedAt time.Time
	mayAsk  func() bool
}

// AskOnlyIf has the trackers count as silent, and be sent nothing, whenever mayAsk returns false.
func (c *Copies) AskOnlyIf(mayAsk func() bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.mayAsk = mayAsk
}

// Collect returns the catalogues that this machine's tracker and seed have saved, and those of the trackers that answer.
func (c *Copies) Collect() (copies []publish.Copy) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, path := range slices.Concat(node.CatalogPaths(c.dir.Node(wire.Tracker)), node.CatalogPaths(c.dir.Node(wire.Seed))) {
		if envelope, err := os.ReadFile(path); err == nil {
			copied := publish.Copy{Envelope: envelope, Path: path}
			if tracker := c.dir.Node(wire.Tracker); path == node.CatalogPaths(tracker)[0] {
				copied.ConfirmedUpTo = publish.HistoryIn(tracker).Confirmed()
			}
			copies = append(copies, copied)
		}
	}
	if time.Since(c.askedAt) > askAgainAfter && c.mayAsk() {
		c.ask(copies)
		c.askedAt = time.Now()
	}
	for _, envelope := range c.heard.Envelopes {
		isThis := func(other []byte) bool { return bytes.Equal(other, envelope) }
		copies = append(copies, publish.Copy{
			Envelope: envelope, Confirmed: slices.ContainsFunc(c.heard.Confirmed, isThis), Newest: slices.ContainsFunc(c.heard.Newest, isThis),
		})
	}
	return copies
}

// ask asks the trackers that the folder or any of the saved copies lists.
func (c *Copies) ask(saved []publish.Copy) {
	invite, err := c.folder.Invite()
	if err != nil {
		return // The command fails by itself if it cannot read the catalogue.
	}
	invite.Trackers = slices.Clone(invite.Trackers)
	for _, copied := range saved {
		theirs, _ := catalog.Verify(copied.Envelope, invite.Root) // A copy that is not genuine lists no trackers.
		for _, t := range theirs.Trackers {
			if theirs.Epoch >= invite.Epoch && !slices.ContainsFunc(invite.Trackers, func(known wire.Peer) bool { return known.ID == t.ID }) {
				invite.Trackers = append(invite.Trackers, t)
			}
		}
	}
	invite.Trackers = node.WithLocalAddrs(invite.Trackers)
	// No ban applies to the signing key. Without that key, the operator's invite may still get in.
	identity, err := c.folder.Signer()
	if err != nil {
		identity = catalog.NewSigner()
	}
	// A catalogue that is slow to arrive must not pass for a tracker's silence, so only the dial has so short a limit.
	c.heard, _ = node.AskReachableCatalogs(c.ctx, invite, identity, askTimeout) // A machine that cannot open a socket hears nothing.
}

// CheckNoOlderMembers returns an error if a tracker speaks a protocol from before catalog.RoomyProtocol, or has a member that does. So it
// does if the swarm has run, but no tracker answers.
func (c *Copies) CheckNoOlderMembers() error {
	invite, err := c.folder.Invite()
	identity, noSigner := c.folder.Signer()
	if err != nil || noSigner != nil || len(c.Collect()) == 0 {
		return errors.Join(err, noSigner)
	}
	answered := false
	for _, tracker := range c.Trackers() {
		invite.Trackers = []wire.Peer{tracker}
		status, err := node.Status(c.ctx, invite, identity)
		if err != nil {
			continue
		}
		answered = true
		if slices.ContainsFunc(status.Versions, func(v wire.VersionCount) bool { return v.Protocol < catalog.RoomyProtocol }) {
			return errors.New("some are online")
		}
	}
	if !answered {
		return errors.New("no tracker can say whether there are any")
	}
	return nil
}

// Answered reports whether any tracker answered when they were last asked.
func (c *Copies) Answered() bool { return len(c.Trackers()) > 0 }

// Trackers returns the trackers that answered when they were last asked.
func (c *Copies) Trackers() []wire.Peer {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.heard.Admitted
}

// HasNode returns a function that reports whether an id is that of this folder's node in one of some roles. It reads the keys
// at each call, since a node makes its key when it first starts.
func (d Dir) HasNode(roles ...wire.Role) func(wire.PeerID) bool {
	return func(id wire.PeerID) bool {
		return slices.ContainsFunc(roles, func(role wire.Role) bool {
			key, err := node.ReadKey(d.Node(role))
			return err == nil && wire.PeerID(key.Public().(ed25519.PublicKey)) == id
		})
	}
}

// LastSeed returns the id that this machine's seed had when it last ran, or zero if that is not known. The record is kept
// outside the seed's folder, which may be lost, and outside the operator's, which is copied to other seeds.
func (d Dir) LastSeed() (id wire.PeerID) {
	text, _ := os.ReadFile(d.path(lastSeedFile))
	if id.UnmarshalText(text) != nil {
		return wire.PeerID{}
	}
	return id
}

// SetLastSeed records what LastSeed returns.
func (d Dir) SetLastSeed(id wire.PeerID) {
	if d.LastSeed() != id {
		// Without the record, a seed that loses its key only leaves its old id in the catalogue.
		_ = durable.WriteFile(d.path(lastSeedFile), fmt.Appendf(nil, "%x", id[:]), 0o600)
	}
}

const lastSeedFile = "last-seed"

// AdvertisedSeed returns the address that this machine's seed was last given by hand, or "".
func (d Dir) AdvertisedSeed() string {
	text, _ := os.ReadFile(d.path(advertisedSeedFile))
	return string(text)
}

// SetAdvertisedSeed records what AdvertisedSeed returns.
func (d Dir) SetAdvertisedSeed(addr string) {
	// Without the record, an address beside another tracker's is only taken for a former one.
	_ = durable.WriteFile(d.path(advertisedSeedFile), []byte(addr), 0o600)
}

const advertisedSeedFile = "advertised-seed"

// NoteOwnSwarm records which swarm is run from this folder, if any is, for after the operator's folder has been moved away.
func (d Dir) NoteOwnSwarm() {
	if _, c, err := OperatorsCatalog(d); err == nil && c.Root != d.LastOwnSwarm() {
		// Without the record, the seed's saved catalogue still shows the swarm.
		_ = durable.WriteFile(d.path(lastSwarmFile), fmt.Appendf(nil, "%x", c.Root[:]), 0o600)
	}
}

// LastOwnSwarm returns the root key that NoteOwnSwarm has recorded, or zero.
func (d Dir) LastOwnSwarm() (root catalog.Key) {
	text, _ := os.ReadFile(d.path(lastSwarmFile))
	if root.UnmarshalText(text) != nil {
		return catalog.Key{}
	}
	return root
}

const lastSwarmFile = "last-swarm"

// LockToInit waits until no other command is making a swarm in the data folder, and keeps others from that until the result is closed.
func (d Dir) LockToInit() (io.Closer, error) {
	if err := d.Create(); err != nil {
		return nil, fmt.Errorf("cannot create the data folder: %w", err)
	}
	lock := flock.New(d.path("init.lock"))
	return lock, lock.Lock()
}
