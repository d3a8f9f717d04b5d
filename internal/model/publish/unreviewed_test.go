package publish

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// followedFolder returns a restored folder that has taken a replacement, a ban, the lifting of another, a seed and a discard.
func followedFolder(t *testing.T) (f *Folder, before, after catalog.Catalog) {
	swarm := newPublicFolder(t)
	publishTiny(t, swarm, "m", 1)
	check(t, swarm.Ban(nil, networks("10.0.0.0/8")))
	f = backUp(t, swarm)
	before = must(f.Catalog())
	publishTiny(t, swarm, "m", 2)
	check(t, swarm.Lift(nil, networks("10.0.0.0/8")))
	must(FollowSwarm(hearing(f, swarm), before.Seeds[0], true))
	check(t, swarm.Ban(nil, networks("11.0.0.0/8")), swarm.ListSeed(wire.PeerID{8}, wire.PeerID{}, "other.example:1"), swarm.DiscardRetired())
	must(FollowSwarm(hearing(f, swarm), before.Seeds[0], true))
	if after = must(f.Catalog()); after.Stamp() != must(swarm.Catalog()).Stamp() {
		t.Fatal("the restored folder has not taken the swarm's catalogue")
	}
	return f, before, after
}

func TestChangesThatWereTakenUnseenAreUndoneAsAThiefs(t *testing.T) {
	for name, undo := range map[string]func(*Folder) error{
		"theft": (*Folder).RotateStolenKey,
		"mine":  func(f *Folder) error { _, err := f.CatchUp(Mine, false); return err },
	} {
		f, before, after := followedFolder(t)
		var warning error
		check(t, f.WithWarnings(func(err error) { warning = err }).Ban(nil, networks("12.0.0.0/8")))
		if !errors.Is(warning, ErrUnreviewed) || must(f.Catalog()).DiscardsRetired() {
			t.Errorf("%s: a change has renewed the discard, or warns of %v", name, warning)
		}
		check(t, undo(f.WithWarnings(func(err error) { warning = err })))
		c := must(f.Catalog())
		if !slices.Equal(c.Models, before.Models) || !slices.Equal(c.Seeds, before.Seeds) || !slices.Equal(c.BannedNetworks, networks("12.0.0.0/8", "10.0.0.0/8")) {
			t.Errorf("%s: the changes since the backup are %q", name, changes(before, c))
		}
		if name == "theft" && !c.Disowns(versionOf(after, "m"), after.Key, after.Version) {
			t.Error("the version that was taken unseen counts as genuine")
		}
		if name == "theft" && !strings.Contains(warning.Error(), "- ban of 11.0.0.0/8") {
			t.Errorf("the operator is told only that %v", warning)
		}
	}
}

func TestChangesThatTheOperatorHasAcceptedOutlastATheft(t *testing.T) {
	f, before, after := followedFolder(t)
	longAgo := time.Now().Add(-reviewTime - time.Hour)
	check(t, os.Chtimes(f.History.file(beforeFile), longAgo, longAgo))
	if err := f.RotateStolenKey(); !errors.Is(err, ErrUnreviewed) {
		t.Fatalf("a theft, long after the changes were taken: %v", err)
	}
	for _, dryRun := range []bool{true, false} {
		if done := must(f.CatchUp(Unchosen, dryRun)); !slices.Equal(done.Folder, changes(before, after)) {
			t.Errorf("catching up shows %q", done.Folder)
		}
	}
	check(t, f.RotateStolenKey())
	if c := must(f.Catalog()); !slices.Equal(c.Models, after.Models) || !slices.Equal(c.BannedNetworks, after.BannedNetworks) {
		t.Errorf("the theft has changed %q", changes(after, c))
	}
}

func TestTheOperatorsOwnChangeNeverCountsAsUnreviewed(t *testing.T) {
	swarm, before, _ := followedFolder(t)
	check(t, swarm.Ban(nil, networks("12.0.0.0/8")))
	f := backUp(t, swarm)
	check(t, swarm.Ban(nil, networks("13.0.0.0/8")))
	_, _ = FollowSwarm(hearing(f, swarm), before.Seeds[0], true)
	check(t, f.RotateStolenKey())
	if bans := must(f.Catalog()).BannedNetworks; !slices.Contains(bans, networks("12.0.0.0/8")[0]) {
		t.Errorf("the bans are %v", bans)
	}
}

