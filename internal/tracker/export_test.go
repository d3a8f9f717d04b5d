package tracker

import (
	"context"
	"net/netip"

	"github.com/kestrel-commons/kestrel/internal/network"
)

// Serve runs a session on a Tracker that is not running.
func (t *Tracker) Serve(ctx context.Context, conn network.Conn) { t.serve(ctx, conn) }

// Step does a tick's work, but sends no challenge: every audit that is due goes unanswered.
func (t *Tracker) Step() {
	t.followLibrary()
	audits := t.step()
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, a := range audits {
		t.auditor.conclude(a.peer.ID, true, unanswered, t.doubted)
	}
}

// SpentBytes returns how many sent bytes would explain what a network lacks of its full allowance.
func (t *Tracker) SpentBytes(network netip.Prefix) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return (burstUnits - int(t.networks[network].work.Tokens())) * bytesPerUnit
}
