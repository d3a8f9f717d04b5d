package standin

import (
	"context"
	"time"
)

// MeetDonors asks a tracker for some peers, if the node remembers none. A member that has joined
// but never chatted would otherwise know nobody if the operator's machine failed.
func (c *Client) MeetDonors(ctx context.Context) {
	models := c.cfg.Metadata.Catalog().Models
	if len(c.cfg.Trackers.Remembered()) > 0 || len(models) == 0 || !c.cfg.Trackers.InTouch() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, _ = c.cfg.Trackers.Neighbours(ctx, models[0].ID(), maxCandidates) // The client remembers whoever is named.
}

// InTouch is like GetInTouch, but neither dials nor waits.
func (c *Client) InTouch() bool { return c.cfg.Trackers.InTouch() || c.seedLink() != nil }
