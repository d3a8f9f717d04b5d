package schedule

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// bulkWants is the number of wants from which it pays to follow the
	// neighbours' holdings, rather than to look each slice up.
	bulkWants = 4
	// followLingerS bridges the gaps between one layer's wants and the next's.
	followLingerS = 2.0
	// meshSize is how many neighbours with the model a bulk download starts
	// with. While the downlink is not full it looks for meshGrowth more
	// every discoverS.
	meshSize   = 32
	meshGrowth = 8
	discoverS  = 2.0
	// News rides along with other messages at most every passingS. By itself
	// it goes to a follower every firstNewsS, and half as often each time that
	// it brings no ask, down to every lastNewsS.
	passingS   = 0.25
	firstNewsS = 0.2
	lastNewsS  = 4.0
	// newsPerBeat bounds the messages that carry nothing but news.
	newsPerBeat = 3
	// maxParts bounds the unfinished slices told, or remembered, of one peer.
	maxParts = 64
)

// model is what this node has and wants of one model.
type model struct {
	id      manifest.ModelID
	slices  int
	held    bitset
	changed time.Time // when a chunk was last gained

	bulk       time.Time // when there last were bulkWants wants
	discovered time.Time
}

// view is what this node and one neighbour know of each other's share of a model.
type view struct {
	model *model

	holds     bitset // the neighbour's
	parts     map[uint32]manifest.ChunkSet
	following bool

	followed bool
	watched  []uint32
	told     bitset // of our slices
	toldAt   time.Time
	quietS   float64 // to leave between messages of news alone
}

func (n *neighbour) view(m *model) *view {
	for _, v := range n.views {
		if v.model == m {
			return v
		}
	}
	return nil
}

func (n *neighbour) viewOrNew(m *model) *view {
	v := n.view(m)
	if v == nil {
		v = &view{model: m}
		n.views = append(n.views, v)
	}
	return v
}

// modelOf returns the model of a slice, or nil if there is no such slice.
func (s *Scheduler) modelOf(ref manifest.Ref) *model {
	m := s.models[ref.Model]
	if m == nil {
		m = &model{id: ref.Model, slices: s.Facts.Slices(ref.Model), changed: s.now}
		if m.slices == 0 {
			return nil
		}
		for i := range uint32(m.slices) {
			if s.Facts.Has(manifest.Ref{Model: m.id, Index: i}) {
				m.held.add(i)
			}
		}
		s.models[m.id] = m
	}
	if int(ref.Index) >= m.slices {
		return nil
	}
	return m
}

// follow keeps track of the neighbours' holdings, and looks for more
// neighbours, for each model that chats want a lot of.
func (s *Scheduler) follow() {
	if s.SeedOnly {
		return
	}
	for _, m := range s.models {
		wants := 0
		for _, w := range s.wants.order {
			if w.model == m && (w.likely || w.class == wire.ClassDemand) {
				wants++
			}
		}
		if wants >= bulkWants {
			m.bulk = s.now
		}
		following, mesh := s.since(m.bulk) < followLingerS, 0
		for _, n := range s.neighbours {
			v := n.view(m)
			if n.seed || (v == nil && !following) {
				continue
			}
			if v = n.viewOrNew(m); v.following != following {
				v.following = following
				s.Effects.Send(n.peer.ID, &wire.Follow{Model: m.id, Stop: !following})
			}
			if len(v.holds) > 0 {
				mesh++
			}
		}
		if wants >= bulkWants && s.since(m.discovered) > discoverS && (mesh < meshSize/2 || !s.down.full(s.now)) {
			m.discovered = s.now
			s.Effects.Discover(m.id, max(meshSize-mesh, meshGrowth))
		}
	}
}

// Discovered takes the answer to a Discover.
func (s *Scheduler) Discovered(sources []wire.Source) {
	for _, source := range sources {
		s.dial(source.Peer, false)
	}
}

// told takes a neighbour's news.
func (s *Scheduler) told(n *neighbour, news *wire.Have) {
	m := s.models[news.Model]
	if m == nil || n.seed {
		return
	}
	v := n.viewOrNew(m)
	for _, index := range news.Whole {
		if int(index) < m.slices {
			v.holds.add(index)
			delete(v.parts, index)
		}
	}
	for _, part := range news.Parts {
		if w := s.wants.byRef[manifest.Ref{Model: m.id, Index: part.Index}]; w == nil {
			continue
		}
		if v.parts == nil || len(v.parts) >= 2*maxParts {
			v.parts = map[uint32]manifest.ChunkSet{}
		}
		v.parts[part.Index] = part.Chunks
	}
	s.touch(n)
}

