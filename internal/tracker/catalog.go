package tracker

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A tracker gets its catalogue and manifests from peers, like everything else.
// It needs no key, and one with an empty disk needs no help from the operator.

// followMetadata applies any change of the catalogue or the manifests to the index, and tells the peers about it.
func (t *Tracker) followMetadata() {
	t.mu.Lock()
	defer t.mu.Unlock()
	catalog := t.cfg.Metadata.Catalog()
	state := &wire.State{Ready: t.state.Ready, CatalogVersion: catalog.Version, CatalogDigest: catalog.Stamp().Digest, CatalogConfirmed: t.state.CatalogConfirmed}
	state.Software = wire.Running(t.cfg.Build)
	var layouts []index.Layout
	for _, m := range t.cfg.Metadata.Models() {
		if catalog.IsStaged(m.ID()) {
			state.Staged = append(state.Staged, m.ID())
		} else {
			state.Models = append(state.Models, m.ID())
		}
		layouts = append(layouts, m)
	}
	sameModels := slices.Equal(state.Models, t.state.Models) && slices.Equal(state.Staged, t.state.Staged)
	unenrolled := t.cfg.Metadata.Unenrolled()
	if state.CatalogVersion == t.state.CatalogVersion && sameModels && slices.Equal(unenrolled, t.unenrolled) {
		return
	}
	t.unenrolled = unenrolled
	t.index.SetSeeds(catalog.Seeds)
	t.index.SetEnrolment(enrolmentOf(catalog.Access, unenrolled))
	t.enrolled = catalog.EnrolledInvites()
	t.planner.Policy.KeepsSurplus = !catalog.Evicts()
	t.index.SetModels(layouts...)
	for _, m := range t.index.Models() {
		entry, _ := catalog.Model(m.Layout.ID())
		m.OnWeb = entry.URL != ""
		m.Staged = catalog.IsStaged(entry.ID())
		applyProfile(m, t.cfg)
	}
	t.catchUp.noteModels(time.Now())
	t.unsettle()
	t.manifestsAskedAt = time.Time{}
	t.announce(state)
	t.tellOfConfirmation()
	t.seekManifests(time.Now())
}

// applyProfile gives an indexed model the usage profile that the tracker has for it.
func applyProfile(m *index.Model, cfg Config) {
	if err := m.SetEncodedProfile(cfg.Metadata.Profiles.Of(m.Layout.ID())); err != nil {
		cfg.Log.Warn("ignoring a model's usage profile, which cannot be decoded", "model", m.Layout.ID(), "error", err)
	}
}

func enrolmentOf(access catalog.Access, unenrolled []catalog.Key) index.Enrolment {
	entries := access.Enrolment()
	for _, ticket := range unenrolled {
		if access.IsEnrolled(ticket) {
			entries[ticket] = false
		}
	}
	return index.NewEnrolment(entries)
}

// queueState queues the tracker's state for a peer, after the catalogue if the peer's is older.
func (s *session) queueState() {
	s.sendCatalog()
	s.sendRivals()
	s.out.add(s.tracker.state)
}

// sendRivals passes every side of a fork on to the operator's seeds and commands, once. That includes the tracker's own, since the
// peer's may be a rival with a higher version, and the only one that lists the peer.
func (s *session) sendRivals() {
	known := s.tracker.cfg.Metadata
	rivals := known.Rivals()
	if len(rivals) > 0 {
		listsPeer := func(c catalog.Catalog) bool { return c.IsOperator(s.conn.Remote()) }
		if !listsPeer(known.Catalog()) && !slices.ContainsFunc(known.RivalsInForce(), listsPeer) {
			return
		}
		if s.peer != nil && s.peer.Role != wire.Chatter { // A command visits as a chatter with no catalogue, and has been sent this one.
			rivals = append(rivals, known.Envelope())
		}
	}
	for _, rival := range rivals {
		if !slices.ContainsFunc(s.rivals, func(sent []byte) bool { return bytes.Equal(sent, rival) }) {
			s.base = manifest.Hash{} // No patch is made from a rival.
			s.out.add(&wire.Catalog{Envelope: rival})
		}
	}
	s.rivals = rivals
}

