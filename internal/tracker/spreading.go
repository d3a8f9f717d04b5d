package tracker

import "github.com/kestrel-commons/kestrel/internal/model/manifest"

// Spreading returns the models that have never had all their promised copies. The caller must not change the list.
func (t *Tracker) Spreading() []manifest.ModelID {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.planner.Spreading
}

// SetSpreading gives a tracker that has yet to run what Spreading last returned before a restart.
func (t *Tracker) SetSpreading(models []manifest.ModelID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.planner.Spreading = models
}
