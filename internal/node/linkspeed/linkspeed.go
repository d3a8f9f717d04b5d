// Package linkspeed remembers how fast a node's link is, across restarts.
//
// The governor learns a link's capacity only by filling it. Until then, a fast donor is asked for too little, and a
// chat on a fast downlink cannot tell that its slices are late. The remembered capacities are used during that time.
// They guide only what the node asks for and what it tells others. They never set its rate of sending, so a wrong one
// cannot flood a slower link.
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
	// outgrown is the factor at which a remembered capacity is discarded. The governor never allows twice the rate
	// that a link has carried, so if it allows twice the remembered capacity, the link has become faster.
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

// record is what the file of remembered capacities holds.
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

// Rates returns the governor's rates. For a direction whose capacity the governor has not measured yet, it gives the
// remembered capacity.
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

// update returns the capacity to use, and remembers it. It takes the capacity that the governor has measured, or zero,
// and the rate that the governor allows.
func (c *capacity) update(measured, allowed int64) int64 {
	if measured > 0 || allowed > outgrown*c.bytesPerS.Load() {
		c.bytesPerS.Store(measured)
	}
	return c.bytesPerS.Load()
}
