package hosting

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// ReplaceStolenFolder replaces every key in a data folder that a thief has copied: the signing key, the tracker's and the
// seed's keys, and the named invites. A tracker or a seed that is running keeps its old key until it is restarted, and so
// can still pass the change on.
func ReplaceStolenFolder(dir datadir.Dir, folder *publish.Folder) error {
	tracker := catalog.NewSigner()
	seed := catalog.NewSigner()
	var stolen publish.NodeKeys
	var trackerErr, seedErr error
	stolen.Tracker, trackerErr = node.Identity(dir.Node(wire.Tracker))
	stolen.Seed, seedErr = node.Identity(dir.Node(wire.Seed))
	if err := errors.Join(trackerErr, seedErr); err != nil {
		return err
	}
	fresh := publish.NodeKeys{Tracker: wire.PeerID(tracker.Key()), Seed: wire.PeerID(seed.Key())}
	if err := folder.RotateStolenFolder(stolen, fresh); err != nil {
		return err
	}
	if err := errors.Join(replaceKey(dir.Node(wire.Tracker), tracker), replaceKey(dir.Node(wire.Seed), seed)); err != nil {
		return fmt.Errorf("the thief's keys are worthless now, but the new ones could not be saved: %w. "+
			"Delete tracker/identity.key and seed/identity.key, start `kestrel host`, and list its tracker with `kestrel trackers --add`", err)
	}
	return nil
}

func replaceKey(nodeDir string, key catalog.Signer) error {
	text, err := key.PEM()
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(nodeDir, node.KeyFile), text, 0o600)
}
