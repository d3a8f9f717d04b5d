package sim

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// These are as in packages trackerclient and exchange.
const (
	leaderNewsDelay = 100 * time.Millisecond
	otherNewsDelay  = time.Second
	usedNewsDelay   = 200 * time.Millisecond
	redialWithin    = 5 * time.Second
	hedgeAfter      = 500 * time.Millisecond
	queryTimeout    = 3 * time.Second
	lookupRefs      = 32
)

// About what the tracker protocol's messages take on the wire.
const (
	headerBytes = 32
	sourceBytes = 60
)

// trackerClient is what a node has to tell every tracker that it meets.
type trackerClient struct {
	used []manifest.Ref
}

// session is a node's side of its stream to one tracker. The payloads of both
// directions are functions, for the far end to run.
type session struct {
	host   *host
	socket *socket // nil between streams
	ready  bool    // the tracker has caught up
	models []*model
	late   bool // it has let a query wait, and said nothing since
	heard  time.Duration
	due    time.Duration // of the next report, if it is in the future

	// What the tracker has yet to hear.
	fresh                  []*model
	touched, taken, failed []manifest.Ref
	used                   int // how much of trackerClient.used it has heard
	vitals                 wire.Vitals
}

func (n *node) joinTrackers() {
	for _, h := range n.w.trackers {
		s := &session{host: h}
		n.sessions = append(n.sessions, s)
		n.after(4*(n.delay+h.delay), func() { n.dialTracker(s) })
	}
	n.after(wire.Heartbeat, n.beat)
}

func (n *node) dialTracker(s *session) {
	if !n.answers(s.host.process) {
		n.redial(s)
		return
	}
	s.socket, s.heard = connect(n.process, s.host.process), n.w.now
	s.socket.receive = func(payload any) {
		s.heard, s.late = n.w.now, false
		if deliver, ok := payload.(func()); ok {
			deliver()
		} else {
			n.redial(s)
		}
	}
	s.host.process.tracker.accept(s.socket.far, s)
	n.tell(s, headerBytes, func(*tracker, *member) {}) // its Hello
}

// redial forgets a stream, and tries for another after a while.
func (n *node) redial(s *session) {
	if s.socket != nil {
		s.socket.close()
	}
	*s = session{host: s.host}
	n.after(time.Duration(n.rng.Int64N(int64(redialWithin))), func() { n.dialTracker(s) })
}

// tell has a function run at the tracker.
func (n *node) tell(s *session, bytes int, f func(*tracker, *member)) {
	n.w.result.ControlBytes += int64(bytes)
	s.socket.write(f, bytes)
}

// briefed takes a tracker's state.
func (n *node) briefed(s *session, ready bool, models []*model) {
	if ready == s.ready && len(models) == len(s.models) {
		return
	}
	s.ready, s.models, s.fresh = ready, models, append(s.fresh, models[len(s.models):]...)
	for _, s := range n.sessions {
		n.report(s, false)
	}
}

// leader returns the session whose orders the node follows, or nil.
func (n *node) leader() *session {
	for _, s := range n.sessions {
		if s.ready {
			return s
		}
	}
	return nil
}

func (n *node) beat() {
	for _, s := range n.sessions {
		if s.socket != nil && n.w.now-s.heard > wire.Silence {
			n.redial(s)
		}
		n.report(s, true)
	}
	n.after(wire.Heartbeat, n.beat)
}

// reportWithin has the tracker told the news no later than after wait.
func (n *node) reportWithin(s *session, wait time.Duration) {
	if due := n.w.now + wait; s.due <= n.w.now || due < s.due {
		s.due = due
		n.after(wait, func() { n.report(s, false) })
	}
}

func (n *node) reportSoon(s *session) {
	if s == n.leader() {
		n.reportWithin(s, leaderNewsDelay)
	} else {
		n.reportWithin(s, otherNewsDelay)
	}
}

// touch notes that a slice was gained or lost. A chatter's news waits for its next message.
func (n *node) touch(ref manifest.Ref) {
	for _, s := range n.sessions {
		s.touched = append(s.touched, ref)
		if n.Role != scenario.Chatter {
			n.reportSoon(s)
		}
	}
}

// use notes that the engine has asked for slices for the first time.
func (n *node) use(refs []manifest.Ref) {
	n.client.used = append(n.client.used, refs...)
	if s := n.adviser(refs[0].Model, nil); s != nil {
		n.reportWithin(s, usedNewsDelay)
	}
}

// report tells a tracker the news, if there is any or a heartbeat is due.
func (n *node) report(s *session, beat bool) {
	if s.socket == nil {
		return
	}
	r := &wire.Report{Ping: beat}
	r.Standing, r.Following = n.standing(), s == n.leader() && n.Role != scenario.Seed
	if n.Role == scenario.Donor {
		r.DiskBytes, r.FreeBytes = n.disk.capBytes, n.disk.freeBytes()
	}
	entries := n.gatherNews(s, r)
	if !beat && entries == 0 && len(s.fresh) == 0 && r.Vitals == s.vitals {
		return
	}
	s.vitals = r.Vitals
	r.UpBytesPerS, r.Load = n.load()
	n.distortReport(r, s.fresh)
	s.fresh = nil
	n.tell(s, headerBytes+entries, func(t *tracker, m *member) { t.hear(m, r) })
}

