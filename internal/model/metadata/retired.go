package metadata

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// Retired is a version of a model that the operator has replaced or withdrawn. Its slices get no
// more copies, but the ones already on this machine can still be used. See Replaced for the others.
type Retired struct {
	*manifest.Manifest
	// Since is when this node learnt that the version was retired.
	Since time.Time
	// URL is the address that the last catalogue to list the version gave for it, if it was on a web server.
	URL string

	// envelope is the last signed catalogue that listed the manifest. It proves that the operator
	// published the manifest.
	envelope []byte
	// listedIn is the version of the last catalogue that listed the manifest.
	listedIn uint64
	// listedBy is the key that signed the last catalogue that listed the manifest.
	listedBy catalog.Key
}

// Disowned reports whether a retired manifest may have been published by a thief, because the
// catalogue that listed it was signed with a stolen key. If the node has lost the catalogue that told
// of the theft, that goes for every manifest of an earlier epoch.
func (l *Store) Disowned(h manifest.Hash) bool {
	s := l.current.Load()
	trusted := l.trustedEpoch.Load()
	noticed := l.noticedCharter()
	return slices.ContainsFunc(s.retired, func(r Retired) bool {
		forgottenTheft := max(s.catalog.Epoch, noticed.Epoch, r.listedIn/catalog.EpochVersions) < trusted
		disownedBy := func(c catalog.Charter) bool { return c.Disowns(h, r.listedBy, r.listedIn) }
		return r.Hash() == h && (forgottenTheft || disownedBy(s.catalog.Charter) || disownedBy(noticed))
	})
}

// Replaced returns a retired manifest if the catalogue lists a successor of it, and the
// operator has not disowned it. A conversation that began with such a version may still fetch its
// slices from the donors and seeds that have them. Nobody fetches a model that has been withdrawn.
func (l *Store) Replaced(id manifest.ModelID) (*manifest.Manifest, bool) {
	for _, m := range *l.ownReplaced.Load() {
		if m.ID() == id {
			return m, true
		}
	}
	for _, r := range l.Retired() {
		if r.ID() == id {
			return r.Manifest, l.HasSuccessor(r) && !l.Disowned(r.Hash())
		}
	}
	return nil, false
}

// SetOwnReplaced gives a seed's Store the manifests of the replaced versions that the seed has. They come from the operator's own
// records, so they need no catalogue that lists them, and are not saved.
func (l *Store) SetOwnReplaced(manifests []*manifest.Manifest) {
	if was := l.ownReplaced.Swap(&manifests); !slices.Equal(*was, manifests) {
		l.tellWatchers()
	}
}

// HasSuccessor reports whether a retired version has given way to one that is listed. A later model that only reuses its name is none.
func (l *Store) HasSuccessor(r Retired) bool {
	return l.Catalog().HasSuccessor(r.Name(), r.Hash(), r.listedIn)
}

// KeptSlice is like Slice, but also knows the slices of the retired manifests, which donors keep for a while.
func (l *Store) KeptSlice(ref manifest.Ref) (manifest.Slice, bool) {
	if slice, ok := l.Slice(ref); ok {
		return slice, true
	}
	for _, m := range l.Retired() {
		if m.ID() == ref.Model && ref.Index < uint32(m.Len()) {
			return m.Slice(int(ref.Index)), true
		}
	}
	return manifest.Slice{}, false
}

// Retired returns the retired manifests, most recently listed first. The caller must not change the
// list.
func (l *Store) Retired() []Retired { return l.current.Load().retired }

// Versions returns all of this node's manifests for the model with a given name: first the one that
// is listed, and then the retired ones, newest first.
func (l *Store) Versions(name string) []*manifest.Manifest {
	return slices.DeleteFunc(l.current.Load().versions(), func(m *manifest.Manifest) bool { return m.Name() != name })
}

// All returns all of this node's manifests: first those that Models returns, then the retired ones,
// newest first, and then the cancelled ones of a Store from OpenReleased.
func (l *Store) All() []*manifest.Manifest { return l.current.Load().all() }

func (s *state) all() []*manifest.Manifest {
	all := slices.Clone(s.listed())
	for _, m := range slices.Concat(s.versions()[len(s.models):], s.unreleased) {
		if !slices.ContainsFunc(all, func(had *manifest.Manifest) bool { return had.Hash() == m.Hash() }) {
			all = append(all, m)
		}
	}
	return all
}

// versions returns the listed and the retired manifests, without the unreleased ones.
func (s *state) versions() []*manifest.Manifest {
	all := slices.Clone(s.models)
	for _, r := range s.retired {
		all = append(all, r.Manifest)
	}
	return all
}

func (s *state) has(h manifest.Hash) bool {
	return s.listsOwn(h) || slices.ContainsFunc(s.retired, func(r Retired) bool { return r.Hash() == h })
}

