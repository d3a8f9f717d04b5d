// Package swarmdir keeps a volunteer's files about each swarm in a separate folder, so that joining one swarm loses
// nothing of another.
//
// A node's folder has a folder for each swarm, named by the swarm's root key:
//
//	swarms/KEY/library/     the catalogue and the manifests
//	swarms/KEY/peers.json   the peers to try when no tracker answers
//	swarms/KEY/voucher      a tracker's signed statement that the donor has passed probation
//	swarms/KEY/sent.json    how much the donor has uploaded of each version
//	swarms/KEY/idle.json    what is being fetched in the background
//	swarms/KEY/replies/     fingerprints of replies, by which a conversation keeps its version of a model
//	swarms/KEY/unrecorded/  the versions that have given replies in private, which leave no fingerprints
//
// Slices are named by their hashes, so all swarms share one store of slices and one cap on its size.
//
// Earlier versions of Kestrel kept one swarm's files directly in the node's folder. Claim moves them to that swarm's
// folder.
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

// These are the names of the files and folders in a swarm's folder.
const (
	Library = "library"
	Peers   = "peers.json"
	Voucher = "voucher"
	Address = "address.json"
	Idle    = "idle.json"
	Replies = "replies"
	Sent    = "sent.json"

	// formerAges is a file that a donor's folder may still have. Nothing reads it.
	formerAges = "ages.json"

	Unrecorded = "unrecorded"
	// Continuity is the folder by which a chatter notices that its swarm's folder has been restored from a backup.
	Continuity = "continuity"
)

const swarmsDir = "swarms"

// OwnsName reports whether a file or folder with this name, in a node's folder, holds what the node knows of its swarms.
func OwnsName(name string) bool {
	return slices.Contains([]string{swarmsDir, Library, Peers, Voucher, Idle, Sent, formerAges}, name)
}

// Claim returns a swarm's folder. It first moves any files that an earlier version of Kestrel left in nodeDir itself.
// The caller must have locked nodeDir.
func Claim(nodeDir string, root catalog.Key) string {
	owner, found := flatOwner(nodeDir, root)
	if found {
		// If the move fails, as on a full disk, the files stay in nodeDir and are used there.
		_ = move(nodeDir, path(nodeDir, owner), owner)
	}
	return Find(nodeDir, root)
}

// Find returns a swarm's folder, which may not exist yet. It changes nothing, so it works while another process has
// locked nodeDir.
func Find(nodeDir string, root catalog.Key) string {
	dir := path(nodeDir, root)
	owner, found := flatOwner(nodeDir, root)
	library := filepath.Join(dir, Library)
	if found && owner == root && (!exists(library) || version(filepath.Join(nodeDir, Library), root) > version(library, root)) {
		return nodeDir
	}
	return dir
}

// version returns the version of the catalogue that is saved in a library, or zero if there is no intact one.
func version(library string, root catalog.Key) uint64 {
	envelope, _ := durable.ReadFile(metadata.CatalogPath(library))
	if c, err := catalog.Verify(envelope, root); err == nil {
		return c.Version
	}
	return 0
}

// Open returns the catalogue and the manifests that the node in nodeDir has from one swarm, or nil if it has none. The
// node need not be running. If it is, the caller must only read the result.
func Open(nodeDir string, root catalog.Key) *metadata.Store {
	library := filepath.Join(Find(nodeDir, root), Library)
	if !exists(library) {
		return nil
	}
	store, _ := metadata.Open(library, catalog.Invite{Root: root}) // The store is nil after an error.
	return store
}

// Manifests returns the manifests that the node in nodeDir has from one swarm, including those of versions that are no
// longer listed.
func Manifests(nodeDir string, root catalog.Key) []*manifest.Manifest {
	if store := Open(nodeDir, root); store != nil {
		return store.All()
	}
	return nil
}

