package store

import (
	"container/list"
	"iter"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// evictable yields the entries that may be dropped to make room, starting with the one to drop first. A pin does not protect the
// copy of a slice that can also be read from an imported file. The caller must hold s.mu while it goes over the entries, but not
// while it calls evictable.
func (c *Cache) evictable(alsoWhole bool) iter.Seq[*entry] {
	s := c.store
	type step struct {
		from state
		// claimed is the highest rank of an entry's claims, or unclaimed.
		claimed Rank
	}
	steps := []step{{obsolete, unclaimed}}
	dense := denseLast{index: &s.index}
	if alsoWhole {
		steps = append(steps, step{whole, unclaimed}, step{filling, unclaimed}, step{whole, ForTurn}, step{whole, ForPull})
		if s.opts.Models != nil {
			dense.models = s.opts.Models()
		}
	}
	return func(yield func(*entry) bool) {
		x := &s.index
		for e := range x.byState[abandoned].all() {
			if !yield(e) {
				return
			}
		}
		for _, step := range steps {
			order := &x.byState[step.from].order
			// passed is the last element that has been dealt with. Those after it may be moved further back.
			var passed *list.Element
			for el := order.Front(); el != nil; el = after(order, passed) {
				e := el.Value.(*entry)
				h := e.slice.Hash
				pinned := x.pins[h] > 0 && !s.Imports.importedLocked(h)
				protected := pinned || (step.from == filling && !e.optional)
				if !protected && x.rank(h) == step.claimed {
					if step.from == whole && !s.Imports.importedLocked(h) && dense.postpone(e) {
						continue
					}
					if !yield(e) {
						return
					}
				}
				passed = el
			}
		}
	}
}

// after returns the element that follows one, or the first if that is nil.
func after(order *list.List, el *list.Element) *list.Element {
	if el == nil {
		return order.Front()
	}
	return el.Next()
}

// denseLast keeps a model's dense weights, without which none of its experts is of any use, until those experts have gone. It
// lasts for one search for victims. The dense weights count as being used as lately as the model's latest expert, so a model
// that nobody uses still goes whole before one that is in use loses anything.
type denseLast struct {
	index  *index
	models []*manifest.Manifest
	// settled holds the models that have no expert behind their dense weights, which may therefore be evicted.
	settled map[*manifest.Manifest]bool
}

// postpone reports whether a whole entry is dense, and had one of its model's experts behind it in the order of use. If so, it has
// moved the entry behind the last of those.
func (d *denseLast) postpone(e *entry) bool {
	for _, m := range d.models {
		if d.settled[m] || !isDense(m, e.slice.Hash) {
			continue
		}
		if d.moveBehindExperts(m, e) {
			return true
		}
		if d.settled == nil {
			d.settled = make(map[*manifest.Manifest]bool)
		}
		d.settled[m] = true
	}
	return false
}

// moveBehindExperts looks for m's last expert behind one of its dense entries. If there is one, it moves behind that expert all
// the dense entries between the two, and the first one too.
func (d *denseLast) moveBehindExperts(m *manifest.Manifest, first *entry) (moved bool) {
	// An expert that another model can run with is no reason to keep this one. Otherwise an old version would stay for as long as
	// a new one that shares its experts.
	rivals := slices.DeleteFunc(slices.Clone(d.models), func(other *manifest.Manifest) bool {
		return d.settled[other] || isDense(other, first.slice.Hash) || !d.hasAllDense(other)
	})
	order := &d.index.byState[whole].order
	var lastExpert *list.Element
	for el := order.Back(); el != nil; {
		e := el.Value.(*entry)
		h := e.slice.Hash
		previous := el.Prev()
		switch {
		case !m.Contains(h):
		case isDense(m, h):
			if lastExpert != nil {
				order.MoveAfter(el, lastExpert)
			}
		case lastExpert == nil && !d.denseInAny(h) && !slices.ContainsFunc(rivals, func(r *manifest.Manifest) bool { return r.Contains(h) }):
			lastExpert = el
		}
		if e == first {
			break
		}
		el = previous
	}
	return lastExpert != nil
}

// denseInAny reports whether a slice is dense in some model. Such a slice is no model's expert here, or two could overtake each other for ever.
func (d *denseLast) denseInAny(h manifest.Hash) bool {
	return slices.ContainsFunc(d.models, func(m *manifest.Manifest) bool { return isDense(m, h) })
}

func (d *denseLast) hasAllDense(m *manifest.Manifest) bool {
	for i := range m.Dense() {
		if e := d.index.entries[m.Slice(i).Hash]; e == nil || !e.isWhole() {
			return false
		}
	}
	return true
}

func isDense(m *manifest.Manifest, h manifest.Hash) bool {
	for ref := range m.Places(h) {
		if int(ref.Index) < m.Dense() {
			return true
		}
	}
	return false
}
