package trackerclient

import (
	"maps"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// News for a tracker, such as that a slice has been stored, is held back for a moment, so that more of it can go in the same
// report. The slices that a chatter has stored wait for the next heartbeat, because its lookup has already made it known as a
// source of them.
const (
	// leaderNewsDelay is how long news for the tracker that a donor follows may wait. It is short, because the next orders depend on that news.
	leaderNewsDelay = 100 * time.Millisecond
	// rescuerMemory is for how long that also goes for a tracker from which the donor has taken a repair.
	rescuerMemory = 10 * time.Second
	// otherNewsDelay is how long news for any other tracker may wait.
	otherNewsDelay = time.Second
	// usedNewsDelay is how long the news that an engine has used a slice may wait.
	usedNewsDelay = 200 * time.Millisecond
)

// news is what one tracker has not been told yet.
type news struct {
	// touched holds the slices that were gained or lost. Which of the two is looked up
	// only when the report is made, so that events cannot be reported out of order.
	touched refSet
	// taken holds the slices that a donor has begun to fetch, and failed those for which it could not carry out an order.
	taken, failed refSet
	// used is how many entries of the list of slices that the engine has used (Client.used) have been reported to the tracker.
	used    int
	traffic []wire.Traffic
	// restate means that the tracker is to be told again which slices the node holds, and which it does not.
	restate bool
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
		c.noteDrop(e.Hash, time.Now())
	}
	for s := range c.trackers.sessions {
		s.news.touched.add(refs...)
		if c.role != wire.Chatter {
			s.sendSoon()
		}
	}
}