func (s *session) sendCatalog() {
	t := s.tracker
	version := t.cfg.Metadata.Catalog().Version
	t.edition.update(t.cfg.Metadata.Envelope())
	// A peer that has had this version from another tracker is still sent the patch, since the next one builds on it.
	if s.version >= version && !t.edition.patches(s.base) {
		return
	}
	s.version = max(s.version, version)
	s.out.add(t.edition.messageFor(s.base, s.out.compact.Load()))
	if s.takesPatches {
		s.base = t.edition.hash
	}
}

func (s *session) sendManifest(query *wire.GetManifest, now time.Time) {
	answer := new(wire.Manifest)
	m, offered := s.tracker.cfg.Metadata.Offered(query.Name)
	if offered {
		answer = s.tracker.cfg.Metadata.Profiles.Message(m)
	} else {
		answer.Unsure = !s.tracker.checkWithSeeds(now)
	}
	// The peer cannot verify the manifest without the catalogue that lists it.
	s.sendCatalog()
	if query.InParts && isLong(answer) {
		s.out.add(partedManifest{answer, m.ID(), query.WaitsInLine})
	} else {
		s.out.add(answer)
	}
}

// checkWithSeeds reports whether a seed has answered in the last moments, and so has passed on
// any newer catalogue. It also pings the seeds, for the next call. An open session would prove
// nothing, since it outlasts a dead seed by many seconds.
func (t *Tracker) checkWithSeeds(now time.Time) (answered bool) {
	const askEvery = 500 * time.Millisecond
	const answerLasts = 2 * time.Second
	for p := range t.index.Seeds() {
		s := t.sessions[p.ID]
		if now.Sub(s.asked) >= askEvery {
			s.asked = now
			// A request for a manifest with no name serves as a ping, since its answer is short.
			s.out.push(new(wire.GetManifest))
		}
		answered = answered || now.Sub(s.answered) < answerLasts
	}
	return answered
}

func (t *Tracker) takeCatalog(m *wire.Catalog) error {
	rivals := t.cfg.Metadata.Rivals()
	changed, err := t.cfg.Metadata.Offer(m.Envelope)
	if !changed && !slices.EqualFunc(rivals, t.cfg.Metadata.Rivals(), bytes.Equal) {
		t.mu.Lock()
		t.announce(t.state)
		t.mu.Unlock()
	}
	if changed {
		t.cfg.Log.Info("received a newer catalogue of models", "version", t.cfg.Metadata.Catalog().Version)
		t.followMetadata()
	}
	if errors.Is(err, metadata.ErrNotSaved) {
		t.cfg.Log.Warn("could not save the catalogue to disk, so it is kept in memory only", "error", err)
		return nil
	}
	return err
}

// takeManifest stores a manifest that a peer has sent. It ignores one that the
// catalogue does not list, since that may just be out of date.
func (t *Tracker) takeManifest(s *session, m *wire.Manifest) {
	t.mu.Lock()
	s.answered = time.Now()
	s.sendingManifest = false
	wanted := s.wantsManifest()
	t.mu.Unlock()
	if len(m.Raw) == 0 || !wanted {
		return
	}
	id := manifest.Sum(m.Raw).ModelID()
	_, had := t.cfg.Metadata.Model(id)
	if _, err := t.cfg.Metadata.Profiles.Take(m); errors.Is(err, metadata.ErrNotSaved) {
		t.cfg.Log.Warn("could not save a model's manifest to disk, so it is kept in memory only", "error", err)
	}
	// Indexing takes a pass over every model, so a tracker that is filling an empty disk leaves that to its next tick.
	const manyMissing = 16
	if len(t.cfg.Metadata.Missing()) < manyMissing {
		t.followMetadata()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, indexed := range t.index.Models() {
		if len(m.Profile) > 0 && indexed.Layout.ID() == id {
			applyProfile(indexed, t.cfg)
		}
	}
	if _, taken := t.cfg.Metadata.Model(id); taken && !had {
		t.manifestsAskedAt = time.Time{}
		t.seekManifests(time.Now())
	}
}

// beginManifest notes that a long manifest has begun to arrive from a peer, and reports whether the tracker wants it.
func (t *Tracker) beginManifest(s *session) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	s.sendingManifest = time.Since(s.soughtAt) < wire.Lease && s.wantsManifest()
	s.progressAt = time.Now()
	return s.sendingManifest
}

