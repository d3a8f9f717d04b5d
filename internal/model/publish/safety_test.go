package publish

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"maps"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/popularity"
	"github.com/kestrel-commons/kestrel/internal/network/httprange"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// backUp returns a copy of a folder.
func backUp(t *testing.T, f *Folder) *Folder {
	dir := t.TempDir()
	check(t, os.CopyFS(dir, os.DirFS(f.dir)))
	return must(Open(dir))
}

// hearing returns f as it is when some nodes have the catalogues of these other folders.
func hearing(f *Folder, others ...*Folder) *Folder {
	return f.WithCopies(func() (copies []Copy) {
		for _, other := range others {
			copies = append(copies, Copy{Envelope: must(other.Envelope())})
		}
		return copies
	})
}

// meanwhile returns options that call do while the sample chats would be running.
func meanwhile(do func() error) Options {
	return Options{Name: "m", Profiler: func(context.Context, *manifest.Manifest) (popularity.Profile, error) {
		return popularity.Profile{}, do()
	}}
}

func networks(texts ...string) (prefixes []netip.Prefix) {
	for _, text := range texts {
		prefixes = append(prefixes, netip.MustParsePrefix(text))
	}
	return prefixes
}

func TestInitNeverWritesOverAKey(t *testing.T) {
	f := newFolder(t)
	check(t, os.Remove(f.path(catalogFile)))
	before := contents(f.dir)
	_, opening := Open(f.dir)
	_, again := Init(f.dir, nil, nil)
	for _, err := range []error{opening, again} {
		if err == nil || errors.Is(err, ErrNoSwarm) || !strings.Contains(err.Error(), "restore it") {
			t.Errorf("got %v, want advice on how to restore the catalogue", err)
		}
	}
	if !maps.Equal(contents(f.dir), before) {
		t.Error("the folder has changed")
	}
}

func TestAnInterruptedInitCanBeRepeated(t *testing.T) {
	f := newFolder(t)
	check(t, os.Rename(f.path(catalogFile), f.path(unfinishedFile)))
	check(t, must(Init(f.dir, nil, nil)).RotateKey())
}

func TestChangesOfTrackersAtOnceLoseNothing(t *testing.T) {
	f := newFolder(t)
	var commands sync.WaitGroup
	for i := range byte(8) {
		commands.Go(func() {
			must(0, f.ChangeTrackers(func(trackers []wire.Peer) ([]wire.Peer, error) {
				return append(trackers, wire.Peer{ID: wire.PeerID{2, i}}), nil
			}))
		})
	}
	commands.Wait()
	if trackers := must(f.Catalog()).Trackers; len(trackers) != 9 {
		t.Errorf("the swarm has %d trackers, want 9", len(trackers))
	}
}

func TestAFileReplacedDuringTheSampleChatsIsNotSigned(t *testing.T) {
	f := newFolder(t)
	path := tiny(1).Write(t)
	_, err := f.Publish(t.Context(), path, meanwhile(func() error { return os.Rename(tiny(2).Write(t), path) }))
	wantRefusal(t, f, err)
}

func TestAFileOverwrittenWithItsOldTimeIsNotSigned(t *testing.T) {
	f := newFolder(t)
	path := tiny(1).Write(t)
	other := must(os.ReadFile(tiny(2).Write(t)))
	modified := must(os.Stat(path)).ModTime()
	time.Sleep(50 * time.Millisecond) // A file system's clock is coarse.
	_, err := f.Publish(t.Context(), path, Options{Progress: func(done, total int64) {
		if done == total {
			must(0, errors.Join(os.WriteFile(path, other, 0o644), os.Chtimes(path, modified, modified)))
		}
	}})
	wantRefusal(t, f, err)
}

func TestAFileOverwrittenUnderOneStrongTagIsNotSigned(t *testing.T) {
	files := [2][]byte{must(os.ReadFile(tiny(1).Write(t))), must(os.ReadFile(tiny(2).Write(t)))}
	origin := &replacingServer{files: files, header: "ETag", values: [2]string{`"a"`, `"a"`}}
	server := httptest.NewServer(origin)
	defer server.Close()
	client := httprange.NewClient(httprange.Config{})
	defer client.Close()
	open := func(address string) (gguf.Source, error) { return client.Open(t.Context(), address) }
	f := newFolder(t)
	_, err := f.PublishURL(t.Context(), server.URL+"/m.gguf", open, Options{Progress: func(done, total int64) {
		if done == total {
			origin.current.Store(1)
		}
	}})
	wantRefusal(t, f, err)
}

