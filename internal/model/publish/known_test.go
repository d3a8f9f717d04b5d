package publish

import (
	"errors"
	"os"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/knownbug"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestAReplacementWaitsForItsFileBesideASecondSeed(t *testing.T) {
	f := newPublicFolder(t)
	var seed loneSeed
	served := publishTiny(t, f, "m", 1)
	check(t, f.ListSeed(wire.PeerID{3}, wire.PeerID{}, "second.example:1"))
	seed.announce(f)
	_, file := replaceWithFile(t, f)
	check(t, os.Remove(file))
	var err error
	if versionOf(seed.announce(f), "m") != served {
		err = errors.New("it has gone out without its file")
	}
	knownbug.Shows(t, "second-seed-lets-a-fileless-replacement-out", err, "without its file")
}

func TestACopyOfAVeryOldSnapshotKeepsItsOwnBan(t *testing.T) {
	t.Parallel()
	snapshot := newFolder(t)
	swarm := backUp(t, snapshot)
	for range catalog.MaxAncestors + 4 {
		check(t, confirmedAs(swarm, swarm).TrustEveryone(true))
	}
	check(t, snapshot.Ban(nil, networks("10.0.0.0/8")))
	f := hearing(backUp(t, snapshot), swarm)
	_, err := f.CatchUp(Unchosen, false)
	if err == nil && len(must(f.Catalog()).BannedNetworks) == 0 {
		err = errors.New("the ban is gone")
	}
	knownbug.Shows(t, "moved-snapshot-loses-its-own-withdrawal", err, "the ban is gone")
}
