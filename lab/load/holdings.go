//go:build linux

package main

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// holdings stands in for a member's disk. It gains a slice without fetching it, and answers audits from the model's file.
type holdings struct {
	*store.Origin
	// filter has a bit set for the first two bytes of each hash that is held. Every new session asks about
	// every slice of every model, and the filter answers nearly all of that without the lock.
	filter [1 << 16 / 64]atomic.Uint64

	mu      sync.Mutex
	held    map[manifest.Hash]struct{}
	watcher func(store.Event)
}

func newHoldings(origin *store.Origin) *holdings {
	return &holdings{Origin: origin, held: make(map[manifest.Hash]struct{})}
}

func (h *holdings) filterBit(hash manifest.Hash) (word *atomic.Uint64, bit uint64) {
	i := binary.LittleEndian.Uint16(hash[:])
	return &h.filter[i/64], 1 << (i % 64)
}

func (h *holdings) gain(hash manifest.Hash) {
	word, bit := h.filterBit(hash)
	word.Or(bit)
	h.mu.Lock()
	h.held[hash] = struct{}{}
	watcher := h.watcher
	h.mu.Unlock()
	if watcher != nil {
		watcher(store.Event{Hash: hash, Kind: store.Stored})
	}
}

// Durable implements [store.Reader].
func (h *holdings) Durable(hash manifest.Hash) bool {
	if word, bit := h.filterBit(hash); word.Load()&bit == 0 {
		return false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	_, held := h.held[hash]
	return held
}

// List implements [store.Reader].
func (h *holdings) List() []manifest.Hash {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Collect(maps.Keys(h.held))
}

// Reopen implements [store.Reader].
func (*holdings) Reopen(manifest.Hash) error { return nil }

// VerifyOnDisk implements [store.Reader].
func (*holdings) VerifyOnDisk(manifest.Hash) error { return nil }

// Watch implements [store.Reader].
func (h *holdings) Watch(f func(store.Event)) (stop func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.watcher = f
	return func() {}
}
