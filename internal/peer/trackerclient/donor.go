package trackerclient

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// This file is the part of a Client that deals with orders. Only donors use it.

const (
	maxWaitingOrders = 16
	keptDrops        = 64 // more than a donor evicts while a report is on its way
)

// Orders delivers the orders of the tracker that the node follows.
func (c *Client) Orders() <-chan *wire.Orders { return c.orders }

// Led reports whether there is a tracker for the node to follow.
func (c *Client) Led() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.leader != nil
}

// Current reports whether the node's catalogue is that of a tracker which has
// caught up with the swarm, and so is the newest that any donor has.
func (c *Client) Current() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.leader != nil && c.leader.state.CatalogVersion == c.metadata.Catalog().Version
}

func (s *session) takeOrders(orders *wire.Orders) {
	// Every tracker audits, so any may ask for a check of the disk.
	if s != s.client.leader || s.client.role != wire.Donor {
		s.decline(orders)
		orders = &wire.Orders{Recheck: orders.Recheck}
		if !orders.Recheck {
			return
		}
	}
	select {
	case s.client.orders <- orders:
	default:
		s.decline(orders)
	}
}

func (s *session) decline(orders *wire.Orders) {
	for _, a := range orders.Fetch {
		s.news.failed.add(a.Ref)
	}
	for _, e := range orders.Evict {
		s.news.failed.add(e.Ref)
	}
	s.sendSoon()
}

// SetSpace names the source of the donor's disk usage, which goes into every report.
func (c *Client) SetSpace(usage func() (usedBytes, capBytes int64)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.space = usage
}

// Standing returns what was last set, or wire.Checking.
func (c *Client) Standing() wire.Standing {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.standing
}

// SetStanding tells the trackers whether to count the node's copies.
func (c *Client) SetStanding(standing wire.Standing) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.standing = standing
	for s := range c.sessions {
		s.sendWithin(0)
	}
}

// SetShedding says whether the donor is deleting copies on the strength of others'. Meanwhile it is nobody's witness.
func (c *Client) SetShedding(shedding bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.shedding = shedding
}

func (c *Client) checking() bool { return c.role == wire.Donor && c.Standing() == wire.Checking }

// keeper reports whether others may rely on the node's copies when they delete their own.
func (c *Client) keeper() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	// A donor that does not know that it is enrolled deletes copies without regard to rank.
	mayWitness := c.metadata.Catalog().MayWitness(c.metadata.Ticket())
	return c.standing == wire.Keeping && !c.shedding && mayWitness
}

// Taking tells all trackers that the node has begun to fetch slices to keep, so
// that none of them orders the same copies elsewhere.
func (c *Client) Taking(refs ...manifest.Ref) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.taken.add(refs...)
	for s := range c.sessions {
		s.news.taken.add(refs...)
		s.sendWithin(otherNewsDelay)
	}
}

// Done tells the trackers that the node is no longer working on an order for a
// slice, and whether it carried it out.
func (c *Client) Done(ref manifest.Ref, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.taken, ref)
	for s := range c.sessions {
		if ok {
			s.news.touched.add(ref) // it may have been here all along
		} else {
			s.news.failed.add(ref)
		}
		s.sendSoon()
	}
}

func (c *Client) droppedLately(h manifest.Hash) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Contains(c.dropped, h)
}
