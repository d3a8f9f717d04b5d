package tracker

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/model/popularity"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A tracker gets its catalogue and manifests from peers, like everything else.
// It needs no key, and one with an empty disk needs no help from the operator.

// followMetadata brings the index, and then the peers, up to date with the metadata.
func (t *Tracker) followMetadata() {
	t.mu.Lock()
	defer t.mu.Unlock()
	catalog := t.cfg.Metadata.Catalog()
	state := &wire.State{Ready: t.state.Ready, CatalogVersion: catalog.Version, CatalogConfirmed: t.state.CatalogConfirmed}
	var layouts []index.Layout
	for _, m := range t.cfg.Metadata.Models() {
		state.Models = append(state.Models, m.ID())
		layouts = append(layouts, m)
	}
	if state.CatalogVersion == t.state.CatalogVersion && slices.Equal(state.Models, t.state.Models) {
		return
	}
	t.index.SetSeeds(catalog.Seeds)
	t.index.SetEnrolment(enrolmentOf(catalog.Access))
	t.index.SetModels(layouts...)
	for _, m := range t.index.Models() {
		entry, _ := catalog.Model(m.Layout.ID())
		m.OnWeb = entry.URL != ""
		profile, err := popularity.Decode(catalog.Profiles[entry.Manifest], len(m.Slices))
		if err != nil {
			t.cfg.Log.Warn("ignoring a model's usage profile", "model", entry.Name, "error", err)
		}
		m.SetProfile(profile)
	}
	t.catchUp.noteModels(time.Now())
	t.atRest, t.manifestsAskedAt = false, time.Time{}
	t.announce(state)
	t.seekManifests(time.Now())
}

func enrolmentOf(access catalog.Access) index.Enrolment {
	enrolment := make(index.Enrolment)
	for _, ticket := range access.Enrolled {
		enrolment[index.Invite(ticket)] = access.Honours(ticket)
	}
	return enrolment
}

// confirmCatalog tells the peers when the tracker becomes sure that its catalogue is the newest, or stops being so.
// A tracker may have come back with an old disk, so it needs the word of a seed, or else of the whole swarm.
func (t *Tracker) confirmCatalog(time.Time) {
	confirmed := t.state.Ready
	for seed := range t.index.Seeds() {
		confirmed = confirmed || t.sessions[seed.ID].version <= t.state.CatalogVersion
	}
	if confirmed != t.state.CatalogConfirmed {
		state := *t.state
		state.CatalogConfirmed = confirmed
		t.announce(&state)
	}
}

// brief queues the tracker's state for a peer, after the catalogue if it lacks that.
func (t *Tracker) queueState(s *session) {
	t.sendCatalog(s)
	s.out.add(t.state)
}

func (t *Tracker) sendCatalog(s *session) {
	if version := t.cfg.Metadata.Catalog().Version; s.version < version {
		s.version = version
		s.out.add(&wire.Catalog{Envelope: t.cfg.Metadata.Envelope()})
	}
}

func (t *Tracker) sendManifest(s *session, name string, now time.Time) {
	answer := new(wire.Manifest)
	if m, ok := t.cfg.Metadata.Named(name); ok {
		answer.Raw = m.Raw()
	} else {
		answer.Unsure = !t.checkWithSeeds(now)
	}
	t.sendCatalog(s) // without which the peer could not accept it
	s.out.add(answer)
}

// checkWithSeeds reports whether a seed has just answered, and so has passed on any
// newer catalogue. An open stream would not show that, since it outlasts a dead seed by many
// seconds. So the seeds are asked again, for the next call.
func (t *Tracker) checkWithSeeds(now time.Time) (answered bool) {
	const askEvery, answerLasts = 500 * time.Millisecond, 2 * time.Second
	for p := range t.index.Seeds() {
		s := t.sessions[p.ID]
		if now.Sub(s.asked) >= askEvery {
			s.asked = now
			s.out.push(new(wire.GetManifest)) // no model has that name, so the answer is short
		}
		answered = answered || now.Sub(s.answered) < answerLasts
	}
	return answered
}

func (t *Tracker) takeCatalog(m *wire.Catalog) error {
	changed, err := t.cfg.Metadata.Offer(m.Envelope)
	if changed {
		t.cfg.Log.Info("a new catalogue", "version", t.cfg.Metadata.Catalog().Version)
		t.followMetadata()
	}
	if errors.Is(err, metadata.ErrNotSaved) {
		t.cfg.Log.Warn("the catalogue is kept in memory only", "error", err)
		return nil
	}
	return err
}

// takeManifest ignores one that is not listed, which may just be out of date.
func (t *Tracker) takeManifest(s *session, m *wire.Manifest) {
	t.mu.Lock()
	s.answered = time.Now()
	t.mu.Unlock()
	if len(m.Raw) == 0 || len(t.cfg.Metadata.Missing()) == 0 {
		return
	}
	if _, err := t.cfg.Metadata.Add(m.Raw); errors.Is(err, metadata.ErrNotSaved) {
		t.cfg.Log.Warn("a manifest is kept in memory only", "error", err)
	}
	t.followMetadata()
}

// seekManifests asks one peer of each role, at random, for a manifest that the
// metadata lacks. A seed always has it; the others matter when the seed is away.
func (t *Tracker) seekManifests(now time.Time) {
	const retry = 500 * time.Millisecond
	missing := t.cfg.Metadata.Missing()
	if len(missing) == 0 || now.Sub(t.manifestsAskedAt) < retry {
		return
	}
	t.manifestsAskedAt = now
	asked := make(map[wire.Role]bool)
	for _, s := range t.sessions {
		if !asked[s.peer.Role] && !s.peer.Quiet() {
			asked[s.peer.Role] = true
			s.out.push(&wire.GetManifest{Name: missing[rand.IntN(len(missing))].Name})
		}
	}
}
