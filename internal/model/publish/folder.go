// Package publish is the operator's side of the swarm: it cuts GGUF files into
// slices, and signs the catalogue that lists them.
//
// All of its state is in one folder:
//
//	catalog.json             the signed catalogue
//	catalog.spare            a second copy of it
//	signing-KEY.pem          the signing key, needed only to change the catalogue
//	root.pem                 the root key, until the operator moves it somewhere safer
//	invites/NAME.pem         the ticket of each invite
//	invites/batch.key        the key that endorses the enrolled invites of a large swarm
//	names.json               what each model's name has stood for, and which texts came from its file
//	history/STAMP            the catalogues that this one descends from, for CatchUp
//	models/HASH.manifest     a model's manifest
//	models/HASH.chunks       the hashes of all its chunks, slice after slice
//	models/HASH.profile      its usage profile
//	models/HASH.files        where its GGUF files are; the files themselves are never copied
//
// A model that is published from a web server has only its manifest here. A retired version keeps its records for a while.
//
// Slicing a model is slow, but nobody else sees any effect until the catalogue
// changes. That is one atomic write, which a running seed notices (see Follow).
package publish

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/popularity"
)

const (
	catalogFile = "catalog.json"
	lockFile    = "catalog.lock"
	// spareFile is a second copy of the catalogue. It has the changes that the swarm has yet to hear of, which no node's copy has.
	spareFile = "catalog.spare"
)

// ModelsDir is the subfolder that has the records of the published models.
const ModelsDir = "models"

// ErrNoSwarm means that a folder holds no swarm, because Init has not been run in it.
var ErrNoSwarm = errors.New("no swarm has been set up")

// howToRestore is the advice for a folder whose catalogue is damaged or missing.
const howToRestore = "restore it from " + spareFile + " beside it, from a backup, or from the file of the same name in any node's library folder, such as tracker/library"

// Folder is the folder in which an operator keeps a swarm's keys, catalogue and manifests. Several
// processes may use it at once.
type Folder struct {
	dir, rootPath string
	// History has the catalogues that the folder's own descends from.
	History   History
	notes     provenanceNotes
	announced announcements
	tickets   ticketDir
	names     nameFile
	models    modelDir

	// copies collects the nodes' copies of the catalogue. See WithCopies.
	copies func() []Copy
	// check may refuse any change. See WithCheck.
	check func() error
	// permit may refuse a change of the catalogue that it is given. See Submit.
	permit func(catalog.Catalog) error
	// warn reports what the operator should know of a change that has succeeded. See WithWarnings.
	warn func(error)
	// consent holds what WithConsent was given.
	consent func(reason error) error
	// askedBy is the invite of the publisher who has asked for the changes, or zero if the operator has.
	askedBy catalog.Key
	// releaseStands holds what WithReleases was given.
	releaseStands map[string]bool
}

func folderAt(dir string) *Folder {
	history := HistoryIn(dir)
	return &Folder{
		dir: dir, rootPath: filepath.Join(dir, RootFile), History: history,
		notes:     provenanceNotes{history.file(provenanceFile), filepath.Join(dir, catalogFile)},
		announced: announcements(history.file(announcedFile)),
		tickets:   ticketDir(filepath.Join(dir, invitesDir)),
		names:     nameFile(filepath.Join(dir, namesFile)),
		models:    modelDir(filepath.Join(dir, ModelsDir)),

		copies: func() []Copy { return nil }, check: func() error { return nil }, warn: func(error) {},
		consent: func(error) error { return nil },
		permit:  func(catalog.Catalog) error { return history.checkNotFollowed() },
	}
}

// Open opens the folder of an existing swarm.
func Open(dir string) (*Folder, error) {
	f := folderAt(dir)
	if _, err := f.Catalog(); err != nil {
		return nil, err
	}
	return f, nil
}

// Catalog returns the current catalogue.
func (f *Folder) Catalog() (catalog.Catalog, error) {
	_, c, err := f.read()
	return c, err
}

// Envelope returns the current catalogue as it was signed.
func (f *Folder) Envelope() ([]byte, error) {
	envelope, _, err := f.read()
	return envelope, err
}

