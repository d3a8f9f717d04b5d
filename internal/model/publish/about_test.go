package publish

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/popularity"
)

// publishUnder releases a version of "m" whose file names a licence.
func publishUnder(t *testing.T, f *Folder, version byte, license string) {
	check(t, f.update(func(d *draft) error {
		d.list(catalog.Model{Name: "m", Manifest: manifest.Hash{version}, About: catalog.About{License: license}}, popularity.Profile{})
		return nil
	}))
}

func wantAbout(t *testing.T, f *Folder, want catalog.About) {
	t.Helper()
	if m, _ := must(f.Catalog()).Named("m"); m.About != want {
		t.Errorf("the model has %+v, want %+v", m.About, want)
	}
}

func setLicense(about *catalog.About) { about.License = "set" }

func setDescription(about *catalog.About) { about.Description = "set" }

func TestARestoredFolderKnowsWhichLicenceCameFromAFile(t *testing.T) {
	for want, described := range map[string]bool{"third": false, "set": true} {
		swarm := newFolder(t)
		publishUnder(t, swarm, 1, "first")
		restored := backUp(t, swarm)
		publishUnder(t, swarm, 2, "second")
		if described {
			check(t, swarm.Describe("m", setLicense))
		}
		must(hearing(restored, swarm).CatchUp(Unchosen, false))
		publishUnder(t, restored, 3, "third")
		wantAbout(t, restored, catalog.About{License: want})
	}
}

func TestAJoinKeepsTheLicenceThatAStagedModelWasGiven(t *testing.T) {
	swarm := newFolder(t)
	staged := stageTiny(t, swarm, "m", 1)
	restored := backUp(t, swarm)
	check(t, swarm.Describe("m", setLicense), restored.Release("m", staged), restored.Describe("m", setDescription))
	must(hearing(restored, swarm).CatchUp(Unchosen, false))
	wantAbout(t, restored, catalog.About{Description: "set", License: "set"})
}

func TestAJoinGivesNoVersionTheLicenceOfAnothersFile(t *testing.T) {
	swarm := newFolder(t)
	publishUnder(t, swarm, 1, "first")
	restored := backUp(t, swarm)
	publishUnder(t, swarm, 2, "first")
	publishUnder(t, restored, 3, "third")
	must(hearing(restored, swarm).CatchUp(Unchosen, false))
	wantAbout(t, restored, catalog.About{License: "first"})
}

func TestMarkingALicenceThatAnEarlierBuildSetIsNoChange(t *testing.T) {
	swarm := newFolder(t)
	describeUnmarked := func(license string) {
		check(t, swarm.update(func(d *draft) error {
			d.Models[0].License = license
			return nil
		}))
	}
	publishUnder(t, swarm, 1, "")
	describeUnmarked("wrong")
	restored := backUp(t, swarm)
	describeUnmarked("corrected")
	publishUnder(t, restored, 1, "")
	must(hearing(restored, swarm).CatchUp(Unchosen, false))
	wantAbout(t, restored, catalog.About{License: "corrected"})
}

func TestARestoredFolderKnowsTheTextsOfAModelThatWasWithdrawnSince(t *testing.T) {
	for _, joins := range []bool{false, true} {
		swarm := newFolder(t)
		publishUnder(t, swarm, 1, "file's")
		check(t, swarm.Describe("m", func(about *catalog.About) { about.License = "mistaken" }))
		f := hearing(backUp(t, swarm), swarm)
		want := catalog.About{License: "set"}
		if joins {
			check(t, f.Describe("m", setDescription))
			setDescription(&want)
		}
		check(t, swarm.Describe("m", setLicense), swarm.Withdraw("m"))
		must(f.CatchUp(Unchosen, false))
		publishUnder(t, f, 1, "file's")
		wantAbout(t, f, want)
	}
}
