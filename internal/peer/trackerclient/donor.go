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
func (d *Client) Orders() <-chan *wire.Orders { return d.orders }

// Led reports whether there is a tracker for the node to follow.
func (d *Client) Led() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.leader != nil
}

// Current reports whether the node's catalogue is that of a tracker which has
// caught up with the swarm, and so is the newest that any donor has.
func (d *Client) Current() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.leader != nil && d.leader.state.CatalogVersion == d.library.Catalog().Version
}

func (s *session) takeOrders(orders *wire.Orders) {
	// Every tracker audits, so any may ask for a check of the disk.
	if s != s.d.leader || s.d.role != wire.Donor {
		s.decline(orders)
		if orders = (&wire.Orders{Recheck: orders.Recheck}); !orders.Recheck {
			return
		}
	}
	select {
	case s.d.orders <- orders:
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
func (d *Client) SetSpace(usage func() (usedBytes, capBytes int64)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.space = usage
}

// Standing returns what was last set, or wire.Checking.
func (d *Client) Standing() wire.Standing {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.standing
}

// SetStanding tells the trackers whether to count the node's copies.
func (d *Client) SetStanding(standing wire.Standing) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.standing = standing
	for s := range d.sessions {
		s.sendWithin(0)
	}
}

// SetShedding says whether the donor is deleting copies on the strength of others'. Meanwhile it is nobody's witness.
func (d *Client) SetShedding(shedding bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.shedding = shedding
}

func (d *Client) checking() bool { return d.role == wire.Donor && d.Standing() == wire.Checking }

// keeper reports whether others may rely on the node's copies when they delete their own.
func (d *Client) keeper() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.standing == wire.Keeping && !d.shedding
}

// Taking tells all trackers that the node has begun to fetch slices to keep, so
// that none of them orders the same copies elsewhere.
func (d *Client) Taking(refs ...manifest.Ref) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.taken.add(refs...)
	for s := range d.sessions {
		s.news.taken.add(refs...)
		s.sendWithin(otherNewsDelay)
	}
}

// Done tells the trackers that the node is no longer working on an order for a
// slice, and whether it carried it out.
func (d *Client) Done(ref manifest.Ref, ok bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.taken, ref)
	for s := range d.sessions {
		if ok {
			s.news.touched.add(ref) // it may have been here all along
		} else {
			s.news.failed.add(ref)
		}
		s.sendSoon()
	}
}

func (d *Client) droppedLately(h manifest.Hash) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Contains(d.dropped, h)
}
