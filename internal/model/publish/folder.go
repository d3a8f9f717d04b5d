// Package publish is the operator's side of the swarm: it cuts GGUF files into
// slices, and signs the catalogue that lists them.
//
// All of its state is in one folder:
//
//	catalog.json             the signed catalogue
//	signing-KEY.pem          the signing key, needed only to change the catalogue
//	models/HASH.manifest     a model's manifest
//	models/HASH.chunks       the hashes of all its chunks, slice after slice
//	models/HASH.files        where its GGUF files are; they are never copied
//
// Slicing a model is slow and changes nothing that others see. Changing the
// catalogue is one atomic write, which a running seed notices (see Follow).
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
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	catalogFile = "catalog.json"
	lockFile    = "catalog.lock"
	modelsDir   = "models"
)

// ErrNoSwarm reports a folder in which Init has not been run.
var ErrNoSwarm = errors.New("no swarm has been set up")

// ErrBehind reports a folder that lacks changes which the swarm has, as after a restore from a backup.
var ErrBehind = errors.New("the operator's folder is behind the swarm")

// Folder is an operator's folder. Several processes may use it at once.
type Folder struct{ dir string }

// Init starts a swarm in dir: a new signing key, and a catalogue without models.
func Init(dir string, trackers []wire.Peer, seeds []wire.PeerID) (*Folder, error) {
	signer := catalog.NewSigner()
	first := catalog.Catalog{Version: 1, Key: signer.Key(), Trackers: asTrackers(trackers), Seeds: seeds}
	envelope, err := first.Sign(signer)
	if err != nil {
		return nil, err
	}
	f := &Folder{dir: dir}
	if err := os.MkdirAll(f.path(modelsDir), 0o755); err != nil {
		return nil, err
	}
	err = f.locked(func() error {
		if _, err := os.Stat(f.path(catalogFile)); !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s already holds a swarm", dir)
		}
		if err := f.saveSigner(signer); err != nil {
			return err
		}
		return durable.WriteFile(f.path(catalogFile), envelope, 0o644)
	})
	if err != nil {
		return nil, err
	}
	return f, nil
}

