package index

import (
	"iter"
	"net/netip"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A Pool is a set of established donors whose copies are counted together. An index has two. The counted pool keeps
// the promised copies of each slice. It has every established donor until the operator enrols some, and from then on
// one donor for each enrolled invite. The rest are in the uncounted pool.
//
// Each pool has its own sums, so nothing that an uncounted donor claims can hide a slice's need.
type Pool struct {
	id poolID
	// networks counts the pool's donors in each network.
	networks map[netip.Prefix]int
	// clearing counts the tasks, not yet overdue, that free disk space by evicting or moving a copy.
	clearing int

	evictionFailedAt time.Time
	// seeds is the pool's record of the seeds as an origin.
	seeds Origin
}

type poolID int

const (
	countedPool poolID = iota
	uncountedPool
	pools
)

func newPool(id poolID) *Pool { return &Pool{id: id, networks: make(map[netip.Prefix]int)} }

// sums counts one pool's copies of one slice.
type sums struct {
	copies int32
	// spread is the number of copies, counting at most PerNetwork in each network.
	spread int32
	// dialable is the number of copies on donors that can be dialled.
	dialable int32
	// incoming is the number of tasks to fetch the slice that are not yet overdue.
	incoming int32
	// absent is the number of copies on donors that have gone lately.
	absent int32
	// peak is the most copies that there have been at once.
	peak int32
}

// Counted returns the pool whose copies count toward the floor.
func (x *Index) Counted() *Pool { return x.counted }

// Uncounted returns the pool of the established donors that the operator has not enrolled.
// It is empty in a swarm that enrols nobody.
func (x *Index) Uncounted() *Pool { return x.uncounted }

// Has reports whether p is in the pool.
func (pool *Pool) Has(p *Peer) bool { return p.pool == pool }

// Networks returns the number of networks that the pool's donors are in.
func (pool *Pool) Networks() int { return len(pool.networks) }

// Copies returns the number of copies of s in the pool.
func (pool *Pool) Copies(s *Slice) int {
	if pool.Networks() >= SpreadNetworks {
		return int(s.sums[pool.id].spread)
	}
	return int(s.sums[pool.id].copies)
}

// Files is like Copies, but has no limit on the copies in one network.
func (pool *Pool) Files(s *Slice) int { return int(s.sums[pool.id].copies) }

// Incoming returns the number of copies of s that are on their way to the pool, and not overdue.
func (pool *Pool) Incoming(s *Slice) int { return int(s.sums[pool.id].incoming) }

// TwinIncoming reports whether copies of another slice with the same hash as s are on their way to the pool.
func (pool *Pool) TwinIncoming(s *Slice) bool {
	if s.twins == nil {
		return false
	}
	twin := s.twins.ordered[pool.id]
	if twin == nil || twin == s {
		return false
	}
	// A new model's copies wait behind chats, which is too slow for a slice that may need repair.
	tooSlow := pool.PeakCopies(twin) < wire.Floor && pool.PeakCopies(s) >= wire.Floor
	return pool.Incoming(twin) > 0 && !tooSlow
}

// Dialable returns the number of the pool's copies of s that are on donors which can be dialled.
func (pool *Pool) Dialable(s *Slice) int { return int(s.sums[pool.id].dialable) }

// PeakCopies returns the most copies of s that the pool has had at once.
func (pool *Pool) PeakCopies(s *Slice) int { return int(s.sums[pool.id].peak) }

// HasSpread reports whether every slice of a model has had its promised copies at some time.
func (pool *Pool) HasSpread(m *Model) bool {
	for i := range m.Slices {
		if pool.PeakCopies(&m.Slices[i]) < wire.Floor {
			return false
		}
	}
	return true
}

// AssumeFloorWasReached is for a tracker that has just started, and so cannot tell a slice that has lost copies from a new one. It
// takes every slice that has a copy to have had its promised number, since repairing a new slice in haste costs little.
func (pool *Pool) AssumeFloorWasReached(models []*Model) {
	for _, m := range models {
		for i := range m.Slices {
			if sums := &m.Slices[i].sums[pool.id]; sums.peak > 0 {
				sums.peak = max(sums.peak, wire.Floor)
			}
		}
	}
}

// Tasks yields the pool's tasks for s that are not overdue.
func (pool *Pool) Tasks(s *Slice) iter.Seq[*Task] {
	return func(yield func(*Task) bool) {
		for _, t := range s.tasks {
			if pool.Has(t.Donor) && !yield(t) {
				return
			}
		}
	}
}

// Busy reports whether one of the pool's donors is fetching or evicting s.
func (pool *Pool) Busy(s *Slice) bool {
	for range pool.Tasks(s) {
		return true
	}
	return false
}

// Clearing counts the pool's tasks that free disk space, by evicting a copy or moving it to another donor.
func (pool *Pool) Clearing() int { return pool.clearing }

// EvictionFailedAt returns when one of the pool's donors last refused an eviction, or was late with one.
func (pool *Pool) EvictionFailedAt() time.Time { return pool.evictionFailedAt }

// Invite is the public key of a named invite. It is zero for the public invite.
type Invite [32]byte

// Enrolment has an entry for each invite that the operator has enrolled, which is false if the invite is revoked.
// One entry may stand for a whole batch of invites.
type Enrolment map[Invite]bool

// NewEnrolment returns the Enrolment that a catalogue's entries make.
func NewEnrolment[Key ~[32]byte](entries map[Key]bool) Enrolment {
	enrolment := make(Enrolment, len(entries))
	for key, counts := range entries {
		enrolment[Invite(key)] = counts
	}
	return enrolment
}

func (e Enrolment) counts(invite Invite) bool {
	if counts, listed := e[invite]; listed {
		return counts
	}
	return e[wire.BatchOf(invite)]
}

// SetEnrolment sets the invites whose donors' copies count from now on. If there
// are none, every established donor's copies count.
func (x *Index) SetEnrolment(enrolment Enrolment) {
	x.enrolment = enrolment
	clear(x.inviteHolders)
	// Go over the counted donors first, so that each stays the one that counts for its invite.
	for _, counted := range []bool{true, false} {
		for _, p := range x.donors {
			if p.Counted() == counted {
				x.SetInvite(p, p.invite)
			}
		}
	}
}

// SetInvite records the named invite that p proved in its handshake.
func (x *Index) SetInvite(p *Peer, invite Invite) {
	p.invite = invite
	p.enrolled = x.enrolment.counts(x.credential(p))
	x.recount(p)
}

// credential returns the key by which p is enrolled, if it is: the one that stands for its id, or else its invite.
func (x *Index) credential(p *Peer) Invite {
	if key := Invite(p.ID.VouchKey()); x.enrolment[key] {
		return key
	}
	return p.invite
}

// Enrols reports whether the swarm counts only enrolled donors.
func (x *Index) Enrols() bool { return len(x.enrolment) > 0 }

// recount moves p to the pool where it now belongs.
func (x *Index) recount(p *Peer) {
	if x.inviteHolders[x.credential(p)] == p {
		delete(x.inviteHolders, x.credential(p))
	}
	switch {
	case !p.Active():
		x.noteAbsent(p)
		x.setPool(p, nil)
		x.endTasks(p, func(*Task) bool { return true })
	case p.probation:
		x.setPool(p, nil)
	case !x.Enrols():
		x.setPool(p, x.counted)
	case p.enrolled && x.inviteHolders[x.credential(p)] == nil:
		// Only one donor counts for an invite, however many use it. If this one
		// drops out, another takes over at its next report.
		x.inviteHolders[x.credential(p)] = p
		x.setPool(p, x.counted)
	default:
		x.setPool(p, x.uncounted)
	}
}

// setPool moves p and its copies to a pool, or to none. Its tasks in the old pool end.
func (x *Index) setPool(p *Peer, pool *Pool) {
	if p.pool == pool {
		return
	}
	if p.pool != nil {
		x.endTasks(p, func(*Task) bool { return true })
		p.countInPool(-1)
	}
	p.pool = pool
	if p.pool != nil {
		x.noteBack(p)
		p.countInPool(+1)
	}
}

// countInPool adds donor p and its copies to the counts of its pool, or takes them off.
func (p *Peer) countInPool(change int32) {
	for s := range p.Holdings() {
		s.count(p, change)
	}
	p.pool.networks[p.Network] += int(change)
	if p.pool.networks[p.Network] == 0 {
		delete(p.pool.networks, p.Network)
	}
}

// count adds p's copy of slice s to the counts of copies in p's pool of donors, or takes it off.
func (s *Slice) count(p *Peer, change int32) {
	sums := &s.sums[p.pool.id]
	sums.copies += change
	sums.peak = max(sums.peak, sums.copies)
	if p.Reach == wire.ReachDialable {
		sums.dialable += change
	}
	neighbours := 0
	for _, other := range s.donors {
		sharesNetwork := other != p && other.pool == p.pool && other.Network == p.Network
		if sharesNetwork {
			neighbours++
			if neighbours == PerNetwork {
				return
			}
		}
	}
	sums.spread += change
}
