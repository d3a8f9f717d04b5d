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
	guestSlices     = 256
	guestSliceEvery = time.Minute
	repairReserve   = 20
)

// guests is a chatter's budget of slices stored for others.
type guests struct {
	paidOffAt time.Duration // when it will be whole again
}

// Fits implements schedule.Facts.
func (n facts) Fits(bytes int64) bool {
	if n.Role == scenario.Donor {
		return n.disk.freeBytes() >= 2*bytes+n.disk.capBytes/repairReserve
	}
	return n.guests.paidOffAt-n.w.now < guestSlices*guestSliceEvery && n.disk.freeBytes() >= 2*bytes
}

// chargeGuest takes a slice that has been given room out of the budget, unless it is for the node's own use.
func (n *node) chargeGuest(ref manifest.Ref, claimed bool) {
	c := &n.chat
	guessed := c.poller != nil && slices.ContainsFunc(c.poller.listed, func(d wire.Demand) bool { return c.model.ref(d.Index) == ref })
	if !claimed && !guessed && !n.sched.Fills(ref) {
		n.guests.paidOffAt = max(n.guests.paidOffAt, n.w.now) + guestSliceEvery
	}
}