// Open opens the folder of an existing swarm.
func Open(dir string) (*Folder, error) {
	f := &Folder{dir: dir}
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

// Invite returns an invite with the current key and trackers.
func (f *Folder) Invite() (catalog.Invite, error) {
	c, err := f.Catalog()
	return c.Invite(), err
}

// CheckAgainst returns ErrBehind if copied, a node's copy of the catalogue, is newer than the
// folder's, or is another of the same version. Nodes would ignore what such a folder signs, until its version
// passed theirs and undid their changes. A copy that is missing, damaged or another swarm's shows nothing.
func (f *Folder) CheckAgainst(copied []byte) error {
	ours, err := f.Catalog()
	if err != nil {
		return err
	}
	// Only contents are signed, so anybody can make another envelope for the same catalogue.
	if theirs, err := catalog.Verify(copied, ours.Key); err == nil && theirs.Version >= ours.Version && !reflect.DeepEqual(theirs, ours) {
		return fmt.Errorf("%w, whose catalogue has version %d", ErrBehind, theirs.Version)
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
	if c, err = catalog.Inspect(envelope); err != nil {
		return nil, c, fmt.Errorf("%s is damaged; any node's library has a copy: %w", f.path(catalogFile), err)
	}
	return envelope, c, nil
}

// Add lists a model that Slice has prepared, in place of any with its name.
func (f *Folder) Add(m *manifest.Manifest) error {
	return f.update(func(c *catalog.Catalog, _ *catalog.Signer) error {
		if _, err := f.source(m.Hash()); err != nil {
			return err
		}
		c.Models = append(without(c.Models, m.Name()), catalog.Entry(m))
		return nil
	})
}

// Withdraw takes a model off the catalogue. Its GGUF files are left alone.
func (f *Folder) Withdraw(name string) error {
	return f.update(func(c *catalog.Catalog, _ *catalog.Signer) error {
		if _, ok := c.Named(name); !ok {
			return fmt.Errorf("unknown model %q: it is not in the catalogue", name)
		}
		c.Models = without(c.Models, name)
		return nil
	})
}

func without(models []catalog.Model, name string) []catalog.Model {
	return slices.DeleteFunc(slices.Clone(models), func(m catalog.Model) bool { return m.Name == name })
}

// SetTrackers replaces the swarm's trackers. Nodes hear of it through one that
// they already know, so keep an old one running until they have.
func (f *Folder) SetTrackers(trackers []wire.Peer) error {
	return f.update(func(c *catalog.Catalog, _ *catalog.Signer) error {
		if len(trackers) == 0 {
			return errors.New("a swarm needs at least one tracker")
		}
		c.Trackers, c.TrackersSince = asTrackers(trackers), c.Version
		return nil
	})
}

func asTrackers(peers []wire.Peer) (trackers []wire.Peer) {
	for _, p := range peers {
		trackers = append(trackers, wire.Peer{ID: p.ID, Role: wire.Tracker, Reach: wire.ReachDialable, Addrs: p.Addrs})
	}
	return trackers
}

// SetSeeds replaces the list of nodes that are believed when they say that they
// are the operator's seeds.
func (f *Folder) SetSeeds(seeds []wire.PeerID) error {
	return f.update(func(c *catalog.Catalog, _ *catalog.Signer) error {
		c.Seeds = seeds
		return nil
	})
}

// RotateKey hands the swarm over to a new signing key, and deletes the old one.
// Earlier invites go on working.
func (f *Folder) RotateKey() error {
	var retired catalog.Key
	err := f.update(func(c *catalog.Catalog, signer *catalog.Signer) error {
		next := catalog.NewSigner()
		if err := c.HandOver(*signer, next.Key()); err != nil {
			return err
		}
		retired, *signer = signer.Key(), next
		// Both keys are on disk until the catalogue has moved from one to the other.
		return f.saveSigner(next)
	})
	if err != nil {
		return err
	}
	return os.Remove(f.signerPath(retired))
}

// update signs the next version of the catalogue, as change leaves it.
func (f *Folder) update(change func(*catalog.Catalog, *catalog.Signer) error) error {
	return f.locked(func() error {
		old, err := f.Catalog()
		if err != nil {
			return err
		}
		signer, err := f.loadSigner(old.Key)
		if err != nil {
			return err
		}
		next := old
		next.Version++
		if err := change(&next, &signer); err != nil {
			return err
		}
		envelope, err := next.Sign(signer)
		if err != nil {
			return err
		}
		if err := durable.WriteFile(f.path(catalogFile), envelope, 0o644); err != nil {
			return err
		}
		for _, m := range old.Models {
			if _, listed := next.Model(m.ID()); !listed {
				f.forget(m.Manifest)
			}
		}
		return nil
	})
}

// locked keeps two publishers from signing different catalogues with one version.
func (f *Folder) locked(do func() error) error {
	lock := flock.New(f.path(lockFile))
	if err := lock.Lock(); err != nil {
		return err
	}
	return errors.Join(do(), lock.Unlock())
}

// checkKey reports whether the signing key is at hand, so that its absence can
// be found before an hour of slicing instead of after.
func (f *Folder) checkKey() error {
	c, err := f.Catalog()
	if err == nil {
		_, err = f.loadSigner(c.Key)
	}
	return err
}

func (f *Folder) loadSigner(key catalog.Key) (catalog.Signer, error) {
	text, err := os.ReadFile(f.signerPath(key))
	if err != nil {
		return catalog.Signer{}, fmt.Errorf("changing the catalogue needs the signing key: %w", err)
	}
	return catalog.ParseSigner(text)
}

func (f *Folder) saveSigner(s catalog.Signer) error {
	text, err := s.PEM()
	if err != nil {
		return err
	}
	return durable.WriteFile(f.signerPath(s.Key()), text, 0o600)
}

func (f *Folder) signerPath(key catalog.Key) string {
	return f.path("signing-" + key.String() + ".pem")
}

func (f *Folder) path(name string) string { return filepath.Join(f.dir, name) }
