package trackerclient

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// This file is the part of a Client that deals with orders. Only donors use it.

const (
	maxWaitingOrders = 16
	// maxDeclined bounds the declined orders that wait to be reported, which pile up only if a tracker reads nothing.
	maxDeclined = 16 * wire.MaxOrders
	// A deleted slice is remembered, to excuse audits of it, for dropMemory. That is as long as an audit may take, which the tracker
	// may have begun just before the report of the deletion came. At most keptDrops are remembered.
	dropMemory = audit.Timeout + wire.Silence
	keptDrops  = 1 << 14
)

// Orders delivers the orders of the tracker that the node follows. To a seed it delivers every tracker's Restorations.
func (c *Client) Orders() <-chan *wire.Orders { return c.orders }

// Led reports whether some tracker is ready to give this node orders.
func (c *Client) Led() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.trackers.leader != nil
}

// Current reports whether the node has the same catalogue as the tracker that it follows.
// That tracker has caught up with the swarm, so no donor has a newer catalogue.
func (c *Client) Current() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.trackers.leader != nil && c.sharesCatalog(c.trackers.leader.state)
}

// sharesCatalog reports whether a tracker has the node's catalogue. Two branches of a catalogue can have the same version.
func (c *Client) sharesCatalog(state wire.State) bool {
	own := c.metadata.Catalog().Stamp()
	return state.CatalogVersion == own.Version && state.CatalogDigest == own.Digest
}

// Corroborated is like Current, but any tracker that has caught up will do. So it may be true under an old catalogue, but the
// tracker that the node follows cannot make it false.
func (c *Client) Corroborated() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for s := range c.trackers.sessions {
		if s.state.Ready && !s.silent && c.sharesCatalog(s.state) {
			return true
		}
	}
	return false
}

func (s *session) takeOrders(orders *wire.Orders) {
	if orders.Recheck {
		// The audit may have failed because the tracker believes something false, which no check of the disk would correct.
		s.news.restate = true
		s.sendSoon()
	}
	if s.client.role == wire.Seed && len(orders.Restorations) > 0 {
		s.deliver(&wire.Orders{Restorations: orders.Restorations})
	}
	// A donor follows the orders of only one tracker, its leader. But every tracker audits, so any of them may ask for a check of
	// the disk. And any may order repairs, since the leader may be unable or unwilling to.
	if s != s.client.trackers.leader || s.client.role != wire.Donor {
		heeded := &wire.Orders{Recheck: orders.Recheck}
		declined := new(wire.Orders)
		reason := slices.IndexFunc(orders.Fetch, func(a wire.Assignment) bool { return a.Class == wire.ClassExtra })
		clears := len(orders.Evict) > 0 && reason >= 0 && s.takeClearance(orders.Fetch[reason].Ref, orders.Evict)
		if !clears {
			declined.Evict = orders.Evict
		}
		for _, a := range orders.Fetch {
			isReason := clears && a.Class == wire.ClassExtra
			if !isReason && !s.takeRescue(a, heeded) {
				declined.Fetch = append(declined.Fetch, a)
			}
		}
		s.decline(declined)
		if !heeded.Recheck && len(heeded.Fetch) == 0 {
			return
		}
		orders = heeded
	}
	s.deliver(orders)
}

// deliver passes orders on to the donor, or declines them if too many are waiting.
func (s *session) deliver(orders *wire.Orders) {
	select {
	case s.client.orders <- orders:
	default:
		s.decline(orders)
	}
}

// takeRoom reports whether a slice fits, in place of a retired model if displaces is set, and if so counts its room as taken.
func (c *Client) takeRoom(ref manifest.Ref, displaces bool) bool {
	slice, _ := c.metadata.Slice(ref) // The donor refuses a slice that it does not know.
	roomBytes := c.spareBytes
	if displaces {
		roomBytes += c.obsoleteBytes
	}
	if roomBytes < int64(slice.Bytes) {
		return false
	}
	c.spareBytes -= int64(slice.Bytes)
	return true
}

// noteSpareRoom records the donor's free room that holds no retired model, less what its orders have yet to reserve, and the
// room that holds one.
func (c *Client) noteSpareRoom(bytes, obsoleteBytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for ref := range c.taken {
		slice, _ := c.metadata.Slice(ref)
		bytes -= int64(slice.Bytes)
	}
	c.spareBytes = bytes
	c.obsoleteBytes = obsoleteBytes
}

func (s *session) decline(orders *wire.Orders) {
	if len(s.news.failed) >= maxDeclined {
		return
	}
	for _, a := range orders.Fetch {
		s.news.failed.add(a.Ref)
	}
	for _, e := range orders.Evict {
		s.news.failed.add(e.Ref)
	}
	s.sendSoon()
}

