package node

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// spreadingFile, in a tracker's folder for its swarm, lists the models that have never had all their promised copies. Without it,
// a restarted tracker takes every missing copy for a lost one.
const spreadingFile = "spreading.json"

// spreadingLife is how long that list is believed. An old one may name a model that has spread since, whose repairs would then be slow.
const spreadingLife = 10 * time.Minute

// A spreadingRecord is the content of spreadingFile.
type spreadingRecord struct {
	At     time.Time          `json:"at"`
	Models []manifest.ModelID `json:"models"`
}

// rememberSpreading gives the tracker that list, and keeps the file up to date until the node stops.
func (t *Tracker) rememberSpreading() {
	path := filepath.Join(t.swarmDir, spreadingFile)
	var saved spreadingRecord
	data, _ := os.ReadFile(path) // A missing file fails to parse.
	if json.Unmarshal(data, &saved) == nil && time.Since(saved.At).Abs() < spreadingLife {
		t.tracker.SetSpreading(saved.Models)
	}
	t.tasks.Go(func() {
		for running := true; running; {
			running = ctxtime.Sleep(t.ctx, time.Second)
			now := spreadingRecord{time.Now(), t.tracker.Spreading()}
			ageing := len(now.Models) > 0 && time.Since(saved.At).Abs() > spreadingLife/10
			data, _ := json.Marshal(now) // Times and ids always marshal.
			if due := ageing || !slices.Equal(now.Models, saved.Models); due && durable.WriteFile(path, data, 0o600) == nil {
				saved = now
			}
		}
	})
}
