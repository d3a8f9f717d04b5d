package hosting

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// nextKeyFile holds a node's new key from before the catalogue lists it until it has replaced the old one.
const nextKeyFile = "identity.next"

// oldKeyPrefix begins the name of a key that has been set aside.
const oldKeyPrefix = "identity.old-"

// ReplaceNodesAndInvites gives the tracker and the seed of a data folder that a thief has copied new keys, and revokes the
// named invites. It returns the swarm's other trackers. A node that is running keeps its old key until it is restarted,
// and so can still pass the change on.
func ReplaceNodesAndInvites(dir datadir.Dir, folder *publish.Folder) (others []wire.Peer, _ error) {
	var stolen, fresh publish.NodeKeys
	var trackerErr, seedErr error
	stolen.Tracker, fresh.Tracker, trackerErr = prepareKey(dir.Node(wire.Tracker))
	stolen.Seed, fresh.Seed, seedErr = prepareKey(dir.Node(wire.Seed))
	if err := errors.Join(trackerErr, seedErr); err != nil {
		return nil, err
	}
	signErr := folder.ReplaceNodesAndInvites(stolen, fresh)
	_, finishErr := FinishReplacingKeys(dir)
	if err := errors.Join(signErr, finishErr); err != nil {
		return nil, err
	}
	c, err := folder.Catalog()
	return slices.DeleteFunc(c.Trackers, func(t wire.Peer) bool { return t.ID == fresh.Tracker }), err
}

// prepareKey saves a new key beside that of the node in nodeDir, and returns both ids.
func prepareKey(nodeDir string) (current, next wire.PeerID, err error) {
	if current, err = node.Identity(nodeDir); err != nil {
		return current, next, err
	}
	if err := publish.CheckKeepsSecrets(nodeDir); err != nil {
		return current, next, err
	}
	key := catalog.NewSigner()
	text, err := key.PEM()
	if err != nil {
		return current, next, err
	}
	return current, wire.PeerID(key.Key()), durable.WriteFile(filepath.Join(nodeDir, nextKeyFile), text, 0o600)
}

// FinishReplacingKeys puts in place each new key that the catalogue lists, and reports whether there was any. Call it before
// a tracker or a seed starts, in case ReplaceNodesAndInvites or SignTrackers was interrupted.
func FinishReplacingKeys(dir datadir.Dir) (replaced bool, _ error) {
	if err := takeBackListedKeys(dir); err != nil {
		return false, err
	}
	for _, role := range []wire.Role{wire.Tracker, wire.Seed} {
		path := filepath.Join(dir.Node(role), nextKeyFile)
		text, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return replaced, err
		}
		folder, c, err := datadir.OperatorsCatalog(dir)
		key, _ := catalog.ParseSigner(text) // A damaged key has the zero id, which is not listed.
		if err == nil && c.IsOperator(wire.PeerID(key.Key())) {
			replaced = true
			// A move replaces only the seed's key, and must keep the record of who was revoked.
			if afterTheft := role == wire.Tracker || slices.ContainsFunc(c.BannedPeers, dir.HasNode(wire.Tracker)); afterTheft {
				_ = folder.FreeRevokedNames() // A name that stays taken must not keep the node on its stolen key.
			}
			err = errors.Join(os.Rename(path, filepath.Join(dir.Node(role), node.KeyFile)), durable.SyncDir(dir.Node(role)))
		}
		if err != nil {
			return replaced, err
		}
	}
	return replaced, nil
}

// ReplaceBannedKeys sets aside the key of the data folder's tracker or seed if the catalogue bans it, so that the node makes
// another. A backup may have brought back a key that was replaced as stolen. It returns the roles whose keys it has set aside.
func ReplaceBannedKeys(dir datadir.Dir) (replaced []wire.Role, _ error) {
	_, c, _ := datadir.OperatorsCatalog(dir) // A tracker needs no operator's folder, and a seed fails by itself.
	for _, role := range []wire.Role{wire.Tracker, wire.Seed} {
		isOwn := dir.HasNode(role)
		if !slices.ContainsFunc(c.BannedPeers, func(id wire.PeerID) bool { return !c.IsOperator(id) && isOwn(id) }) {
			continue
		}
		if err := setKeyAside(dir.Node(role)); err != nil {
			return replaced, err
		}
		replaced = append(replaced, role)
	}
	return replaced, nil
}

