package chatter

import (
	"context"
	"fmt"

	"github.com/kestrel-commons/kestrel/internal/node/inventory"
)

// Pull downloads a model before any chat needs it. If all is false, it downloads only the dense weights and the
// experts that most chats use.
func (c *Chatter) Pull(ctx context.Context, model string, all bool) (inventory.Model, error) {
	ctx, cancel := c.within(ctx)
	defer cancel()
	m, err := c.resolver.currentManifest(ctx, model)
	if err != nil {
		return inventory.Model{}, err
	}
	wanted := allSlices(m)
	if !all {
		wanted, err = c.fetcher.hotSet(ctx, m)
		if err != nil {
			return inventory.Model{}, fmt.Errorf("asking the trackers which experts are popular: %w", err)
		}
	}
	release, err := c.disk.makeRoom(m, wanted)
	if err != nil {
		return inventory.Model{}, err
	}
	defer release()

	err = c.fetcher.inBatches(ctx, m, c.disk.missing(m, wanted), func(ctx context.Context, batch []int) error {
		return c.fetcher.fetchMissing(ctx, m, batch)
	})
	if err != nil {
		return inventory.Model{}, err
	}
	return c.describe(m), c.cfg.Store.Sync(ctx)
}
