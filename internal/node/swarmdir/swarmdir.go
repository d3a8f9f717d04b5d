// Package swarmdir keeps what a volunteer knows of each swarm apart, so that joining one costs nothing of another.
//
// A node's folder has a folder for each swarm, named by the swarm's root key:
//
//	swarms/KEY/library/     the catalogue and the manifests
//	swarms/KEY/peers.json   the peers to try when no tracker answers
//	swarms/KEY/voucher      a tracker's word that the donor is established
//	swarms/KEY/idle.json    what is being fetched in the background
//
// Slices are named by their hashes, so all swarms share one store and its cap.
//
// Earlier versions kept one swarm's files in the node's folder itself. Claim moves them.
package swarmdir

import (
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
)

// What a swarm's folder holds.
const (
	Library = "library"
	Peers   = "peers.json"
	Voucher = "voucher"
	Idle    = "idle.json"
)

const swarmsDir = "swarms"

// Claim returns a swarm's folder, after moving the files of an earlier version into place. The caller must hold nodeDir.
func Claim(nodeDir string, root catalog.Key) string {
	owner, found := flatOwner(nodeDir, root)
	if found {
		_ = move(nodeDir, path(nodeDir, owner)) // on a full disk the files stay, and are used where they are
	}
	return Find(nodeDir, root)
}

// Find returns a swarm's folder, which may not exist yet. It changes nothing, so another process may hold nodeDir.
func Find(nodeDir string, root catalog.Key) string {
	dir := path(nodeDir, root)
	if owner, found := flatOwner(nodeDir, root); found && owner == root && !exists(filepath.Join(dir, Library)) {
		return nodeDir
	}
	return dir
}

// Manifests returns the manifests that the node in nodeDir has of one swarm, listed or retired.
func Manifests(nodeDir string, root catalog.Key) []*manifest.Manifest {
	library := filepath.Join(Find(nodeDir, root), Library)
	if !exists(library) {
		return nil
	}
	store, err := metadata.Open(library, catalog.Invite{Root: root})
	if err != nil {
		return nil
	}
	return store.All()
}

// OtherManifests returns the manifests that the node in nodeDir has of every swarm but one.
func OtherManifests(nodeDir string, except catalog.Key) (manifests []*manifest.Manifest) {
	for _, root := range swarms(nodeDir, except) {
		if root != except {
			manifests = append(manifests, Manifests(nodeDir, root)...)
		}
	}
	return manifests
}

// swarms returns the root keys of the swarms that have files in nodeDir.
func swarms(nodeDir string, current catalog.Key) (roots []catalog.Key) {
	entries, _ := os.ReadDir(filepath.Join(nodeDir, swarmsDir)) // the node may never have run
	for _, entry := range entries {
		var root catalog.Key
		if root.UnmarshalText([]byte(entry.Name())) == nil {
			roots = append(roots, root)
		}
	}
	if owner, found := flatOwner(nodeDir, current); found && !slices.Contains(roots, owner) {
		roots = append(roots, owner)
	}
	return roots
}

// flatOwner returns the swarm whose files lie in nodeDir itself, if any do.
// If their catalogue is damaged, they are taken to be the current swarm's.
func flatOwner(nodeDir string, current catalog.Key) (owner catalog.Key, found bool) {
	library := filepath.Join(nodeDir, Library)
	if !exists(library) {
		return catalog.Key{}, false
	}
	envelope, _ := os.ReadFile(metadata.CatalogPath(library))
	if c, err := catalog.Inspect(envelope); err == nil {
		return c.Root, true
	}
	return current, true
}

// move moves a swarm's files. The library says whose they are, so it goes last, and a move that is cut short is resumed.
func move(from, to string) error {
	if err := os.MkdirAll(to, 0o700); err != nil {
		return err
	}
	// After a power cut, the library must not be in a folder that has no name.
	if err := errors.Join(durable.SyncDir(filepath.Dir(to)), durable.SyncDir(from)); err != nil {
		return err
	}
	for _, name := range []string{Peers, Voucher, Idle, Library} {
		if err := os.Rename(filepath.Join(from, name), filepath.Join(to, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return durable.SyncDir(to)
}

func path(nodeDir string, root catalog.Key) string {
	return filepath.Join(nodeDir, swarmsDir, hex.EncodeToString(root[:]))
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
