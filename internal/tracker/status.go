package tracker

import (
	"math"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Status returns this tracker's view of the swarm. It takes a millisecond or so.
func (t *Tracker) Status() wire.Status {
	t.mu.Lock()
	defer t.mu.Unlock()
	status := wire.Status{
		Models:         t.modelStatus(),
		Peers:          []wire.Census{},
		Ready:          t.state.Ready,
		CatalogVersion: t.state.CatalogVersion,
		Networks:       t.index.Networks(),
		Orders:         t.index.Work(time.Now()).Tasks,
	}
	var census [wire.Tracker + 1][wire.ReachSymmetric + 1]int
	for p := range t.index.Peers() {
		census[p.Role][p.Reach]++
		if p.Suspect() {
			status.Suspects++
		}
		if p.Active() && p.Following {
			status.Followers++
		}
		if p.Active() && p.OnProbation() {
			status.Newcomers++
		}
		if !p.Counted() {
			continue
		}
		status.Donors++
		status.DiskBytes += min(p.DiskBytes, maxBelievedBytes)
		status.FreeBytes += min(p.FreeBytes, maxBelievedBytes)
	}
	for role, counts := range census {
		for reach, count := range counts {
			if count > 0 {
				status.Peers = append(status.Peers, wire.Census{Role: wire.Role(role).String(), Reach: wire.Reach(reach).String(), Count: count})
			}
		}
	}
	// Donors that are still fetching a manifest follow nobody.
	status.AtRest = t.atRest && status.Followers == status.Donors+status.Newcomers && len(t.cfg.Library.Missing()) == 0
	return status
}

// maxBelievedBytes keeps sums from overflowing when a donor has set no cap.
const maxBelievedBytes = 1 << 44

func (t *Tracker) modelStatus() []wire.ModelStatus {
	count := placement.Count
	if t.state.Ready {
		count = placement.Diagnose
	}
	models := []wire.ModelStatus{}
	for _, entry := range t.cfg.Library.Catalog().Models {
		status := wire.ModelStatus{Slices: entry.Slices, Bytes: entry.Bytes}
		for _, m := range t.index.Models() {
			if m.Layout.ID() == entry.ID() {
				status = count(t.index, m)
			}
		}
		status.Name = entry.Name
		models = append(models, status)
	}
	return models
}

// Copies returns how many copies each slice of a model has, up to 255, or nil
// if the model is not indexed.
func (t *Tracker) Copies(model manifest.ModelID) (copies []uint8) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, m := range t.index.Models() {
		if m.Layout.ID() != model {
			continue
		}
		for i := range m.Slices {
			copies = append(copies, uint8(min(t.index.Copies(&m.Slices[i]), math.MaxUint8)))
		}
	}
	return copies
}

// SeedBytesPerS returns how fast the operator's seeds say that they are sending.
func (t *Tracker) SeedBytesPerS() (total int64) {
	named := t.cfg.Library.Catalog().Seeds
	t.mu.Lock()
	defer t.mu.Unlock()
	for p := range t.index.Peers() {
		if p.Role == wire.Seed && slices.Contains(named, p.ID) {
			total += int64(float64(min(p.UpBytesPerS, maxBelievedBytes)) * p.Load)
		}
	}
	return total
}
