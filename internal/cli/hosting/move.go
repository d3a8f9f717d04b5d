package hosting

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// SignTrackers adds or removes a tracker, as ChangeTrackers describes, and signs the result. If that says that this server has
// moved under the same name, it also gives the seed a new key, and returns true.
func SignTrackers(dir datadir.Dir, folder *publish.Folder, add, remove string) (newSeedKey bool, _ error) {
	change := func(trackers []wire.Peer) ([]wire.Peer, error) { return ChangeTrackers(trackers, add, remove) }
	// A key that an interrupted command has listed must not be written over.
	if _, err := FinishReplacingKeys(dir); err != nil {
		return false, err
	}
	if !movesUnderSameName(dir, folder, add) {
		return false, folder.ChangeTrackers(change)
	}
	former, fresh, err := prepareKey(dir.Node(wire.Seed))
	if err != nil {
		return false, err
	}
	signErr := folder.MoveServer(change, former, fresh)
	_, finishErr := FinishReplacingKeys(dir)
	return true, errors.Join(signErr, finishErr)
}

// movesUnderSameName reports whether add gives the tracker of this data folder, which has a seed's key too, a host name that it
// already has. The catalogue would then have nothing to tell this server from the old one. A disk image shows no sign of having
// been copied, so the command is taken for a move unless the seed is running here already, in a folder that is no copy.
func movesUnderSameName(dir datadir.Dir, folder *publish.Folder, add string) bool {
	c, _ := folder.Catalog() // The command fails by itself if it cannot read the catalogue, or if add is malformed.
	changed, err := ChangeTrackers(c.Trackers, add, "")
	staysHere := node.InUse(dir.Node(wire.Seed)) && !folder.MayBeOld()
	if add == "" || err != nil || staysHere || !slices.ContainsFunc(c.Seeds, dir.HasNode(wire.Seed)) {
		return false
	}
	var id wire.PeerID
	idText, _, _ := strings.Cut(add, "@")
	_ = id.UnmarshalText([]byte(idText)) // ChangeTrackers has parsed it.
	added := changed[slices.IndexFunc(changed, func(t wire.Peer) bool { return t.ID == id })]
	addr := added.Addrs[0]
	hasAddr := func(t wire.Peer) bool {
		return t.ID == id && slices.ContainsFunc(t.Addrs, func(listed string) bool { return strings.EqualFold(listed, addr) })
	}
	return dir.HasNode(wire.Tracker)(id) && node.HasHostName(addr) && slices.ContainsFunc(c.Trackers, hasAddr)
}

// PausedWith returns a seed that is paused for good once the tracker beside it has a successor, whatever its owner's limits say.
func PausedWith(seed *node.Seed, tracker *node.Tracker) Limited {
	s := &seedBesideTracker{Seed: seed, tracker: tracker}
	context.AfterFunc(tracker.Replaced(), func() { s.SetPaused("") })
	return s
}

type seedBesideTracker struct {
	*node.Seed
	tracker *node.Tracker
	// mu orders the changes of the pause.
	mu sync.Mutex
}

func (s *seedBesideTracker) SetPaused(reason string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := context.Cause(s.tracker.Replaced()); err != nil {
		reason = err.Error()
	}
	s.Seed.SetPaused(reason)
}