func TestAFolderTakesNothingByItselfWhereThereIsAQuestion(t *testing.T) {
	ban := func(f *Folder) error { return f.Ban(nil, networks("10.0.0.0/8")) }
	for name, change := range map[string]func(original, copied *Folder, seed wire.PeerID) error{
		"both changed": func(original, copied *Folder, _ wire.PeerID) error { return errors.Join(ban(original), ban(copied)) },
		"a theft":      func(original, _ *Folder, _ wire.PeerID) error { return original.RotateStolenKey() },
		"seed moved": func(original, _ *Folder, seed wire.PeerID) error {
			return original.ListSeed(seed, seed, "other.example:1")
		},
		"seed replaced": func(original, _ *Folder, seed wire.PeerID) error { return original.ListSeed(wire.PeerID{8}, seed, "") },
	} {
		swarm := newPublicFolder(t)
		f := backUp(t, swarm)
		seed := must(f.Catalog()).Seeds[0]
		check(t, change(swarm, f, seed))
		was := must(f.Catalog()).Stamp()
		_, _ = FollowSwarm(hearing(f, swarm), seed, true)
		if must(f.Catalog()).Stamp() != was || !errors.Is(hearing(f, swarm).CheckCurrent(), ErrBehind) {
			t.Errorf("%s: the folder has changed, or no longer counts as behind", name)
		}
	}
}

func TestChangesThatNoRestoreExplainsStopEverySignerUntilTheOperatorDecides(t *testing.T) {
	thiefs, own := networks("10.0.0.0/8"), networks("12.0.0.0/8")
	for name, c := range map[string]struct {
		decide  func(*Folder) error
		accepts bool
	}{
		"theft":    {(*Folder).RotateStolenKey, false},
		"mine":     {func(f *Folder) error { _, err := f.CatchUp(Mine, false); return err }, false},
		"accepted": {func(f *Folder) error { _, err := f.CatchUp(Unchosen, false); return err }, true},
	} {
		for _, movedLongAgo := range []bool{false, true} {
			f := newPublicFolder(t)
			publishTiny(t, f, "m", 1)
			if movedLongAgo {
				f = backUp(t, f)
				check(t, NoteHeard(f))
			}
			thief := backUp(t, f)
			check(t, thief.Ban(nil, thiefs))
			accomplice := must(AllowPublisher(thief, "mallory", []string{"m"})).Ticket.Key()
			seed := must(f.Catalog()).Seeds[0]
			must(FollowSwarm(hearing(f, thief), seed, JustRestored(f)))
			must(f.CatchUp(Unchosen, true))

			for i, err := range []error{
				f.CheckCurrent(), f.Ban(nil, own), f.Withdraw("m"), f.RotateKey(), f.DiscardRetired(), f.ListSeed(wire.PeerID{8}, seed, ""),
				Submit(f, accomplice, Submission{Action: Withdraw, Entry: catalog.Model{Name: "m"}}),
				backUp(t, f).Ban(nil, own),
			} {
				if !errors.Is(err, ErrBehind) {
					t.Errorf("%s, moved %v: change %d gives %v", name, movedLongAgo, i, err)
				}
			}
			if must(f.Catalog()).Stamp() != must(thief.Catalog()).Stamp() || f.MayBeOld() != movedLongAgo {
				t.Errorf("%s, moved %v: the folder lacks the swarm's catalogue, or has forgotten its move", name, movedLongAgo)
			}
			check(t, c.decide(f), f.Ban(nil, own))
			if bans := must(f.Catalog()).BannedNetworks; slices.Contains(bans, thiefs[0]) != c.accepts || !JustRestored(backUp(t, f)) {
				t.Errorf("%s, moved %v: the bans are %v, or the next restore would not count as one", name, movedLongAgo, bans)
			}
		}
	}
}
