package allowance

import "sync"

// Meter reads how much the work has moved.
type Meter struct {
	mu    sync.Mutex
	moved func() int64
	taken int64
}

// Watch names the work's running total of bytes sent and received, which starts at zero.
// It is read for the last time after the work has returned.
func (m *Meter) Watch(moved func() int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.moved, m.taken = moved, 0
}

// take returns the bytes moved since it was last called.
func (m *Meter) take() (bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.moved != nil {
		bytes = m.moved() - m.taken
		m.taken += bytes
	}
	return bytes
}
