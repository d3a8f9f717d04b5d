package trackerclient

import (
	"maps"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// How long news may wait, so that more can go in the same report. What a chatter has stored can wait for
// the heartbeat, because its lookup has already made it known as a source.
const (
	leaderNewsDelay = 100 * time.Millisecond // its next orders wait on it
	otherNewsDelay  = time.Second
	usedNewsDelay   = 200 * time.Millisecond
)

// news is what one tracker has yet to hear. Whether a touched slice is held is
// settled only when the report is made, so events cannot get out of order.
type news struct {
	touched       refSet // gained or lost
	taken, failed refSet // as in wire.News
	used          int    // how much of c.used it has heard
	traffic       []wire.Traffic
}

type refSet map[manifest.Ref]struct{}

func (set *refSet) add(refs ...manifest.Ref) {
	if *set == nil {
		*set = make(refSet)
	}
	for _, ref := range refs {
		(*set)[ref] = struct{}{}
	}
}

func (c *Client) noteEvent(e store.Event) {
	refs := c.metadata.Refs(e.Hash)
	c.mu.Lock()
	defer c.mu.Unlock()
	if e.Kind == store.Dropped {
		c.dropped = append(c.dropped[max(len(c.dropped)+1-keptDrops, 0):], e.Hash)
	}
	for s := range c.sessions {
		s.news.touched.add(refs...)
		if c.role != wire.Chatter {
			s.sendSoon()
		}
	}
}

func (s *session) sendSoon() {
	if s == s.client.leader {
		s.sendWithin(leaderNewsDelay)
	} else {
		s.sendWithin(otherNewsDelay)
	}
}

// Used tells the trackers that this node's engine has used some slices. Only
// the first use of each counts.
func (c *Client) Used(refs ...manifest.Ref) {
	if c.private {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	before := len(c.used)
	for _, ref := range refs {
		if _, known := c.isUsed[ref]; !known {
			c.isUsed.add(ref)
			c.used = append(c.used, ref)
		}
	}
	// The tracker that others will ask about this model hears at once.
	if len(c.used) > before {
		if s := c.adviser(about(c.used[before].Model), nil); s != nil {
			s.sendWithin(usedNewsDelay)
		}
	}
}

// collectTraffic adds the busiest networks' traffic to every tracker's news, once in each heartbeat.
func (c *Client) collectTraffic(now time.Time) {
	if now.Sub(c.tallied) < wire.Heartbeat/2 {
		return
	}
	most := 8 // which keeps a volunteer's heartbeat small
	if c.role == wire.Seed {
		most = wire.MaxTraffic
	}
	traffic := c.host.TakeTraffic(most)
	c.tallied = now
	for s := range c.sessions {
		s.news.traffic = traffic
	}
}

// report returns the next Report, or nil if there is nothing to say yet. The
// first time that both ends know a model, it lists all that the node has of it.
func (s *session) report(indexed []manifest.ModelID, beat bool, now time.Time) *wire.Report {
	c := s.client
	var fresh []*manifest.Manifest
	known := make([]manifest.ModelID, 0, len(indexed))
	for _, id := range indexed {
		if m, ok := c.metadata.Model(id); ok {
			known = append(known, id)
			if !slices.Contains(s.reported, id) {
				fresh = append(fresh, m)
			}
		}
	}
	s.reported = known

	c.mu.Lock()
	if len(fresh) > 0 {
		s.news.used, s.news.taken = 0, maps.Clone(c.taken)
	}
	if beat {
		c.collectTraffic(now)
	}
	pending, used := s.news, c.used[s.news.used:]
	s.news = news{used: len(c.used)}
	report := &wire.Report{Traffic: pending.traffic, Ping: beat && since(s.heard) > wire.Heartbeat/2}
	report.Standing, report.Following = c.standing, c.role == wire.Donor && c.leader == s
	load, space, listed := c.load, c.space, s.state.Models
	c.mu.Unlock()

	// A donor that has yet to get a manifest cannot say what it has of that
	// model, and must not be handed slices that it may have already.
	report.Following = report.Following && slices.Equal(known, listed)
	report.News = c.tell(known, listed, fresh, pending, used)
	if space != nil {
		usedBytes, capBytes := space()
		report.DiskBytes, report.FreeBytes = capBytes, max(capBytes-usedBytes, 0)
	}
	report.UpBytesPerS, report.Load = s.vitals.UpBytesPerS, s.vitals.Load
	if !beat && len(report.News)+len(report.Traffic) == 0 && report.Vitals == s.vitals {
		return nil
	}
	if load != nil {
		report.UpBytesPerS, report.Load = load()
	}
	s.vitals = report.Vitals
	return report
}

// tell turns what is pending, and all that is held of the fresh models, into wire.News.
// It leaves out the models that are not known to both ends. But a failure is told of any model that the
// tracker has listed: an order may come before the manifest, and the tracker would go on waiting for it.
func (c *Client) tell(known, listed []manifest.ModelID, fresh []*manifest.Manifest, pending news, used []manifest.Ref) []wire.News {
	var all []wire.News
	note := func(ref manifest.Ref, models []manifest.ModelID, field func(*wire.News) *[]uint32) {
		if !slices.Contains(models, ref.Model) {
			return
		}
		i := slices.IndexFunc(all, func(n wire.News) bool { return n.Model == ref.Model })
		if i < 0 {
			i, all = len(all), append(all, wire.News{Model: ref.Model})
		}
		list := field(&all[i])
		*list = append(*list, ref.Index)
	}
	held := func(n *wire.News) *[]uint32 { return &n.Held }

	for _, m := range fresh {
		for _, hash := range c.holdings.List() { // most peers hold a sliver of a model
			for ref := range m.Places(hash) {
				note(ref, known, held)
			}
		}
	}
	for ref := range pending.touched {
		if slice, ok := c.metadata.Slice(ref); ok && c.holdings.Durable(slice.Hash) {
			note(ref, known, held)
		} else {
			note(ref, known, func(n *wire.News) *[]uint32 { return &n.Dropped })
		}
	}
	for ref := range pending.taken {
		note(ref, known, func(n *wire.News) *[]uint32 { return &n.Taken })
	}
	for ref := range pending.failed {
		note(ref, listed, func(n *wire.News) *[]uint32 { return &n.Failed })
	}
	for _, ref := range used {
		note(ref, known, func(n *wire.News) *[]uint32 { return &n.Used })
	}
	for _, n := range all {
		for _, list := range [...][]uint32{n.Taken, n.Held, n.Dropped, n.Failed, n.Used} {
			slices.Sort(list) // rising indexes take a byte each
		}
	}
	return all
}