// replaceEarlierSwarmsKeys sets aside the keys of a tracker and a seed that were made for an earlier swarm in this data folder.
// A new swarm is the remedy for a stolen root key, and whoever has that may have these too.
func replaceEarlierSwarmsKeys(dir datadir.Dir) error {
	// Only an operator's folder has a seed. A damaged key is reported when it is needed.
	_, noSeed := node.ReadKey(dir.Node(wire.Seed))
	served := savedCatalogOf(dir, wire.Tracker)
	// A thief chooses what the tracker's catalogue says, but not whose it is.
	ownSwarms := []catalog.Key{dir.LastOwnSwarm(), savedCatalogOf(dir, wire.Seed).Root}
	servedOwn := served.Version > 0 && (slices.Contains(ownSwarms, served.Root) || slices.ContainsFunc(served.Seeds, dir.HasNode(wire.Seed)))
	_, noTracker := node.ReadKey(dir.Node(wire.Tracker))
	var roles []wire.Role
	// Only a tracker that is known to serve somebody else's swarm keeps its key.
	if noTracker == nil && (servedOwn || served.Version == 0) {
		roles = append(roles, wire.Tracker)
	}
	if noSeed == nil {
		roles = append(roles, wire.Seed)
	}
	if roles == nil {
		return nil
	}
	for _, role := range roles {
		if err := node.CheckFolder(dir.Node(role)); err != nil {
			return err
		}
	}
	// This fails if the folder is a link to a drive that is away, and so may have a swarm after all.
	if err := os.MkdirAll(dir.Operator(), 0o755); err != nil {
		return fmt.Errorf("cannot make the operator's folder; if it is a link, check that its drive is there: %w", err)
	}
	for _, role := range roles {
		if err := setKeyAside(dir.Node(role)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// savedCatalogOf returns the catalogue that the data folder's tracker or seed has saved, or zero if it has served no swarm.
func savedCatalogOf(dir datadir.Dir, role wire.Role) catalog.Catalog {
	envelope, _ := os.ReadFile(node.CatalogPaths(dir.Node(role))[0])
	c, _ := catalog.Inspect(envelope)
	return c
}

// setKeyAside renames a node's key to identity.old-N, so that the node makes another. No key is written over.
func setKeyAside(nodeDir string) error {
	for n := 1; ; n++ {
		aside := filepath.Join(nodeDir, fmt.Sprint(oldKeyPrefix, n))
		if _, err := os.Lstat(aside); errors.Is(err, fs.ErrNotExist) {
			return os.Rename(filepath.Join(nodeDir, node.KeyFile), aside)
		} else if err != nil {
			return err
		}
	}
}

// takeBackListedKeys gives the tracker or the seed a key that was set aside, if the catalogue lists that one and not its own.
// The operator's folder may only have been away when a new swarm was made.
func takeBackListedKeys(dir datadir.Dir) error {
	_, c, _ := datadir.OperatorsCatalog(dir) // A tracker needs no operator's folder, and a seed fails by itself.
	isListed := func(path string) bool {
		text, _ := os.ReadFile(path)
		key, err := catalog.ParseSigner(text)
		return err == nil && c.IsOperator(wire.PeerID(key.Key()))
	}
	for _, nodeDir := range []string{dir.Node(wire.Tracker), dir.Node(wire.Seed)} {
		own := filepath.Join(nodeDir, node.KeyFile)
		files, _ := os.ReadDir(nodeDir) // A node that has never run has no folder.
		for _, file := range files {
			aside := filepath.Join(nodeDir, file.Name())
			if !strings.HasPrefix(file.Name(), oldKeyPrefix) || isListed(own) || !isListed(aside) {
				continue
			}
			if err := setKeyAside(nodeDir); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			if err := os.Rename(aside, own); err != nil {
				return err
			}
		}
	}
	return nil
}
