package sim

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// An Outage is an event that took several donors at once.
type Outage struct {
	AtS float64
	// NeededBytes is how much had to be copied to give every slice its three copies again.
	NeededBytes int64
	// Bare counts the slices that were left with no copy, and BareBytes is their size.
	Bare      int
	BareBytes int64
	// CoveredS is how long it took until each of those had one, or until the run ended with StillBare of them left.
	CoveredS  float64
	StillBare []manifest.Ref
}

// noteOutage must be called just before the hosts are taken down.
func (w *world) noteOutage(hosts []*host) {
	o := Outage{AtS: w.nowS()}
	survivors := slices.DeleteFunc(slices.Clone(w.donors), func(h *host) bool { return slices.Contains(hosts, h) })
	if len(w.donors)-len(survivors) < 2 {
		return
	}
	left := make(map[manifest.Ref]int)
	for _, h := range survivors {
		for _, ref := range h.disk.oldest {
			if h.keeps(ref) {
				left[ref]++
			}
		}
	}
	for _, m := range w.published {
		for _, i := range m.all {
			ref := m.ref(i)
			bytes := int64(w.slice(ref).Bytes)
			missing := max(w.copies(ref, wire.Floor)-left[ref], 0)
			o.NeededBytes += int64(missing) * bytes
			if missing > 0 && left[ref] == 0 {
				o.Bare++
				o.BareBytes += bytes
				o.StillBare = append(o.StillBare, ref)
			}
		}
	}
	w.result.Outages = append(w.result.Outages, o)
}

func (w *world) checkOutages() {
	for i := range w.result.Outages {
		if o := &w.result.Outages[i]; len(o.StillBare) > 0 {
			o.StillBare = slices.DeleteFunc(o.StillBare, func(ref manifest.Ref) bool { return w.copies(ref, 1) > 0 })
			o.CoveredS = w.nowS() - o.AtS
		}
	}
}