// InUse returns what metadata.InUse does for every swarm of the node in nodeDir, except the one whose folder is given.
// That may be empty.
func InUse(nodeDir, exceptSwarmDir string) (manifests []*manifest.Manifest, _ error) {
	entries, err := durable.ReadDir(filepath.Join(nodeDir, swarmsDir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	dirs := []string{nodeDir}
	for _, entry := range entries {
		if new(catalog.Key).UnmarshalText([]byte(entry.Name())) == nil {
			dirs = append(dirs, filepath.Join(nodeDir, swarmsDir, entry.Name()))
		}
	}
	for _, dir := range dirs {
		if dir == exceptSwarmDir {
			continue
		}
		found, err := metadata.InUse(filepath.Join(dir, Library))
		if err != nil {
			return nil, err
		}
		manifests = append(manifests, found...)
	}
	return manifests, nil
}

// Swarms returns the root keys of the swarms that have files in nodeDir. Files whose swarm cannot be told are taken to be
// the current swarm's.
func Swarms(nodeDir string, current catalog.Key) (roots []catalog.Key) {
	entries, _ := durable.ReadDir(filepath.Join(nodeDir, swarmsDir)) // The folder is missing if the node has never run.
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

// flatOwner returns the swarm whose files an earlier version of Kestrel left directly in nodeDir, if there are any. If
// their catalogue is damaged, they are assumed to belong to the current swarm.
func flatOwner(nodeDir string, current catalog.Key) (owner catalog.Key, found bool) {
	library := filepath.Join(nodeDir, Library)
	if !exists(library) {
		return catalog.Key{}, false
	}
	envelope, _ := durable.ReadFile(metadata.CatalogPath(library))
	if c, err := catalog.Inspect(envelope); err == nil {
		return c.Root, true
	}
	return current, true
}

// move moves a swarm's files to another folder. The subfolder named library has the catalogue, which shows which swarm
// the files belong to, so it moves last. That lets the next start resume an interrupted move.
func move(from, to string, root catalog.Key) error {
	if err := os.MkdirAll(to, 0o700); err != nil {
		return err
	}
	// The new folder must be synced to disk before the catalogue and the manifests move into it, or a power cut could
	// lose them.
	if err := errors.Join(durable.SyncDir(filepath.Dir(to)), durable.SyncDir(from)); err != nil {
		return err
	}
	for _, name := range []string{Peers, Voucher, Idle, Replies} {
		err := os.Rename(filepath.Join(from, name), filepath.Join(to, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	if exists(filepath.Join(to, Library)) {
		return merge(filepath.Join(from, Library), filepath.Join(to, Library), root)
	}
	if err := os.Rename(filepath.Join(from, Library), filepath.Join(to, Library)); err != nil {
		return err
	}
	return durable.SyncDir(to)
}

// merge adds one library of a swarm to another, and then removes it. A node has two when its owner has gone back to an
// earlier version of Kestrel, and has then upgraded again.
func merge(from, to string, root catalog.Key) error {
	source, sourceErr := metadata.Open(from, catalog.Invite{Root: root})
	target, targetErr := metadata.Open(to, catalog.Invite{Root: root})
	files, listErr := durable.ReadDir(from)
	if err := errors.Join(sourceErr, targetErr, listErr); err != nil {
		return err
	}
	if err := target.Absorb(source, ""); err != nil {
		return err
	}
	// The files that could not be read are kept too.
	for _, file := range files {
		if path := filepath.Join(to, file.Name()); !exists(path) {
			if err := os.Rename(filepath.Join(from, file.Name()), path); err != nil {
				return err
			}
		}
	}
	if err := durable.SyncDir(to); err != nil {
		return err
	}
	// The catalogue says which swarm the other files belong to, so it goes last.
	for _, file := range files {
		if path := filepath.Join(from, file.Name()); path != metadata.CatalogPath(from) {
			_ = os.Remove(path) // RemoveAll reports any file that is left.
		}
	}
	return os.RemoveAll(from)
}

func path(nodeDir string, root catalog.Key) string {
	return filepath.Join(nodeDir, swarmsDir, hex.EncodeToString(root[:]))
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
