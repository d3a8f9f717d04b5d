package index

import (
	"iter"
	"maps"
	"net/netip"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Peer is a live peer. Its exported fields are for reading only.
type Peer struct {
	// A lookup weighs some 70 peers, and each is a miss in the processor's cache. So what it reads comes first, in two cache lines.
	subnet  *subnet
	drawn   uint64 // the last draw that it was a candidate in
	named   int    // answers that it has been in
	suspect bool
	quiet   bool
	gone    bool
	wire.Vitals
	wire.Peer

	Network netip.Prefix // as the tracker observed it

	pool      *Pool // nil unless the peer is an established, active donor
	invite    Invite
	enrolled  bool // the operator has enrolled its invite
	probation bool
	delivered bool   // it has reported the slice of a trial order
	place     int    // in the index's volunteers
	number    uint32 // on the roll, while it has listings
	listings  int32  // slices that have it among their chatters
	reported  time.Time

	inventories []*inventory

	tasks    []*Task
	pace     meter // of finished tasks
	failedAt time.Time
}

// inventory is what a peer has to do with one model.
type inventory struct {
	model *Model
	held  bitset
	count int  // of held
	chats bool // its chats have used the model
}

func (p *Peer) inventory(m *Model) *inventory {
	for _, inv := range p.inventories {
		if inv.model == m {
			return inv
		}
	}
	return nil
}

// Counted reports whether p is a donor whose copies count toward the promise.
func (p *Peer) Counted() bool { return p.pool != nil && p.pool.id == countedPool }

// Established reports whether p is an active donor that has passed probation, and so is in a [Pool].
func (p *Peer) Established() bool { return p.pool != nil }

// Enrolled reports whether p has an invite that the operator has enrolled.
func (p *Peer) Enrolled() bool { return p.enrolled }

// Active reports whether p is a donor that is keeping its copies and is not in
// doubt. It is established unless it is on probation.
func (p *Peer) Active() bool { return p.Role == wire.Donor && p.Standing == wire.Keeping && p.serves() }

// OnProbation reports whether p is a donor that is not yet established.
func (p *Peer) OnProbation() bool { return p.probation }

// Delivered reports whether p says that it has carried out a trial order.
func (p *Peer) Delivered() bool { return p.delivered }

// Reported returns when p's last report came.
func (p *Peer) Reported() time.Time { return p.reported }

// Quiet reports whether p is late with its heartbeat.
func (p *Peer) Quiet() bool { return p.quiet }

// Suspect reports whether p has failed an audit and not yet made up for it.
func (p *Peer) Suspect() bool { return p.suspect }

// serves reports whether p may be named as a source.
func (p *Peer) serves() bool { return !p.gone && !p.suspect && !p.quiet }

// Holds reports whether p has reported s.
func (p *Peer) Holds(s *Slice) bool {
	inv := p.inventory(s.model)
	return inv != nil && inv.held.has(s.index)
}

// Claims returns how many slices p has reported.
func (p *Peer) Claims() (n int) {
	for _, inv := range p.inventories {
		n += inv.count
	}
	return n
}

// Holdings yields the slices that p has reported.
func (p *Peer) Holdings() iter.Seq[*Slice] {
	return func(yield func(*Slice) bool) {
		for _, inv := range p.inventories {
			for i := range inv.held.all() {
				if !yield(&inv.model.Slices[i]) {
					return
				}
			}
		}
	}
}

// Peers yields the live peers, in no order.
func (x *Index) Peers() iter.Seq[*Peer] { return maps.Values(x.peers) }

// Donors returns the live donors, counted or not. The caller must not change
// the list.
func (x *Index) Donors() []*Peer { return x.donors }

// Join adds a peer that holds nothing, in place of any with the same id.
func (x *Index) Join(self wire.Peer, network netip.Prefix) *Peer {
	if old := x.peers[self.ID]; old != nil {
		x.Leave(old)
	}
	p := &Peer{Peer: self, Network: network, subnet: x.subnets.join(network)}
	x.peers[p.ID] = p
	if p.Role == wire.Donor {
		x.donors = append(x.donors, p)
	}
	if p.Role == wire.Seed {
		x.seeds = append(x.seeds, p)
	} else {
		p.place, x.volunteers = len(x.volunteers), append(x.volunteers, p)
	}
	return p
}

// Leave forgets p and all that it reported. Later calls about p do nothing.
func (x *Index) Leave(p *Peer) {
	if p.gone {
		return
	}
	p.gone = true
	if p.Role != wire.Seed {
		last := x.volunteers[len(x.volunteers)-1]
		x.volunteers[p.place], last.place = last, p.place
		x.volunteers = x.volunteers[:len(x.volunteers)-1]
	}
	x.recount(p)
	for s := range p.Holdings() {
		s.removeHolder(p)
	}
	p.inventories = nil
	x.setUplink(p, 0)
	x.subnets.leave(p)
	delete(x.peers, p.ID)
	if p.Role == wire.Donor {
		x.donors = swapRemove(x.donors, p)
	}
	if p.Role == wire.Seed {
		x.seeds = swapRemove(x.seeds, p)
	}
}

// Move records that p is now reached in another way.
func (x *Index) Move(p *Peer, reach wire.Reach, addrs []string) {
	p.Addrs = addrs
	if p.Reach != reach {
		x.setPool(p, nil)
		p.Reach = reach
		x.recount(p)
	}
}

// SetSuspect stops, or resumes, counting p's copies and naming it as a source.
func (x *Index) SetSuspect(p *Peer, suspect bool) {
	p.suspect = suspect
	x.recount(p)
}

// SetProbation begins or ends a donor's probation. During it the donor is named as
// a source, but neither its copies nor its tasks count.
func (x *Index) SetProbation(p *Peer, probation bool) {
	p.probation, p.delivered = probation, false
	x.recount(p)
}

// SetQuiet says that p is late with its heartbeat. Until its next report its
// copies do not count, and it is not named as a source.
func (x *Index) SetQuiet(p *Peer) {
	p.quiet = true
	x.recount(p)
}
