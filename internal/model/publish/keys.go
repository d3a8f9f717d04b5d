package publish

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const rootFile = "root.pem"

// ErrNoRoot means that an operation needs the root key, and the key's file is missing or holds
// another key.
var ErrNoRoot = errors.New("this change needs the root key")

// RootPath returns where the folder looks for the root key.
func (f *Folder) RootPath() string { return f.rootPath }

// WithRoot returns a Folder for the same swarm that reads the root key from the given path.
func (f *Folder) WithRoot(path string) *Folder { return &Folder{dir: f.dir, rootPath: path} }

// SetTrackers replaces the swarm's trackers. It needs the root key. Nodes learn of the change from
// a tracker that they already know, so keep an old tracker running until they have.
func (f *Folder) SetTrackers(trackers []wire.Peer) error {
	if len(trackers) == 0 {
		return errors.New("a swarm needs at least one tracker")
	}
	return f.locked(func() error {
		c, signer, err := f.catalogAndSigner()
		if err != nil {
			return err
		}
		charter := c.Charter
		charter.Epoch++
		charter.Trackers = asTrackers(trackers)
		if err := f.recharter(&c, charter); err != nil {
			return err
		}
		return f.write(c, signer)
	})
}

func asTrackers(peers []wire.Peer) (trackers []wire.Peer) {
	for _, p := range peers {
		trackers = append(trackers, wire.Peer{ID: p.ID, Role: wire.Tracker, Reach: wire.ReachDialable, Addrs: p.Addrs})
	}
	return trackers
}

// RotateKey uses the root key to appoint a new signing key, and deletes the old one. It works even
// if the old key is lost. The new catalogue supersedes everything that the old key has signed or
// will sign. It also supersedes copies, which are catalogues collected from nodes, and may have
// later charters than the folder's. Existing invites go on working.
func (f *Folder) RotateKey(copies ...[]byte) error { return f.rotateKey(false, copies) }

// RotateStolenKey is like RotateKey, and also marks as untrusted every model that the old key has
// listed, other than those in the folder's catalogue. Nodes then run such a model only for a user
// who asks for that exact version.
func (f *Folder) RotateStolenKey(copies ...[]byte) error { return f.rotateKey(true, copies) }

func (f *Folder) rotateKey(stolen bool, copies [][]byte) error {
	return f.locked(func() error {
		read := f.catalogToChange
		if stolen {
			// Replacing a stolen key skips the usual check that the catalogue has no unknown
			// fields. Otherwise a thief could prevent the rotation by adding such a field.
			read = f.Catalog
		}
		c, err := read()
		if err != nil {
			return err
		}
		retired := c.Key
		next := catalog.NewSigner()
		charter := nextCharter(c, stolen, copies)
		charter.Key = next.Key()
		if err := f.recharter(&c, charter); err != nil {
			return err
		}
		// Save the new key before the catalogue, and delete the old key afterwards, so that a crash
		// cannot leave a catalogue without its key.
		if err := saveKey(f.signerPath(next.Key()), next); err != nil {
			return err
		}
		if err := f.write(c, next); err != nil {
			return err
		}
		if err := os.Remove(f.signerPath(retired)); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}

// nextCharter returns a charter that supersedes the charters of c and of the copies, and lists
// every stolen key that any of them lists. If stolen is set, it also lists the signing keys of all
// those charters as stolen, since the folder may be older than the theft.
func nextCharter(c catalog.Catalog, stolen bool, copies [][]byte) catalog.Charter {
	superseded := []catalog.Charter{c.Charter}
	for _, copied := range copies {
		if theirs, err := catalog.Verify(copied, c.Root); err == nil && theirs.Epoch > c.Epoch {
			superseded = append(superseded, theirs.Charter)
		}
	}

	next := c.Charter
	record := func(theft catalog.Theft) {
		if !slices.ContainsFunc(next.Thefts, func(known catalog.Theft) bool { return known.Key == theft.Key }) {
			next.Thefts = append(next.Thefts, theft)
		}
	}
	for _, old := range superseded {
		next.Epoch = max(next.Epoch, old.Epoch+1)
		for _, theft := range old.Thefts {
			record(theft)
		}
	}
	if !stolen {
		return next
	}
	for _, old := range superseded {
		theft := catalog.Theft{Key: old.Key}
		for _, m := range c.Models {
			theft.Genuine = append(theft.Genuine, m.Manifest)
		}
		record(theft)
	}
	return next
}

// recharter signs a charter with the root key, and makes it the charter of c.
func (f *Folder) recharter(c *catalog.Catalog, charter catalog.Charter) error {
	root, err := loadKey(f.rootPath)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNoRoot, err)
	}
	if root.Key() != c.Root {
		return fmt.Errorf("%w, but %s holds a different key", ErrNoRoot, f.rootPath)
	}
	return c.SetCharter(charter, root)
}

// Signer returns the swarm's signing key. The operator also uses it to prove their identity to
// trackers.
func (f *Folder) Signer() (catalog.Signer, error) {
	c, err := f.Catalog()
	if err != nil {
		return catalog.Signer{}, err
	}
	return f.loadSigner(c.Key)
}

func (f *Folder) loadSigner(key catalog.Key) (catalog.Signer, error) {
	signer, err := loadKey(f.signerPath(key))
	if err != nil {
		return signer, fmt.Errorf("this change needs the signing key (if it is lost, `kestrel rotate-key` makes another): %w", err)
	}
	return signer, nil
}

func (f *Folder) signerPath(key catalog.Key) string {
	return f.path("signing-" + key.String() + ".pem")
}

func loadKey(path string) (catalog.Signer, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return catalog.Signer{}, err
	}
	return catalog.ParseSigner(text)
}

func saveKey(path string, s catalog.Signer) error {
	text, err := s.PEM()
	if err != nil {
		return err
	}
	return durable.WriteFile(path, text, 0o600)
}
