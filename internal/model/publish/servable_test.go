package publish

import (
	"bytes"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A lone seed is the only one of a folder that newPublicFolder has made, with the catalogue that it last announced.
type loneSeed struct{ saved []byte }

func (s *loneSeed) announce(f *Folder) catalog.Catalog {
	knowing := f.WithCopies(func() []Copy { return []Copy{{Envelope: s.saved}} })
	snapshot := must(f.Snapshot())
	s.saved, _ = knowing.Servable(snapshot, wire.PeerID{2}, func(h manifest.Hash) bool {
		return slices.ContainsFunc(snapshot.Sources, func(source *Source) bool {
			_, err := os.Stat(source.Paths[0])
			return source.Manifest.Hash() == h && err == nil
		})
	})
	c := must(catalog.Inspect(s.saved))
	f.NoteAnnounced(c)
	return c
}

// replaceWithFile publishes a new version of "m", and returns its hash and its file.
func replaceWithFile(t *testing.T, f *Folder) (manifest.Hash, string) {
	file := tiny(7).Write(t)
	return must(f.Publish(t.Context(), file, Options{Name: "m"})).Hash(), file
}

func versionOf(c catalog.Catalog, name string) manifest.Hash {
	m, _ := c.Named(name)
	return m.Manifest
}

func TestOnlyTheReplacementWhoseFileIsAwayWaits(t *testing.T) {
	f := newPublicFolder(t)
	var seed loneSeed
	served := publishTiny(t, f, "m", 1)
	publishTiny(t, f, "n", 2)
	seed.announce(f)
	waiting, file := replaceWithFile(t, f)
	other := publishTiny(t, f, "n", 3)
	check(t, os.Rename(file, file+".away"), f.Ban(nil, networks("10.0.0.0/8")))

	interim := seed.announce(f)
	if versionOf(interim, "m") != served || versionOf(interim, "n") != other || len(interim.BannedNetworks) != 1 {
		t.Fatalf("the seed announces %q", facts(interim))
	}
	signed := must(f.Envelope())
	if again := seed.announce(f); again.Stamp() != interim.Stamp() || !bytes.Equal(must(f.Envelope()), signed) {
		t.Error("the seed signs again although nothing has changed")
	}
	check(t, f.Ban(nil, networks("192.0.2.0/24")))
	if interim = seed.announce(f); versionOf(interim, "m") != served || len(interim.BannedNetworks) != 2 {
		t.Errorf("after another ban, the seed announces %q", facts(interim))
	}
	check(t, os.Rename(file+".away", file))
	if c := seed.announce(f); versionOf(c, "m") != waiting || !c.Follows(interim) {
		t.Error("the replacement does not go out once its file is back")
	}
}

func TestASeedHoldsBackNothingThatTheSwarmMayHaveHad(t *testing.T) {
	for name, prepare := range map[string]func(f *Folder) *Folder{
		"the folder is a copy": func(f *Folder) *Folder { return backUp(t, f) },
		"there is another seed": func(f *Folder) *Folder {
			check(t, f.ListSeed(wire.PeerID{3}, wire.PeerID{}, ""))
			return f
		},
		"the seed has announced it, and has come back with an old disk": func(f *Folder) *Folder {
			new(loneSeed).announce(f)
			return f
		},
		"the earlier version may be a thief's": func(f *Folder) *Folder {
			check(t, f.RotateStolenKey())
			return f
		},
	} {
		f := newPublicFolder(t)
		var seed loneSeed
		publishTiny(t, f, "m", 1)
		seed.announce(f)
		replacement, file := replaceWithFile(t, f)
		f = prepare(f)
		check(t, os.Remove(file))
		if versionOf(seed.announce(f), "m") != replacement {
			t.Errorf("if %s, the earlier version is signed back in", name)
		}
	}
}

func TestAVersionThatACopiedFolderHasItselfPublishedWaitsForItsFile(t *testing.T) {
	f := newPublicFolder(t)
	var seed loneSeed
	served := publishTiny(t, f, "m", 1)
	seed.announce(f)
	f = backUp(t, f)
	_, file := replaceWithFile(t, f)
	check(t, os.Remove(file))
	for range 2 {
		if versionOf(seed.announce(f), "m") != served {
			t.Fatal("the replacement has gone out without its file")
		}
	}
}

func TestTheReleaseOfAStagedVersionWaitsForItsFile(t *testing.T) {
	f := newPublicFolder(t)
	var seed loneSeed
	served := publishTiny(t, f, "m", 1)
	file := tiny(2).Write(t)
	staged := must(f.Publish(t.Context(), file, Options{Name: "m", Staged: true})).Hash()
	seed.announce(f)
	check(t, os.Remove(file), f.Release("m", staged))
	if versionOf(seed.announce(f), "m") != served {
		t.Error("the release has gone out without its file")
	}
}

func TestOnlyTheVersionThatDonorsSupplyGoesOutWithoutTheSeed(t *testing.T) {
	f := newFolder(t)
	served := publishTiny(t, f, "m", 1)
	publishTiny(t, f, "n", 2)
	staged := stageTiny(t, f, "n", 3)
	tracker := backUp(t, f)
	publishTiny(t, f, "m", 4)
	check(t, f.ReleaseSupplied("n", staged))
	envelope, _, err := hearing(f, tracker).Interim()
	check(t, err)
	if c := must(catalog.Inspect(envelope)); versionOf(c, "m") != served || versionOf(c, "n") != staged {
		t.Errorf("the swarm is sent %q", facts(c))
	}
}

func TestAStaleTrackerHasNoCommandTakeAReplacementBack(t *testing.T) {
	for name, goOut := range map[string]func(f *Folder, h manifest.Hash) *Folder{
		"a seed has announced it": func(f *Folder, h manifest.Hash) *Folder {
			check(t, f.Release("m", h))
			new(loneSeed).announce(f)
			return f
		},
		"it came with a backup": func(f *Folder, h manifest.Hash) *Folder {
			check(t, f.Release("m", h))
			return backUp(t, f)
		},
		"its release has announced it": func(f *Folder, h manifest.Hash) *Folder {
			check(t, f.ReleaseSupplied("m", h))
			return f
		},
	} {
		f := newPublicFolder(t)
		publishTiny(t, f, "m", 1)
		stale := backUp(t, f)
		if _, heldBack, err := hearing(goOut(f, stageTiny(t, f, "m", 2)), stale).Interim(); heldBack != nil || err != nil {
			t.Errorf("if %s, %v is held back: %v", name, heldBack, err)
		}
	}
}

func TestAReplacementThatCameWithACopyWaitsIfATrackerIsSureToLackIt(t *testing.T) {
	f := newFolder(t)
	publishTiny(t, f, "m", 1)
	tracker := backUp(t, f)
	publishTiny(t, f, "m", 2)
	if _, heldBack, err := confirmedAs(backUp(t, f), tracker).Interim(); heldBack == nil {
		t.Errorf("the replacement goes out without the seed: %v", err)
	}
}

func TestAReleaseWaitsAlthoughAnEarlierBuildRecordedTheStagedVersion(t *testing.T) {
	f := newFolder(t)
	served := publishTiny(t, f, "m", 1)
	staged := stageTiny(t, f, "m", 2)
	tracker := backUp(t, f)
	check(t, f.announced.set([]manifest.Hash{served, staged}), f.Release("m", staged))
	if _, heldBack, err := hearing(f, tracker).Interim(); heldBack == nil {
		t.Errorf("the release goes out without the seed: %v", err)
	}
}

func TestAnInterimCatalogueFromASnapshotTakesNoReplacementBack(t *testing.T) {
	// The original folder stands for a snapshot from while the replacement was waiting, and the copy for what happened next.
	rolledBack := newPublicFolder(t)
	var seed loneSeed
	publishTiny(t, rolledBack, "m", 1)
	seed.announce(rolledBack)
	replacement, file := replaceWithFile(t, rolledBack)
	donor := backUp(t, rolledBack)
	check(t, os.Remove(file))

	interim := seed.announce(rolledBack)
	if had := must(donor.Catalog()); !interim.Conflicts(had) {
		t.Error("a node that has the replacement goes back to the earlier version")
	}
	seed.saved = must(donor.Envelope()) // The tracker passes the rival on.
	if c := seed.announce(rolledBack); versionOf(c, "m") != replacement || !c.Follows(interim) || !c.Follows(must(donor.Catalog())) {
		t.Errorf("once it has heard of that, the seed announces %q", facts(c))
	}
}

func TestANodeThatWasAwayTakesAnInterimCatalogueThatHoldsBackAReturnToItsVersion(t *testing.T) {
	f := newPublicFolder(t)
	var seed loneSeed
	publishTiny(t, f, "m", 1)
	away := seed.announce(f)
	publishTiny(t, f, "m", 2)
	seed.announce(f)
	tracker := backUp(t, f)
	publishTiny(t, f, "m", 1)
	envelope, heldBack, err := hearing(f, tracker).Interim()
	if check(t, err); heldBack == nil || !must(catalog.Inspect(envelope)).Follows(away) {
		t.Errorf("the node refuses the catalogue that holds back %v", heldBack)
	}
}

func TestAReplacementStillWaitsWhileACommandIsSaving(t *testing.T) {
	f := newPublicFolder(t)
	var seed loneSeed
	served := publishTiny(t, f, "m", 1)
	seed.announce(f)
	_, file := replaceWithFile(t, f)
	check(t, os.Remove(file))

	announced, mayBeOld := make(chan catalog.Catalog, 1), make(chan bool, 1)
	check(t, f.locked(func() error {
		// A command saves its note after the catalogue, and empties the file first.
		own := f.notes.own()
		defer f.notes.noteSaved(own)
		err := os.Truncate(f.notes.path, 0)
		go func() { announced <- seed.announce(f) }()
		go func() { mayBeOld <- f.MayBeOld() }()
		time.Sleep(50 * time.Millisecond) // A reader that comes later than this only makes the test easier to pass.
		return err
	}))
	if c, old := <-announced, <-mayBeOld; versionOf(c, "m") != served || old {
		t.Errorf("the seed announces %q, and takes the folder for a restored one: %v", facts(c), old)
	}
}

func TestAReplacementWithoutItsFileWaitsWhenNothingCanBeSaved(t *testing.T) {
	f := newPublicFolder(t)
	var seed loneSeed
	served := publishTiny(t, f, "m", 1)
	seed.announce(f)
	_, file := replaceWithFile(t, f)
	check(t, os.Remove(file), os.Remove(f.signerPath(must(f.Catalog()).Key)))
	if versionOf(seed.announce(f), "m") != served {
		t.Error("the replacement has gone out without its file")
	}
}
