// Package publish is the operator's side of the swarm: it cuts GGUF files into
// slices, and signs the catalogue that lists them.
//
// All of its state is in one folder:
//
//	catalog.json             the signed catalogue
//	signing-KEY.pem          the signing key, needed only to change the catalogue
//	root.pem                 the root key, until the operator moves it somewhere safer
//	invites/NAME.pem         the ticket of each named invite
//	models/HASH.manifest     a model's manifest
//	models/HASH.chunks       the hashes of all its chunks, slice after slice
//	models/HASH.files        where its GGUF files are; the files themselves are never copied
//
// A model that is published from a web server has only its manifest here.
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
	"reflect"
	"slices"

	"github.com/gofrs/flock"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/popularity"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	catalogFile = "catalog.json"
	lockFile    = "catalog.lock"
	modelsDir   = "models"
)

// ErrNoSwarm means that a folder holds no swarm, because Init has not been run in it.
var ErrNoSwarm = errors.New("no swarm has been set up")

// ErrBehind means that the swarm has a newer catalogue than the operator's folder. That happens
// when the folder was restored from a backup, or when somebody else has used the signing key.
var ErrBehind = errors.New("the operator's folder is behind the swarm, which has a newer catalogue")

// Folder is the folder in which an operator keeps a swarm's keys, catalogue and manifests. Several
// processes may use it at once.
type Folder struct{ dir, rootPath string }

func folderAt(dir string) *Folder { return &Folder{dir: dir, rootPath: filepath.Join(dir, rootFile)} }

