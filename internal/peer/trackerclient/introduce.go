package trackerclient

import (
	"context"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// SomePeers returns the peers that a tracker would suggest for a chat with a model. It visits the tracker, and does not join the swarm.
func SomePeers(ctx context.Context, host *network.Host, tracker wire.Peer, model manifest.ModelID) (peers []wire.Peer, _ error) {
	hello := &wire.Hello{Self: wire.Peer{ID: host.Self().ID, Role: wire.Chatter}}
	isGreeting := func(m wire.Message) bool { return m.Kind() == wire.KindCatalog || m.Kind() == wire.KindState }
	answer, err := visitWith[*wire.Sources](ctx, host, tracker, visitTimeout, isGreeting, hello, &wire.FindNeighbours{Model: model, Count: wire.MaxNeighbours})
	if err != nil {
		return nil, err
	}
	for _, source := range slices.Concat(answer.Lists...) {
		peers = append(peers, source.Peer)
	}
	return peers, nil
}
