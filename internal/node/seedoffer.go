package node

import (
	"errors"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// This file decides which versions a seed uploads: those that the operator's folder lists, those that the swarm's catalogue
// lists, and those that this calls replaced.

// replacedFilesInterval is how often a seed looks for the files of the replaced versions.
const replacedFilesInterval = 10 * time.Second

// serve makes the seed offer what the operator has published. It opens the files before it announces the catalogue, and
// takes the manifests together with it, so that no peer hears of a model that the seed cannot send yet.
func (s *Seed) serve(snapshot publish.Snapshot) error {
	s.offerMu.Lock()
	defer s.offerMu.Unlock()
	s.lacksRecords.Store(snapshot.LacksRecords)
	retired := s.operator.RetiredSources(snapshot.Catalog)
	s.published = withFiles(snapshot.Sources)
	s.retired = withFiles(retired)
	if err := s.served.SetListed(slices.Concat(s.published, s.retired)); err != nil {
		s.log.Warn("the seed cannot record its models' files, so after a restart it may not prove a retired version to donors that need its room", "error", err)
	}
	before := s.metadata.Catalog()
	openErr := s.openFiles(before)
	envelope, waiting := s.operator.WithCopies(s.swarmsCatalogs).Servable(snapshot, s.Self().ID, s.files.Finds)
	announced, _ := catalog.Inspect(envelope) // The folder has signed it.
	if !slices.EqualFunc(s.stillListed(before), s.stillListed(announced), sameVersion) {
		openErr = s.openFiles(announced)
	}

	var manifests []*manifest.Manifest
	for _, source := range slices.Concat(snapshot.Sources, retired) {
		if _, listed := announced.Model(source.Manifest.ID()); listed {
			manifests = append(manifests, source.Manifest)
			s.metadata.Profiles.Add(source.Profile)
		}
	}
	if s.Paused() == nil {
		s.operator.NoteAnnounced(announced)
	}
	_, err := s.metadata.Offer(envelope, manifests...)
	errs := []error{openErr, waiting, err}
	// The seed may have had this catalogue already, from a peer, but not its manifests.
	for _, m := range manifests {
		if _, had := s.metadata.Model(m.ID()); had {
			continue
		}
		if _, err := s.metadata.Add(m.Raw()); waiting == nil {
			errs = append(errs, err)
		}
	}
	s.offerReplaced(s.operator.Replaced(s.metadata.Catalog()))
	s.pauseIfDue()
	s.log.Info("the seed is serving the models in its catalogue", "version", snapshot.Catalog.Version, "models", len(snapshot.Sources))
	return errors.Join(errs...)
}

// openFiles opens the files of the published versions, and of any other that c lists. It leaves out those that are suspended.
func (s *Seed) openFiles(c catalog.Catalog) error {
	s.leftOut = s.metadata.Suspended()
	isSuspended := func(source store.Source) bool { return slices.Contains(s.leftOut, source.Manifest.ID()) }
	return s.files.Set(slices.DeleteFunc(slices.Concat(s.published, s.stillListed(c)), isSuspended)...)
}

// stillListed returns the versions that the folder has retired but c lists, as it does while their replacements wait.
func (s *Seed) stillListed(c catalog.Catalog) []store.Source {
	return slices.DeleteFunc(slices.Clone(s.retired), func(source store.Source) bool { return !c.IsReleased(source.Manifest.ID()) })
}

func (s *Seed) offerReplaced(versions []manifest.Hash) {
	s.metadata.SetOwnReplaced(s.files.SetReplaced(s.served, versions))
}

// followSwarm keeps what the seed uploads in step with the swarm's catalogue, which may be ahead of the folder's, with its rival, and
// with the replaced versions' files, until the seed stops.
func (s *Seed) followSwarm() {
	var seen catalog.Stamp
	var replaced []manifest.Hash
	for s.ctx.Err() == nil {
		changed := s.metadata.Changed()
		s.offerMu.Lock()
		c := s.metadata.Catalog()
		if !slices.Equal(s.leftOut, s.metadata.Suspended()) {
			_ = s.openFiles(c) // The seed reports files that cannot be opened when it reads the operator's folder.
		}
		if c.Stamp() != seen {
			seen = c.Stamp()
			replaced = s.operator.Replaced(c)
		}
		s.offerReplaced(replaced)
		s.offerMu.Unlock()
		select {
		case <-s.ctx.Done():
		case <-changed:
		case <-time.After(replacedFilesInterval):
		}
	}
}

// withFiles returns the sources that are not on a web server.
func withFiles(all []*publish.Source) (sources []store.Source) {
	for _, source := range all {
		if len(source.Paths) > 0 {
			sources = append(sources, store.Source{Manifest: source.Manifest, Paths: source.Paths, ChunkHashes: source.ChunkHashes})
		}
	}
	return sources
}

func sameVersion(a, b store.Source) bool { return a.Manifest.Hash() == b.Manifest.Hash() }
