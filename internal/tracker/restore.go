package tracker

import (
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// vouchForRestorations tells the seeds which repairs restore a last copy. They take no requester's word for that.
func (t *Tracker) vouchForRestorations() {
	list := placement.Restorations(t.index)
	if len(list) == 0 {
		return
	}
	for seed := range t.index.Seeds() {
		t.sessions[seed.ID].out.offer(&wire.Orders{Restorations: list})
	}
}
