package schedule

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// News rides along with other messages at most every passingS. By itself
	// it goes to a follower every firstNewsS, and half as often each time that
	// it brings no ask, down to every lastNewsS.
	passingS   = 0.25
	firstNewsS = 0.4
	lastNewsS  = 4.0
	// newsPerBeat bounds the messages that carry nothing but news.
	newsPerBeat = 2
	// maxParts bounds the unfinished slices told, or remembered, of one peer.
	maxParts = 16
)

// told takes a neighbour's news.
func (s *Scheduler) told(n *neighbour, news *wire.Have) {
	m := s.models[news.Model]
	if m == nil || n.seed || s.role == wire.Seed {
		return
	}
	v := n.viewOrNew(m)
	for _, index := range news.Whole {
		if int64(index) < int64(m.slices) && s.believes(n, m.ref(index)) {
			v.gain(index)
		}
	}
	for _, part := range news.Parts {
		if ref := m.ref(part.Index); s.wants.byRef[ref] == nil || !s.believes(n, ref) {
			continue
		}
		v.dropPart(part.Index)
		v.parts = append(v.parts[max(0, len(v.parts)+1-maxParts):], part)
	}
	n.barren = 0
	s.touch(n)
}

// believes reports whether to take a neighbour's word that it has a slice.
func (s *Scheduler) believes(n *neighbour, ref manifest.Ref) bool {
	if !n.doubted {
		return true
	}
	w := s.wants.byRef[ref]
	return w != nil && s.inNeed(w)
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
		if v := n.viewOrNew(m); len(v.watched) < wire.MaxAsks && !slices.Contains(v.watched, ref.Index) {
			v.watched, v.toldAt = append(v.watched, ref.Index), 0
			v.told.remove(ref.Index)
		}
	}
	for _, v := range n.views {
		if v.toldAt == 0 && len(v.watched) > 0 {
			s.tell(n, v)
		}
	}
}

// gossip sends the news that cannot wait for a ride. Watchers hear at once.
// Followers hear only if there is uplink to spare for them: in a crowd, telling
// everyone everything would cost more messages than the chunks do.
func (s *Scheduler) gossip() {
	budget := newsPerBeat
	if !s.hasSpareUplink() || len(s.neighbours) == 0 {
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

func (v *view) stale() bool { return v.model.changed > v.toldAt }

// watchedNews reports whether a slice that the neighbour watches has grown.
func (s *Scheduler) watchedNews(v *view) bool {
	return slices.ContainsFunc(v.watched, func(index uint32) bool {
		w := s.wants.byRef[v.model.ref(index)]
		return w == nil || w.gained > v.toldAt
	})
}

// hasNews reports whether anything was gained so lately that some neighbour may
// not have heard yet.
func (s *Scheduler) hasNews() bool {
	for _, m := range s.learned {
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
		return s.wants.byRef[v.model.ref(index)] == nil
	})
	for _, index := range news.Whole {
		v.told.add(index)
	}
	for _, w := range s.wants.begun {
		index := w.ref.Index
		if w.model == v.model && w.gained > v.toldAt && !v.holds.has(index) && len(news.Parts) < maxParts &&
			(v.followed || slices.Contains(v.watched, index)) {
			news.Parts = append(news.Parts, wire.Part{Index: index, Chunks: w.have})
		}
	}
	v.toldAt = s.now
	if len(news.Whole)+len(news.Parts) == 0 {
		return false
	}
	for len(news.Whole) > wire.MaxWhole {
		s.Effects.Send(n.peer.ID, &wire.Have{Model: news.Model, Whole: news.Whole[:wire.MaxWhole]})
		news.Whole = news.Whole[wire.MaxWhole:]
	}
	s.Effects.Send(n.peer.ID, news)
	return true
}
