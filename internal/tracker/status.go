package tracker

import (
	"math"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Status returns this tracker's view of the swarm. It goes over every peer and every slice.
func (t *Tracker) Status() (status wire.Status) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.survey(func() { status = t.status() })
	return status
}

// WaitedInVain reports whether the counts of copies in Status are to be believed although the tracker is not ready, because it has
// long waited for donors that have not come.
func (t *Tracker) WaitedInVain() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.catchUp.waitedInVain(time.Now())
}

func (t *Tracker) status() wire.Status {
	signed := t.cfg.Metadata.Catalog()
	now := time.Now()
	ready := t.state.Ready && !t.catchUp.overdue(now)
	unheard := t.unheardDonors(now)
	counts := ready || t.catchUp.waitedInVain(now)
	lack := t.shortfalls.lack(t.planner.Policy, signed.All(), counts)
	status := wire.Status{
		Models:         t.shortfalls.modelStatuses(signed.Models, unheard, counts, lack.Bytes == 0),
		Lack:           lack,
		Peers:          []wire.Census{},
		Ready:          ready,
		CatalogVersion: t.state.CatalogVersion,
		Networks:       t.index.Counted().Networks(),
		Orders:         t.index.Tasks(),
		Versions:       t.versions(),
		Claims:         t.claims(),
		Enrols:         t.index.Enrols(),
		KeepsSurplus:   t.planner.Policy.KeepsSurplus,
		Enrolled:       t.cfg.Metadata.Catalog().EnrolledInvites(),
	}
	for i, m := range t.shortfalls.modelStatuses(signed.Staged, unheard, counts, lack.Bytes == 0) {
		status.Staged = append(status.Staged, wire.StagedStatus{ModelStatus: m, Manifest: signed.Staged[i].Manifest})
	}
	seeds := slices.Collect(t.index.Seeds())
	var census [wire.Tracker + 1][wire.ReachSymmetric + 1]int
	for p := range t.index.Peers() {
		if p.Quiet() {
			continue
		}
		// A peer is a seed only if the catalogue says so.
		if p.Role != wire.Seed || slices.Contains(seeds, p) {
			census[p.Role][p.Reach]++
		}
		if p.Suspect() {
			status.Suspects++
		}
		if p.Active() && p.Following {
			status.Followers++
		}
		if p.Active() && p.OnProbation() {
			status.Newcomers++
		}
		if p.Counted() && !unheard[p] {
			status.Donors++
		}
		if t.index.Uncounted().Has(p) {
			status.Uncounted++
			if p.Enrolled() {
				status.SharingInvites++
			}
		}
		// Until a model is published no donor can pass probation, so every donor's disk is counted.
		mayCount := p.Active() && (p.Enrolled() || !status.Enrols)
		awaitsFirstModel := mayCount && len(status.Models)+len(status.Staged) == 0
		if (p.Counted() && !unheard[p]) || awaitsFirstModel {
			status.DiskBytes += min(p.DiskBytes, maxBelievedBytes)
			status.FreeBytes += min(p.FreeBytes, maxBelievedBytes)
			status.RetiredBytes += min(p.ObsoleteBytes, p.FreeBytes, maxBelievedBytes)
			if p.OnlyNamed {
				status.ChosenDiskBytes += min(p.DiskBytes, maxBelievedBytes)
				status.ChosenFreeBytes += min(p.FreeBytes, maxBelievedBytes)
			}
		}
	}
	for role, counts := range census {
		for reach, count := range counts {
			if count > 0 {
				status.Peers = append(status.Peers, wire.Census{Role: wire.Role(role).String(), Reach: wire.Reach(reach).String(), Count: count})
			}
		}
	}
	// A donor that is still fetching a manifest takes no tracker's orders yet, so the swarm may still have copying
	// to do.
	status.AtRest = t.atRest && status.Followers == status.Donors+status.Uncounted+status.Newcomers && len(t.cfg.Metadata.Missing()) == 0
	return status
}

// maxBelievedBytes caps the disk space or speed that one peer reports, so that sums cannot overflow.
const maxBelievedBytes = 1 << 44

// lack returns the disk space that donors must add for all the listed models to have their promised copies. It takes
// their sizes from the catalogue, because the index has a model only once its manifest has arrived.
func (sm *shortfallMonitor) lack(policy placement.Policy, listed []catalog.Model, caughtUp bool) wire.Lack {
	if !caughtUp {
		return wire.Lack{}
	}
	// A donor stores a slice once, however many models have it.
	modelBytes := -sm.index.RepeatedBytes()
	for _, m := range listed {
		modelBytes += m.Bytes
	}
	return policy.Lack(sm.index, modelBytes)
}

func (sm *shortfallMonitor) modelStatuses(listed []catalog.Model, doubted placement.Doubted, caughtUp, enoughDisk bool) []wire.ModelStatus {
	models := []wire.ModelStatus{}
	for _, entry := range listed {
		status := sm.modelStatus(entry, doubted, caughtUp)
		status.Name = entry.Name
		hopeful := enoughDisk && status.AtRisk > 0 && status.ByCause[wire.CauseNoSource] == 0
		if s := sm.byModel[entry.ID()]; s != nil && hopeful {
			status.ReadyInS = int(math.Ceil(s.remaining().Seconds()))
		}
		models = append(models, status)
	}
	return models
}

func (sm *shortfallMonitor) modelStatus(entry catalog.Model, doubted placement.Doubted, caughtUp bool) wire.ModelStatus {
	i := slices.IndexFunc(sm.index.Models(), func(m *index.Model) bool { return m.Layout.ID() == entry.ID() })
	switch {
	case i >= 0 && caughtUp:
		return doubted.Diagnose(sm.index, sm.index.Models()[i])
	case i >= 0:
		return doubted.Count(sm.index, sm.index.Models()[i])
	}
	// No peer has yet sent the manifest, so none is known to have any of the model.
	status := wire.ModelStatus{Slices: entry.Slices, Bytes: entry.Bytes, ByCopies: []int{entry.Slices}}
	if caughtUp {
		status.AtRisk = entry.Slices
		status.ByCause = make([]int, wire.Causes)
		status.ByCause[wire.CauseNoSource] = entry.Slices
	}
	return status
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
