package retain

import (
	"container/list"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// denseLast keeps a model's dense weights, without which none of its experts is of any use, until those experts have gone. It
// lasts for one search for victims. The dense weights count as being used as lately as the model's latest expert, so a model
// that nobody uses still goes whole before one that is in use loses anything.
type denseLast struct {
	cache  Cache
	models []*manifest.Manifest
	// settled holds the models that have no expert behind their dense weights, which may therefore be evicted.
	settled map[*manifest.Manifest]bool
}

// postpone reports whether a whole slice is dense, and had one of its model's experts behind it in the order of use. If so, it has
// moved the slice behind the last of those.
func (d *denseLast) postpone(el *list.Element) bool {
	for _, m := range d.models {
		if d.settled[m] || !isDense(m, hashAt(el)) {
			continue
		}
		if d.moveBehindExperts(m, el) {
			return true
		}
		if d.settled == nil {
			d.settled = make(map[*manifest.Manifest]bool)
		}
		d.settled[m] = true
	}
	return false
}

// moveBehindExperts looks for m's last expert behind one of its dense slices. If there is one, it moves behind that expert all
// the dense slices between the two, and the first one too.
func (d *denseLast) moveBehindExperts(m *manifest.Manifest, first *list.Element) (moved bool) {
	// An expert that another model can run with is no reason to keep this one. Otherwise an old version would stay for as long as
	// a new one that shares its experts.
	rivals := slices.DeleteFunc(slices.Clone(d.models), func(other *manifest.Manifest) bool {
		return d.settled[other] || isDense(other, hashAt(first)) || !d.hasAllDense(other)
	})
	order := d.cache.Finished
	var lastExpert *list.Element
	for el := order.Back(); el != nil; {
		h := hashAt(el)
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
		if el == first {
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
		if !d.cache.Whole(m.Slice(i).Hash) {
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

func hashAt(el *list.Element) manifest.Hash { return el.Value.(File).Slice().Hash }
