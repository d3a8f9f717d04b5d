package hosting

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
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

// minWitnesses is how many donors bear a folder out.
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
	if !hasWitnesses(ctx, s.folder) || !ctxtime.Sleep(ctx, wire.Heartbeat) {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.borneOut = s.borneOut || (seed.TrackerClient().Fresh() && !errors.Is(seed.CheckOperator(), publish.ErrBehind))
	return s.borneOut
}

// hasWitnesses reports whether the first tracker to answer has donors that can bear the folder out.
func hasWitnesses(ctx context.Context, folder *publish.Folder) bool {
	c, _ := folder.Catalog() // The question fails by itself if that cannot be read.
	var members []wire.Member
	for _, family := range []netip.Addr{netip.IPv4Unspecified(), netip.IPv6Unspecified()} {
		if peers, err := node.Peers(ctx, folder, netip.PrefixFrom(family, 0)); err == nil {
			members = append(members, peers.Members...)
		}
	}
	return bearOut(c, members)
}

// bearOut reports whether there are enough donors among some members to bear out a folder with the catalogue c. One of them must be
// no publisher's. Where donors are enrolled only those count, and no publisher's does unless there are too few others.
func bearOut(c catalog.Catalog, members []wire.Member) bool {
	donors := 0
	impartial := make(map[catalog.Key]bool)
	for _, m := range members {
		if m.Role != wire.Donor.String() {
			continue
		}
		donors++
		if credential := c.Credential(m.ID, m.Invite); c.Publishers[m.Invite] == "" && c.MayWitness(credential) {
			impartial[credential] = true
		}
	}
	others := c.EnrolledInvites() - len(c.Publishers)
	return donors >= minWitnesses && len(impartial) >= max(1, min(minWitnesses, others))
}

// awaitFresh gives a tracker that has just started the time to become sure of its catalogue, and reports whether one is.
func awaitFresh(ctx context.Context, seed *node.Seed) bool {
	ctx, cancel := context.WithTimeout(ctx, CatchUpPatience)
	defer cancel()
	for !seed.TrackerClient().Freshen(ctx) {
		if !seed.TrackerClient().InTouch() || !ctxtime.Sleep(ctx, time.Second) {
			return false
		}
	}
	return true
}

// checkKnowsPublishers returns an error if the folder may lack a publisher's revocation.
func (s *startup) checkKnowsPublishers(ctx context.Context, seed *node.Seed) error {
	const remedy = "the operator has run `kestrel invite NAME --publishes` there again, with the key from `kestrel invite --list` if the name is lost"
	doubts := func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.doubts()
	}
	switch {
	case s.folder.MayBeOld(): // Donors may be out of date too, and this folder is known to be a copy.
		return errors.New("it has been restored or copied, and signs for nobody until " + remedy + ", once its tracker has caught up")
	case !awaitFresh(ctx, seed):
		return errors.New("it has yet to hear from the swarm; try again in two minutes")
	case doubts() && !s.hearWitnesses(ctx, seed):
		return errors.New("it has restarted, and signs for nobody until two donors are online, which must not be publishers' alone and must be enrolled if any is, or " + remedy)
	}
	return nil
}
