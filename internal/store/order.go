package store

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// Options.OrderFile has the start of each whole slice's hash, for the slice that was used longest ago first. If the file
// is lost or damaged, the slices are merely evicted in the order in which they arrived.

// orderKeyBytes is how much of each hash the file has.
const orderKeyBytes = 8

func orderKey(h manifest.Hash) string { return string(h[:orderKeyBytes]) }

// SaveOrder saves the order in which the slices were last used, if any has been claimed since the last call.
func (s *Store) SaveOrder() {
	s.savingOrder.Lock()
	defer s.savingOrder.Unlock()
	var keys []byte
	s.mu.Lock()
	if s.orderChanged && s.opts.OrderFile != "" {
		for e := range s.index.byState[whole].all() {
			keys = append(keys, orderKey(e.slice.Hash)...)
		}
	}
	s.orderChanged = false
	s.mu.Unlock()
	if keys != nil {
		_ = durable.WriteFile(s.opts.OrderFile, keys, 0o600) // The next use of a slice tries again.
	}
}

// restoreOrder puts the slices that the saved keys list in that order, ahead of those that have arrived since.
func (x *index) restoreOrder(keys []byte) {
	byKey := make(map[string]*entry)
	for e := range x.byState[whole].all() {
		byKey[orderKey(e.slice.Hash)] = e
	}
	for _, key := range slices.Backward(slices.Collect(slices.Chunk(keys, orderKeyBytes))) {
		if e := byKey[string(key)]; e != nil {
			x.byState[whole].order.MoveToFront(e.element)
		}
	}
}