func (s *session) sendSoon() {
	if s == s.client.trackers.leader || time.Since(s.rescuedAt) < rescuerMemory {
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
	// The tracker that other chatters ask about this model is told soon, and the rest at their next heartbeat.
	if slices.ContainsFunc(c.used[before:], c.demand.needsVote) {
		if s := c.trackers.bestSession(about(c.used[before].Model), nil); s != nil {
			s.sendWithin(usedNewsDelay)
		}
	}
}

// UsedSoFar returns the slices that Used has been given, in the order of their first use. The caller must not change the list.
func (c *Client) UsedSoFar() []manifest.Ref {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.used
}

// collectTraffic adds the busiest networks' traffic to every tracker's news, once in each heartbeat.
func (c *Client) collectTraffic(now time.Time) {
	if now.Sub(c.trafficTakenAt) < wire.Heartbeat/2 {
		return
	}
	limit := 8 // A volunteer reports only a few networks, which keeps its heartbeat small.
	if c.role == wire.Seed {
		limit = wire.MaxTraffic
	}
	traffic := c.host.TakeTraffic(limit)
	c.trafficTakenAt = now
	for s := range c.trackers.sessions {
		s.news.traffic = traffic
	}
}

// report returns the next Report, or nil if there is nothing to say yet. The first
// time that both ends know a model, the Report lists every slice of it that the node holds.
func (s *session) report(indexed []manifest.ModelID, beat bool, now time.Time) *wire.Report {
	c := s.client
	if s.mayHaveMissedDrops() {
		s.reported = nil
	}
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
	restated := s.restated(fresh, indexed)

	c.mu.Lock()
	if len(fresh) > 0 {
		s.news.used = 0
		s.news.taken = maps.Clone(c.taken)
	}
	if beat {
		c.collectTraffic(now)
	}
	pending := s.news
	used := c.used[s.news.used:]
	s.news = news{used: len(c.used)}
	report := &wire.Report{Traffic: pending.traffic, Ping: beat && since(s.heardAt) > wire.Heartbeat/2}
	report.Standing = c.standing
	// A donor that is still checking its disk may be told to fetch a slice that it has, and then checks that one at once.
	report.Following = c.role == wire.Donor && c.trackers.leader == s
	load := c.load
	space := c.space
	unwanted := c.witness.Unwanted
	listed := s.state.Models
	staged := s.state.Staged
	c.mu.Unlock()

	// A donor that lacks a model's manifest cannot say which of its slices it has. It takes
	// no orders meanwhile, because it might be told to fetch slices that it has already.
	// A staged model's manifest holds up only the orders for staged models.
	report.Following = report.Following && len(known)-len(common(known, staged)) == len(listed)-len(staged)
	report.TakesStaged = len(staged) > 0 && slices.Equal(known, listed)
	for _, m := range restated {
		for i := range m.Len() {
			pending.touched.add(m.Ref(i))
		}
	}
	fresh = slices.DeleteFunc(fresh, func(m *manifest.Manifest) bool { return slices.Contains(restated, m) })
	report.News = c.buildNews(known, listed, fresh, pending, used)
	if unwanted != nil {
		report.Unwanted = unwanted()
	}
	if space != nil {
		room := space()
		report.DiskBytes = room.LimitBytes
		report.FreeBytes = max(room.LimitBytes-room.UsedBytes, 0)
		report.ObsoleteBytes = min(room.ObsoleteBytes, report.FreeBytes)
		c.noteSpareRoom(report.FreeBytes-report.ObsoleteBytes, report.ObsoleteBytes)
	}
	report.UpBytesPerS = s.vitals.UpBytesPerS
	report.Load = s.vitals.Load
	if !beat && !hasNews(report, s.vitals) {
		return nil
	}
	if load != nil {
		report.UpBytesPerS, report.Load = load()
	}
	report.Activity = c.activity.read(c.role, beat, now)
	s.vitals = report.Vitals
	return report
}

// mayHaveMissedDrops reports whether the tracker may believe that the node holds slices which it has deleted. No report can name a
// slice that is deleted while its model is not listed. If the model has been withdrawn and listed again since the last report,
// which takes two versions of the catalogue, the tracker may never have noticed that it was gone.
func (s *session) mayHaveMissedDrops() bool {
	c := s.client
	version := c.metadata.Catalog().Version
	c.mu.Lock()
	defer c.mu.Unlock()
	mayHaveRelisted := version > s.reportedVersion+1 && c.role != wire.Chatter && len(c.dropped) > 0
	asked := s.news.restate
	s.reportedVersion = version
	s.news.restate = false
	return asked || mayHaveRelisted
}

// restated returns those of the models to be reported in full that the tracker has heard about before. The report must also name
// each of their slices that the node lacks, so that it replaces whatever the tracker believed.
func (s *session) restated(fresh []*manifest.Manifest, indexed []manifest.ModelID) (again []*manifest.Manifest) {
	s.everReported = common(s.everReported, indexed)
	for _, m := range fresh {
		if slices.Contains(s.everReported, m.ID()) {
			again = append(again, m)
		} else {
			s.everReported = append(s.everReported, m.ID())
		}
	}
	return again
}

// hasNews reports whether a report would tell a tracker anything new, given the figures about this node that the tracker was last
// sent.
func hasNews(r *wire.Report, last wire.Vitals) bool {
	return len(r.News)+len(r.Traffic) > 0 || r.Vitals != last
}

// buildNews makes the lists of slices for a report. They have the pending changes, and all that the node holds of the models that
// have not been reported before. It leaves out the models that are not known to both ends. But a failed order is reported for any
// model that the tracker lists, because an order may come before the manifest, and the tracker would otherwise go on waiting for
// it.
func (c *Client) buildNews(known, listed []manifest.ModelID, fresh []*manifest.Manifest, pending news, used []manifest.Ref) []wire.News {
	var all []wire.News
	note := func(ref manifest.Ref, models []manifest.ModelID, field func(*wire.News) *[]uint32) {
		if !slices.Contains(models, ref.Model) {
			return
		}
		i := slices.IndexFunc(all, func(n wire.News) bool { return n.Model == ref.Model })
		if i < 0 {
			i = len(all)
			all = append(all, wire.News{Model: ref.Model})
		}
		list := field(&all[i])
		*list = append(*list, ref.Index)
	}
	noteHeld := func(ref manifest.Ref, hash manifest.Hash) {
		if c.role == wire.Donor && c.isUnchecked(hash) {
			note(ref, known, func(n *wire.News) *[]uint32 { return &n.Unchecked })
			return
		}
		note(ref, known, func(n *wire.News) *[]uint32 { return &n.Held })
		if c.imported != nil && c.imported(hash) {
			note(ref, known, func(n *wire.News) *[]uint32 { return &n.Imported })
		}
	}

	// A model's slices are looked up one by one, because a list of all that a seed of many models holds is far longer.
	for _, m := range fresh {
		for i := range m.Len() {
			if slice := m.Slice(i); store.DurableAs(c.holdings, slice) && !c.isUnreported(slice.Hash) {
				noteHeld(m.Ref(i), slice.Hash)
			}
		}
	}
	for ref := range pending.touched {
		if slice, ok := c.metadata.Slice(ref); ok && store.DurableAs(c.holdings, slice) && !c.isUnreported(slice.Hash) {
			noteHeld(ref, slice.Hash)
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
		for _, list := range [...][]uint32{n.Taken, n.Held, n.Dropped, n.Failed, n.Used, n.Unchecked, n.Imported} {
			slices.Sort(list) // On the wire, indexes in rising order take about one byte each.
		}
	}
	return all
}
