package tracker

import (
	"bytes"
	"context"
	"os"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// Where no donor is trusted, a surplus copy can be deleted only by a tracker that knows which donors had the slice first. Donors
// cannot be asked that, so the tracker saves it, after the hash of what it saves.
const (
	saveArrivalsEvery = time.Second
	// arrivalsBytesPerS limits how much is written, so a large swarm's record is saved less often.
	arrivalsBytesPerS = 100_000
)

// restoreArrivals reads what an earlier run saved. It must be called before any model is indexed.
func (t *Tracker) restoreArrivals() {
	data, err := os.ReadFile(t.cfg.ArrivalsFile)
	if err != nil || len(data) < manifest.HashBytes {
		return
	}
	if sum := manifest.Sum(data[manifest.HashBytes:]); bytes.HasPrefix(data, sum[:]) {
		t.index.RestoreArrivals(data[manifest.HashBytes:])
	}
}

// keepArrivalsSaved saves the arrivals whenever they have changed, and once more when ctx ends.
func (t *Tracker) keepArrivalsSaved(ctx context.Context) {
	var unsaved []byte
	pause := saveArrivalsEvery
	for running := t.cfg.ArrivalsFile != ""; running; {
		running = ctxtime.Sleep(ctx, pause)
		t.mu.Lock()
		if t.planner.Policy.KeepsSurplus {
			if changed := t.index.SaveArrivals(); changed != nil {
				unsaved = changed
			}
		}
		t.mu.Unlock()
		pause = saveArrivalsEvery + time.Duration(len(unsaved))*time.Second/arrivalsBytesPerS
		if unsaved == nil {
			continue
		}
		sum := manifest.Sum(unsaved)
		if err := durable.WriteFile(t.cfg.ArrivalsFile, slices.Concat(sum[:], unsaved), 0o600); err != nil {
			t.cfg.Log.Debug("could not save which donors had each slice first; will try again", "error", err)
		} else {
			unsaved = nil
		}
	}
}