func TestAFailedPublishLeavesTheSeedItsFile(t *testing.T) {
	f := newFolder(t)
	must(f.Publish(t.Context(), tiny(1).Write(t), Options{Name: "m"}))
	before := contents(f.dir)
	_, err := f.Publish(t.Context(), tiny(1).Write(t), meanwhile(func() error { return context.Canceled }))
	if err == nil || !maps.Equal(contents(f.dir), before) {
		t.Errorf("got %v, or the folder has changed", err)
	}
}

func TestPublishingBesideAWithdrawalKeepsTheRecords(t *testing.T) {
	f := newFolder(t)
	path := tiny(1).Write(t)
	m := must(f.Publish(t.Context(), path, Options{Name: "m"}))
	must(f.Publish(t.Context(), path, meanwhile(func() error { return f.Withdraw("m") })))
	must(must(f.Snapshot()).Sources[0].ChunkHashes(0))

	check(t, os.Remove(f.models.path(m.Hash(), chunksSuffix)))
	if _, err := f.Snapshot(); err == nil || !strings.Contains(err.Error(), "published again") {
		t.Errorf("without the chunks' hashes: %v", err)
	}
}

func TestAPathThatCannotBeRecordedIsRefused(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux allows such names")
	}
	path := filepath.Join(t.TempDir(), "caf\xe9.gguf")
	check(t, os.Rename(tiny(1).Write(t), path))
	if _, err := newFolder(t).Publish(t.Context(), path, Options{Name: "m"}); err == nil || !strings.Contains(err.Error(), "UTF-8") {
		t.Errorf("got %v", err)
	}
}

func TestAFolderWithoutItsEmptySubfolderCanPublish(t *testing.T) {
	f := newFolder(t)
	check(t, os.Remove(f.path(ModelsDir)))
	must(f.Publish(t.Context(), tiny(1).Write(t), Options{}))
}

func TestADescriptionOutlivesAWithdrawal(t *testing.T) {
	f := newFolder(t)
	m := must(f.Slice(t.Context(), tiny(1).Write(t), Options{Name: "m"}))
	add := func(license string) error {
		return f.add(catalog.Entry(m), gguf.Metadata{{Key: "general.license", Value: license}}, popularity.Profile{})
	}
	check(t, add("first"), f.Describe("m", func(a *catalog.About) { a.Description = "mine" }), f.Withdraw("m"))
	must(f.Slice(t.Context(), tiny(1).Write(t), Options{Name: "m"}))
	check(t, add("second"))
	if got := must(f.Catalog()).Models[0].About; got != (catalog.About{Description: "mine", License: "second"}) {
		t.Errorf("got %+v, want the operator's description and the new file's licence", got)
	}
}

func TestAModelOfTheFirstReleasesIsPublishedAgainAsItWas(t *testing.T) {
	f := newFolder(t)
	path := tiny(1).Write(t)
	old := &slicedModel{files: must(gguf.OpenModel(path))}
	defer old.close()
	check(t, f.models.hash(t.Context(), old, Options{Name: "m"}, manifest.Options{FirstLayout: true}))
	check(t, f.models.saveHashes(old), f.models.savePaths(old), f.Add(old.manifest, popularity.Profile{}))
	for _, when := range []string{"listed", "withdrawn"} {
		if m := must(f.Publish(t.Context(), path, Options{Name: "m"})); m.Hash() != old.manifest.Hash() {
			t.Errorf("a %s model has become another version", when)
		}
		must(f.Snapshot())
		check(t, f.Withdraw("m"))
	}
}

func TestASeedFollowsAnEditedRecordOfPaths(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFolder(t)
		m := must(f.Publish(t.Context(), tiny(1).Write(t), Options{}))
		paths := make(chan string, 2)
		go f.Follow(t.Context(), slog.New(slog.DiscardHandler), func(s Snapshot) error {
			paths <- s.Sources[0].Paths[0]
			return nil
		})
		<-paths
		check(t, os.WriteFile(f.models.path(m.Hash(), filesSuffix), []byte(`["elsewhere"]`), 0o644))
		time.Sleep(time.Minute)
		if len(paths) != 1 || <-paths != "elsewhere" {
			t.Error("the seed was not told of the new path")
		}
	})
}

func TestAFolderThatFallsBehindWhileItHashesSignsNothing(t *testing.T) {
	f := newFolder(t)
	swarm := backUp(t, f)
	_, err := hearing(f, swarm).Publish(t.Context(), tiny(1).Write(t), meanwhile(func() error { return swarm.Ban(nil, networks("192.0.2.0/24")) }))
	if !errors.Is(err, ErrBehind) {
		t.Errorf("got %v", err)
	}
}

