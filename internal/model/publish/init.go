package publish

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// unfinishedFile holds a new swarm's first catalogue until its keys have been saved. While it is
// there, nobody has been told of the swarm, so those keys are of no value.
const unfinishedFile = "catalog.unfinished"

// Init creates a new swarm in dir, with a root key, a signing key, and a catalogue without models. Its public invite has no
// ticket, so it admits anybody, as suits a lab. If seedAddrs are given, they are the addresses of the seeds, in the same order.
func Init(dir string, trackers []wire.Peer, seeds []wire.PeerID, seedAddrs ...string) (*Folder, error) {
	first := catalog.Catalog{Seeds: seeds, SeedAddrs: make(map[wire.PeerID]string)}
	for i, addr := range seedAddrs {
		first.SeedAddrs[seeds[i]] = addr
	}
	return create(dir, trackers, first, catalog.Signer{})
}

// InitClosed is like Init, for a swarm with one seed that admits only the holders of tickets, so that no invite reveals another.
// It has a public invite only if withPublic is true.
func InitClosed(dir string, trackers []wire.Peer, seed wire.PeerID, seedAddr string, withPublic bool) (*Folder, error) {
	first := catalog.Catalog{Seeds: []wire.PeerID{seed}, SeedAddrs: map[wire.PeerID]string{seed: seedAddr}}
	first.Closed = true
	var public catalog.Signer
	if withPublic {
		public = catalog.NewSigner()
		first.PublicTicket = public.Key()
		first.Invites = []catalog.Key{public.Key()}
	}
	return create(dir, trackers, first, public)
}

// create makes a swarm's keys, and signs its first catalogue. The public invite's ticket may be zero.
func create(dir string, trackers []wire.Peer, first catalog.Catalog, public catalog.Signer) (*Folder, error) {
	root := catalog.NewSigner()
	signer := catalog.NewSigner()
	if err := first.SetCharter(catalog.Charter{Key: signer.Key(), Trackers: asTrackers(trackers)}, root); err != nil {
		return nil, err
	}
	// Start the catalogue at version 1, because version 0 means that there is no catalogue.
	first.Version++
	envelope, err := first.Sign(signer)
	if err != nil {
		return nil, err
	}
	f := folderAt(dir)
	if err := makeFolder(dir); err != nil {
		return nil, err
	}
	err = f.locked(func() error {
		if _, err := f.Catalog(); err == nil {
			return fmt.Errorf("%s already holds a swarm", dir)
		} else if !errors.Is(err, ErrNoSwarm) {
			return err
		}
		for _, path := range f.unfinishedKeys() {
			if err := removeIfThere(path); err != nil {
				return err
			}
		}
		if err := durable.WriteFile(f.path(unfinishedFile), envelope, 0o644); err != nil {
			return err
		}
		if err := errors.Join(saveKey(f.rootPath, root), saveKey(f.signerPath(signer.Key()), signer)); err != nil {
			return err
		}
		if public.Private() != nil {
			if err := f.tickets.save(PublicInvite, public); err != nil {
				return err
			}
		}
		f.tickets.makeTagKey()
		if err := os.Rename(f.path(unfinishedFile), f.path(catalogFile)); err != nil {
			return err
		}
		f.notes.noteSaved(provenance{})
		return durable.SyncDir(dir)
	})
	if err != nil {
		return nil, err
	}
	return f, nil
}

func makeFolder(dir string) error {
	err := os.MkdirAll(filepath.Join(dir, ModelsDir), 0o755)
	if err == nil {
		err = CheckKeepsSecrets(dir)
	}
	return err
}

// CheckKeepsSecrets returns an error if other users could read a new key in dir.
func CheckKeepsSecrets(dir string) error {
	if durable.IsExposed(dir) {
		return fmt.Errorf("the drive of %s keeps no permissions, so other users could read a new key there; "+
			"choose a data folder on another drive, which need not have room for the models, or move this one there", dir)
	}
	return nil
}

// unfinishedKeys returns the files of the keys that an interrupted Init has made.
func (f *Folder) unfinishedKeys() (paths []string) {
	envelope, _ := os.ReadFile(f.path(unfinishedFile)) // A file that cannot be read vouches for no key.
	c, err := catalog.Inspect(envelope)
	if err != nil {
		return nil
	}
	if root, err := loadKey(f.path(RootFile)); err == nil && root.Key() == c.Root {
		paths = append(paths, f.path(RootFile))
	}
	if public, err := f.tickets.load(PublicInvite); err == nil && public.Key() == c.PublicTicket {
		paths = append(paths, f.tickets.path(PublicInvite))
	}
	return append(paths, f.signerPath(c.Key))
}

// explainMissingCatalog returns the error for a folder that has no catalogue. That is ErrNoSwarm only
// if the folder has nothing else of a swarm either.
func (f *Folder) explainMissingCatalog() error {
	unfinished := f.unfinishedKeys()
	for _, dir := range []string{f.dir, f.path(invitesDir), f.path(ModelsDir)} {
		files, _ := os.ReadDir(dir) // Even if a key is overlooked here, saveKey never writes over it.
		for _, file := range files {
			path := filepath.Join(dir, file.Name())
			ofASwarm := strings.HasSuffix(path, ".pem") || strings.HasSuffix(path, manifestSuffix)
			if ofASwarm && !slices.Contains(unfinished, path) {
				return fmt.Errorf("%s is missing, but a swarm's other files are there, such as %s; %s. "+
					"To start a new swarm instead, move the folder %s away", f.path(catalogFile), file.Name(), howToRestore, f.dir)
			}
		}
	}
	return fmt.Errorf("%w in %s", ErrNoSwarm, f.dir)
}
