package publish

import (
	"fmt"
	"os"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A follower is the metadata of a node that hears only the catalogues that a test gives it.
type follower struct {
	*metadata.Store
	t *testing.T
}

// follow returns a node that has the folder's catalogue and manifests.
func follow(t *testing.T, f *Folder) follower {
	node := follower{must(metadata.Open(t.TempDir(), must(f.Invite()))), t}
	snapshot := must(f.Snapshot())
	must(node.Offer(snapshot.Envelope))
	for _, source := range snapshot.Sources {
		must(node.Add(source.Manifest.Raw()))
	}
	return node
}

// want gives the node the folder's catalogue, and checks whether it then calls a version listed, replaced or withdrawn.
func (n follower) want(f *Folder, h manifest.Hash, want string) {
	n.t.Helper()
	must(n.Offer(must(f.Envelope())))
	if n.Catalog().Stamp() != must(f.Catalog()).Stamp() {
		n.t.Fatal("the node has refused the catalogue")
	}
	got := "withdrawn"
	if _, listed := n.Model(h.ModelID()); listed {
		got = "listed"
	} else if _, replaced := n.Replaced(h.ModelID()); replaced {
		got = "replaced"
	}
	if got != want {
		n.t.Errorf("the node calls the version %s, and not %s", got, want)
	}
}

// signAsEarlierBuild signs the folder's catalogue again without the list of retired versions, as 9144a3cb would have signed it.
func signAsEarlierBuild(t *testing.T, f *Folder) {
	c := must(f.Catalog())
	c.Retired = nil
	check(t, os.WriteFile(f.path(catalogFile), must(c.Sign(must(f.Signer()))), 0o644), os.Remove(f.path(spareFile)))
}

func TestAJoinKeepsAVersionWithdrawnThatTheOtherSideListedLonger(t *testing.T) {
	for _, keep := range []Side{Both, Mine} {
		swarm := newFolder(t)
		first := publishTiny(t, swarm, "m", 1)
		restored := backUp(t, swarm)
		check(t, restored.Withdraw("m"))
		second := publishTiny(t, restored, "m", 2)
		for _, network := range networks("10.1.0.0/16", "10.2.0.0/16", "10.3.0.0/16") {
			check(t, swarm.Ban(nil, networks(network.String())))
		}
		onSwarm := follow(t, swarm)
		must(hearing(restored, swarm).CatchUp(keep, false))
		onSwarm.want(restored, first, "withdrawn")
		onJoined := follow(t, restored)
		publishTiny(t, restored, "m", 3)
		onJoined.want(restored, second, "replaced")
	}
}

func TestAJoinKeepsAVersionWithdrawnThatARestoredFolderListedAgain(t *testing.T) {
	for _, byEarlierBuild := range []bool{false, true} {
		swarm := newFolder(t)
		withdrawn := publishTiny(t, swarm, "m", 1)
		restored := backUp(t, swarm)
		check(t, swarm.Withdraw("m"))
		replaced := publishTiny(t, swarm, "m", 2)
		onSwarm := follow(t, swarm)
		publishTiny(t, swarm, "m", 3)
		if byEarlierBuild {
			signAsEarlierBuild(t, swarm)
		}
		check(t, restored.SetTrackers([]wire.Peer{{ID: wire.PeerID{5}}}))
		onRestored := follow(t, restored)

		must(hearing(restored, swarm).CatchUp(Unchosen, false))
		onRestored.want(restored, withdrawn, "withdrawn")
		onSwarm.want(restored, replaced, "replaced")
	}
}

func TestAJoinDoesNotWithdrawAVersionThatOnlyTheRestoredFolderPublished(t *testing.T) {
	swarm := newFolder(t)
	publishTiny(t, swarm, "m", 1)
	restored := backUp(t, swarm)
	own := publishTiny(t, restored, "m", 2)
	onRestored := follow(t, restored)
	check(t, swarm.Ban(nil, networks("10.0.0.0/8")), swarm.Withdraw("m"))
	publishTiny(t, swarm, "m", 3)
	must(hearing(restored, swarm).CatchUp(Unchosen, false))
	onRestored.want(restored, own, "replaced")
}

func TestAJoinListsNoVersionThatEitherSideHasWithdrawn(t *testing.T) {
	swarm := newFolder(t)
	restored := backUp(t, swarm)
	withdrawn := publishTiny(t, swarm, "m", 1)
	onSwarm := follow(t, swarm)
	publishTiny(t, restored, "m", 1)
	check(t, restored.Withdraw("m"))
	own := publishTiny(t, restored, "m", 2)
	must(hearing(restored, swarm).CatchUp(Unchosen, false))
	onSwarm.want(restored, withdrawn, "withdrawn")
	follow(t, restored).want(restored, own, "listed")
}

func TestALaterPublishOverridesAWithdrawalOnEitherSideOfAJoin(t *testing.T) {
	for _, inRestored := range []bool{false, true} {
		swarm := newFolder(t)
		first := publishTiny(t, swarm, "m", 1)
		node := follow(t, swarm)
		check(t, swarm.Withdraw("m"))
		restored := backUp(t, swarm)
		publisher, other := swarm, restored
		if inRestored {
			publisher, other = restored, swarm
		}
		publishTiny(t, publisher, "m", 1)
		publishTiny(t, publisher, "m", 2)
		check(t, other.Ban(nil, networks("10.0.0.0/8")))
		must(hearing(restored, swarm).CatchUp(Unchosen, false))
		node.want(restored, first, "replaced")
	}
}

func TestAWithdrawalCoversEarlierVersionsUntilItIsTakenBack(t *testing.T) {
	for _, byEarlierBuild := range []bool{false, true} {
		f := newFolder(t)
		var versions [3]manifest.Hash
		var nodes [3]follower
		for i := range versions {
			versions[i] = publishTiny(t, f, "m", uint64(i))
			nodes[i] = follow(t, f)
			if i != 1 {
				check(t, f.Withdraw("m"))
			}
		}
		if byEarlierBuild {
			signAsEarlierBuild(t, f)
		}
		undone := backUp(t, f)
		publishTiny(t, undone, "m", 2)
		for i, want := range []string{"withdrawn", "replaced", "listed"} {
			copied := follower{must(metadata.Open(t.TempDir(), must(f.Invite()))), t}
			check(t, copied.Absorb(nodes[i].Store, ""))
			copied.want(undone, versions[i], want)
		}
		publishTiny(t, f, "m", 9)
		for i, node := range nodes {
			node.want(f, versions[i], "withdrawn")
		}
	}
}

func TestOnlyTheLatestRetiredVersionsAreNamed(t *testing.T) {
	c := catalog.Catalog{Version: 1}
	var earlier []catalog.Model
	for i := range catalog.MaxRetired + 1 {
		earlier = append(earlier, catalog.Model{Name: "m", Manifest: manifest.Sum(fmt.Append(nil, i))})
	}
	retire(&c, earlier...)
	if len(c.Retired) != catalog.MaxRetired || c.Withdraws(earlier[0].Manifest) || !c.Withdraws(earlier[catalog.MaxRetired].Manifest) {
		t.Errorf("%d versions are named, or not the latest", len(c.Retired))
	}
}

func TestAJoinKeepsWhatWasPublishedAgainSinceAnEarlierBuildWithdrewIt(t *testing.T) {
	for _, inRestored := range []bool{false, true} {
		swarm := newFolder(t)
		version := publishTiny(t, swarm, "m", 1)
		check(t, swarm.Withdraw("m"))
		signAsEarlierBuild(t, swarm)
		restored := backUp(t, swarm)
		publisher, other := swarm, restored
		if inRestored {
			publisher, other = restored, swarm
		}
		publishTiny(t, publisher, "m", 1)
		check(t, other.Ban(nil, networks("10.0.0.0/8")))
		signAsEarlierBuild(t, other)
		check(t, other.Ban(nil, networks("192.0.2.0/24")))
		must(hearing(restored, swarm).CatchUp(Unchosen, false))
		if m, _ := must(restored.Catalog()).Named("m"); m.Manifest != version {
			t.Errorf("the join has withdrawn the model again (published in the restored folder: %v)", inRestored)
		}
	}
}

func TestAJoinWithdrawsTheReplacedVersionsOfANameThatAnEarlierBuildWithdrew(t *testing.T) {
	swarm := newFolder(t)
	first := publishTiny(t, swarm, "m", 1)
	node := follow(t, swarm)
	publishTiny(t, swarm, "m", 2)
	signAsEarlierBuild(t, swarm)
	restored := backUp(t, swarm)
	check(t, swarm.Withdraw("m"))
	publishTiny(t, swarm, "m", 3)
	signAsEarlierBuild(t, swarm)
	check(t, restored.Ban(nil, networks("10.0.0.0/8")))
	must(hearing(restored, swarm).CatchUp(Unchosen, false))
	node.want(restored, first, "withdrawn")
}
