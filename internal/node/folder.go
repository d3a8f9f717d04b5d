package node

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// These are the names in a node's data folder, beside those of package swarmdir. Only the key cannot be replaced.
const (
	KeyFile   = "identity.key"
	SlicesDir = "slices"
	lockFile  = "lock"
	portFile  = "port"
	// substituteKeyFile has the key that a volunteer uses while its own is damaged.
	substituteKeyFile = "identity.substitute"
	// lastUsedFile is where a chatter saves the order in which its slices were used.
	lastUsedFile = "last-used"
)

// OwnsName reports whether a donor may have made the file or folder with this name in its own folder.
func OwnsName(name string) bool {
	own := []string{KeyFile, substituteKeyFile, SlicesDir, lockFile, portFile, linkSpeedFile, webWaitsFile, fetchedFile, inheritedFile, ownDriveFile, leavingFile}
	isMark := strings.HasPrefix(name, formatPrefix) || strings.HasPrefix(name, claimPrefix)
	return slices.Contains(own, name) || swarmdir.OwnsName(name) || isMark || strings.HasSuffix(name, durable.TempSuffix)
}

// ErrInUse means that another process has locked the data folder.
var ErrInUse = errors.New("in use by another kestrel")

// Lock creates dir if need be, and keeps other processes out of it until the returned lock is closed. The operating
// system releases the lock when a process dies, so a crash leaves nothing to clean up.
func Lock(dir string) (io.Closer, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("cannot create the data folder: %w", err)
	}
	durable.CreateEmpty(filepath.Join(dir, lockFile))
	lock := flock.New(filepath.Join(dir, lockFile))
	locked, err := lock.TryLock()
	for tries := 0; !locked && err == nil && tries < 5; tries++ {
		time.Sleep(20 * time.Millisecond) // InUse holds the lock for an instant.
		locked, err = lock.TryLock()
	}
	switch {
	case errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.ENOLCK):
		return nil, fmt.Errorf("the drive of the data folder %s has no locks (%w), and two programs must never use that folder at once; "+
			"mount it with the option nolock, or for a Windows share nobrl, which keeps the locks on this machine", dir, err)
	case err != nil:
		return nil, fmt.Errorf("cannot lock the data folder: %w", err)
	case !locked:
		return nil, fmt.Errorf("the data folder %s is %w; stop that one, or choose another folder", dir, ErrInUse)
	}
	return lock, nil
}

// InUse reports whether a process may have locked dir.
func InUse(dir string) bool {
	lock := flock.New(filepath.Join(dir, lockFile), flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	free, err := lock.TryRLock()
	return !free && !errors.Is(err, fs.ErrNotExist)
}

// Identity returns the id of the node in dir, and creates the node's key if it has none. That lets an operator list a
// tracker or a seed in the catalogue before it has ever started.
func Identity(dir string) (wire.PeerID, error) {
	key, err := ReadKey(dir)
	if errors.Is(err, fs.ErrNotExist) {
		var lock io.Closer
		lock, err = Lock(dir)
		if err != nil {
			return wire.PeerID{}, err
		}
		defer lock.Close()
		if err := markFormat(dir); err != nil {
			return wire.PeerID{}, err
		}
		key, err = readOrMakeKey(dir)
	}
	if err != nil {
		return wire.PeerID{}, err
	}
	return wire.PeerID(key.Public().(ed25519.PublicKey)), nil
}

// UpdateInvite returns invite with the newest list of trackers that the node in dir has received. The node need not be
// running.
func UpdateInvite(dir string, invite catalog.Invite) catalog.Invite {
	return metadata.UpdateInvite(filepath.Join(swarmdir.Find(dir, invite.Root), swarmdir.Library), invite)
}

// CatalogPaths returns the files in which the tracker or seed in dir saves its catalogue, and those that conflict with it.
func CatalogPaths(dir string) []string {
	library := filepath.Join(dir, swarmdir.Library)
	return append([]string{metadata.CatalogPath(library)}, metadata.RivalPaths(library)...)
}

// CheckFolder returns the error with which a node would refuse dir, because it is in use or of a newer format.
func CheckFolder(dir string) error {
	lock, err := Lock(dir)
	if err != nil {
		return err
	}
	return errors.Join(markFormat(dir), lock.Close())
}

// claimSwarmDir returns the folder in which a node keeps what it knows of its swarm. A volunteer may belong to several
// swarms, and has a subfolder for each. A tracker or a seed belongs to only one, and uses its data folder.
func claimSwarmDir(role wire.Role, cfg Config) string {
	if role == wire.Tracker || role == wire.Seed {
		return cfg.DataDir
	}
	return swarmdir.Claim(cfg.DataDir, cfg.Invite.Root)
}