func TestCatchingUpKeepsTheChangesOfBothSides(t *testing.T) {
	publish := func(f *Folder, name string, seed uint64) manifest.Hash {
		return must(f.Publish(t.Context(), tiny(seed).Write(t), Options{Name: name})).Hash()
	}
	for name, also := range map[string]func(swarm, restored *Folder) error{
		"under one key":             func(_, _ *Folder) error { return nil },
		"with a key that is lost":   func(swarm, _ *Folder) error { return swarm.RotateKey() },
		"with a new key of its own": func(_, restored *Folder) error { return restored.RotateKey() },
	} {
		t.Run(name, func(t *testing.T) {
			swarm := newFolder(t)
			publish(swarm, "withdrawn", 1)
			publish(swarm, "replaced", 1)
			check(t, swarm.Ban(nil, networks("10.1.0.0/16")))
			bob := must(swarm.NamedInvite("bob")).Ticket.Key()
			restored := backUp(t, swarm)
			check(t, swarm.Withdraw("withdrawn"), swarm.Ban(nil, networks("10.2.0.0/16")), swarm.Revoke("bob"))
			replacement := publish(restored, "replaced", 2)
			check(t, restored.Lift(nil, networks("10.1.0.0/16")), restored.Ban(nil, networks("10.3.0.0/16")), also(swarm, restored))

			restored = hearing(restored, swarm)
			ours := must(restored.Catalog())
			if err := restored.Withdraw("replaced"); !errors.Is(err, ErrBehind) {
				t.Fatalf("before catching up: %v", err)
			}
			before := contents(restored.dir)
			if _, err := restored.CatchUp(Both, true); err != nil || !maps.Equal(contents(restored.dir), before) {
				t.Fatalf("a dry run gave %v, or changed the folder", err)
			}
			_, err := restored.CatchUp(Both, false)
			check(t, err)
			c := must(restored.Catalog())
			if !c.Follows(ours) || !c.Follows(must(swarm.Catalog())) {
				t.Error("some nodes would refuse the catalogue")
			}
			if len(c.Models) != 1 || c.Models[0].Manifest != replacement {
				t.Errorf("the models are %v", c.Models)
			}
			if !slices.Equal(c.BannedNetworks, networks("10.2.0.0/16", "10.3.0.0/16")) || c.Honours(bob) {
				t.Errorf("access is %+v", c.Access)
			}
			check(t, restored.Withdraw("replaced"))
		})
	}
}

func TestAnInviteWhoseNameIsLostCanBeRevoked(t *testing.T) {
	swarm := newFolder(t)
	restored := hearing(backUp(t, swarm), swarm)
	bob := must(swarm.Enrol("bob"))
	eve := must(swarm.NamedInvite("eve"))
	_, err := restored.CatchUp(Both, false)
	check(t, err)
	if !bytes.Equal(must(restored.Envelope()), must(swarm.Envelope())) {
		t.Error("a folder that was merely behind has signed something")
	}
	name := bob.Ticket.Key().String()
	if invites := must(restored.Invites()); !slices.Contains(invites, InviteState{Name: name, Enrolled: true, Nameless: true}) {
		t.Fatalf("the invites are %v", invites)
	}
	check(t, restored.Unenrol(name), restored.Revoke(name), restored.Revoke(eve.String()))
	if c := must(restored.Catalog()); c.Honours(bob.Ticket.Key()) || c.Honours(eve.Ticket.Key()) || c.Enrols() {
		t.Errorf("access is %+v", c.Access)
	}
}

func TestAStolenKeysRotationKeepsTheRootKeysTrackers(t *testing.T) {
	swarm := newFolder(t)
	restored := hearing(backUp(t, swarm), swarm)
	check(t, swarm.SetTrackers([]wire.Peer{{ID: wire.PeerID{7}}}), swarm.Ban(nil, networks("10.0.0.0/8")), restored.RotateStolenKey())
	c := must(restored.Catalog())
	if len(c.Trackers) != 1 || c.Trackers[0].ID != (wire.PeerID{7}) || len(c.BannedNetworks) > 0 || !c.Follows(must(swarm.Catalog())) {
		t.Errorf("the trackers are %v, and the bans %v", c.Trackers, c.BannedNetworks)
	}
}

func TestATheftDisownsEveryEarlierKey(t *testing.T) {
	f := newFolder(t)
	genuine := must(f.Publish(t.Context(), tiny(1).Write(t), Options{Name: "m"})).Hash()
	thief := backUp(t, f)
	forged := must(thief.Publish(t.Context(), tiny(2).Write(t), Options{Name: "m"})).Hash()
	check(t, f.RotateKey(), f.RotateKey(), f.RotateStolenKey())
	c := must(f.Catalog())
	theirs := must(thief.Catalog())
	if !c.Disowns(forged, theirs.Key, theirs.Version) || c.Disowns(genuine, theirs.Key, theirs.Version) || c.Disowns(forged, c.Key, c.Version) {
		t.Errorf("the thefts are %+v", c.Thefts)
	}
}

