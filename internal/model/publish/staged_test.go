package publish

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
)

func stageTiny(t *testing.T, f *Folder, name string, seed uint64) manifest.Hash {
	return must(f.Publish(t.Context(), tiny(seed).Write(t), Options{Name: name, Staged: true})).Hash()
}

// wantVersions checks which versions of the model m are released and staged. The zero hash stands for none.
func wantVersions(t *testing.T, f *Folder, released, staged manifest.Hash) {
	t.Helper()
	c := must(f.Catalog())
	gotReleased, _ := c.Named("m")
	gotStaged, _ := c.StagedNamed("m")
	if gotReleased.Manifest != released || gotStaged.Manifest != staged {
		t.Errorf("%.6s is released and %.6s staged, want %.6s and %.6s", gotReleased.Manifest, gotStaged.Manifest, released, staged)
	}
}

func TestAStagedVersionReplacesNothingUntilItIsReleased(t *testing.T) {
	f := newFolder(t)
	first := publishTiny(t, f, "m", 1)
	node := follow(t, f)
	abandoned := stageTiny(t, f, "m", 2)
	next := stageTiny(t, f, "m", 3)
	if f.Release("m", abandoned) == nil {
		t.Error("a version was released that is no longer staged")
	}
	if _, err := f.Publish(t.Context(), tiny(1).Write(t), Options{Name: "m", Staged: true}); err == nil {
		t.Error("the released version was staged")
	}
	wantVersions(t, f, first, next)
	node.want(f, first, "listed")
	if sources := must(f.Snapshot()).Sources; len(sources) != 2 {
		t.Errorf("the seed would serve %d versions", len(sources))
	}
	check(t, f.Release("m", next))
	wantVersions(t, f, next, manifest.Hash{})
	node.want(f, first, "replaced")
	must(f.Snapshot())
}

func TestAVersionThatIsStagedAgainStaysRetiredForAChatter(t *testing.T) {
	f := newFolder(t)
	first := publishTiny(t, f, "m", 1)
	m := must(f.Snapshot()).Sources[0].Manifest
	chatter := follower{must(metadata.OpenReleased(t.TempDir(), must(f.Invite()))), t}
	must(chatter.Offer(must(f.Envelope()), m))
	check(t, f.Withdraw("m"))
	released := publishTiny(t, f, "m", 2)
	stageTiny(t, f, "m", 1)
	chatter.want(f, first, "withdrawn")
	if !follow(t, f).OnlyStaged(m.Slice(m.Len() - 1).Hash) {
		t.Error("a retired version that is staged again does not count as staged")
	}
	fresh := stageTiny(t, f, "m", 3)
	donor := follow(t, f)
	if m, _ := donor.Model(fresh.ModelID()); !donor.OnlyStaged(m.Slice(m.Len() - 1).Hash) {
		t.Error("a new version's expert does not count as staged")
	}
	if m, _ := donor.Model(released.ModelID()); donor.OnlyStaged(m.Slice(m.Len() - 1).Hash) {
		t.Error("the released version's expert counts as staged")
	}
}

func TestADescriptionOfAStagedModelOutlastsItsRelease(t *testing.T) {
	f := newFolder(t)
	staged := stageTiny(t, f, "m", 1)
	check(t, f.Describe("m", func(a *catalog.About) { a.Description = "good" }), f.Release("m", staged))
	check(t, f.Release("m", stageTiny(t, f, "m", 2)))
	if m, _ := must(f.Catalog()).Named("m"); m.Description != "good" {
		t.Errorf("the description is %q", m.Description)
	}
}

func TestJoiningBranchesThatHaveStagedModels(t *testing.T) {
	// Both sides begin with version 1 released and version 2 staged. Version 0 is none.
	var v [5]manifest.Hash
	for i := 1; i < len(v); i++ {
		v[i] = stageTiny(t, newFolder(t), "m", uint64(i))
	}
	nothing := func(*Folder) {}
	release := func(f *Folder) { check(t, f.Release("m", v[2])) }
	cancel := func(f *Folder) { check(t, f.Unstage("m")) }
	stage := func(i uint64) func(*Folder) { return func(f *Folder) { stageTiny(t, f, "m", i) } }
	publishThird := func(f *Folder) { publishTiny(t, f, "m", 3) }
	regretThird := func(f *Folder) {
		publishThird(f)
		check(t, f.Withdraw("m"))
	}
	for name, c := range map[string]struct {
		ours, theirs     func(*Folder)
		keep             Side
		released, staged int
	}{
		"untouched":                    {nothing, nothing, Both, 1, 2},
		"we release":                   {release, nothing, Both, 2, 0},
		"they release":                 {nothing, release, Both, 2, 0},
		"we cancel":                    {cancel, nothing, Both, 1, 0},
		"a release outweighs a cancel": {cancel, release, Both, 2, 0},
		"we stage the next":            {stage(3), release, Both, 2, 3},
		"they stage another instead":   {release, stage(3), Both, 1, 3},
		"both stage":                   {stage(3), stage(4), Both, 1, 4},
		"they publish what we stage":   {stage(3), publishThird, Both, 3, 0},
		"they withdraw what we stage":  {stage(3), regretThird, Both, 0, 0},
		"only ours is kept":            {stage(3), stage(4), Mine, 1, 3},
		"only theirs is kept":          {stage(3), cancel, Swarms, 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			swarm := newFolder(t)
			publishTiny(t, swarm, "m", 1)
			stageTiny(t, swarm, "m", 2)
			restored := backUp(t, swarm)
			check(t, swarm.Ban(nil, networks("10.1.0.0/16")), restored.Ban(nil, networks("10.2.0.0/16")))
			c.ours(restored)
			c.theirs(swarm)
			must(hearing(restored, swarm).CatchUp(c.keep, false))
			wantVersions(t, restored, v[c.released], v[c.staged])
		})
	}
}

func TestAReleaseThatWaitsForTheSeedStaysStaged(t *testing.T) {
	f := newFolder(t)
	first := publishTiny(t, f, "m", 1)
	next := stageTiny(t, f, "m", 2)
	tracker := backUp(t, f)
	check(t, f.Release("m", next))
	sendInterim(t, f, tracker)
	wantVersions(t, tracker, first, next)
	wantVersions(t, f, next, manifest.Hash{})
}

func TestARepeatedWithdrawalLeavesTheStagedVersion(t *testing.T) {
	f := newFolder(t)
	publishTiny(t, f, "m", 1)
	staged := stageTiny(t, f, "m", 2)
	check(t, f.Withdraw("m"))
	if f.Withdraw("m") == nil {
		t.Error("the second withdrawal has succeeded")
	}
	wantVersions(t, f, manifest.Hash{}, staged)
}