// gatherNews moves what is pending into r, and returns how many entries that makes.
func (n *node) gatherNews(s *session, r *wire.Report) (entries int) {
	for _, m := range s.fresh {
		s.used = 0
		for _, i := range m.all {
			if n.disk.has(m.ref(i)) {
				s.touched = append(s.touched, m.ref(i))
			}
		}
	}
	note := func(list *[]uint32, ref manifest.Ref) {
		*list = append(*list, ref.Index)
		entries++
	}
	for _, ref := range s.touched {
		if news := newsOf(r, ref.Model); n.disk.has(ref) {
			note(&news.Held, ref)
		} else {
			note(&news.Dropped, ref)
		}
	}
	for _, ref := range s.taken {
		note(&newsOf(r, ref.Model).Taken, ref)
	}
	for _, ref := range s.failed {
		note(&newsOf(r, ref.Model).Failed, ref)
	}
	for _, ref := range n.client.used[s.used:] {
		note(&newsOf(r, ref.Model).Used, ref)
	}
	s.touched, s.taken, s.failed, s.used = s.touched[:0], s.taken[:0], s.failed[:0], len(n.client.used)
	return entries
}

// newsOf returns a report's news of a model, adding it if need be.
func newsOf(r *wire.Report, id manifest.ModelID) *wire.News {
	i := slices.IndexFunc(r.News, func(news wire.News) bool { return news.Model == id })
	if i < 0 {
		i, r.News = len(r.News), append(r.News, wire.News{Model: id})
	}
	return &r.News[i]
}

// adviser returns the best session for queries about a model, other than those tried, or nil.
func (n *node) adviser(id manifest.ModelID, tried []*session) (best *session) {
	for i := range n.sessions {
		s := n.sessions[(int(id)+i)%len(n.sessions)]
		if s.socket == nil || slices.Contains(tried, s) {
			continue
		}
		if !s.late && s.ready {
			return s
		}
		if best == nil || best.late {
			best = s
		}
	}
	return best
}

// A question is put to an index. It returns the answer, and its size on the wire.
type question[A any] func(x *index.Index, asker *index.Peer) (answer A, bytes int)

// ask puts a question about a model to one tracker, and to the next if that is slow. It calls
// done once: with the first answer, or with the zero one if none comes.
func ask[A any](n *node, id manifest.ModelID, q question[A], done func(A)) {
	var tried []*session
	var try func()
	over, deadline := false, n.w.now+queryTimeout
	finish := func(answer A) {
		if !over {
			over = true
			done(answer)
		}
	}
	try = func() {
		s := n.adviser(id, tried)
		if s != nil {
			tried = append(tried, s)
			n.report(s, false)
			n.tell(s, headerBytes, func(t *tracker, m *member) {
				answer, bytes := q(t.index, m.entry)
				t.tell(m, headerBytes+bytes, func() { finish(answer) })
			})
		}
		n.w.after(hedgeAfter, func() {
			if over {
				return
			}
			if s != nil {
				s.late = true
			}
			if n.w.now < deadline {
				n.fire(try)
			} else {
				n.fire(func() { finish(*new(A)) })
			}
		})
	}
	try()
}

// lookUp asks for the sources of slices, a batch at a time. A batch that gets no answer has no lists.
func (n *node) lookUp(refs []manifest.Ref, class wire.Class, found func([]manifest.Ref, [][]wire.Source)) {
	for refs := range slices.Chunk(slices.Clone(refs), lookupRefs) {
		n.w.result.Lookups += int64(len(refs))
		ask(n, refs[0].Model, func(x *index.Index, asker *index.Peer) (lists [][]wire.Source, bytes int) {
			lists = make([][]wire.Source, len(refs))
			for i, ref := range refs {
				lists[i] = x.Lookup(asker, ref, n.w.clock())
				bytes += sourceBytes * len(lists[i])
			}
			return lists, bytes
		}, func(lists [][]wire.Source) {
			found(refs, lists)
		})
	}
}

func (n *node) findNeighbours(id manifest.ModelID, count int, found func([]wire.Source)) {
	ask(n, id, func(x *index.Index, asker *index.Peer) ([]wire.Source, int) {
		sources := x.Neighbours(asker, id, min(count, wire.MaxNeighbours), n.w.clock())
		return sources, sourceBytes * len(sources)
	}, found)
}

func (n *node) getDemand(id manifest.ModelID, found func([]wire.Demand)) {
	ask(n, id, func(x *index.Index, _ *index.Peer) ([]wire.Demand, int) {
		demand := x.Demand(id, n.w.clock())
		return demand, 4 * len(demand)
	}, found)
}
