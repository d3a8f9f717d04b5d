package sim

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// repair is the making good of one donor's loss.
type repair struct {
	fromS float64
	short []manifest.Ref // its slices that had three copies before, and have not had since
}

// copies counts the donors that keep a slice, up to most.
func (w *world) copies(ref manifest.Ref, most int) (n int) {
	for _, h := range w.donors {
		if n < most && h.keeps(ref) {
			n++
		}
	}
	return n
}

// timeRepairs must precede the loss of hosts.
func (w *world) timeRepairs(hosts ...*host) {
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

// checkRepairs records the repairs that have ended.
func (w *world) checkRepairs() {
	w.repairs = slices.DeleteFunc(w.repairs, func(r *repair) bool {
		r.short = slices.DeleteFunc(r.short, func(ref manifest.Ref) bool { return w.copies(ref, wire.Floor) == wire.Floor })
		if len(r.short) == 0 {
			w.result.RepairsS = append(w.result.RepairsS, w.nowS()-r.fromS)
		}
		return len(r.short) == 0
	})
}
