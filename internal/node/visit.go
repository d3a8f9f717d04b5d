package node

import (
	"context"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Status asks the trackers for their summary of the swarm. It needs no data folder, and does not join the swarm.
func Status(ctx context.Context, invite catalog.Invite) (*wire.Status, error) {
	host, err := temporaryHost("", invite.Ticket, nil)
	if err != nil {
		return nil, err
	}
	defer host.Close()
	return trackerclient.Status(ctx, host, invite.Trackers)
}

// Reach asks the trackers to test whether peers could connect to a node that listens on the given address. It returns
// wire.ReachUnknown if ctx ends before they answer.
func Reach(ctx context.Context, listen string, invite catalog.Invite) (wire.Reach, error) {
	host, err := temporaryHost(listen, invite.Ticket, invite.Trackers)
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

// temporaryHost returns a host with a new identity that is never saved, for a command that only asks the trackers a
// question.
func temporaryHost(listen string, ticket catalog.Signer, trackers []wire.Peer) (*network.Host, error) {
	key := catalog.NewSigner().Private()
	return network.New(network.Config{Key: key, Ticket: ticket.Private(), Listen: listen, Trackers: trackers, NoRelay: true})
}
