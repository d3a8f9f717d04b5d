package index

import (
	"iter"
	"maps"
	"net/netip"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Peer is what the index knows of a connected peer. Other packages must not modify its exported fields.
type Peer struct {
	// A lookup reads some 70 peers, each of which misses the CPU's cache. So the fields
	// that it reads come first, and fit in two cache lines.
	subnet *subnet
	// drawn is the number of the last random draw of sources in which the peer was a candidate.
	drawn uint64
	// named counts the answers in which the peer has been suggested as a source.
	named    int
	suspect  bool
	quiet    bool
	gone     bool
	families wire.Families
	wire.Vitals
	wire.Peer

	// Network is the subnet that the tracker saw the peer connect from.
	Network netip.Prefix

	// pool is the set of donors that the peer's copies are counted with. It is nil
	// unless the peer is an established, active donor.
	pool   *Pool
	invite Invite
	// enrolled means that the operator has enrolled the peer's invite.
	enrolled  bool
	probation bool
	// delivered means that the peer, a new donor on probation, has reported holding the slice that it
	// was ordered to fetch as a test.
	delivered bool
	// place is the peer's position in Index.volunteers.
	place int
	// number is the peer's number in the chatterTable. It is valid only while listings is above zero.
	number uint32
	// listings counts the slices whose lists of chatters include the peer.
	listings int32
	reported time.Time

	inventories []*inventory
	// byModel is nil unless the peer has too many inventories to search, as the seed of a large catalogue does.
	byModel map[*Model]*inventory
	// Unwanted lists, in ascending order, the index's models of which a donor takes no copies.
	Unwanted []manifest.ModelID
	// OnlyNamed means that it takes only the models that its owner has named.
	OnlyNamed bool

	tasks []*Task
	// pace measures how many tasks a second the peer finishes.
	pace     meter
	failedAt time.Time
	// evictionFailedAt is kept apart from failedAt, because an eviction mostly fails for want of a witness.
	evictionFailedAt time.Time
	// hasEvicted means that this tracker has told the peer to delete a copy.
	hasEvicted bool
	// owingSince is when the peer was first given a task since it last finished one. It is zero if it has been given none.
	owingSince time.Time
}

// An inventory records which slices of one model a peer holds.
type inventory struct {
	model *Model
	held  bitset
	// count is the number of slices in held.
	count int
	// unchecked holds the slices for which a donor is only a source. It is nil if there have been none.
	unchecked *bitset
	// imported holds those of a donor's slices that lie in its owner's files. It is nil if there have been none.
	imported *bitset
}

func (p *Peer) addInventory(added *inventory) {
	const maxSearched = 16
	p.inventories = append(p.inventories, added)
	if p.byModel == nil && len(p.inventories) > maxSearched {
		p.byModel = make(map[*Model]*inventory)
	}
	if p.byModel != nil {
		for _, inv := range p.inventories[len(p.byModel):] {
			p.byModel[inv.model] = inv
		}
	}
}

func (p *Peer) inventory(m *Model) *inventory {
	if p.byModel != nil {
		return p.byModel[m]
	}
	for _, inv := range p.inventories {
		if inv.model == m {
			return inv
		}
	}
	return nil
}

// Counted reports whether p is a donor whose copies count toward the three that each slice is promised.
func (p *Peer) Counted() bool { return p.pool != nil && p.pool.id == countedPool }

// Established reports whether p is an active donor that has passed probation, and so is in a [Pool].
func (p *Peer) Established() bool { return p.pool != nil }

// Enrolled reports whether p joined with an invite that the operator has marked as trusted to keep the promised copies.
func (p *Peer) Enrolled() bool { return p.enrolled }

// Active reports whether p is a donor that is keeping its copies, and is neither
// silent nor a suspect. It may still be on probation.
func (p *Peer) Active() bool { return p.Role == wire.Donor && p.Standing == wire.Keeping && p.serves() }

// OnProbation reports whether p is a donor that is not yet established.
func (p *Peer) OnProbation() bool { return p.probation }

// Delivered reports whether p, a new donor on probation, says that it has fetched the slice that it was
// given as a test. One that has since been left with nothing to audit, as by a replacement, needs another test.
func (p *Peer) Delivered() bool { return p.delivered && p.Claims() > 0 }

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

// HoldsModelOf reports whether p has reported every slice of the model that s is in.
func (p *Peer) HoldsModelOf(s *Slice) bool {
	inv := p.inventory(s.model)
	return inv != nil && inv.count == len(s.model.Slices)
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
	p := &Peer{Peer: self, families: self.Families(), Network: network, subnet: x.subnets.join(network)}
	x.peers[p.ID] = p
	if p.Role == wire.Donor {
		x.donors = append(x.donors, p)
	}
	if p.Role == wire.Seed {
		x.seeds = append(x.seeds, p)
	} else {
		p.place = len(x.volunteers)
		x.volunteers = append(x.volunteers, p)
	}
	return p
}

// Leave forgets p and all that it reported. Later calls about p do nothing.
func (x *Index) Leave(p *Peer) {
	if p.gone {
		return
	}
	p.gone = true
	p.forgetUnchecked()
	if p.Role != wire.Seed {
		last := x.volunteers[len(x.volunteers)-1]
		x.volunteers[p.place] = last
		last.place = p.place
		x.volunteers = x.volunteers[:len(x.volunteers)-1]
	}
	x.recount(p)
	for s := range p.Holdings() {
		s.removeHolder(p)
	}
	p.inventories = nil
	p.byModel = nil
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

// Move records that p's reachability or addresses have changed.
func (x *Index) Move(p *Peer, reach wire.Reach, addrs []string) {
	p.Addrs = addrs
	if p.Reach != reach {
		x.setPool(p, nil)
		p.Reach = reach
		x.recount(p)
	}
	p.families = p.Families()
}

// SetSuspect stops, or resumes, counting p's copies and naming it as a source.
func (x *Index) SetSuspect(p *Peer, suspect bool) {
	p.suspect = suspect
	x.recount(p)
}

// SetProbation begins or ends a donor's probation. During it the donor is named as
// a source, but neither its copies nor its tasks count.
func (x *Index) SetProbation(p *Peer, probation bool) {
	p.probation = probation
	p.delivered = false
	if !probation {
		delete(x.Tried, p.ID)
	}
	x.recount(p)
}

// SetQuiet says that p is late with its heartbeat. Until its next report its
// copies do not count, and it is not named as a source.
func (x *Index) SetQuiet(p *Peer) {
	p.quiet = true
	x.recount(p)
}