func (s *Scheduler) followed(n *neighbour, f *wire.Follow) {
	if m := s.modelOf(manifest.Ref{Model: f.Model}); m != nil {
		v := n.viewOrNew(m)
		if v.followed = !f.Stop; v.followed {
			s.tell(n, v)
		}
	}
}

func (s *Scheduler) watched(n *neighbour, watch *wire.Watch) {
	for _, ref := range watch.Refs {
		m := s.modelOf(ref)
		if m == nil {
			continue
		}
		if v := n.viewOrNew(m); len(v.watched) < maxParts && !slices.Contains(v.watched, ref.Index) {
			v.watched, v.toldAt = append(v.watched, ref.Index), time.Time{}
			v.told.remove(ref.Index)
		}
	}
	for _, v := range n.views {
		if v.toldAt.IsZero() && len(v.watched) > 0 {
			s.tell(n, v)
		}
	}
}

// gossip sends the news that cannot wait for a ride. Watchers hear at once.
// Followers hear only if there is uplink to spare for them: in a crowd, telling
// everyone everything would cost more messages than the chunks do.
func (s *Scheduler) gossip() {
	budget := newsPerBeat
	if s.up.limited(s.now) || len(s.neighbours) == 0 {
		budget = 0
	}
	start := s.Rand.IntN(len(s.neighbours) + 1)
	for i := range s.neighbours {
		n := s.neighbours[(start+i)%len(s.neighbours)]
		for _, v := range n.views {
			switch {
			case !v.stale():
			case s.watchedNews(v):
				s.tell(n, v)
			case budget > 0 && v.followed && len(n.queue) == 0 && s.since(v.toldAt) > v.quietS && s.tell(n, v):
				v.quietS = min(max(2*v.quietS, firstNewsS), lastNewsS)
				budget--
			}
		}
	}
}

func (v *view) stale() bool { return v.model.changed.After(v.toldAt) }

// watchedNews reports whether a slice that the neighbour watches has grown.
func (s *Scheduler) watchedNews(v *view) bool {
	return slices.ContainsFunc(v.watched, func(index uint32) bool {
		w := s.wants.byRef[manifest.Ref{Model: v.model.id, Index: index}]
		return w == nil || w.gained.After(v.toldAt)
	})
}

// hasNews reports whether anything was gained so lately that some neighbour may
// not have heard yet.
func (s *Scheduler) hasNews() bool {
	for _, m := range s.models {
		if s.since(m.changed) < lastNewsS {
			return true
		}
	}
	return false
}

// tellInPassing adds news to a message that is going to a neighbour anyway.
func (s *Scheduler) tellInPassing(n *neighbour) {
	for _, v := range n.views {
		if v.followed && v.stale() && s.since(v.toldAt) > passingS {
			s.tell(n, v)
		}
	}
}

// tell sends a neighbour what it has not heard, and reports whether there was any.
func (s *Scheduler) tell(n *neighbour, v *view) bool {
	news := &wire.Have{Model: v.model.id}
	if v.followed {
		news.Whole = v.model.held.minus(v.told)
	}
	v.watched = slices.DeleteFunc(v.watched, func(index uint32) bool {
		if v.model.held.has(index) && !v.followed {
			news.Whole = append(news.Whole, index)
		}
		return s.wants.byRef[manifest.Ref{Model: v.model.id, Index: index}] == nil
	})
	for _, index := range news.Whole {
		v.told.add(index)
	}
	for _, w := range s.wants.order {
		index := w.ref.Index
		if w.model == v.model && w.gained.After(v.toldAt) && !v.holds.has(index) && len(news.Parts) < maxParts &&
			(v.followed || slices.Contains(v.watched, index)) {
			news.Parts = append(news.Parts, wire.Part{Index: index, Chunks: w.have})
		}
	}
	v.toldAt = s.now
	if len(news.Whole)+len(news.Parts) == 0 {
		return false
	}
	s.Effects.Send(n.peer.ID, news)
	return true
}