func TestASeedsNewIDTakesThePlaceOfItsOldOne(t *testing.T) {
	f := must(Init(t.TempDir(), nil, []wire.PeerID{{1}, {2}}, "first:1", "second:1"))
	check(t, f.ListSeed(wire.PeerID{3}, wire.PeerID{1}, ""))
	if c := must(f.Catalog()); len(c.Seeds) != 2 || c.SeedAddrs[wire.PeerID{3}] != "first:1" || c.IsOperator(wire.PeerID{1}) {
		t.Errorf("the seeds are %v at %v", c.Seeds, c.SeedAddrs)
	}
	// Even seeds that cannot say what they were never fill the list.
	for i := range byte(catalog.MaxSeeds) {
		check(t, f.ListSeed(wire.PeerID{4, i}, wire.PeerID{}, ""))
	}
	check(t, f.RemoveSeed(wire.PeerID{2}), f.Ban([]wire.PeerID{{2}}, nil))
}

func TestPartsThatDoNotBelongTogetherAreRefused(t *testing.T) {
	model, other := tiny(1), tiny(1)
	model.Parts = 2
	other.Parts = 2
	other.Layers = 2
	second := func(first string) string { return must(gguf.PartNames(first, 0, 2))[1] }
	path := model.Write(t)
	check(t, os.Rename(second(other.Write(t)), second(path)))
	if _, err := newFolder(t).Publish(t.Context(), path, Options{}); !errors.Is(err, gguf.ErrMalformed) {
		t.Errorf("got %v", err)
	}
}

func TestAPathThroughALinkedFolderNamesTheFileThatTheSystemOpens(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows removes .. by text")
	}
	path := tiny(1).Write(t)
	inner, link := filepath.Join(filepath.Dir(path), "inner"), filepath.Join(t.TempDir(), "link")
	check(t, os.Mkdir(inner, 0o700), os.Symlink(inner, link))
	must(newFolder(t).Publish(t.Context(), link+"/../"+filepath.Base(path), Options{}))
}

func trackerIDs(c catalog.Catalog) (ids []byte) {
	for _, t := range c.Trackers {
		ids = append(ids, t.ID[0])
	}
	slices.Sort(ids)
	return ids
}

func addTracker(f *Folder, id byte) error {
	return f.ChangeTrackers(func(trackers []wire.Peer) ([]wire.Peer, error) {
		return append(trackers, wire.Peer{ID: wire.PeerID{id}}), nil
	})
}

func TestBothSidesChartersAreJoined(t *testing.T) {
	for name, mend := range map[string]func(*Folder) error{
		"catching up":       func(f *Folder) error { _, err := f.CatchUp(Both, false); return err },
		"declaring a theft": (*Folder).RotateStolenKey,
	} {
		for changes := range byte(3) { // The folder's epoch ends below the swarm's, equal to it, or above it.
			swarm := newFolder(t)
			retired := must(swarm.Catalog()).Key
			restored := backUp(t, swarm)
			check(t, addTracker(swarm, 2), swarm.RotateKey())
			want := []byte{1, 2}
			for i := range changes + 1 {
				check(t, addTracker(restored, 3+i))
				want = append(want, 3+i)
			}
			check(t, mend(hearing(restored, swarm)))
			if c := must(restored.Catalog()); !slices.Equal(trackerIDs(c), want) || c.Key == retired || !c.Follows(must(swarm.Catalog())) {
				t.Errorf("%s: the trackers are %v, want %v; the retired key signs: %t", name, trackerIDs(c), want, c.Key == retired)
			}
		}
	}
}

