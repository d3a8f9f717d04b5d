package wire

import (
	"net/netip"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// The roll call protocol is spoken between two donors while no tracker answers. One connection carries one visit.
//
//	visitor                           host
//	RollCall, Have...    ------------>  the last Have is empty
//	                   <------------  RollCall, Have...
//	                   <------------  Challenge, which may be empty
//	its proofs         ------------>
//	Challenge          ------------>
//	                   <------------  its proofs

// MaxNamedDonors is the most other donors that a RollCall names.
const MaxNamedDonors = 32

// RollCall is what a donor tells another about itself.
type RollCall struct {
	// Port is the public port at which the sender hopes to be dialled, or zero if it knows that it cannot be.
	Port uint16
	// Observed is the receiver's IP address and port, as the sender sees them.
	Observed netip.AddrPort
	Standing Standing
	// DiskBytes and FreeBytes are as in Vitals, except that a retired model's room is not free.
	DiskBytes, FreeBytes int64
	// Unwanted lists the models of which the sender's owner wants no copies.
	Unwanted []manifest.ModelID
	// HasTracker means that a tracker gives orders to the sender, which then offers no room.
	HasTracker bool
	// InInvites means that the sender's owner lets its address go into invites.
	InInvites bool
	// NextMs is about how long the sender will wait before its next visit.
	NextMs int64
	// Donors lists some donors that the sender has dialled lately.
	Donors []Peer
	// Plans means that the sender can be dialled, and so sees the whole swarm. Share then lists the copies that
	// its plan gives to a receiver that cannot be dialled.
	Plans bool
	Share []Assignment
}

// Kind implements Message.
func (*RollCall) Kind() Kind { return KindRollCall }

func (m *RollCall) fields(c *codec) {
	number(c, &m.Port)
	c.addrPort(&m.Observed)
	bounded(c, &m.Standing, Leaving)
	number(c, &m.DiskBytes)
	number(c, &m.FreeBytes)
	list(c, &m.Unwanted, MaxModels, (*codec).model)
	c.bool(&m.HasTracker)
	c.bool(&m.InInvites)
	number(c, &m.NextMs)
	list(c, &m.Donors, MaxNamedDonors, (*codec).peer)
	c.bool(&m.Plans)
	list(c, &m.Share, MaxOrders, func(c *codec, a *Assignment) {
		c.ref(&a.Ref)
		c.class(&a.Class)
	})
}
