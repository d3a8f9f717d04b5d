package publish

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// followedFolder returns a folder as ed313c81 leaves it, once its server has taken a replacement, a ban and the lifting of another.
// If it was killed, the catalogue has only the replacement.
func followedFolder(t *testing.T, killed, signedOnTop bool) (f, swarm *Folder, own catalog.Catalog) {
	swarm = newPublicFolder(t)
	publishTiny(t, swarm, "m", 1)
	check(t, swarm.Ban(nil, networks("10.0.0.0/8")))
	f = backUp(t, swarm)
	before := must(f.Envelope())
	publishTiny(t, swarm, "m", 2)
	must(hearing(f, swarm).CatchUp(Unchosen, false))
	check(t, swarm.Lift(nil, networks("10.0.0.0/8")), swarm.Ban(nil, networks("11.0.0.0/8")))
	if !killed {
		must(hearing(f, swarm).CatchUp(Unchosen, false))
	}
	if signedOnTop {
		check(t, f.Ban(nil, networks("12.0.0.0/8")))
	}
	check(t, os.WriteFile(f.History.file(beforeFile), before, 0o644), os.WriteFile(f.History.file(afterFile), must(swarm.Envelope()), 0o644))
	return hearing(f, swarm), swarm, must(catalog.Inspect(before))
}

func TestTheAnswerToATheftHasNothingThatAnEarlierBuildFollowed(t *testing.T) {
	for _, killed := range []bool{false, true} {
		f, thief, own := followedFolder(t, killed, false)
		if err := f.Withdraw("m"); !errors.Is(err, ErrBehind) {
			t.Errorf("a change gives %v", err)
		}
		check(t, f.RotateStolenKey(), f.CheckCurrent())
		c, his := must(f.Catalog()), must(thief.Catalog())
		if !slices.Equal(c.Models, own.Models) || !slices.Equal(c.BannedNetworks, own.BannedNetworks) || !c.Disowns(versionOf(his, "m"), his.Key, his.Version) {
			t.Errorf("killed %v: the answer has changed %q", killed, changes(own, c))
		}
		if _, named := c.RetiredVersion(versionOf(his, "m")); !named {
			t.Error("the advice before a discard could not name the version that was dropped")
		}
	}
}

func TestWhatAnEarlierBuildSignedOnTopOfFollowedChangesIsKept(t *testing.T) {
	for keep, bans := range map[Side][]string{Unchosen: {"11.0.0.0/8", "12.0.0.0/8"}, Mine: {"12.0.0.0/8", "10.0.0.0/8"}} {
		f, swarm, own := followedFolder(t, false, true)
		must(f.CatchUp(keep, true))
		if !errors.Is(f.RotateStolenKey(), ErrBehind) || !errors.Is(f.Withdraw("m"), ErrBehind) {
			t.Error("something was signed before the operator had chosen")
		}
		must(f.CatchUp(keep, false))
		check(t, f.RotateStolenKey())
		want := must(swarm.Catalog())
		if keep == Mine {
			want = own
		}
		if c := must(f.Catalog()); !slices.Equal(c.BannedNetworks, networks(bans...)) || versionOf(c, "m") != versionOf(want, "m") {
			t.Errorf("keeping %q has changed %q", keep, changes(own, c))
		}
	}
}

func TestDismissingFollowedChangesKeepsAReplacementThatWasSignedOnTop(t *testing.T) {
	f, _, _ := followedFolder(t, false, false)
	check(t, os.Rename(f.History.file(beforeFile), f.path("aside")))
	publishTiny(t, f, "m", 3)
	check(t, f.Revoke(PublicInvite), os.WriteFile(f.History.file(afterFile), must(f.Envelope()), 0o644))
	own := publishTiny(t, f, "m", 4)
	check(t, os.Rename(f.path("aside"), f.History.file(beforeFile)))
	must(f.CatchUp(Mine, false))
	if c := must(f.Catalog()); versionOf(c, "m") != own || c.HasPublicInvite() {
		t.Error("the operator's own replacement has been undone, or a revocation has")
	}
}

func TestFollowedChangesOutlastADryRunAndARefusedAnswerWhereNoNodeHasThem(t *testing.T) {
	followed, swarm, _ := followedFolder(t, false, false)
	f := backUp(t, followed)
	must(f.CatchUp(Unchosen, true))
	if f.WithRoot("absent").RotateStolenKey() == nil || !errors.Is(f.CheckCurrent(), ErrBehind) {
		t.Error("the answer needed no root key, or the folder no longer counts as behind")
	}
	must(f.CatchUp(Unchosen, false))
	if check(t, f.CheckCurrent()); must(f.Catalog()).Stamp() != must(swarm.Catalog()).Stamp() {
		t.Error("the followed changes are lost")
	}
}

func TestDismissingFollowedChangesTakesBackWhatTheirPublisherHasPublished(t *testing.T) {
	f := newPublicFolder(t)
	own := publishTiny(t, f, "m", 1)
	before := must(f.Envelope())
	mallory := must(AllowPublisher(f, "mallory", []string{"*"})).Ticket.Key()
	after := must(f.Envelope())
	his := staging(t, "m", 2)
	check(t, Submit(f, mallory, his), Submit(f, mallory, Submission{Action: Release, Entry: his.Entry}), Submit(f, mallory, staging(t, "n", 3)))
	check(t, os.WriteFile(f.History.file(beforeFile), before, 0o644), os.WriteFile(f.History.file(afterFile), after, 0o644))
	must(f.CatchUp(Mine, false))
	wantVersions(t, f, own, manifest.Hash{})
	if staged := must(f.Catalog()).Staged; len(staged) > 0 {
		t.Errorf("%v is still staged", staged)
	}
}
