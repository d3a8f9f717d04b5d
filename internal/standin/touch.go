package standin

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// MeetDonors asks a tracker for some peers, unless the node already remembers a donor that could stand in. A member that has joined
// but never chatted would otherwise know nobody if the operator's machine failed.
func (c *Client) MeetDonors(ctx context.Context) {
	models := c.cfg.Metadata.Catalog().Models
	knowsOne := slices.ContainsFunc(c.cfg.Trackers.Remembered(), func(s wire.Source) bool { return canStandIn(s.Peer) })
	if knowsOne || len(models) == 0 || !c.cfg.Trackers.InTouch() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, _ = c.cfg.Trackers.Neighbours(ctx, models[0].ID(), maxCandidates) // The client remembers whoever is named.
}

// InTouch is like GetInTouch, but neither dials nor waits.
func (c *Client) InTouch() bool { return c.cfg.Trackers.InTouch() || c.seedLink() != nil }