func TestAFolderCatchesUpWithASwarmThatHasForgottenIt(t *testing.T) {
	swarm := newFolder(t)
	check(t, swarm.Ban(nil, networks("10.1.0.0/16")))
	time.Sleep(50 * time.Millisecond) // A file system's clock is coarse.
	restored := backUp(t, swarm)
	check(t, restored.Ban(nil, networks("10.2.0.0/16")), swarm.Lift(nil, networks("10.1.0.0/16")))
	check(t, swarm.update(func(d *draft) error {
		d.Ancestors = nil // An earlier version of Kestrel names none.
		return nil
	}))
	lost := backUp(t, restored)
	check(t, os.RemoveAll(lost.path(historyDir)), lost.Ban(nil, networks("10.3.0.0/16")), os.RemoveAll(lost.path(historyDir)))

	must(hearing(restored, swarm).CatchUp(Both, false))
	if bans := must(restored.Catalog()).BannedNetworks; !slices.Equal(bans, networks("10.2.0.0/16")) {
		t.Errorf("the bans are %v", bans)
	}

	if _, err := hearing(lost, swarm).CatchUp(Both, false); !errors.Is(err, ErrMustChoose) {
		t.Fatalf("without its history: %v", err)
	}
	for keep, want := range map[Side]int{Mine: 3, Swarms: 0} {
		f := backUp(t, lost)
		must(hearing(f, swarm).CatchUp(keep, false))
		if c := must(f.Catalog()); len(c.BannedNetworks) != want || !c.Follows(must(swarm.Catalog())) || !c.Follows(must(lost.Catalog())) {
			t.Errorf("keeping %s, the bans are %v", keep, c.BannedNetworks)
		}
	}
}

func TestAKeyThatWasRetiredInTouchWithTheSwarmIsPowerless(t *testing.T) {
	f := newFolder(t)
	old := backUp(t, f)
	confirmed := []Copy{{Envelope: must(f.Envelope()), Confirmed: true}}
	check(t, f.WithCopies(func() []Copy { return confirmed }).RotateKey(), addTracker(f, 2))
	check(t, old.Ban(nil, networks("10.0.0.0/8")), hearing(f, old).CheckCurrent())
}

func TestARestoredFoldersRotationOverrulesNothing(t *testing.T) {
	swarm := newFolder(t)
	time.Sleep(50 * time.Millisecond) // A file system's clock is coarse.
	restored := backUp(t, swarm)
	check(t, swarm.Ban(nil, networks("192.0.2.0/24")))
	must(hearing(restored, swarm).CatchUp(Both, false))
	outOfDate := restored.WithCopies(func() []Copy { return []Copy{{Envelope: must(restored.Envelope()), Confirmed: true}} })
	check(t, swarm.Ban(nil, networks("10.0.0.0/8")), addTracker(outOfDate, 2), outOfDate.RotateKey())
	if must(restored.Catalog()).Follows(must(swarm.Catalog())) {
		t.Error("nodes would drop the ban")
	}
}

func TestKeepingMyChangesRevivesNoKey(t *testing.T) {
	swarm := newFolder(t)
	retired := must(swarm.Catalog()).Key
	restored, another := hearing(backUp(t, swarm), swarm), hearing(backUp(t, swarm), swarm)
	check(t, addTracker(restored.WithCopies(func() []Copy { return nil }), 2), addTracker(restored.WithCopies(func() []Copy { return nil }), 3))
	check(t, swarm.RotateKey())
	must(restored.CatchUp(Mine, false))
	if must(restored.Catalog()).Key == retired {
		t.Error("the retired key signs again")
	}
	check(t, swarm.RotateStolenKey())
	if _, err := another.CatchUp(Mine, false); err == nil {
		t.Error("a catalogue from before a theft was kept")
	}
}

func TestARetiredKeyStopsNothingAndARotationUndoesNothing(t *testing.T) {
	for name, prepare := range map[string]func(*Folder) *Folder{
		"in its own folder": inTouch,
		"in a moved folder": func(f *Folder) *Folder {
			moved := backUp(t, f)
			return moved.WithCopies(func() []Copy { return []Copy{{Envelope: must(f.Envelope()), Confirmed: true}} })
		},
	} {
		t.Run(name, func(t *testing.T) {
			original := newFolder(t)
			bob := must(original.NamedInvite("bob")).Ticket.Key()
			old, backup := backUp(t, original), backUp(t, original)
			f := prepare(original)
			check(t, f.RotateKey(), old.Ban(nil, networks("10.0.0.0/8")), old.Revoke("bob"))
			var warning error
			f = hearing(f, old).WithWarnings(func(err error) { warning = err })
			check(t, f.Ban(nil, networks("192.0.2.0/24")))
			if !errors.Is(warning, ErrRetiredKey) || must(f.Catalog()).Follows(must(old.Catalog())) {
				t.Errorf("the warning is %v, or the nodes that have the other changes would drop them", warning)
			}
			if _, err := f.CatchUp(Unchosen, false); !errors.Is(err, ErrRetiredKey) {
				t.Errorf("catching up: %v", err)
			}
			must(hearing(backup, old, f).CatchUp(Unchosen, false))
			if !bytes.Equal(must(backup.Envelope()), must(f.Envelope())) {
				t.Error("a restored folder has taken the retired key's changes")
			}
			for keep, want := range map[Side]int{Both: 2, Mine: 1} {
				mended := backUp(t, f)
				check(t, os.Remove(mended.RootPath()))
				must(hearing(mended, old).CatchUp(keep, false))
				c := must(mended.Catalog())
				if len(c.BannedNetworks) != want || c.Honours(bob) != (keep == Mine) || !c.Follows(must(old.Catalog())) {
					t.Errorf("keeping %s, access is %+v", keep, c.Access)
				}
			}
		})
	}
}

