package trackerclient

import (
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// An activityMeter samples what the node is doing, once in each heartbeat however many trackers there are.
type activityMeter struct {
	mu        sync.Mutex
	source    func() wire.Activity
	latest    wire.Activity
	sampledAt time.Time
}

// SetActivity sets the function that says what the node is doing, for the operator to see. A private node never calls it.
func (c *Client) SetActivity(source func() wire.Activity) {
	m := &c.activity
	m.mu.Lock()
	defer m.mu.Unlock()
	if !c.private {
		m.source = source
		m.sampledAt = time.Now()
	}
}

// read returns the activity that a node in a role reports. It works out the rate of upload from the bytes that were sent.
func (m *activityMeter) read(role wire.Role, beat bool, now time.Time) wire.Activity {
	m.mu.Lock()
	defer m.mu.Unlock()
	elapsed := now.Sub(m.sampledAt)
	if due := beat && elapsed >= wire.Heartbeat/2; due && m.source != nil {
		sentBefore := m.latest.SentBytes
		m.latest = m.source()
		m.latest.SentBytesPerS = int64(float64(m.latest.SentBytes-sentBefore) / elapsed.Seconds())
		m.sampledAt = now
	}
	activity := m.latest
	if role == wire.Chatter {
		activity.SentBytes = 0
	}
	return activity
}
