package trackerclient

import (
	"context"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A clearance is some evictions that a tracker which the donor does not follow has ordered, to make room for a rescue. The donor
// heeds them only if the slice that they are for really lacks a copy. Otherwise a tracker that lies, or that cannot see all the
// holders, could keep every slice down to three copies.
type clearance struct {
	from      *session
	reason    manifest.Ref
	evictions []wire.Eviction
}

// Clearances delivers the evictions of the trackers that the node does not follow.
func (c *Client) Clearances() <-chan []wire.Eviction { return c.cleared }

// takeClearance has some evictions checked, and reports whether it did.
func (s *session) takeClearance(reason manifest.Ref, evictions []wire.Eviction) bool {
	c := s.client
	if c.role != wire.Donor || !c.metadata.Catalog().Evicts() || len(evictions) > maxRescues {
		return false
	}
	select {
	case c.clearances <- clearance{s, reason, evictions}:
		return true
	default:
		return false
	}
}

// checkClearances passes on the waiting clearances that are needed, and declines the others, until ctx ends.
func (c *Client) checkClearances(ctx context.Context) {
	for ctxtime.Sleep(ctx, rescueGap) {
		select {
		case <-ctx.Done():
		case waiting := <-c.clearances:
			c.checkClearance(ctx, waiting)
		}
	}
}

func (c *Client) checkClearance(ctx context.Context, waiting clearance) {
	holders := c.leadersHolders(ctx, []manifest.Ref{waiting.reason})[0]
	enough := wire.Floor
	// A donor that has the slice may be asked for room too, so that a copy of another can be moved to it.
	if slice, known := c.metadata.Slice(waiting.reason); known && c.holdings.Durable(slice.Hash) {
		enough--
	}
	needless := c.needless(ctx, waiting.reason, holders, enough)
	c.mu.Lock()
	if needless {
		waiting.from.decline(&wire.Orders{Evict: waiting.evictions})
		c.mu.Unlock()
		return
	}
	waiting.from.rescuedAt = time.Now()
	c.mu.Unlock()
	select {
	case c.cleared <- waiting.evictions:
	case <-ctx.Done():
	}
}