// SetSpace sets the function that measures the donor's room, which goes into every report.
func (c *Client) SetSpace(space func() store.Space) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.space = space
}

// SetDriveAway says whether the drive for the donor's slices is away. The donor is no witness while it is.
func (c *Client) SetDriveAway(away bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.driveAway = away
}

// A Witness is what only the donor can tell, when others ask it for proofs or trackers have its report.
type Witness struct {
	// Find returns a slice whose manifest the donor may lack.
	Find func(manifest.Hash) (manifest.Slice, bool)
	// Custody says how the donor keeps a slice.
	Custody func(manifest.Hash) wire.Custody
	// Unwanted lists the models of which the donor takes no copies.
	Unwanted func() []manifest.ModelID
}

// SetWitness must be called before the donor's standing becomes wire.Keeping.
func (c *Client) SetWitness(w Witness) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.witness = w
}

func (c *Client) custody(hash manifest.Hash) wire.Custody {
	c.mu.Lock()
	custody := c.witness.Custody
	c.mu.Unlock()
	if custody == nil {
		return wire.Custody{}
	}
	return custody(hash)
}

func (c *Client) findSlice(hash manifest.Hash) (manifest.Slice, bool) {
	c.mu.Lock()
	finder := c.witness.Find
	c.mu.Unlock()
	if finder == nil {
		return manifest.Slice{}, false
	}
	return finder(hash)
}

// Standing returns the value that was last given to SetStanding, or wire.Checking before that.
func (c *Client) Standing() wire.Standing {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.standing
}

// SetStanding tells the trackers whether to count the node's copies.
func (c *Client) SetStanding(standing wire.Standing) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var unchecked []manifest.Ref
	if c.standing == wire.Checking || c.stillCheckingLocked() {
		unchecked = c.refsOf(c.holdings.List())
	}
	c.standing = standing
	for s := range c.trackers.sessions {
		s.news.touched.add(unchecked...)
		s.sendWithin(0)
	}
}

// Deleting says that the donor may delete some slices on the strength of other copies. Until done is called, it is nobody's
// witness for those slices. It must be called before the first witness is asked.
func (c *Client) Deleting(hashes ...manifest.Hash) (done func()) {
	count := func(change int32) {
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, h := range hashes {
			key := shortHash(h[:])
			c.deleting[key] += change
			if c.deleting[key] == 0 {
				delete(c.deleting, key)
			}
		}
	}
	count(1)
	return func() { count(-1) }
}

func (c *Client) isDeleting(h manifest.Hash) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.deleting[shortHash(h[:])] > 0
}

func (c *Client) checking() bool { return c.role == wire.Donor && c.Standing() == wire.Checking }

// stays reports whether the node is a donor that intends to keep its copies.
func (c *Client) stays() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.standing == wire.Keeping && !c.driveAway
}

// keeper reports whether others may rely on the node's copies when they delete their own.
func (c *Client) keeper() bool {
	// Where donors are enrolled, one that does not know that it is enrolled may delete its copies at any time, so no other donor
	// may rely on them.
	signed := c.metadata.Catalog()
	return c.stays() && signed.MayWitness(signed.Credential(c.host.Self().ID, c.metadata.Ticket()))
}

// Taking tells all trackers that the node has begun to fetch slices to keep, so
// that none of them orders the same copies elsewhere.
func (c *Client) Taking(refs ...manifest.Ref) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.taken.add(refs...)
	for s := range c.trackers.sessions {
		s.news.taken.add(refs...)
		s.sendWithin(otherNewsDelay)
	}
}

// Done tells the trackers that the node has finished with an order for a slice, and whether it succeeded.
func (c *Client) Done(ref manifest.Ref, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.taken, ref)
	for s := range c.trackers.sessions {
		if ok {
			s.news.touched.add(ref) // Report the slice explicitly. If it was already here, no event from the store has reported it.
		} else {
			s.news.failed.add(ref)
		}
		s.sendSoon()
	}
}

func (c *Client) droppedLately(h manifest.Hash) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(c.dropped, func(d drop) bool { return d.slice == h })
}

// A drop records that a slice has been deleted.
type drop struct {
	slice manifest.Hash
	at    time.Time
}

// noteDrop remembers a deleted slice, and forgets those that were deleted long before it.
func (c *Client) noteDrop(h manifest.Hash, now time.Time) {
	for len(c.dropped) >= keptDrops || (len(c.dropped) > 0 && now.Sub(c.dropped[0].at) > dropMemory) {
		c.dropped = c.dropped[1:]
	}
	c.dropped = append(c.dropped, drop{h, now})
}