// listsOwn reports whether a manifest is among the models.
func (s *state) listsOwn(h manifest.Hash) bool {
	m := s.byID[h.ModelID()]
	return m != nil && m.Hash() == h
}

// withProofs returns every manifest in s, each with a catalogue that lists it. The listed ones come
// first, as they would be if they were retired now.
func (s *state) withProofs() (all []Retired) {
	now := time.Now()
	for _, entry := range s.catalog.All() {
		if m := s.byID[entry.ID()]; m != nil {
			all = append(all, Retired{Manifest: m, Since: now, URL: entry.URL, envelope: s.envelope, listedIn: s.catalog.Version, listedBy: s.catalog.Key})
		}
	}
	return append(all, s.retired...)
}

func (s *state) sortRetired() {
	slices.SortStableFunc(s.retired, func(a, b Retired) int { return cmp.Compare(b.listedIn, a.listedIn) })
}

// Forget deletes a retired manifest. It does nothing if the catalogue still lists the manifest.
func (l *Store) Forget(id manifest.ModelID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := *l.current.Load()
	i := slices.IndexFunc(s.retired, func(r Retired) bool { return r.ID() == id })
	if i < 0 {
		return
	}
	l.folder.remove(spareFile(s.retired[i].Hash()))
	l.folder.remove(retiredFile(s.retired[i].Hash()))
	l.folder.remove(manifestFile(s.retired[i].Hash()))
	s.retired = slices.Delete(slices.Clone(s.retired), i, i+1)
	// The error from saving is ignored. Forgetting a manifest adds nothing that needs saving, and
	// the next Offer or Add reports any earlier write that still fails.
	_ = l.replace(&s)
}

// retirement is the record that is saved beside a retired manifest, in a file that ends in
// retiredSuffix. A spare file has the same form.
type retirement struct {
	Manifest manifest.Hash `json:"manifest"`
	Since    time.Time     `json:"since,omitzero"`
	Envelope []byte        `json:"envelope"`
	// Raw is the manifest itself. Only a spare file has it.
	Raw []byte `json:"raw,omitzero"`
}

func (r Retired) record() []byte {
	// The error is ignored, because marshalling this record can fail only for a time after the year
	// 9999.
	data, _ := json.Marshal(retirement{Manifest: r.Hash(), Since: r.Since.UTC(), Envelope: r.envelope})
	return data
}

func (r Retired) spare() []byte {
	data, _ := json.Marshal(retirement{Manifest: r.Hash(), Envelope: r.envelope, Raw: r.Raw()}) // Bytes can always be marshalled.
	return data
}

// loadRetired loads a manifest that the catalogue in s does not list, if a record proves that the
// operator once listed it. Whichever of the manifest and its record is damaged is taken from the
// spare file, and is written again at the next save.
func (f *folder) loadRetired(h manifest.Hash, s *state) (Retired, bool) {
	r, _, proven := f.loadRecord(retiredFile(h), h, s.catalog.Root)
	f.saved[retiredFile(h)] = proven
	m, intact := f.loadManifest(h)
	if proven && intact {
		r.Manifest = m
		return r, true
	}
	spare, ok := f.loadSpare(h, s.catalog.Root)
	if proven {
		r.Manifest = spare.Manifest
		return r, ok
	}
	// Only a later catalogue that leaves a manifest out shows that it has been retired.
	return spare, ok && spare.listedIn <= s.catalog.Version
}

func (f *folder) loadSpare(h manifest.Hash, root catalog.Key) (Retired, bool) {
	r, raw, proven := f.loadRecord(spareFile(h), h, root)
	if !proven {
		return Retired{}, false
	}
	m, err := manifest.Parse(raw, h)
	r.Manifest = m
	r.Since = time.Now()
	return r, err == nil
}

// loadSpareManifest returns the manifest in a spare file, whether or not that proves it.
func (f *folder) loadSpareManifest(h manifest.Hash) (*manifest.Manifest, bool) {
	var spare retirement
	_ = json.Unmarshal(f.read(spareFile(h)), &spare) // A damaged file has no manifest with that hash.
	m, err := manifest.Parse(spare.Raw, h)
	return m, err == nil
}

// loadRecord reads a retirement record or a spare file, and reports whether it proves that the
// operator listed the manifest h. It leaves the result's Manifest nil.
func (f *folder) loadRecord(name string, h manifest.Hash, root catalog.Key) (r Retired, raw []byte, proven bool) {
	var record retirement
	if json.Unmarshal(f.read(name), &record) != nil {
		return Retired{}, nil, false
	}
	then, err := catalog.Verify(record.Envelope, root)
	entry, _ := then.Model(h.ModelID())
	r = Retired{Since: record.Since, URL: entry.URL, envelope: record.Envelope, listedIn: then.Version, listedBy: then.Key}
	return r, record.Raw, err == nil && lists(then, h)
}

func lists(c catalog.Catalog, h manifest.Hash) bool {
	entry, ok := c.Model(h.ModelID())
	return ok && entry.Manifest == h
}
