package schedule

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A seed may have lost one model's file, and serve all the others. So its refusals put it in backoff for that model alone.

// A lack counts a seed's refusals of one model since its last chunk of that model.
type lack struct {
	refusals     int
	refusedAt    instant
	backoffUntil instant
}

// noteLack records that a seed, which is not busy, has refused a slice of a model.
func (n *neighbour) noteLack(now instant, m *model) {
	if n.lacks == nil {
		n.lacks = make(map[*model]lack)
	}
	l := n.lacks[m]
	l.refusedAt = now
	if now >= l.backoffUntil {
		l.backoffUntil = now.plus(firstBackoffS * distrust(min(l.refusals, maxPenalties-1)))
		l.refusals++
	}
	n.lacks[m] = l
}

// Holders says what a Scheduler knows of who has the slices that it wants.
type Holders struct{ Of *Scheduler }

// Unheld reports whether a wanted slice has been looked up, and nobody is known who could supply it.
func (h Holders) Unheld(ref manifest.Ref) bool {
	d := h.Of.download
	w := d.wants.byRef[ref]
	if w == nil || w.search.lookups == 0 || w.search.reachable > 0 || !w.nearby.Empty() {
		return false
	}
	return !slices.ContainsFunc(d.origins, func(n *neighbour) bool {
		if n.kind == webSource {
			return n.webModel == w.model && n.penalties == 0
		}
		return d.originPolicy.originOf(ref.Model) == SeedOrigin && n.lacks[w.model].refusals == 0
	})
}
