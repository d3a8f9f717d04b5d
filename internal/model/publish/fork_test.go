package publish

import (
	"errors"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestARivalSuspendsOnlyWhatItHasChangedSinceTheFork(t *testing.T) {
	ours := newFolder(t)
	replaced := publishTiny(t, ours, "replaced", 1)
	publishTiny(t, ours, "taken-back", 2)
	publishTiny(t, ours, "gone-back", 3)
	publishTiny(t, ours, "gone-back", 4)
	check(t, ours.Withdraw("taken-back"), ours.Ban(nil, networks("10.0.0.0/8")))
	publishTiny(t, ours, "undone", 6)
	undone := publishTiny(t, ours, "undone", 7)
	theirs := backUp(t, ours)
	publishTiny(t, theirs, "undone", 6)
	publishTiny(t, theirs, "replaced", 5)
	check(t, theirs.Ban(nil, networks("192.0.2.0/24")), ours.Lift(nil, networks("10.0.0.0/8")))
	publishTiny(t, ours, "taken-back", 2)
	publishTiny(t, ours, "gone-back", 3)

	c, rival := must(ours.Catalog()), must(theirs.Catalog())
	if got := c.RetiredBy(rival, atFork(ours, c, rival)); !slices.Equal(got, []manifest.ModelID{replaced.ModelID(), undone.ModelID()}) {
		t.Errorf("the suspended versions are %v, want %v and %v", got, replaced.ModelID(), undone.ModelID())
	}
	gate := c.WithDenialsOf(rival, atFork(ours, c, rival))
	for addr, want := range map[string]wire.Denial{"10.0.0.1": wire.Admitted, "192.0.2.1": wire.Banned} {
		if got := gate.Denies(wire.PeerID{9}, netip.MustParseAddr(addr), catalog.Key{}); got != want {
			t.Errorf("%s gets %v, want %v", addr, got, want)
		}
	}
}

func TestAFolderThatIsOlderThanASplitDoesNotJoinItsSides(t *testing.T) {
	server := newFolder(t)
	laptop := backUp(t, server)
	publishTiny(t, server, "m", 2)
	restored := backUp(t, server)
	newest := publishTiny(t, server, "m", 3)
	check(t, server.TrustEveryone(true), restored.Ban(nil, networks("10.0.0.0/8")))
	if _, err := hearing(laptop, server, restored).CatchUp(Unchosen, false); !errors.Is(err, ErrMustChoose) {
		t.Errorf("on the laptop: %v", err)
	}
	must(hearing(restored, server).CatchUp(Unchosen, false))
	if versionOf(must(restored.Catalog()), "m") != newest {
		t.Error("the advice does not keep the newest version")
	}
}

func TestAJoinDoesNotReleaseAVersionThatTheSwarmHasCancelled(t *testing.T) {
	swarm := newFolder(t)
	released := publishTiny(t, swarm, "m", 1)
	faulty := stageTiny(t, swarm, "m", 2)
	restored := backUp(t, swarm)
	check(t, swarm.Unstage("m"), restored.Release("m", faulty))
	mended := stageTiny(t, swarm, "m", 3)
	must(hearing(restored, swarm).CatchUp(Unchosen, false))
	wantVersions(t, restored, released, mended)
}

func TestAJoinReleasesAVersionThatWasCancelledAndStagedAgain(t *testing.T) {
	swarm := newFolder(t)
	publishTiny(t, swarm, "m", 1)
	staged := stageTiny(t, swarm, "m", 2)
	restored := backUp(t, swarm)
	check(t, swarm.Unstage("m"), restored.Release("m", staged))
	stageTiny(t, swarm, "m", 2)
	must(hearing(restored, swarm).CatchUp(Unchosen, false))
	wantVersions(t, restored, staged, manifest.Hash{})
}

func TestAConfirmedReleaseStandsAgainstWhatAStaleFolderHasStaged(t *testing.T) {
	for _, how := range []string{"the original", "confirmed before", "confirmed afterwards"} {
		stale := newFolder(t)
		publishTiny(t, stale, "m", 1)
		released := stageTiny(t, stale, "m", 2)
		server := backUp(t, stale)
		if how == "the original" {
			server, stale = stale, server
		}
		tracker := Copy{Envelope: must(server.Envelope()), Confirmed: how == "confirmed before"}
		server = server.WithCopies(func() []Copy { return []Copy{tracker, {Envelope: must(stale.Envelope())}} })
		check(t, server.Release("m", released))
		if how == "confirmed afterwards" {
			tracker = Copy{Envelope: must(server.Envelope()), ConfirmedUpTo: must(server.Catalog()).Version}
		}
		next := stageTiny(t, stale, "m", 3)
		wantConflict(t, catchUpWhenAsked(t, server, true), "stays released")
		wantVersions(t, server, released, next)
	}
}

func TestARestoredFolderSuspendsAndTakesBackAReleaseThatTheSwarmHadGivenUp(t *testing.T) {
	swarm := newFolder(t)
	first := publishTiny(t, swarm, "m", 1)
	faulty := stageTiny(t, swarm, "m", 2)
	restored := backUp(t, swarm)
	mended := stageTiny(t, swarm, "m", 3)
	check(t, restored.Release("m", faulty))
	c, rival := must(restored.Catalog()), must(swarm.Catalog())
	if got := c.RetiredBy(rival, atFork(restored, c, rival)); !slices.Contains(got, faulty.ModelID()) {
		t.Errorf("the suspended versions are %v", got)
	}
	wantConflict(t, must(hearing(restored, swarm).CatchUp(Unchosen, false)), "taken back")
	wantVersions(t, restored, first, mended)
}

func TestARestoredFolderTakesBackAReleaseThatOnlyItsOwnTrackerHasConfirmed(t *testing.T) {
	swarm := newFolder(t)
	first := publishTiny(t, swarm, "m", 1)
	faulty := stageTiny(t, swarm, "m", 2)
	restored := backUp(t, swarm)
	mended := stageTiny(t, swarm, "m", 3)
	// A tracker that hears from nobody confirms a restored folder in the end.
	check(t, inTouch(restored).Release("m", faulty))
	c, rival := must(restored.Catalog()), must(swarm.Catalog())
	if got := c.RetiredBy(rival, atFork(restored, c, rival)); !slices.Contains(got, faulty.ModelID()) {
		t.Errorf("the suspended versions are %v", got)
	}
	wantConflict(t, catchUpWhenAsked(t, hearing(restored, swarm), false), "taken back")
	wantVersions(t, restored, first, mended)
}

// catchUpWhenAsked checks that f changes nothing until it is told whether the release of m stands, and then tells it.
func catchUpWhenAsked(t *testing.T, f *Folder, stands bool) CaughtUp {
	t.Helper()
	const question = "`kestrel catch-up --keep-release m` or `kestrel catch-up --undo-release m`"
	before := contents(f.dir)
	wantConflict(t, must(f.CatchUp(Unchosen, true)), question)
	if _, err := f.CatchUp(Unchosen, false); err == nil || !strings.Contains(err.Error(), question) || !maps.Equal(contents(f.dir), before) {
		t.Errorf("with no answer, catching up changes the folder, or gives %v", err)
	}
	return must(f.WithReleases(map[string]bool{"m": stands}).CatchUp(Unchosen, false))
}

func wantConflict(t *testing.T, done CaughtUp, outcome string) {
	t.Helper()
	if len(done.Conflicts) != 1 || !strings.Contains(done.Conflicts[0], outcome) {
		t.Errorf("the operator is told %q", done.Conflicts)
	}
}

func atFork(f *Folder, a, b catalog.Catalog) catalog.Catalog {
	base, _ := f.History.earlier(a, a.Fork(b))
	return base
}

func TestAFolderThatIsBehindPrintsNoInviteThatTheSwarmHasRevoked(t *testing.T) {
	swarm := newPublicFolder(t)
	must(swarm.NamedInvite("leaked"))
	must(swarm.NamedInvite("good"))
	restored := hearing(backUp(t, swarm), swarm)
	check(t, swarm.Revoke("leaked"), swarm.Revoke(PublicInvite))
	for name, want := range map[string]error{"leaked": ErrBehind, PublicInvite: ErrBehind, "good": nil} {
		if _, err := restored.NamedInvite(name); !errors.Is(err, want) {
			t.Errorf("the invite %s gives %v", name, err)
		}
	}
}

func TestOneCommandSettlesEveryDisputedRelease(t *testing.T) {
	f := newFolder(t)
	a, b := stageTiny(t, f, "a", 1), stageTiny(t, f, "b", 2)
	spare := backUp(t, f)
	stageTiny(t, spare, "a", 3)
	stageTiny(t, spare, "b", 4)
	check(t, f.Release("a", a), f.Release("b", b))
	if _, err := hearing(f, spare).CatchUp(Unchosen, false); err == nil || !strings.Contains(err.Error(), "--keep-release a --keep-release b`") {
		t.Errorf("the advice is %v", err)
	}
	must(hearing(f, spare).WithReleases(map[string]bool{"a": true, "b": false}).CatchUp(Unchosen, false))
	if c := must(f.Catalog()); !c.IsReleased(a.ModelID()) || c.IsReleased(b.ModelID()) {
		t.Errorf("the answers give %q", facts(c))
	}
}

func TestPublishingTheSameFileAgainOutweighsNoReplacement(t *testing.T) {
	swarm := newFolder(t)
	publishTiny(t, swarm, "m", 1)
	f := backUp(t, swarm)
	must(swarm.Publish(t.Context(), tiny(1).Write(t), Options{Name: "m", Facts: func(gguf.Model) gguf.Facts { return gguf.Facts{Parameters: 7} }}))
	replacement := publishTiny(t, f, "m", 2)
	must(hearing(f, swarm).CatchUp(Unchosen, false))
	if versionOf(must(f.Catalog()), "m") != replacement {
		t.Error("the replacement has been undone")
	}
}

func TestAJoinKeepsAVersionThatBothSidesHaveStaged(t *testing.T) {
	swarm := newFolder(t)
	served := publishTiny(t, swarm, "m", 1)
	staged := stageTiny(t, swarm, "m", 2)
	f := backUp(t, swarm)
	check(t, swarm.Unstage("m"), f.TrustEveryone(true))
	stageTiny(t, swarm, "m", 2)
	must(hearing(f, swarm).CatchUp(Unchosen, false))
	wantVersions(t, f, served, staged)
}

func TestAReleaseThatCannotBeKeptIsNotTakenBackAgainstTheFlag(t *testing.T) {
	swarm := newFolder(t)
	staged := stageTiny(t, swarm, "m", 2)
	f := backUp(t, swarm)
	check(t, swarm.Unstage("m"), f.Release("m", staged))
	if _, err := hearing(f, swarm).WithReleases(map[string]bool{"m": true}).CatchUp(Unchosen, false); err == nil || versionOf(must(f.Catalog()), "m") != staged {
		t.Errorf("got %v", err)
	}
}

func TestAJoinNamesTheBansThatDoNotFit(t *testing.T) {
	swarm := newFolder(t)
	f := backUp(t, swarm)
	var ids []wire.PeerID
	for i := range catalog.MaxBans {
		ids = append(ids, wire.PeerID{9, byte(i), byte(i >> 8)})
	}
	check(t, swarm.Ban(ids, nil), f.Ban([]wire.PeerID{{8}}, networks("10.0.0.0/8")))
	wantConflict(t, must(hearing(f, swarm).CatchUp(Unchosen, false)), "left out")
	if c := must(f.Catalog()); !slices.Equal(c.BannedPeers, ids) || len(c.BannedNetworks) != 1 {
		t.Errorf("the swarm's side has changed by %q", changes(must(swarm.Catalog()), c))
	}
}

func TestATrackerThatHasMovedKeepsItsPlaceInAJoin(t *testing.T) {
	base := []wire.Peer{{ID: wire.PeerID{1}, Addrs: []string{"a:1"}}, {ID: wire.PeerID{2}, Addrs: []string{"b:1"}}}
	moved := []wire.Peer{{ID: wire.PeerID{1}, Addrs: []string{"c:1"}}, base[1]}
	if merged := mergeTrackers(base, moved, base); len(merged) != 2 || merged[0].Addrs[0] != "c:1" {
		t.Errorf("the trackers are %v", merged)
	}
}
