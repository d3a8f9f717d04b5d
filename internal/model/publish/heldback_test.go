package publish

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

func TestCatchingUpKeepsAReleaseThatWasWaitingForTheSeed(t *testing.T) {
	for _, trackerHasItStaged := range []bool{true, false} {
		f := newFolder(t)
		served := publishTiny(t, f, "m", 1)
		tracker := backUp(t, f)
		waiting := stageTiny(t, f, "m", 2)
		restored := backUp(t, f)
		if trackerHasItStaged {
			check(t, f.Describe("m", setLicense))
			tracker = backUp(t, f)
		}
		check(t, f.Release("m", waiting))
		sendInterim(t, f, tracker)

		done := must(hearing(restored, tracker).CatchUp(Unchosen, false))
		wantVersions(t, restored, waiting, manifest.Hash{})
		if c := must(restored.Snapshot()).Catalog; len(done.Conflicts) > 0 || !c.HasSuccessor("m", served, 0) {
			t.Errorf("the operator is told %q, and the retired versions are %v", done.Conflicts, c.Retired)
		}
		if trackerHasItStaged {
			wantAbout(t, restored, catalog.About{License: "set"})
		}
		if sendInterim(t, restored, tracker); versionOf(must(tracker.Catalog()), "m") != served {
			t.Error("the release has gone out without the seed")
		}
	}
}

func TestCatchingUpNamesAWaitingVersionThatItCannotRelease(t *testing.T) {
	for name, change := range map[string]func(f *Folder, staged manifest.Hash) manifest.Hash{
		"published": func(f *Folder, _ manifest.Hash) manifest.Hash { return publishTiny(t, f, "m", 4) },
		"gone back": func(f *Folder, _ manifest.Hash) manifest.Hash { return publishTiny(t, f, "m", 1) },
		"staged after the backup": func(f *Folder, _ manifest.Hash) manifest.Hash {
			later := stageTiny(t, f, "m", 4)
			check(t, f.Release("m", later))
			return later
		},
		"released and replaced": func(f *Folder, staged manifest.Hash) manifest.Hash {
			check(t, f.Release("m", staged))
			return publishTiny(t, f, "m", 4)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFolder(t)
			publishTiny(t, f, "m", 1)
			served := publishTiny(t, f, "m", 2)
			staged := stageTiny(t, f, "m", 3)
			restored, tracker := backUp(t, f), backUp(t, f)
			waiting := change(f, staged)
			sendInterim(t, f, tracker)

			done := must(hearing(restored, tracker).CatchUp(Unchosen, false))
			wantConflict(t, done, "m@"+waiting.String()[:12])
			wantConflict(t, done, "`kestrel publish FILE --name m`")
			if versionOf(must(restored.Snapshot()).Catalog, "m") != served {
				t.Error("the version that works has given way")
			}
		})
	}
}

func TestAWaitingReleaseUndoesNoChangeOfTheRestoredFolder(t *testing.T) {
	f := newFolder(t)
	publishTiny(t, f, "m", 1)
	waiting := stageTiny(t, f, "m", 2)
	restored, tracker := backUp(t, f), backUp(t, f)
	check(t, f.Release("m", waiting), restored.Withdraw("m"))
	sendInterim(t, f, tracker)
	wantConflict(t, must(hearing(restored, tracker).CatchUp(Unchosen, false)), "was waiting")
	wantVersions(t, restored, manifest.Hash{}, waiting)
}

func TestAWaitingReleaseThatWasLaterTakenBackDoesNotOutlastTheNextCatchUp(t *testing.T) {
	f := newFolder(t)
	first := publishTiny(t, f, "m", 1)
	stale := backUp(t, f)
	waiting := stageTiny(t, f, "m", 2)
	beforeRelease := backUp(t, f)
	check(t, f.Release("m", waiting))
	afterRelease := backUp(t, f)
	sendInterim(t, f, stale)
	publishTiny(t, f, "m", 1)
	for _, restored := range []*Folder{beforeRelease, afterRelease} {
		must(hearing(restored, stale).CatchUp(Unchosen, false))
		check(t, restored.Ban(nil, networks("10.0.0.0/8")))
		must(hearing(restored, f).CatchUp(Unchosen, false))
		wantVersions(t, restored, first, manifest.Hash{})
	}
}

// The interim catalogue lists no retired version, so the spare's change makes up a list, which has the awaited one.
func TestAWaitingRollbackOutlastsAnUnrelatedChangeInASpare(t *testing.T) {
	f := newFolder(t)
	first := publishTiny(t, f, "m", 1)
	publishTiny(t, f, "m", 2)
	tracker, spare := backUp(t, f), backUp(t, f)
	publishTiny(t, f, "m", 1)
	sendInterim(t, f, tracker)
	must(hearing(spare, tracker).CatchUp(Unchosen, false))
	check(t, spare.Ban(nil, networks("10.0.0.0/8")))
	must(hearing(f, spare).CatchUp(Unchosen, false))
	wantVersions(t, f, first, manifest.Hash{})
}
