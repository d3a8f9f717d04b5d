package schedule

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
)

// What a seed sends to a chat with a slow uplink is stranded there, and the seed must send it again for each chat that follows. So
// while a seed is busy, a chat asks a neighbour with far more uplink to fetch each scarce slice, and takes it from there. That
// neighbour is the slice's spreader. The chat still asks the seed too, but says that the slice has another source, so the seed serves
// the spreader first. A spreader that fails therefore holds nothing up. See journal/first-copies-through-helpers.md.

// spread chooses a spreader for each awaited slice of a model that needs one. It returns the wants that have a spreader, and
// reports whether any of those is new.
func (x *wisher) spread(m *model, limit int) (spread []*want, anyNew bool) {
	var helpers []*neighbour
	for _, w := range x.download.wants.order {
		if w.model != m || len(spread) == limit {
			continue
		}
		if w.spreader != nil && !x.maySpread(w.spreader, m) {
			w.spreader = nil
		}
		if w.spreader == nil && x.wouldStrand(w) {
			if helpers == nil {
				helpers = slices.DeleteFunc(x.helpers(), func(n *neighbour) bool { return !x.maySpread(n, m) })
			}
			anyNew = x.chooseSpreader(w, helpers) || anyNew
		}
		if w.spreader != nil {
			spread = append(spread, w)
		}
	}
	return spread, anyNew
}

// wouldStrand reports whether a chat awaits a slice from a seed that has no uplink to spare, and that its other holders cannot replace.
func (x *wisher) wouldStrand(w *want) bool {
	if !w.awaited() || !w.hasCaller() || x.download.originPolicy.originOf(w.ref.Model) != SeedOrigin {
		return false
	}
	return slices.ContainsFunc(x.origins, func(n *neighbour) bool {
		return n.kind == seedSource && n.load > x.BusyLoad && w.uplinks < replacingShare*x.uplinkOf(n)
	})
}

// maySpread reports whether a neighbour has not failed as a spreader. It has if it has delivered nothing for StalledS since it was
// first chosen, and until it delivers again. Otherwise one that only claims a fast uplink would be chosen for every slice.
func (x *wisher) maySpread(n *neighbour, m *model) bool {
	if n.gone || n.penalties > 0 {
		return false
	}
	v := n.view(m)
	return v == nil || v.chosenAt <= n.deliveredAt || x.now.since(v.chosenAt) < x.StalledS
}

// chooseSpreader picks a want's spreader, and reports false if no helper has much more idle uplink than this node and the slice's holders.
// The helpers share the slices in proportion to their idle uplinks, by rendezvous hashing, so different chats mostly pick the same one.
func (x *wisher) chooseSpreader(w *want, helpers []*neighbour) bool {
	minIdle := relayGain * max(idleRate(x.help.uplink(), x.help.link.load()), w.uplinks)
	bestScore := 0.0
	for _, n := range helpers {
		if x.idle(n) < minIdle || n.view(w.model).hasSome(w.ref.Index) {
			continue
		}
		if score := x.idle(n) / -math.Log(rendezvous(n, w)); score > bestScore {
			w.spreader = n
			bestScore = score
		}
	}
	if w.spreader == nil {
		return false
	}
	if v := w.spreader.viewOrNew(w.model); v.chosenAt <= w.spreader.deliveredAt {
		v.chosenAt = x.now
	}
	return true
}

// rendezvous maps a neighbour and a slice to a number from 0 to 1, which is the same at every node.
func rendezvous(n *neighbour, w *want) float64 {
	sum := sha256.Sum256(binary.BigEndian.AppendUint32(n.peer.ID[:], w.ref.Index))
	return (float64(binary.BigEndian.Uint32(sum[:])) + 0.5) / (1 << 32)
}
