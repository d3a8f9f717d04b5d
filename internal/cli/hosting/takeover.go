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
	peers := slices.Concat(joined.Seeds, newest.DialableSeeds(), joined.Members,
		node.RememberedPeers(dir.Node(wire.Donor), joined.Root), node.RememberedPeers(dir.Node(wire.Chatter), joined.Root))
	isOwn := dir.HasNode(wire.Donor)
	peers = slices.DeleteFunc(peers, func(p wire.Peer) bool { return p.Role == wire.Chatter || p.Reach != wire.ReachDialable || isOwn(p.ID) })
	heard, trackersErr := node.AskCatalogs(ctx, dir.WithKnownTrackers(joined), catalog.NewSigner())
	fromPeers, peersErr := node.AskStandIns(ctx, joined.Ticket, peers, newest.Version)
	for _, other := range slices.Concat(heard.Envelopes, fromPeers) {
		if c, err := catalog.Verify(other, joined.Root); err == nil && c.Follows(newest) {
			envelope = other
			newest = c
		}
	}
	return envelope, len(heard.Admitted) + len(fromPeers), errors.Join(trackersErr, peersErr, context.Cause(ctx))
}

// TakeOver makes the operator's folder of a swarm that this machine has joined, and whose catalogue names this key as the successor's.
// This machine becomes its only tracker and seed.
func TakeOver(dir datadir.Dir, joined catalog.Invite, envelope []byte, key catalog.Signer, trackerAddr string) (*publish.Folder, error) {
	trackerID, trackerErr := node.Identity(dir.Node(wire.Tracker))
	seedID, seedErr := node.Identity(dir.Node(wire.Seed))
	if err := errors.Join(trackerErr, seedErr); err != nil {
		return nil, err
	}
	return publish.TakeOver(dir.Operator(), publish.Takeover{
		Envelope: envelope, Ticket: joined.Ticket, Key: key,
		Tracker: trackerAt(trackerID, trackerAddr), Seed: seedID, SeedAddr: SeedBeside(trackerAddr),
	})
}
