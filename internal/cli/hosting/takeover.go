package hosting

import (
	"context"
	"errors"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// NewestCatalog asks a swarm's trackers and seeds, and every donor that this machine remembers, and returns the newest catalogue that
// follows this machine's. It also returns how many other machines have answered.
func NewestCatalog(ctx context.Context, dir datadir.Dir, joined catalog.Invite) (envelope []byte, answers int, _ error) {
	envelope = dir.SavedEnvelope(joined.Root)
	newest, _ := catalog.Verify(envelope, joined.Root) // A machine that has none takes any.
	heard, trackersErr := node.AskCatalogs(ctx, dir.WithKnownTrackers(joined), catalog.NewSigner())
	fromPeers, peersErr := node.VisitStandIns(ctx, joined.Ticket, knownStandIns(dir, joined, newest), newest.Version, nil)
	for _, other := range slices.Concat(heard.Envelopes, fromPeers) {
		if c, err := catalog.Verify(other, joined.Root); err == nil && c.Follows(newest) {
			envelope = other
			newest = c
		}
	}
	return envelope, len(heard.Admitted) + len(fromPeers), errors.Join(trackersErr, peersErr, context.Cause(ctx))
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
