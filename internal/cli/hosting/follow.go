package hosting

import (
	"context"
	"log/slog"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// followSwarm gives a restored folder each newer catalogue that its seed hears of, until ctx ends.
func followSwarm(ctx context.Context, folder *publish.Folder, seed *node.Seed, log *slog.Logger) {
	heard := func() (copies []publish.Copy) {
		for _, envelope := range append(seed.Metadata().Rivals(), seed.Metadata().Envelope()) {
			copies = append(copies, publish.Copy{Envelope: envelope})
		}
		return copies
	}
	for range seed.Metadata().Watch(ctx) {
		takeSwarmsCatalog(folder.WithCopies(heard), seed.Self().ID, log)
	}
}

// takeSwarmsCatalog gives a restored folder the newest of its copies of the catalogue.
func takeSwarmsCatalog(folder *publish.Folder, seed wire.PeerID, log *slog.Logger) {
	// The seed reports a folder that stays behind, and how to mend that.
	if taken, err := publish.FollowSwarm(folder, seed); err == nil && len(taken) > 0 {
		log.Warn("the operator's folder looks restored, so it has taken the swarm's newer changes; if they are not yours, run `kestrel rotate-key --stolen`",
			"changes", strings.Join(taken, "; "))
	}
}
