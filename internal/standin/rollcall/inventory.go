package rollcall

import (
	"context"
	"fmt"
	"net/netip"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// maxInventories is the most models for which takeInventory asks, since each takes a connection.
const maxInventories = 16

// takeInventory makes an account for a donor that answers a dial but not a visit, as one of protocol 14 does. To take it for dead would
// fill the other disks with needless copies. It proves samples as in a visit, and offers no room.
func (c *RollCall) takeInventory(ctx context.Context, r *roster, donor wire.Peer, from netip.AddrPort) (*account, error) {
	ctx, cancel := context.WithTimeout(ctx, visitTimeout)
	defer cancel()
	models := c.models()
	if len(models) == 0 || len(models) > maxInventories {
		return nil, errNoRollCall
	}
	a := &account{RollCall: wire.RollCall{Standing: wire.Keeping}, held: make(holdings), from: from, byInventory: true}
	for _, m := range models {
		inventory, err := audit.AskInventory(ctx, c.cfg.Host, donor, m)
		if err != nil {
			return nil, err
		}
		a.held[m.ID()] = inventory.Kept
		a.invite = network.Ticket(inventory.Invite)
	}
	if samples := a.held.samples(r.proved(donor.ID), c.cfg.Metadata); len(samples) > 0 {
		if err := audit.Examine(ctx, c.cfg.Host, audit.Claim{Peer: donor, Samples: samples}); err != nil {
			return nil, fmt.Errorf("%w: %w", errUnproved, err)
		}
	}
	return a, nil
}
