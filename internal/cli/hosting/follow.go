package hosting

import (
	"context"
	"log/slog"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
)

// followSwarm gives a restored folder each newer catalogue that its seed hears of, until ctx ends.
func followSwarm(ctx context.Context, folder *publish.Folder, seed *node.Seed, log *slog.Logger) {
	for range seed.Metadata().Watch(ctx) {
		takeSwarmsCatalog(folder, seed, log)
	}
}

// takeSwarmsCatalog gives a restored folder the catalogue that its seed has, if that is newer.
func takeSwarmsCatalog(folder *publish.Folder, seed *node.Seed, log *slog.Logger) {
	heard := func() (copies []publish.Copy) {
		for _, envelope := range append(seed.Metadata().Rivals(), seed.Metadata().Envelope()) {
			copies = append(copies, publish.Copy{Envelope: envelope})
		}
		return copies
	}
	// The seed reports a folder that stays behind, and how to mend that.
	if taken, err := publish.FollowSwarm(folder.WithCopies(heard), seed.Self().ID); err == nil && len(taken) > 0 {
		log.Warn("the operator's folder looks restored, so it has taken the swarm's newer changes; if they are not yours, run `kestrel rotate-key --stolen`",
			"changes", strings.Join(taken, "; "))
	}
}