func TestKeepingTheSwarmsChangesRevivesNoKey(t *testing.T) {
	f := newFolder(t)
	old := backUp(t, f)
	retired := must(f.Catalog()).Key
	check(t, inTouch(f).RotateKey(), old.Ban(nil, networks("10.0.0.0/8")), saveKey(f.signerPath(retired), must(old.Signer())))
	must(hearing(f, old).CatchUp(Swarms, false))
	if must(f.Catalog()).Key == retired {
		t.Error("the retired key signs again")
	}
}

func TestCatchingUpUndoesNoRevocation(t *testing.T) {
	for _, keep := range []Side{Mine, Swarms} {
		kept := newFolder(t)
		bob := must(kept.NamedInvite("bob")).Ticket.Key()
		dropped := backUp(t, kept)
		check(t, kept.Ban(nil, networks("10.0.0.0/8")), dropped.Revoke("bob"), dropped.Revoke(PublicInvite))
		f := hearing(kept, dropped)
		if keep == Swarms {
			f = hearing(dropped, kept)
		}
		must(f.CatchUp(keep, false))
		own := must(f.Invite()).Ticket.Key()
		if c := must(f.Catalog()); c.Honours(bob) || !c.Closed || !c.Honours(own) || len(c.BannedNetworks) != 1 {
			t.Errorf("keeping %s, access is %+v", keep, c.Access)
		}
	}
}

func TestAFolderThatHasCaughtUpCanJoinAnEarlierFork(t *testing.T) {
	swarm := newFolder(t)
	restored, fork := backUp(t, swarm), backUp(t, swarm)
	check(t, swarm.Ban(nil, networks("10.1.0.0/16")), fork.Ban(nil, networks("10.2.0.0/16")))
	must(hearing(restored, swarm).CatchUp(Both, false))
	if _, err := hearing(restored, fork).CatchUp(Both, false); err != nil || len(must(restored.Catalog()).BannedNetworks) != 2 {
		t.Errorf("got %v, or a ban is lost", err)
	}
}

func TestARestoredFolderThatIsGivenAnotherOwnerKeepsItsChanges(t *testing.T) {
	swarm := newFolder(t)
	time.Sleep(50 * time.Millisecond) // A file system's clock is coarse.
	restored := backUp(t, swarm)
	check(t, restored.Ban(nil, networks("10.2.0.0/16")), swarm.Ban(nil, networks("10.1.0.0/16")))
	check(t, swarm.update(func(d *draft) error {
		d.Ancestors = nil // The swarm is further ahead than a catalogue remembers.
		return nil
	}))
	time.Sleep(50 * time.Millisecond)
	if _, err := hearing(backUp(t, restored), swarm).CatchUp(Both, false); !errors.Is(err, ErrMustChoose) {
		t.Errorf("got %v", err)
	}
}

func TestRevokedInvitesNeverFillAClosedSwarmsList(t *testing.T) {
	f := newFolder(t)
	first := must(f.Enrol("first")).Ticket.Key()
	check(t, f.Revoke("first"), f.update(func(d *draft) error {
		for i := range catalog.MaxInvites - 1 {
			d.revoke(catalog.Key{1, byte(i), byte(i >> 8)})
		}
		return nil
	}))
	check(t, f.Revoke(PublicInvite))
	if !must(f.Catalog()).Enrols() {
		t.Error("every donor counts again")
	}
	second := must(f.Enrol("second")).Ticket.Key()
	must(f.NamedInvite("first"))
	if c := must(f.Catalog()); c.Honours(first) || !c.IsEnrolled(second) {
		t.Error("the revoked invite works, or the new one does not")
	}
}

