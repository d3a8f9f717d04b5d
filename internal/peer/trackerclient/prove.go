package trackerclient

import (
	"context"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// serveProofs makes a client's host answer audits, witnesses' questions and requests for inventories.
func serveProofs(ctx context.Context, c *Client) {
	// A node that is stopping may close its store while its host still answers audits.
	unready := func() bool { return c.checking() || ctx.Err() != nil }
	lists := func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.role == wire.Donor && !c.driveAway
	}
	audit.Serve(c.host, c.metadata, c.holdings, audit.Node{
		Keeper:   c.keeper,
		Lists:    lists,
		Counts:   func(hash manifest.Hash) bool { return c.stays() && !c.AwaitsCheck(hash) },
		Checking: unready,
		Deleting: c.isDeleting,
		Dropped:  c.droppedLately,
		Find:     c.findSlice,
		Custody:  c.custody,
		Ration:   c.Ration,
		Served:   c.served,
		Upload:   c.upload,
	})
}
