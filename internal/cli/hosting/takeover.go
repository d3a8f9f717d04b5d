package hosting

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A Survey is what a successor has found out before a takeover.
type Survey struct {
	// Envelope is the newest catalogue that follows this machine's.
	Envelope []byte
	// Doubt says why the swarm may have a newer one, or is nil.
	Doubt error
}

// SurveySwarm asks a swarm's trackers and seeds, and every donor that this machine remembers, for their catalogues.
func SurveySwarm(ctx context.Context, dir datadir.Dir, joined catalog.Invite) (Survey, error) {
	s := Survey{Envelope: dir.SavedEnvelope(joined.Root)}
	newest, _ := catalog.Verify(s.Envelope, joined.Root) // A machine that has none takes any.
	heard, trackersErr := node.AskCatalogs(ctx, dir.WithKnownTrackers(joined), catalog.NewSigner())
	fromPeers, peersErr := node.VisitStandIns(ctx, joined.Ticket, knownStandIns(dir, joined, newest), newest.Version, nil)
	envelopes := heard.Envelopes
	cutShort := false
	tickets := make(map[wire.PeerID]catalog.Key)
	for id, answer := range fromPeers {
		envelopes = append(envelopes, answer.Envelope)
		tickets[id] = catalog.Key(answer.Ticket)
		cutShort = cutShort || answer.CutShort
	}
	for _, other := range envelopes {
		if c, err := catalog.Verify(other, joined.Root); err == nil && c.Follows(newest) {
			s.Envelope = other
			newest = c
		}
	}
	if key, err := node.ReadKey(dir.Node(wire.Donor)); err == nil {
		tickets[wire.PeerID(key.Public().(ed25519.PublicKey))] = joined.Ticket.Key()
	}
	switch {
	case len(heard.Admitted)+len(fromPeers) == 0:
		s.Doubt = errors.New("no tracker, seed or donor answers")
	case len(heard.Newest) > 0:
	case cutShort:
		s.Doubt = errors.New("a member has a newer catalogue, but its link was too slow to deliver it; let your donor run for a while")
	default:
		s.Doubt = checkMostEnrolled(newest, tickets)
	}
	return s, errors.Join(trackersErr, peersErr, context.Cause(ctx))
}

// checkMostEnrolled returns an error if a swarm has enrolled donors, and most of them are not among those with these invites.
func checkMostEnrolled(c catalog.Catalog, tickets map[wire.PeerID]catalog.Key) error {
	present := make(map[catalog.Key]bool)
	for id, ticket := range tickets {
		if credential := c.Credential(id, ticket); c.IsEnrolled(credential) {
			present[credential] = true
		}
	}
	if all := c.EnrolledInvites(); all > 0 && 2*len(present) <= all {
		return fmt.Errorf("only %d of the %d enrolled donors answer", len(present), all)
	}
	return nil
}

// knownStandIns returns the seeds, and the other donors that this machine knows and can dial.
func knownStandIns(dir datadir.Dir, joined catalog.Invite, c catalog.Catalog) (peers []wire.Peer) {
	isOwn := dir.HasNode(wire.Donor)
	for _, p := range slices.Concat(c.DialableSeeds(), joined.Seeds, joined.Members,
		node.RememberedPeers(dir.Node(wire.Donor), joined.Root), node.RememberedPeers(dir.Node(wire.Chatter), joined.Root)) {
		isListed := slices.ContainsFunc(peers, func(other wire.Peer) bool { return other.ID == p.ID && slices.Equal(other.Addrs, p.Addrs) })
		if p.Role != wire.Chatter && p.Reach == wire.ReachDialable && !isOwn(p.ID) && !isListed {
			peers = append(peers, p)
		}
	}
	return peers
}

// TakeOver makes the operator's folder of a swarm that this machine has joined, and whose catalogue names this key as the successor's.
// This machine becomes its only tracker and seed. It then tells the donors that it knows, since none of them may ever ask it.
func TakeOver(ctx context.Context, dir datadir.Dir, joined catalog.Invite, envelope []byte, key catalog.Signer, trackerAddr string) (*publish.Folder, error) {
	trackerID, trackerErr := node.Identity(dir.Node(wire.Tracker))
	seedID, seedErr := node.Identity(dir.Node(wire.Seed))
	if err := errors.Join(trackerErr, seedErr); err != nil {
		return nil, err
	}
	folder, err := publish.TakeOver(dir.Operator(), publish.Takeover{
		Envelope: envelope, Ticket: joined.Ticket, Key: key,
		Tracker: trackerAt(trackerID, trackerAddr), Seed: seedID, SeedAddr: SeedBeside(trackerAddr),
	})
	if err != nil {
		return nil, err
	}
	former, _ := catalog.Inspect(envelope) // The takeover has checked it.
	signed, err := folder.Envelope()
	if err == nil {
		_, err = node.VisitStandIns(ctx, joined.Ticket, knownStandIns(dir, joined, former), former.Version, signed)
	}
	return folder, err
}
