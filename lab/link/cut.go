//go:build linux

package link

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
)

// Cut moves nodes to a side of their own until heal is called, holding mu for each
// move. Nodes reach each other if their sides are equal. A side is the XOR of a
// random label for each cut that the node is in, so cuts heal in any order.
func Cut(mu sync.Locker, ids []int, sideOf func(id int) *atomic.Uint64) (heal func()) {
	ids = slices.Clone(ids)
	label := rand.Uint64()
	flip := func() {
		mu.Lock()
		defer mu.Unlock()
		for _, id := range ids {
			side := sideOf(id)
			side.Store(side.Load() ^ label)
		}
	}
	flip()
	return sync.OnceFunc(flip)
}
