package sim

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// These limit what a node stores for others, as in package exchange.
const (
	relayCacheSlices = 256
	relayCacheRefill = time.Minute
	repairReserve    = 20
)

// relayCacheQuota is a chatter's budget of slices stored for others.
type relayCacheQuota struct {
	// paidOffAt is when the quota will have refilled completely.
	paidOffAt time.Duration
}

// Fits implements schedule.Facts.
func (f facts) Fits(bytes int64) bool {
	n := f.node
	if n.Role == scenario.Donor {
		return n.disk.freeBytes() >= 2*bytes+n.disk.capBytes/repairReserve
	}
	return n.relayCacheQuota.paidOffAt-n.now() < relayCacheSlices*relayCacheRefill && n.disk.freeBytes() >= 2*bytes
}

// chargeRelayCache counts a newly stored slice against the quota, unless the slice is for the node's own use.
func (n *node) chargeRelayCache(ref manifest.Ref, claimed bool) {
	if claimed {
		return
	}
	c := &n.chat
	guessed := c.poller != nil && slices.ContainsFunc(c.poller.listed, func(d wire.Demand) bool { return c.model.ref(d.Index) == ref })
	if !guessed && !n.sched.Fills(ref) {
		n.relayCacheQuota.paidOffAt = max(n.relayCacheQuota.paidOffAt, n.now()) + relayCacheRefill
	}
}
