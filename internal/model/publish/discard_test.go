package publish

import (
	"math"
	"os"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

func TestADiscardOutlastsAnInterimCatalogue(t *testing.T) {
	f := newFolder(t)
	publishTiny(t, f, "m", 1)
	tracker := backUp(t, f)
	publishTiny(t, f, "m", 2)
	check(t, f.DiscardRetired())
	sendInterim(t, f, tracker)
	if interim := must(tracker.Catalog()); interim.HeldBack == nil || interim.DiscardsRetired() {
		t.Errorf("the swarm was sent %+v", interim)
	}
	if !must(f.Catalog()).DiscardsRetired() {
		t.Error("the discard has ended, though no model was retired")
	}
}

func TestADryRunShowsADiscard(t *testing.T) {
	f := newFolder(t)
	thief := backUp(t, f)
	check(t, thief.DiscardRetired())
	if shown := must(hearing(f, thief).CatchUp(Unchosen, true)).Folder; !slices.Equal(shown, []string{"+ " + discardFact}) {
		t.Errorf("the dry run shows %q", shown)
	}
}

// A thief can name any version as that of a discard, and can foretell the operator's next one.
func TestNoCatalogueInheritsADiscardThatWasSignedForIt(t *testing.T) {
	for _, keep := range []Side{Mine, Both} {
		f := newFolder(t)
		publishTiny(t, f, "m", 1)
		thief := backUp(t, f)
		forged := must(thief.Catalog())
		forged.SetParentsSince(math.MaxUint64, forged)
		forged.Version++
		forged.DiscardIn = forged.Version + 1
		if keep == Mine {
			forged.DiscardIn = must(dismissed(t, f, forged).Catalog()).Version
		}
		check(t, os.WriteFile(thief.path(catalogFile), must(forged.Sign(must(thief.Signer()))), 0o644))

		must(hearing(f, thief).CatchUp(keep, false))
		if keep == Both {
			check(t, f.Withdraw("m"))
		}
		if c := must(f.Catalog()); c.DiscardIn != 0 {
			t.Errorf("keeping %s, version %d has a discard in %d", keep, c.Version, c.DiscardIn)
		}
	}
}

// dismissed returns a copy of f that has dismissed the catalogue c.
func dismissed(t *testing.T, f *Folder, c catalog.Catalog) *Folder {
	copies := []Copy{{Envelope: must(c.Sign(must(f.Signer())))}}
	trial := backUp(t, f).WithCopies(func() []Copy { return copies })
	must(trial.CatchUp(Mine, false))
	return trial
}
