package index

import (
	"iter"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Report updates the index with a peer's report. It ignores slices that the index does not know.
func (x *Index) Report(p *Peer, r *wire.Report, now time.Time) {
	if p.gone {
		return
	}
	x.setUplink(p, r.UpBytesPerS)
	p.Vitals = r.Vitals
	p.Unwanted = ModelsAmong(x, r.Unwanted)
	p.OnlyNamed = slices.Contains(r.Unwanted, wire.LaterModels)
	p.quiet = false
	p.reported = now
	x.recount(p)
	for _, m := range x.models {
		if i := slices.IndexFunc(r.News, func(n wire.News) bool { return n.Model == m.id }); i >= 0 {
			x.hear(p, m, &r.News[i], now)
		}
	}
}

// ModelsAmong returns, in ascending order, those of a peer's list of models that the index has. The list may be long and made up.
func ModelsAmong(x *Index, listed []manifest.ModelID) (known []manifest.ModelID) {
	if len(listed) == 0 {
		return nil
	}
	found := make(map[manifest.ModelID]bool, len(x.models))
	for _, m := range x.models {
		found[m.id] = false
	}
	for _, id := range listed {
		if repeated, isKnown := found[id]; isKnown && !repeated {
			found[id] = true
			known = append(known, id)
		}
	}
	slices.Sort(known)
	return known
}

// Wants reports whether p's owner takes copies of the model that s is in.
func (p *Peer) Wants(s *Slice) bool {
	_, unwanted := slices.BinarySearch(p.Unwanted, s.model.id)
	return !unwanted
}

func (x *Index) hear(p *Peer, m *Model, news *wire.News, now time.Time) {
	inv := p.inventory(m)
	if inv == nil {
		inv = &inventory{model: m}
		p.addInventory(inv)
	}
	inv.hearUnchecked(p, news)
	inv.hearImported(p, news)
	for s := range m.each(news.Taken) {
		newTask := p.Established() && !p.Holds(s) && p.Task(s) == nil
		if newTask && len(p.tasks) < wire.MaxOrders {
			x.Begin(Task{Donor: p, Slice: s, Class: wire.ClassExtra, Foreign: true}, now)
		}
	}
	for s := range m.each(news.Held) {
		if inv.held.add(s.index, len(m.Slices)) {
			inv.count++
			s.addHolder(p)
			x.finish(p, s, now)
		} else if p.probation { // A donor with no room is tried on a slice that it has.
			x.finish(p, s, now)
		}
	}
	for s := range m.each(news.Dropped) {
		if inv.held.remove(s.index) {
			inv.count--
			s.removeHolder(p)
			x.finish(p, s, now)
		}
	}
	for s := range m.each(news.Failed) {
		if t := p.Task(s); t != nil {
			x.end(t)
			if t.Evict {
				p.evictionFailedAt = now
				p.pool.evictionFailedAt = now
			} else if t.FromWeb || x.HasSource(s) {
				p.failedAt = now
			}
			if t.FromWeb {
				t.Origin().failures++
			}
		}
	}
	if len(news.Used) > 0 {
		x.vote(p, m, news.Used, now)
	}
}

// each yields the slices of m at the given indexes. An honest list has no
// slice more than twice, so a longer list is truncated.
func (m *Model) each(indexes []uint32) iter.Seq[*Slice] {
	return func(yield func(*Slice) bool) {
		for _, i := range indexes[:min(len(indexes), 2*len(m.Slices))] {
			if s := m.slice(i); s != nil && !yield(s) {
				return
			}
		}
	}
}