// Init creates a new swarm in dir, with a root key, a signing key, and a catalogue without models.
// If seedAddrs are given, they are the addresses of the seeds, in the same order.
func Init(dir string, trackers []wire.Peer, seeds []wire.PeerID, seedAddrs ...string) (*Folder, error) {
	root := catalog.NewSigner()
	signer := catalog.NewSigner()
	first := catalog.Catalog{Seeds: seeds, SeedAddrs: make(map[wire.PeerID]string)}
	for i, addr := range seedAddrs {
		first.SeedAddrs[seeds[i]] = addr
	}
	if err := first.SetCharter(catalog.Charter{Key: signer.Key(), Trackers: asTrackers(trackers)}, root); err != nil {
		return nil, err
	}
	// Start the catalogue at version 1, because version 0 means that there is no catalogue.
	first.Version++
	f := folderAt(dir)
	if err := os.MkdirAll(f.path(modelsDir), 0o755); err != nil {
		return nil, err
	}
	err := f.locked(func() error {
		switch _, err := f.Catalog(); {
		case errors.Is(err, catalog.ErrFirstFormat):
			return err
		case !errors.Is(err, ErrNoSwarm):
			return fmt.Errorf("%s already holds a swarm", dir)
		}
		if err := errors.Join(saveKey(f.rootPath, root), saveKey(f.signerPath(signer.Key()), signer)); err != nil {
			return err
		}
		return f.write(first, signer)
	})
	if err != nil {
		return nil, err
	}
	return f, nil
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

// CheckAgainst compares the folder's catalogue with copied, which is some node's copy. It returns
// ErrBehind if the copy is newer, or has the same version but other contents. Nodes would ignore
// what such a folder signs until its version passed theirs, and it would then undo their changes. A
// copy that is missing, damaged or from another swarm is ignored.
func (f *Folder) CheckAgainst(copied []byte) error {
	ours, err := f.Catalog()
	if err != nil {
		return err
	}
	// Compare the decoded catalogues, and not their bytes. Only the contents are signed, so anybody
	// can make a different envelope for the same catalogue.
	theirs, err := catalog.Verify(copied, ours.Root)
	notOlder := err == nil && theirs.Version >= ours.Version
	if notOlder && !reflect.DeepEqual(theirs, ours) {
		return fmt.Errorf("%w (the swarm has version %d)", ErrBehind, theirs.Version)
	}
	return nil
}

func (f *Folder) read() (envelope []byte, c catalog.Catalog, err error) {
	envelope, err = os.ReadFile(f.path(catalogFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, c, fmt.Errorf("%w in %s", ErrNoSwarm, f.dir)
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
		return nil, c, fmt.Errorf("%s is damaged; restore it from the file of the same name in any node's library folder: %w", f.path(catalogFile), err)
	}
	return envelope, c, nil
}

// Add lists in the catalogue a model that Slice has prepared, replacing any model with the same
// name. The profile may be the zero value.
func (f *Folder) Add(m *manifest.Manifest, profile popularity.Profile) error {
	source, err := f.source(catalog.Entry(m))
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
	return f.update(func(c *catalog.Catalog) error {
		if _, err := f.source(entry); err != nil {
			return err
		}
		replaced, _ := c.Named(entry.Name)
		entry.About = about(replaced.About, metadata)
		unlist(c, entry.Name)
		c.Models = append(c.Models, entry)
		if profile.Exists() {
			if c.Profiles == nil {
				c.Profiles = make(map[manifest.Hash][]byte)
			}
			c.Profiles[entry.Manifest] = profile.Encode()
		}
		return nil
	})
}

// Withdraw takes a model off the catalogue. Its GGUF files are left alone.
func (f *Folder) Withdraw(name string) error {
	return f.update(func(c *catalog.Catalog) error {
		if _, ok := c.Named(name); !ok {
			return fmt.Errorf("unknown model %q: it is not in the catalogue", name)
		}
		unlist(c, name)
		return nil
	})
}

// unlist removes the model with a given name from c, along with its usage profile. It does nothing
// if there is no such model.
func unlist(c *catalog.Catalog, name string) {
	if entry, ok := c.Named(name); ok {
		delete(c.Profiles, entry.Manifest)
	}
	c.Models = slices.DeleteFunc(slices.Clone(c.Models), func(m catalog.Model) bool { return m.Name == name })
}

// SetSeeds replaces the catalogue's list of seeds. A node that claims to be a seed is believed only
// if it is on that list.
func (f *Folder) SetSeeds(seeds []wire.PeerID) error {
	return f.update(func(c *catalog.Catalog) error {
		c.Seeds = seeds
		return nil
	})
}

// SetSeedAddress records the address at which a seed can be dialled. Invites then include that
// address, so that a newcomer can start while no tracker answers.
func (f *Folder) SetSeedAddress(seed wire.PeerID, addr string) error {
	return f.update(func(c *catalog.Catalog) error {
		c.Seeds = union(c.Seeds, []wire.PeerID{seed})
		if c.SeedAddrs == nil {
			c.SeedAddrs = make(map[wire.PeerID]string)
		}
		c.SeedAddrs[seed] = addr
		return nil
	})
}

// update applies change to the catalogue, and signs and saves the result as the next version.
func (f *Folder) update(change func(*catalog.Catalog) error) error {
	return f.locked(func() error {
		c, signer, err := f.catalogAndSigner()
		if err != nil {
			return err
		}
		listed := c.Models
		c.Version++
		if c.Version%catalog.EpochVersions == 0 {
			return errors.New("this signing key has signed as many changes of the catalogue as one key may; run `kestrel rotate-key` to get a new one")
		}
		if err := change(&c); err != nil {
			return err
		}
		if err := f.write(c, signer); err != nil {
			return err
		}
		for _, m := range listed {
			if _, still := c.Model(m.ID()); !still {
				f.forget(m.Manifest)
			}
		}
		return nil
	})
}

// catalogAndSigner returns the current catalogue, for changing, and the key to sign the result with.
func (f *Folder) catalogAndSigner() (catalog.Catalog, catalog.Signer, error) {
	c, err := f.catalogToChange()
	if err != nil {
		return c, catalog.Signer{}, err
	}
	signer, err := f.loadSigner(c.Key)
	return c, signer, err
}

// catalogToChange returns the current catalogue. It returns an error if the catalogue has fields
// that this build does not know, because signing it again would lose them.
func (f *Folder) catalogToChange() (catalog.Catalog, error) {
	envelope, c, err := f.read()
	if err != nil {
		return c, err
	}
	return c, catalog.CheckRewritable(envelope)
}

// write signs c, and makes it the folder's catalogue.
func (f *Folder) write(c catalog.Catalog, signer catalog.Signer) error {
	envelope, err := c.Sign(signer)
	if err != nil {
		return err
	}
	return durable.WriteFile(f.path(catalogFile), envelope, 0o644)
}

// locked calls do while holding the folder's lock file, so that two processes cannot sign different
// catalogues with the same version.
func (f *Folder) locked(do func() error) error {
	lock := flock.New(f.path(lockFile))
	if err := lock.Lock(); err != nil {
		return err
	}
	return errors.Join(do(), lock.Unlock())
}

func (f *Folder) path(name string) string { return filepath.Join(f.dir, name) }
