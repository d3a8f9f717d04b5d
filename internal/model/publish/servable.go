package publish

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// announcedFile, in the history, lists the released versions in the last catalogue that a seed has taken from this folder, and
// those that have gone out without a seed since. It is kept here, because the seed's and the tracker's own folders may come back from an older disk.
const announcedFile = "announced.json"

// announcements is the path of announcedFile.
type announcements string

// Servable returns the catalogue that a seed is to announce for a snapshot. That is the snapshot's own, unless it replaces a model
// with one whose files are away. It is then an interim one, and the error says what waits.
//
// Nothing waits if there is another seed, which may have announced it. The function hasFiles tells whether the seed has found a
// version's files.
func (f *Folder) Servable(s Snapshot, seed wire.PeerID, hasFiles func(manifest.Hash) bool) (envelope []byte, waiting error) {
	var away []manifest.Hash
	for _, m := range f.neverAnnounced(s.Catalog, settledProvenance(f), false) {
		if !s.canServe(m, hasFiles) {
			away = append(away, m.Manifest)
		}
	}
	away = withPartners(s.Catalog, away)
	envelope = s.Envelope
	if len(away) > 0 && slices.Equal(s.Catalog.Seeds, []wire.PeerID{seed}) {
		// A version that was published after the snapshot waits too, since the seed has yet to open its files.
		mustWait := func(m catalog.Model) bool {
			return slices.Contains(away, m.Manifest) || !hasHeardOf(s.Catalog, m)
		}
		switch interim, heldBack, err := f.interim(mustWait); {
		case heldBack == nil:
		case err == nil:
			envelope = interim
			waiting = fmt.Errorf("the swarm keeps the earlier version of %s until the new one's files are back", strings.Join(heldBack, " and "))
		default: // Everything waits then, unless that might be a ban or a withdrawal.
			if theirs := newestOf(f.copies(), s.Catalog.Root); theirs.Nonce == s.Catalog.Nonce && theirs.Epoch == s.Catalog.Epoch && theirs.Version > 0 {
				envelope = theirs.Envelope
				waiting = fmt.Errorf("no change is announced, because the new files of %s are away, and no catalogue can be saved without them: %w", strings.Join(heldBack, " and "), err)
			}
		}
	}

	return envelope, waiting
}

// NoteAnnounced records that a seed is about to offer a catalogue to the swarm, so that none of its versions is held back later.
func (f *Folder) NoteAnnounced(c catalog.Catalog) {
	if c.Version == 0 || slices.Equal(f.announced.list(), manifestsOf(c.Models)) {
		return
	}
	// A seed may have the folder only to read, and then signs nothing either.
	_ = lockedSoon(f, func() error {
		current, err := f.Catalog()
		if err != nil {
			return err
		}
		return f.announced.note(current, manifestsOf(c.Models)...)
	})
}

// neverAnnounced returns the released models of c that the swarm cannot have had from this folder, or from another copy of it. Only
// those may wait for the seed, since to hold back any other would undo a replacement. That no tracker at hand lists a version
// rules another copy out only if that tracker is sure of its catalogue.
func (f *Folder) neverAnnounced(c catalog.Catalog, own provenance, trackerIsSure bool) []catalog.Model {
	announced := f.announced.list()
	return slices.DeleteFunc(slices.Clone(c.Models), func(m catalog.Model) bool {
		cameWithCopy := own.Unconfirmed && !slices.Contains(own.Released, m.Manifest)
		return (cameWithCopy && !trackerIsSure) || slices.Contains(announced, m.Manifest)
	})
}

// note adds some versions to announcedFile, and drops any other that c does not offer. The caller must hold the folder's lock.
func (a announcements) note(c catalog.Catalog, versions ...manifest.Hash) error {
	stillOffered := slices.DeleteFunc(a.list(), func(h manifest.Hash) bool { return !c.IsReleased(h.ModelID()) })
	return a.set(union(slices.Clone(versions), stillOffered...))
}

func (a announcements) set(versions []manifest.Hash) error {
	if slices.Equal(versions, a.list()) {
		return nil
	}
	text, _ := json.Marshal(versions) // Hashes always marshal.
	return errors.Join(durable.Mkdir(filepath.Dir(string(a)), 0o755), durable.WriteFile(string(a), text, 0o644))
}

// list returns what announcedFile lists.
func (a announcements) list() (versions []manifest.Hash) {
	text, _ := os.ReadFile(string(a))
	_ = json.Unmarshal(text, &versions) // Without the record, the nodes' catalogues decide.
	return versions
}

// canServe reports whether a model's records are sound, and the seed has any files that it needs.
func (s Snapshot) canServe(m catalog.Model, hasFiles func(manifest.Hash) bool) bool {
	hasRecords := slices.ContainsFunc(s.Sources, func(source *Source) bool { return source.Manifest.Hash() == m.Manifest })
	return m.Publisher != "" || (hasRecords && (m.URL != "" || hasFiles(m.Manifest)))
}
