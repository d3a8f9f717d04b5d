package sim

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// repair times how long the swarm takes to replace the copies of one lost donor.
type repair struct {
	fromS float64
	// short lists the lost donor's slices that had three copies before the loss, and have not got back to three.
	short []manifest.Ref
}

// copies counts the donors that keep a slice, up to most.
func (w *world) copies(ref manifest.Ref, most int) (n int) {
	for _, h := range w.donors {
		if h.keeps(ref) {
			n++
		}
		if n == most {
			break
		}
	}
	return n
}

// timeRepairs starts timing the repair of each donor among hosts. It must be called just before they are taken down.
func (w *world) timeRepairs(hosts ...*host) {
	w.noteOutage(hosts)
	for _, h := range hosts {
		if h.Role != scenario.Donor || !h.serves() {
			continue
		}
		r := &repair{fromS: w.nowS()}
		for _, ref := range h.disk.oldest {
			if w.copies(ref, wire.Floor) == wire.Floor {
				r.short = append(r.short, ref)
			}
		}
		w.repairs = append(w.repairs, r)
	}
}

// checkRepairs records the repairs that have ended, and how far the new models have spread.
func (w *world) checkRepairs() {
	w.checkSpread()
	w.checkOutages()
	w.repairs = slices.DeleteFunc(w.repairs, func(r *repair) bool {
		r.short = slices.DeleteFunc(r.short, func(ref manifest.Ref) bool { return w.copies(ref, wire.Floor) == wire.Floor })
		if len(r.short) == 0 {
			w.result.RepairsS = append(w.result.RepairsS, w.nowS()-r.fromS)
		}
		return len(r.short) == 0
	})
}

// checkSpread records when the models that were published during the run first have one copy of every slice, two, and three.
func (w *world) checkSpread() {
	next := len(w.result.SpreadS) + 1
	lacksCopies := func(m *model) bool {
		isShort := func(i uint32) bool { return w.copies(m.ref(i), next) < next }
		return m.spec.Published.Timed && slices.ContainsFunc(m.all, isShort)
	}
	anyNew := slices.ContainsFunc(w.models, func(m *model) bool { return m.spec.Published.Timed })
	if anyNew && next <= wire.Floor && !slices.ContainsFunc(w.models, lacksCopies) {
		w.result.SpreadS = append(w.result.SpreadS, w.nowS())
	}
}
