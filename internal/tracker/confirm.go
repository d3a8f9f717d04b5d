package tracker

import (
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// manyNetworks is how many networks' donors stand for the whole swarm, where the operator has enrolled none.
const manyNetworks = 8

// A certainty decides whether the tracker is sure that its catalogue is the newest. A tracker may have come back with an old disk,
// and its seed with it, and it may be cut off from the operator together with some donors.
type certainty struct {
	// doubtsSeedsUntil is when a tracker that has started stops waiting for the swarm to bear its seeds out.
	doubtsSeedsUntil time.Time
	// wokeAt is when the tracker last noticed that it had stood still for long.
	wokeAt time.Time
	// hasBeenSure means that the tracker has confirmed some catalogue since it started.
	hasBeenSure bool
	// hadMostEnrolled means that most of the enrolled donors have been in touch at once.
	hadMostEnrolled bool
	claims          claims
	// hadDonorsAt is when enough donors were last in touch to confirm the catalogue without a seed.
	hadDonorsAt time.Time
	// confirmedVersion is the latest version that the tracker has been sure of, and onConfirmed is told of each.
	confirmedVersion uint64
	onConfirmed      func(version uint64)
}

// witnesses describes who is in touch with a tracker, and would have told it of a newer catalogue.
type witnesses struct {
	// caughtUp means that the donors have had their time to reconnect.
	caughtUp bool
	// seed means that the operator's own seed is in touch, and has no newer catalogue.
	seed bool
	// donors counts the donors that are in touch, counted those whose copies count, and networks the networks that those are in.
	donors, counted, networks int
	// enrolled is how many donors the catalogue enrols.
	enrolled int
	// takenOver means that a successor signs the catalogue.
	takenOver bool
}

// standForSwarm reports whether so many donors are in touch that they are unlikely all to have missed a change.
func (w witnesses) standForSwarm() bool {
	if w.enrolled > 0 {
		return w.counted >= wire.Floor && !w.lackMostEnrolled()
	}
	return w.networks >= manyNetworks
}

// lackMostEnrolled reports whether donors are enrolled, and half of them or more are away.
func (w witnesses) lackMostEnrolled() bool { return w.enrolled > 0 && 2*w.counted <= w.enrolled }

// noteWaking records that the tracker has stood still. Its sessions may have died meanwhile, which takes wire.Silence to show.
func (c *certainty) noteWaking(now time.Time) { c.wokeAt = now }

// sure reports whether the catalogue is confirmed. It must be called at every tick.
func (c *certainty) sure(now time.Time, w witnesses) bool {
	if now.Sub(c.wokeAt) < wire.Silence {
		return false
	}
	c.hadMostEnrolled = c.hadMostEnrolled || (w.enrolled > 0 && !w.lackMostEnrolled())
	borneOut := c.hadMostEnrolled || w.enrolled == 0
	// No single member ends the wait, since it may have been away for as long as the tracker.
	if w.caughtUp && w.donors > 1 && borneOut {
		c.doubtsSeedsUntil = time.Time{}
	}
	// A successor began from what a few members told it, so no wait makes its word good.
	doubtsSeed := now.Before(c.doubtsSeedsUntil) || (w.takenOver && !borneOut)
	bySeed := w.seed && !doubtsSeed
	if w.standForSwarm() {
		c.hadDonorsAt = now
	}
	// A donor that only reconnects is not lost.
	return bySeed || (w.caughtUp && now.Sub(c.hadDonorsAt) < wire.Heartbeat)
}

// confirmCatalog tells the peers when the tracker becomes sure that its catalogue is the newest, or stops being sure.
func (t *Tracker) confirmCatalog(now time.Time) {
	c := t.cfg.Metadata.Catalog()
	w := witnesses{
		caughtUp: t.state.Ready, networks: t.index.Counted().Networks(), enrolled: t.enrolled, takenOver: c.Appointment != nil,
	}
	for seed := range t.index.Seeds() {
		w.seed = w.seed || (c.IsOperatorsSeed(seed.ID) && t.sessions[seed.ID].version <= t.state.CatalogVersion)
	}
	for _, p := range t.index.Donors() {
		if p.Quiet() {
			continue
		}
		w.donors++
		if p.Counted() {
			w.counted++
		}
	}
	unrivalled := t.cfg.Metadata.Rival() == nil || t.cfg.Metadata.RivalIsRetired()
	outdated := t.certainty.claims.stand(now, t.state.CatalogVersion)
	t.setConfirmed(t.certainty.sure(now, w) && unrivalled && !outdated)
	t.certainty.hasBeenSure = t.certainty.hasBeenSure || t.state.CatalogConfirmed
	t.tellOfConfirmation()
}

// tellOfConfirmation feeds Confirmations. It must be called whenever the state's version changes, or becomes confirmed.
func (t *Tracker) tellOfConfirmation() {
	if c := &t.certainty; t.state.CatalogConfirmed && c.confirmedVersion != t.state.CatalogVersion && c.onConfirmed != nil {
		c.confirmedVersion = t.state.CatalogVersion
		c.onConfirmed(c.confirmedVersion)
	}
}

// Confirmations returns a channel that gets each version of the catalogue of which the tracker becomes sure, unless a later one
// overtakes it. Only one caller may use it.
func (t *Tracker) Confirmations() <-chan uint64 {
	latest := make(chan uint64, 1)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.certainty.onConfirmed = func(version uint64) {
		select {
		case <-latest:
		default:
		}
		latest <- version
	}
	return latest
}

// doubtIfWoken takes the confirmation back if the tracker has stood still for long, before it answers anybody.
func (t *Tracker) doubtIfWoken(now time.Time) {
	if t.catchUp.overdue(now) {
		t.certainty.noteWaking(now)
		t.setConfirmed(false)
	}
}

func (t *Tracker) setConfirmed(confirmed bool) {
	if confirmed != t.state.CatalogConfirmed {
		state := *t.state
		state.CatalogConfirmed = confirmed
		t.announce(&state)
	}
}
