package donor

import (
	"encoding/json"
	"os"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
)

// maxDowntime is the most that the time between two runs adds to a retired model's age. Only the wall clock tells that time, and it
// may have been wrong in either run.
const maxDowntime = 24 * time.Hour

// ages measures how long the donor has kept each retired model, in a way that a wrong clock cannot shorten by much. It is safe for
// concurrent use.
type ages struct {
	path string

	mu sync.Mutex
	// since holds when each model was retired, by the monotonic clock.
	since map[manifest.Hash]time.Time
	// version is that of the newest catalogue under which since was updated. It is zero if that is not known.
	version uint64
	saved   time.Time
}

// savedAges is the content of the file in which ages are kept.
type savedAges struct {
	At      time.Time                       `json:"at"`
	Version uint64                          `json:"version"`
	Ages    map[manifest.Hash]time.Duration `json:"ages_ns"`
}

// loadAges reads the ages that an earlier run saved. If they are lost, models are only kept for longer.
func loadAges(path string) *ages {
	a := &ages{path: path, since: make(map[manifest.Hash]time.Time)}
	var saved savedAges
	if data, err := os.ReadFile(path); err != nil || json.Unmarshal(data, &saved) != nil {
		return a
	}
	a.version = saved.Version
	downtime := min(max(time.Since(saved.At), 0), maxDowntime)
	for model, age := range saved.Ages {
		a.since[model] = time.Now().Add(-age - downtime)
	}
	return a
}

// update starts the time of each model that is newly retired, forgets those that no longer are, and returns when each was retired.
// The caller must not change the result.
func (a *ages) update(retired []metadata.Retired, version uint64) map[manifest.Hash]time.Time {
	a.mu.Lock()
	defer a.mu.Unlock()
	// A model may have been listed again, and retired again, in the versions that the donor has missed.
	if missed := a.version > 0 && version > a.version+1; missed {
		a.since = nil
	}
	newer := len(retired) > 0 && version > a.version
	a.version = max(a.version, version)
	saved := savedAges{At: time.Now(), Version: a.version, Ages: make(map[manifest.Hash]time.Duration)}
	since := make(map[manifest.Hash]time.Time)
	changed := newer || len(retired) != len(a.since)
	for _, r := range retired {
		at, known := a.since[r.Hash()]
		if !known {
			at = saved.At
			changed = true
		}
		since[r.Hash()] = at
		saved.Ages[r.Hash()] = saved.At.Sub(at)
	}
	a.since = since
	due := len(retired) > 0 && time.Since(a.saved) >= sweepEvery
	if a.path != "" && (changed || due) {
		// The errors are ignored, because a lost age only keeps a model for longer.
		data, _ := json.Marshal(saved)
		_ = durable.WriteFile(a.path, data, 0o600)
		a.saved = saved.At
	}
	return since
}
