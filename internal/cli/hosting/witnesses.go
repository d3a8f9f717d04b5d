package hosting

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A startup is a server's doubt about its own folder. Nothing tells a restart from a rollback of the disk, so every start counts as a
// restore, until the swarm has borne the folder out or the operator has said there who may do what, which draws a new Catalog.Nonce.
// Until then the server signs for no publisher.
type startup struct {
	folder *publish.Folder
	log    *slog.Logger

	mu       sync.Mutex
	borneOut bool
	// nonce is that of the catalogue which the folder had at the start.
	nonce string
}

// minWitnesses is how many donors bear a folder out. One would not do, since each publisher runs one.
const minWitnesses = 2

// doubts reports whether the folder may lack changes that the swarm has. The lock must be held.
func (s *startup) doubts() bool {
	c, _ := s.folder.Catalog() // A folder that cannot be read signs nothing.
	return s.folder.MayBeOld() || (!s.borneOut && c.Nonce == s.nonce)
}

// awaitWitnesses ends the doubt once enough donors have had the time to show a newer catalogue, or returns when ctx ends.
func (s *startup) awaitWitnesses(ctx context.Context, seed *node.Seed) {
	const longestWait = 10 * time.Minute
	for wait := wire.Heartbeat; ctxtime.Sleep(ctx, wait) && !s.hearWitnesses(ctx, seed); {
		if seed.TrackerClient().Fresh() {
			wait = min(2*wait, longestWait) // A swarm may have too few donors for good.
		}
	}
}

// hearWitnesses reports whether the swarm has borne the folder out.
func (s *startup) hearWitnesses(ctx context.Context, seed *node.Seed) bool {
	s.mu.Lock()
	borneOut := s.borneOut
	s.mu.Unlock()
	isFresh := seed.TrackerClient().Fresh()
	if borneOut || !isFresh {
		return borneOut
	}
	// A donor that has just connected needs a moment to pass its catalogue on.
	if donorsInTouch(ctx, s.folder) < minWitnesses || !ctxtime.Sleep(ctx, wire.Heartbeat) {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.borneOut = s.borneOut || (seed.TrackerClient().Fresh() && !errors.Is(seed.CheckOperator(), publish.ErrBehind))
	return s.borneOut
}

// donorsInTouch returns how many donors the first tracker to answer has.
func donorsInTouch(ctx context.Context, folder *publish.Folder) (donors int) {
	invite, _ := folder.Invite() // An invite with no trackers gets no status.
	invite.Trackers = node.WithLocalAddrs(invite.Trackers)
	signer, err := folder.Signer()
	if err != nil {
		signer = catalog.NewSigner()
	}
	status, err := node.Status(ctx, invite, signer)
	if err != nil {
		return 0
	}
	for _, census := range status.Peers {
		if census.Role == wire.Donor.String() {
			donors += census.Count
		}
	}
	return donors
}

// checkKnowsPublishers returns an error if the folder may lack a publisher's revocation.
func (s *startup) checkKnowsPublishers(ctx context.Context, seed *node.Seed) error {
	const remedy = "the operator has run `kestrel invite NAME --publishes` there again"
	doubts := func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.doubts()
	}
	switch {
	case s.folder.MayBeOld(): // Donors may be out of date too, and this folder is known to be a copy.
		return errors.New("it has been restored or copied, and signs for nobody until " + remedy)
	case !seed.TrackerClient().Freshen(ctx):
		return errors.New("it has yet to hear from the swarm; try again in two minutes")
	case doubts() && !s.hearWitnesses(ctx, seed):
		return errors.New("it has restarted, and signs for nobody until two donors are online, or " + remedy)
	}
	return nil
}
