package standin

import (
	"context"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/wire"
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

// keepMeetingDonors has a donor ask a tracker for some peers every hour, once the swarm has a successor, until ctx ends. The successor
// will have to ask them for the newest catalogue, and a donor that the seed has filled may know none that is still there.
func (c *Client) keepMeetingDonors(ctx context.Context) {
	for signed := range c.cfg.Metadata.Watch(ctx) {
		if signed.Successor != (catalog.Key{}) {
			break
		}
	}
	for pause := time.Duration(0); ctxtime.Sleep(ctx, pause); {
		pause = wire.Heartbeat
		models := c.cfg.Metadata.Catalog().Models
		if len(models) == 0 || !c.cfg.Trackers.InTouch() {
			continue
		}
		if _, err := c.cfg.Trackers.Neighbours(ctx, models[0].ID(), wire.MaxNeighbours); err == nil {
			pause = time.Hour
		}
	}
}

// InTouch is like GetInTouch, but neither dials nor waits.
func (c *Client) InTouch() bool { return c.cfg.Trackers.InTouch() || c.seedLink() != nil }
