package store

import (
	"bytes"
	"cmp"
	"os"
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
func (c *Cache) SaveOrder() {
	s := c.store
	c.savingOrder.Lock()
	defer c.savingOrder.Unlock()
	var keys []byte
	s.mu.Lock()
	if c.orderChanged && s.opts.OrderFile != "" {
		for e := range s.index.byState[whole].all() {
			keys = append(keys, orderKey(e.slice.Hash)...)
		}
	}
	c.orderChanged = false
	s.mu.Unlock()
	if keys != nil {
		_ = durable.WriteFile(s.opts.OrderFile, keys, 0o600) // The next use of a slice tries again.
	}
}

// restoreOrder puts the slices that Options.OrderFile lists in that order, ahead of those that have arrived since. Only for the
// latter does it ask the disk when each file was written.
func (c *Cache) restoreOrder() {
	s := c.store
	keys, _ := os.ReadFile(s.opts.OrderFile)
	slicesInOrder := &s.index.byState[whole]
	unlisted := make(map[string]*entry)
	for e := range slicesInOrder.all() {
		unlisted[orderKey(e.slice.Hash)] = e
	}
	for key := range slices.Chunk(keys, orderKeyBytes) {
		if e := unlisted[string(key)]; e != nil {
			slicesInOrder.order.MoveToBack(e.element)
			delete(unlisted, string(key))
		}
	}
	type arrival struct {
		*entry
		atNs int64
	}
	arrivals := make([]arrival, 0, len(unlisted))
	for _, e := range unlisted {
		a := arrival{entry: e}
		if info, err := s.disk.Stat(e.name()); err == nil {
			a.atNs = info.ModTime().UnixNano()
		}
		arrivals = append(arrivals, a)
	}
	slices.SortFunc(arrivals, func(a, b arrival) int {
		if a.atNs != b.atNs {
			return cmp.Compare(a.atNs, b.atNs)
		}
		return bytes.Compare(a.slice.Hash[:], b.slice.Hash[:])
	})
	for _, a := range arrivals {
		slicesInOrder.order.MoveToBack(a.element)
	}
}