func TestABanGoesOutWithoutAModelThatWaitsForTheSeed(t *testing.T) {
	f := newFolder(t)
	served := must(f.Publish(t.Context(), tiny(1).Write(t), Options{Name: "m"})).Hash()
	tracker := backUp(t, f)
	waiting := must(f.Publish(t.Context(), tiny(2).Write(t), Options{Name: "m"})).Hash()
	f = hearing(f, tracker)
	for i, network := range []string{"10.1.0.0/16", "10.2.0.0/16"} {
		check(t, f.Ban(nil, networks(network)))
		envelope, _, err := f.Interim()
		check(t, err)
		interim, own := must(catalog.Inspect(envelope)), must(f.Snapshot()).Catalog
		if interim.Models[0].Manifest != served || len(interim.BannedNetworks) != i+1 || !interim.Follows(must(tracker.Catalog())) {
			t.Errorf("the trackers are sent %+v", interim)
		}
		if own.Models[0].Manifest != waiting || !own.Follows(interim) {
			t.Errorf("the seed will send %+v", own)
		}
		check(t, os.WriteFile(tracker.path(catalogFile), envelope, 0o644))
	}
	check(t, f.RotateStolenKey())
	if _, heldBack, err := f.Interim(); err != nil || heldBack != nil {
		t.Errorf("after a theft, got %v, and the swarm keeps its %v", err, heldBack)
	}
}

func TestAJoinedCatalogueFollowsTheVersionsThatNoSideNames(t *testing.T) {
	swarm := newFolder(t)
	time.Sleep(50 * time.Millisecond) // A file system's clock is coarse.
	restored := backUp(t, swarm)
	check(t, swarm.Ban(nil, networks("10.1.0.0/16")))
	between := must(swarm.Catalog())
	check(t, restored.Ban(nil, networks("10.2.0.0/16")), swarm.update(func(d *draft) error {
		d.Ancestors = nil // An earlier version of Kestrel names none.
		return nil
	}))
	must(hearing(restored, swarm).CatchUp(Both, false))
	if !must(restored.Catalog()).Follows(between) {
		t.Error("a node that has been away would refuse the catalogue")
	}
}

func TestAThiefsAncestorsBringNoTrackerBack(t *testing.T) {
	// forge returns a copy of a folder that has signed a catalogue which claims to descend only from the first.
	forge := func(f *Folder) *Folder {
		thief := backUp(t, f)
		check(t, thief.update(func(d *draft) error {
			d.Ancestors = d.Ancestors[:1]
			return nil
		}))
		return thief
	}
	f := newFolder(t)
	check(t, addTracker(f, 2))
	time.Sleep(50 * time.Millisecond) // A file system's clock is coarse.
	restored, early := backUp(t, f), forge(f)
	check(t, f.SetTrackers([]wire.Peer{{ID: wire.PeerID{1}}}))
	late, joining := forge(f), backUp(t, f)
	check(t, hearing(f, early).RotateStolenKey(), hearing(restored, late).RotateStolenKey())
	must(hearing(joining, early).CatchUp(Both, false))
	for name, mended := range map[string]*Folder{"the original": f, "a restored": restored, "a joined": joining} {
		if ids := trackerIDs(must(mended.Catalog())); !slices.Equal(ids, []byte{1}) {
			t.Errorf("in %s folder, the trackers are %v", name, ids)
		}
	}
}

func TestAFolderThatHasJoinedASideCanJoinItsLaterChanges(t *testing.T) {
	swarm := newFolder(t)
	restored := backUp(t, swarm)
	check(t, restored.Ban(nil, networks("10.1.0.0/16")))
	for _, network := range []string{"10.2.0.0/16", "10.3.0.0/16"} {
		check(t, swarm.Ban(nil, networks(network)))
		_, err := hearing(restored, swarm).CatchUp(Both, false)
		check(t, err)
	}
	if bans := must(restored.Catalog()).BannedNetworks; len(bans) != 3 {
		t.Errorf("the bans are %v", bans)
	}
}

func TestAnOlderCatalogueCannotClaimToBeNewer(t *testing.T) {
	f := newFolder(t)
	thief := backUp(t, f)
	check(t, addTracker(f, 2))
	ours := must(f.Catalog())
	check(t, thief.update(func(d *draft) error {
		d.Ancestors = append(d.Ancestors, ours.Stamp())
		return nil
	}))
	must(hearing(f, thief).CatchUp(Both, false))
	if c := must(f.Catalog()); !c.Follows(ours) || len(c.Trackers) != 2 {
		t.Errorf("the folder has gone back to version %d", c.Version)
	}
}

func TestADismissedModelIsNotKeptWhileTheSeedIsDown(t *testing.T) {
	f := newFolder(t)
	must(f.Publish(t.Context(), tiny(1).Write(t), Options{Name: "m"}))
	other := backUp(t, f)
	must(other.Publish(t.Context(), tiny(2).Write(t), Options{Name: "m"}))
	f = hearing(f, other)
	must(f.CatchUp(Mine, false))
	if _, heldBack, err := f.Interim(); err != nil || heldBack != nil {
		t.Errorf("got %v, and the swarm keeps its %v", err, heldBack)
	}
}

