package schedule

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// model is what this node has and wants of one model.
type model struct {
	id         manifest.ModelID
	slices     int
	chunkBytes int // on average, in an expert
	held       bitset
	copies     []uint8 // by slice: the neighbours known to have it
	changed    instant // when a chunk was last gained

	likely  []uint32 // its prefetch list, in order
	listed  bitset   // the same, as a set
	stake   *stake   // if the list is that of a rush
	reached uint32   // the slice that a chat last asked for

	wanted     instant // when there last were meshWants wants
	following  bool
	discovered instant

	pioneer    pioneer // at a seed
	leadsUntil instant // this node is a seed's pioneer
}

// modelOf returns the model of a slice, or nil if there is no such slice.
func (s *Scheduler) modelOf(ref manifest.Ref) *model {
	m := s.models[ref.Model]
	if m == nil {
		m = s.learn(ref.Model)
	}
	if m == nil || int64(ref.Index) >= int64(m.slices) {
		return nil
	}
	return m
}

func (s *Scheduler) learn(id manifest.ModelID) *model {
	count := s.Facts.Slices(id)
	if count == 0 {
		return nil
	}
	last := s.Facts.Slice(manifest.Ref{Model: id, Index: uint32(count - 1)})
	m := &model{id: id, slices: count, chunkBytes: last.Bytes / last.Chunks(), copies: make([]uint8, count), changed: s.now}
	for i := range uint32(count) {
		if s.Facts.Has(m.ref(i)) {
			m.held.add(i)
		}
	}
	s.models[id], s.learned = m, append(s.learned, m)
	return m
}

func (m *model) ref(index uint32) manifest.Ref { return manifest.Ref{Model: m.id, Index: index} }

// view is what this node and one neighbour know of each other's share of a model.
type view struct {
	model *model

	holds     bitset // the neighbour's
	parts     []wire.Part
	following bool

	followed bool
	watched  []uint32
	told     bitset // of our slices
	toldAt   instant
	quietS   float64 // to leave between messages of news alone
}

func (v *view) part(index uint32) manifest.ChunkSet {
	for i := range v.parts {
		if v.parts[i].Index == index {
			return v.parts[i].Chunks
		}
	}
	return manifest.ChunkSet{}
}

func (v *view) dropPart(index uint32) {
	v.parts = slices.DeleteFunc(v.parts, func(p wire.Part) bool { return p.Index == index })
}

// gain records that the neighbour has a whole slice.
func (v *view) gain(index uint32) {
	if !v.holds.has(index) {
		v.holds.add(index)
		v.model.copies[index]++
		v.dropPart(index)
	}
}

// lose records that the neighbour has none of a slice.
func (v *view) lose(index uint32) {
	if v.holds.has(index) {
		v.holds.remove(index)
		v.model.copies[index]--
	}
	v.dropPart(index)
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

// disbelieve forgets what a neighbour has claimed, and ignores further claims.
func (n *neighbour) disbelieve() {
	n.doubted = true
	for _, v := range n.views {
		v.parts = nil
		for _, index := range v.holds.minus(nil) {
			v.lose(index)
		}
	}
}
