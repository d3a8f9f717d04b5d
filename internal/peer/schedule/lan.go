package schedule

import (
	"cmp"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Chunks to and from a neighbour on the node's own LAN do not cross its Internet connection. So they take no room in the downlink,
// no turn at the uplink, and nothing from the owner's caps. Such a neighbour is also the only source of what it has, while it keeps up.

// MarkOnLAN reports that a neighbour which has just connected is on this node's own LAN.
func (s *Scheduler) MarkOnLAN(id wire.PeerID) { s.byID[id].onLAN = true }

// rateToBeat returns the rate at which a source on the LAN makes all others needless, which is that of the Internet connection.
// A new source there is expected to do better than that.
func (l *downlink) rateToBeat() float64 {
	return min(l.capacity(), cmp.Or(l.rates.DownCapacityBytesPerS, firstSources*l.typicalRate()))
}

// comesOverLAN reports whether one of a model's suppliers is on the LAN, has all of a want, and keeps up.
func (d *downloader) comesOverLAN(w *want, suppliers []supplier) bool {
	return slices.ContainsFunc(suppliers, func(s supplier) bool {
		return s.onLAN && s.holds.has(w.ref.Index) && s.source.supply >= d.link.rateToBeat()
	})
}

// serveLAN sends the requesters on the LAN all that their connections take, in the order in which each asked. It reports whether it sent anything.
func (u *uploader) serveLAN(among []*neighbour) (served bool) {
	for _, n := range among {
		for n.onLAN && len(n.queue) > 0 && !u.backedUp(n) {
			u.upload(choice{requester: n}, 0)
			served = true
		}
	}
	return served
}