func TestADismissedCataloguesFalseAncestorsHideNoLaterFork(t *testing.T) {
	f := newFolder(t)
	old := backUp(t, f)
	check(t, inTouch(f).RotateKey(), old.update(func(d *draft) error {
		d.Ancestors = []catalog.Stamp{{Version: 1 << 60}}
		return nil
	}))
	must(hearing(f, old).CatchUp(Mine, false))
	restored := backUp(t, f)
	check(t, f.Ban(nil, networks("10.1.0.0/16")), restored.Ban(nil, networks("10.2.0.0/16")), restored.Ban(nil, networks("10.3.0.0/16")))
	if must(restored.Catalog()).Follows(must(f.Catalog())) {
		t.Error("nodes would drop a ban")
	}
}

func TestAWaitingModelIsHeldBackThoughNoTrackerAnswers(t *testing.T) {
	f := newFolder(t)
	must(f.Publish(t.Context(), tiny(1).Write(t), Options{Name: "m"}))
	saved := []Copy{{Envelope: must(f.Envelope()), Path: "seed/library/catalog.json"}}
	must(f.Publish(t.Context(), tiny(2).Write(t), Options{Name: "m"}))
	if _, heldBack, err := f.WithCopies(func() []Copy { return saved }).Interim(); err != nil || heldBack == nil {
		t.Errorf("got %v, or nothing is held back", err)
	}
}

func TestARestoredFolderKeepsAPublishThatWasHeldBack(t *testing.T) {
	f := newFolder(t)
	must(f.Publish(t.Context(), tiny(1).Write(t), Options{Name: "m"}))
	tracker := backUp(t, f)
	waiting := must(f.Publish(t.Context(), tiny(2).Write(t), Options{Name: "m"})).Hash()
	f = hearing(f, tracker)
	var backups []*Folder
	for _, network := range []string{"10.1.0.0/16", "10.2.0.0/16"} {
		backups = append(backups, backUp(t, f))
		check(t, f.Ban(nil, networks(network)))
		envelope, _, err := f.Interim()
		check(t, err, os.WriteFile(tracker.path(catalogFile), envelope, 0o644))
	}
	for i, restored := range backups {
		must(hearing(restored, tracker).CatchUp(Unchosen, false))
		if c := must(restored.Snapshot()).Catalog; c.Models[0].Manifest != waiting || len(c.BannedNetworks) != 2 {
			t.Errorf("backup %d lists %v, and bans %v", i, c.Models, c.BannedNetworks)
		}
	}
}

func TestAModelIsHeldBackAfterManyPublishes(t *testing.T) {
	f := newFolder(t)
	must(f.Publish(t.Context(), tiny(1).Write(t), Options{Name: "m"}))
	tracker := backUp(t, f)
	for i := range uint64(10) {
		must(f.Publish(t.Context(), tiny(2+i).Write(t), Options{Name: "m"}))
	}
	if _, heldBack, err := hearing(f, tracker).Interim(); err != nil || heldBack == nil {
		t.Errorf("got %v, or nothing is held back", err)
	}
}

func TestAWithdrawalBesideAWaitingPublishOutlivesARestore(t *testing.T) {
	f := newFolder(t)
	must(f.Publish(t.Context(), tiny(1).Write(t), Options{Name: "m"}))
	tracker := backUp(t, f)
	waiting := must(f.Publish(t.Context(), tiny(2).Write(t), Options{Name: "m"})).Hash()
	must(f.Publish(t.Context(), tiny(3).Write(t), Options{Name: "n"}))
	restored := backUp(t, f)
	check(t, f.Withdraw("n"))
	envelope, _, err := hearing(f, tracker).Interim()
	check(t, err, os.WriteFile(tracker.path(catalogFile), envelope, 0o644))
	must(hearing(restored, tracker).CatchUp(Unchosen, false))
	if models := must(restored.Catalog()).Models; len(models) != 1 || models[0].Manifest != waiting {
		t.Errorf("the models are %v", models)
	}
}

func TestADiscardLastsUntilAnotherModelIsRetired(t *testing.T) {
	f := newFolder(t)
	check(t, f.DiscardRetired(), f.Ban(nil, networks("10.0.0.0/8")))
	must(f.Publish(t.Context(), tiny(1).Write(t), Options{Name: "m"}))
	if !must(f.Catalog()).DiscardsRetired() {
		t.Error("it has ended, though no model was retired")
	}
	must(f.Publish(t.Context(), tiny(2).Write(t), Options{Name: "m"}))
	if c := must(f.Catalog()); c.DiscardIn != 0 {
		t.Errorf("version %d, which replaces a model, says that it holds in %d", c.Version, c.DiscardIn)
	}
}
