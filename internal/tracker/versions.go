package tracker

import (
	"cmp"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// versions counts the releases that this tracker and its connected peers run,
// the commonest first. The caller holds the lock.
func (t *Tracker) versions() []wire.VersionCount {
	type group struct {
		software wire.Software
		role     wire.Role
	}
	counts := make(map[group]int)
	for _, s := range t.sessions {
		if !s.peer.Quiet() {
			counts[group{s.software.Value(), s.peer.Role}]++
		}
	}
	var peers []wire.VersionCount
	for g, count := range counts {
		peers = append(peers, wire.VersionCount{Software: g.software, Role: g.role.String(), Count: count})
	}
	slices.SortFunc(peers, func(a, b wire.VersionCount) int {
		return cmp.Or(b.Count-a.Count, cmp.Compare(a.Protocol, b.Protocol), cmp.Compare(a.Build, b.Build), cmp.Compare(a.Role, b.Role))
	})
	self := wire.VersionCount{Software: wire.Running(t.cfg.Build), Role: wire.Tracker.String(), Count: 1}
	return append([]wire.VersionCount{self}, peers[:min(len(peers), wire.MaxVersionCounts-1)]...)
}
