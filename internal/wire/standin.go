package wire

// The stand-in protocol is spoken while no tracker answers. It runs on a stream from a peer, the
// member, to a seed or a donor that stands in for the trackers. Only its first message, Attach, is
// special to it. The others are those of the tracker protocol.
//
//	member                            stand-in
//	Attach             ------------>
//	                   <------------  Catalog if newer, State, Observed
//	                   <------------  Reachability, from a seed, if the member's reach is unknown
//	Catalog if newer   ------------>
//	Report             ------------>  at least every Heartbeat
//	                   <------------  Catalog if newer, and State, if pinged
//	a query            ------------>
//	                   <------------  its answer, as from a tracker
//	Call, Reply        <----------->  passed on between members, as by a tracker
//
// FindNeighbours for model zero asks for donors that could stand in too. A member
// never states an address: a stand-in names only those that it has observed.

// MaxStandInRefs is the most slices in one Lookup at a stand-in.
const MaxStandInRefs = 32

// Attach is the first message that a peer sends to a stand-in, and describes that peer. The peer
// sends it again whenever its content changes.
type Attach struct {
	Role  Role
	Reach Reach
	// Port is the public port at which the member expects to accept dials.
	Port           uint16
	CatalogVersion uint64
}

// Kind implements Message.
func (*Attach) Kind() Kind { return KindAttach }

func (m *Attach) fields(c *codec) {
	bounded(c, &m.Role, Donor)
	bounded(c, &m.Reach, ReachSymmetric)
	number(c, &m.Port)
	number(c, &m.CatalogVersion)
}