// wantsManifest reports whether the tracker lacks a manifest, or has asked the peer for a profile, which comes with one.
func (s *session) wantsManifest() bool {
	return len(s.askedProfiles) > 0 || len(s.tracker.cfg.Metadata.Missing()) > 0
}

// seekProfile asks a seed for a profile that is new, or did not come with its manifest. The seed may lack it too, so it is asked once.
func (s *session) seekProfile(now time.Time) {
	known := s.tracker.cfg.Metadata
	c := known.Catalog()
	for _, entry := range c.All() {
		if known.Profiles.Lacks(entry) && !s.askedProfiles[entry.Profile] && !s.owesManifest(now) {
			if s.askedProfiles == nil {
				s.askedProfiles = make(map[string]bool)
			}
			s.askedProfiles[entry.Profile] = true
			s.soughtAt = now
			s.out.push(&wire.GetManifest{Name: c.ManifestKey(entry)})
			return
		}
	}
}

// deliversManifest reports whether a long manifest is arriving from the peer, and has not stalled.
func (s *session) deliversManifest(now time.Time) bool {
	return s.sendingManifest && now.Sub(s.progressAt) < wire.Silence
}

// seekManifests asks for a manifest that the tracker lacks. It asks the seeds that the catalogue names, which should
// have it, and a few other peers in case those are down. Nobody is asked again before answering.
func (t *Tracker) seekManifests(now time.Time) {
	const retry = 500 * time.Millisecond
	if now.Sub(t.manifestsAskedAt) < retry {
		return
	}
	t.manifestsAskedAt = now
	missing := t.cfg.Metadata.Missing()
	if len(missing) == 0 {
		for p := range t.index.Seeds() {
			t.sessions[p.ID].seekProfile(now)
		}
		return
	}
	ask := func(s *session) {
		s.soughtAt = now
		s.out.push(&wire.GetManifest{Name: t.cfg.Metadata.Catalog().ManifestKey(missing[rand.IntN(len(missing))])})
	}
	seedDelivers := false
	for p := range t.index.Seeds() {
		s := t.sessions[p.ID]
		seedDelivers = seedDelivers || s.deliversManifest(now)
		if !s.owesManifest(now) {
			ask(s)
		}
	}
	if !seedDelivers {
		for _, s := range t.likelyHolders(now) {
			ask(s)
		}
	}
}

// owesManifest reports whether the peer is sending a manifest, or has lately been asked for one and has not answered.
func (s *session) owesManifest(now time.Time) bool {
	return s.sendingManifest || (s.answered.Before(s.soughtAt) && now.Sub(s.soughtAt) < wire.Heartbeat)
}

// likelyHolders picks a donor and one other peer to ask for a manifest. Every subnet has the same chance, however many
// names it has, and one that is sending a manifest already is left out.
func (t *Tracker) likelyHolders(now time.Time) (chosen []*session) {
	// maxSenders is how many subnets may be sending manifests at once. It is more than an attacker is assumed to have.
	const maxSenders = 8
	sending := make(map[netip.Prefix]bool)
	donors := make(map[netip.Prefix]*session)
	others := make(map[netip.Prefix]*session)
	// Iterating over a map has no fixed order, so a different peer stands for its subnet each time.
	for _, s := range t.sessions {
		switch subnet := s.conn.Subnet(); {
		case s.deliversManifest(now):
			sending[subnet] = true
		case s.peer.Quiet() || s.owesManifest(now):
		case s.peer.Role == wire.Donor:
			donors[subnet] = s
		default:
			others[subnet] = s
		}
	}
	for _, bySubnet := range []map[netip.Prefix]*session{donors, others} {
		maps.DeleteFunc(bySubnet, func(subnet netip.Prefix, _ *session) bool { return sending[subnet] })
		if len(bySubnet) > 0 && len(sending) < maxSenders {
			chosen = append(chosen, slices.Collect(maps.Values(bySubnet))[rand.IntN(len(bySubnet))])
		}
	}
	return chosen
}
