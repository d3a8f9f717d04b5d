package trackerclient

import (
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// FirstReport returns what a Client that is not running would first tell its leader, if the leader listed
// some models when the report was begun, and others by the time that it was made.
func (c *Client) FirstReport(begun, made []manifest.ModelID) *wire.Report {
	c.standing = wire.Keeping
	c.trackers.leader = &session{client: c, state: wire.State{Ready: true, Models: made}}
	return c.trackers.leader.report(begun, true, time.Now())
}

// PretendTracker returns a function that plays a tracker to a Client that is not running. It has the
// Client read a State for each list of models, and returns all that the Client would then send.
func (c *Client) PretendTracker() func(states ...[]manifest.ModelID) []wire.Message {
	c.standing = wire.Keeping
	l := new(link)
	s := newSession(c, l, nil)
	l.session = s
	c.trackers.links = []*link{l}
	return func(states ...[]manifest.ModelID) []wire.Message {
		for _, models := range states {
			s.handle(&wire.State{Models: models}, time.Now())
		}
		return s.outgoing(time.Now())
	}
}

// PretendSession returns a function that plays a tracker to a Client that is not running. It returns the reports
// that the Client would send now, and answers any ping. If pushes is set, the tracker also speaks unasked.
func (c *Client) PretendSession(pushes bool) func() []*wire.Report {
	l := new(link)
	s := newSession(c, l, nil)
	l.session = s
	c.trackers.links = []*link{l}
	s.greeted = true
	return func() (reports []*wire.Report) {
		for _, m := range s.outgoing(time.Now()) {
			if r, ok := m.(*wire.Report); ok {
				reports = append(reports, r)
			}
		}
		if pushes || (len(reports) > 0 && reports[0].Ping) {
			s.noteHeard(time.Now())
		}
		for len(s.calls) > 0 {
			s.answer(new(wire.Sources), time.Now())
		}
		return reports
	}
}

// PingTrackers is what Freshen does when the node has been out of touch.
func (c *Client) PingTrackers() { c.redialNow() }

// FirstChoice returns the trackers that a node begins with.
func FirstChoice(self wire.Peer, trackers []wire.Peer) []wire.Peer {
	set := linkSet{role: self.Role, all: preferred(self, trackers)}
	return set.chosen()
}

// NoteEvent tells a Client that is not running of a change in its store.
func (c *Client) NoteEvent(e store.Event) { c.noteEvent(e) }

// Order has the tracker of PretendTracker send orders.
func (c *Client) Order(orders *wire.Orders) { c.trackers.links[0].session.handle(orders, time.Now()) }

// OrderFrom has a running Client read orders as if a tracker had sent them.
func (c *Client) OrderFrom(tracker wire.PeerID, orders *wire.Orders) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.trackers.linkTo(tracker).session.takeOrders(orders)
}

// Doubted counts the rescues that have yet to be checked, and the orders that the donor has yet to read.
func (c *Client) Doubted() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.doubted + len(c.orders)
}

// Uncleared counts the evictions of trackers that the donor does not follow, in groups, that have yet to be checked.
func (c *Client) Uncleared() int { return len(c.clearances) }

// Misstate has a running Client believe, until it next hears a State from a tracker, that this has named a wrong catalogue.
func (c *Client) Misstate(tracker wire.PeerID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.trackers.linkTo(tracker).session.state.CatalogVersion = 1
}
