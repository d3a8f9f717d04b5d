package metadata

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A proof is a manifest together with a signed catalogue that lists it, in the form of a spare file. It names its swarm, needs no
// secrecy and cannot be forged, so it may be kept on any drive, from where a library that has lost the version takes it back.

// Proofs makes the proofs of a Store's versions, and takes them back.
type Proofs struct{ Store *Store }

// Of returns the proof of a version, or nil if the Store lacks that version. That of a disowned one has no catalogue, and so
// proves nothing: a library that has forgotten the theft must not take it back.
func (p Proofs) Of(h manifest.Hash) []byte {
	l := p.Store
	s := l.current.Load()
	if at := slices.IndexFunc(s.retired, func(r Retired) bool { return r.Hash() == h }); at >= 0 {
		r := s.retired[at]
		if l.Disowned(h) {
			r.envelope = nil
		}
		return r.spare()
	}
	if m, listed := s.model(h.ModelID()); listed && m.Hash() == h {
		return Retired{Manifest: m, envelope: s.envelope}.spare()
	}
	return nil
}

// ManifestIn returns the manifest in a proof. It checks no signature, so its result may be used only to decide what not to delete.
func ManifestIn(proof []byte) (*manifest.Manifest, error) {
	var record retirement
	if err := json.Unmarshal(proof, &record); err != nil {
		return nil, err
	}
	return manifest.Parse(record.Raw, record.Manifest)
}

// Restore adds the version in a proof, and takes its catalogue if that is newer. It ignores a proof that is damaged, or another swarm's.
// What cannot be saved is used from memory.
func (p Proofs) Restore(proof []byte) {
	l := p.Store
	var record retirement
	_ = json.Unmarshal(proof, &record) // A damaged proof fails the checks below.
	m, parseErr := manifest.Parse(record.Raw, record.Manifest)
	then, err := catalog.Verify(record.Envelope, l.invite.Root)
	if parseErr != nil || err != nil || !lists(then, m.Hash()) {
		return
	}
	entry, _ := then.Model(m.ID())
	r := Retired{Manifest: m, Since: time.Now(), URL: entry.URL, envelope: record.Envelope, listedIn: then.Version, listedBy: then.Key}
	// A catalogue of a fork that has ended must not come back as a rival.
	if now := l.Catalog(); then.Version > now.Version && !then.Conflicts(now) {
		_, _ = l.Offer(r.envelope)
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	old := l.current.Load()
	isKnown := slices.ContainsFunc(old.all(), func(known *manifest.Manifest) bool { return known.Hash() == m.Hash() })
	joined := *old
	switch {
	case isKnown:
		return
	case lists(old.catalog, m.Hash()):
	case r.listedIn > old.catalog.Version:
		return
	case l.folder.mayKnow(r, l.invite.Root):
		joined.retired = append(slices.Clone(old.retired), r)
		joined.sortRetired()
	default:
		joined.unreleased = append(slices.Clone(old.unreleased), m)
	}
	_ = l.replace(joined.next(old.catalog, old.envelope, m))
}