func (f *Folder) read() (envelope []byte, c catalog.Catalog, err error) {
	envelope, err = os.ReadFile(f.path(catalogFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, c, f.explainMissingCatalog()
	}
	if err != nil {
		return nil, c, err
	}
	c, err = catalog.Inspect(envelope)
	if errors.Is(err, catalog.ErrFirstFormat) {
		return nil, c, fmt.Errorf("%w, so this swarm cannot be carried over. Rename the folder %s, start a new swarm with `kestrel init HOST`, "+
			"publish the same files again, and send out the new invite. Volunteers keep the experts that they have", err, f.dir)
	}
	if err != nil {
		return nil, c, fmt.Errorf("%s is damaged; %s: %w", f.path(catalogFile), howToRestore, err)
	}
	return envelope, c, nil
}

// Add lists in the catalogue a model that Slice has prepared, replacing any model with the same
// name. The profile may be the zero value.
func (f *Folder) Add(m *manifest.Manifest, profile popularity.Profile) error {
	source, err := f.models.source(catalog.Entry(m))
	if err != nil {
		return err
	}
	var metadata gguf.Metadata
	// It is no error if the model's file cannot be opened here, because the file only supplies a
	// default description and licence.
	if file, err := gguf.Open(source.Paths[0]); err == nil {
		defer file.Close()
		metadata = file.Metadata
	}
	return f.add(catalog.Entry(m), metadata, profile)
}

func (f *Folder) add(entry catalog.Model, metadata gguf.Metadata, profile popularity.Profile) error {
	return f.update(func(d *draft) error {
		source, err := f.models.source(entry)
		if err != nil {
			return err
		}
		d.maxParts = len(source.Manifest.FileBytes())
		return d.publish(entry, metadata, profile, false)
	})
}

// list releases a model in the draft, in place of any with the same name. The entry's texts are those of the model's file.
func (d *draft) list(entry catalog.Model, profile popularity.Profile) {
	d.describe(&entry)
	entry.NameReusedIn = d.nameReusedIn(entry)
	d.takeBackWithdrawal(entry)
	d.replace(&entry, profile, func() {
		d.unlist(entry.Name)
		if d.IsStaged(entry.ID()) {
			d.unstage(entry.Name)
		}
	})
	d.Models = append(d.Models, entry)
	if d.parent.IsStaged(entry.ID()) { // 82c33128 recorded staged versions as announced too.
		d.before = append(d.before, func() error { return d.folder.announced.set(without(d.folder.announced.list(), entry.Manifest)) })
	}
	if !d.parent.IsReleased(entry.ID()) {
		d.released = union(d.released, entry.Manifest)
	}
}

// replace calls remove to take out of the draft whatever an entry replaces, and then sets the entry's profile. Without a new
// profile, the same model keeps the one that it has.
func (d *draft) replace(entry *catalog.Model, profile popularity.Profile, remove func()) {
	listed, _ := d.Model(entry.ID())
	entry.Profile = listed.Profile
	encoded := d.Profiles[entry.Manifest]
	if profile.Exists() {
		encoded = profile.Encode()
	}
	remove()
	if encoded != nil {
		entry.Profile = catalog.ProfileDigest(encoded)
		path := d.folder.models.path(entry.Manifest, profileSuffix)
		d.before = append(d.before, func() error { return durable.WriteFile(path, encoded, 0o644) })
	}
}

// nameReusedIn returns the NameReusedIn of an entry that is about to be listed. To publish the very model that was withdrawn
// takes that withdrawal back.
func (d *draft) nameReusedIn(entry catalog.Model) uint64 {
	earlier := d.folder.names.entriesOf(d.parent, entry.Name)
	if len(earlier) == 0 {
		return 0
	}
	if _, listed := d.parent.Named(entry.Name); listed || earlier[0].Manifest == entry.Manifest {
		return earlier[0].NameReusedIn
	}
	return d.parent.Version + 1
}

// Withdraw takes a model off the catalogue: its released version if it has one, or its staged one if it has had no other. Its GGUF files are left alone.
func (f *Folder) Withdraw(name string) error {
	return f.restrict(func(d *draft) error {
		if _, ok := d.Named(name); ok {
			d.unlist(name)
			return nil
		}
		if _, ok := d.StagedNamed(name); !ok {
			return fmt.Errorf("unknown model %q: it is not in the catalogue", name)
		}
		// The command may be a repeat of the one that withdrew the released version.
		if len(f.names.entriesOf(d.parent, name)) > 0 {
			return fmt.Errorf("%s has been withdrawn already; to cancel its staged version too, run `kestrel withdraw --staged %[1]s`", name)
		}
		d.cancel(name)
		return nil
	})
}

// DiscardRetired lets donors that need room delete the last copies of the withdrawn and replaced models, until
// another is retired. A join of two catalogues, or the answer to a theft, ends that too.
func (f *Folder) DiscardRetired() error {
	return f.update(func(d *draft) error {
		d.DiscardIn = d.Version
		if n := len(d.Retired); n > 0 {
			d.DiscardedUpTo = d.Retired[n-1].Manifest
		}
		d.milestones.Discarded = d.Version
		return nil
	})
}

// unlist removes the model with a given name, along with its usage profile. It does nothing if there
// is no such model.
func (d *draft) unlist(name string) {
	if entry, ok := d.Named(name); ok {
		delete(d.Profiles, entry.Manifest)
	}
	d.Models = slices.DeleteFunc(d.Models, func(m catalog.Model) bool { return m.Name == name })
}

func (f *Folder) path(name string) string { return filepath.Join(f.dir, name) }
