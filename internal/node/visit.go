package node

import (
	"context"
	"crypto/ed25519"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Status asks the trackers how their swarm is doing. It needs no data folder, and does not join.
func Status(ctx context.Context, invite catalog.Invite) (*wire.Status, error) {
	host, err := visitor("", invite.Ticket, nil)
	if err != nil {
		return nil, err
	}
	defer host.Close()
	return trackerclient.Status(ctx, host, invite.Trackers)
}

// Reach has the trackers test how a node that listens at listen can be reached. It is unknown if ctx ends first.
func Reach(ctx context.Context, listen string, invite catalog.Invite) (wire.Reach, error) {
	host, err := visitor(listen, invite.Ticket, invite.Trackers)
	if err != nil {
		return wire.ReachUnknown, err
	}
	defer host.Close()
	for changed := host.Changed(); host.Self().Reach == wire.ReachUnknown && ctx.Err() == nil; changed = host.Changed() {
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return host.Self().Reach, nil
}

// visitor returns a host with an identity that is used once.
func visitor(listen string, ticket catalog.Signer, trackers []wire.Peer) (*network.Host, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	return network.New(network.Config{Key: key, Ticket: ticket.Private(), Listen: listen, Trackers: trackers, NoRelay: true})
}
