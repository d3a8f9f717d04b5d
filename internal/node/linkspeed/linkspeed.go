// Package linkspeed remembers how fast a node's link is, across restarts.
//
// The governor learns a link's capacity only by filling it. Until then a fast donor is asked for little, and a chat on
// a fast downlink does not know that it is late. The remembered capacities stand in for that time. They only guide
// what the node asks for and tells others. They never pace its sending, so a false one cannot flood a slower link.
package linkspeed

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/network"
)

const (
	// saveEvery is how often the capacities are written to the disk, if they have changed.
	saveEvery = time.Minute
	// The governor allows less than twice what a link has carried. Once it allows outgrown times a capacity, the link is faster than that.
	outgrown = 2
)

// Memory adds remembered capacities to a governor's rates. It is safe for concurrent use.
type Memory struct {
	path     string
	governed func() network.Rates
	log      *slog.Logger
	up, down capacity
	saved    record
}

// record is the content of the file.
type record struct {
	UpBytesPerS   int64 `json:"up_bytes_per_s"`
	DownBytesPerS int64 `json:"down_bytes_per_s"`
}

// Open reads the capacities that were saved at path. If there are none, or they cannot be read, the link is simply measured again.
func Open(path string, governed func() network.Rates, log *slog.Logger) *Memory {
	m := &Memory{path: path, governed: governed, log: log}
	if raw, err := os.ReadFile(path); err == nil && json.Unmarshal(raw, &m.saved) == nil {
		m.up.bytesPerS.Store(max(m.saved.UpBytesPerS, 0))
		m.down.bytesPerS.Store(max(m.saved.DownBytesPerS, 0))
	}
	return m
}

// Rates returns the governor's rates, with the last known capacity in the place of any that it has not measured.
func (m *Memory) Rates() network.Rates {
	rates := m.governed()
	rates.UpCapacityBytesPerS = m.up.update(rates.UpCapacityBytesPerS, rates.UpBytesPerS)
	rates.DownCapacityBytesPerS = m.down.update(rates.DownCapacityBytesPerS, rates.DownBytesPerS)
	return rates
}

// Run saves the capacities from time to time, and once more when ctx ends.
func (m *Memory) Run(ctx context.Context) error {
	ticker := time.NewTicker(saveEvery)
	defer ticker.Stop()
	for ctx.Err() == nil {
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
		if err := m.save(); err != nil {
			m.log.Debug("the link's speed could not be saved, and will be measured again at the next start", "error", err)
		}
	}
	return nil
}

func (m *Memory) save() error {
	rates := m.Rates()
	known := record{UpBytesPerS: rates.UpCapacityBytesPerS, DownBytesPerS: rates.DownCapacityBytesPerS}
	if known == m.saved {
		return nil
	}
	raw, err := json.Marshal(known)
	if err != nil {
		return err
	}
	if err := durable.WriteFile(m.path, raw, 0o600); err != nil {
		return err
	}
	m.saved = known
	return nil
}

// capacity is the last known capacity of one direction of the link, or zero if there is none.
type capacity struct{ bytesPerS atomic.Int64 }

// update takes what the governor has measured, if anything, and what it allows. It returns the capacity to go by.
func (c *capacity) update(measured, allowed int64) int64 {
	if measured > 0 || allowed > outgrown*c.bytesPerS.Load() {
		c.bytesPerS.Store(measured)
	}
	return c.bytesPerS.Load()
}
