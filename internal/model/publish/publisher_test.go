package publish

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// staging returns what a publisher sends to stage a model.
func staging(tb testing.TB, name string, seed uint64) Submission {
	m := must(newFolder(tb).Slice(tb.Context(), tiny(seed).Write(tb), Options{Name: name}))
	return Submission{Action: Stage, Entry: catalog.Entry(m), Manifest: m.Raw()}
}

func TestAPublisherChangesOnlyItsOwnNames(t *testing.T) {
	f := newPublicFolder(t)
	publishTiny(t, f, "m", 1)
	ticket := must(AllowPublisher(f, "alice", []string{"a-*", "b"})).Ticket.Key()
	renamed, garbled, linked := staging(t, "m", 2), staging(t, "b", 2), staging(t, "a-1", 2)
	renamed.Entry.Name = "b"
	garbled.Entry.Facts.Architecture = "\x1b[2J"
	for what, s := range map[string]Submission{
		"another's name": staging(t, "m", 2), "a longer name": staging(t, "bb", 2), "another's manifest": renamed, "unsafe facts": garbled,
		"another's withdrawal": {Action: Withdraw, Entry: catalog.Model{Name: "m"}},
	} {
		if Submit(f, ticket, s) == nil {
			t.Errorf("%s was signed", what)
		}
	}
	linked.Entry.URL = "https://example.org/m.gguf"
	linked.Entry.Bytes = 1
	check(t, Submit(f, ticket, linked), Submit(f, ticket, linked), Submit(f, ticket, Submission{Action: Release, Entry: linked.Entry}))
	snapshot := must(f.Snapshot())
	if m, _ := snapshot.Catalog.Named("a-1"); m.URL != "" || m.Bytes == 1 || m.Publisher != ticket.String() || len(snapshot.Sources[1].Paths) > 0 {
		t.Errorf("the entry is %+v", m)
	}
	for _, pattern := range []string{"", "a*b", "a b", "**"} {
		if _, err := AllowPublisher(f, "bob", []string{pattern}); err == nil {
			t.Errorf("the pattern %q was taken", pattern)
		}
	}
}

func TestAPublisherIsEndedByARevocationATheftAndEitherSideOfAJoin(t *testing.T) {
	for name, end := range map[string]func(f *Folder) error{
		"revoked": func(f *Folder) error { return f.Revoke("alice") },
		"stolen folder": func(f *Folder) error {
			return f.ReplaceNodesAndInvites(NodeKeys{Tracker: wire.PeerID{1}}, NodeKeys{wire.PeerID{2}, wire.PeerID{3}})
		},
		"taken back on the other side": func(f *Folder) error {
			swarm := backUp(t, f)
			must(AllowPublisher(swarm, "alice", nil))
			must(AllowPublisher(f, "alice", []string{"a", "b"}))
			_, err := hearing(f, swarm).CatchUp(Both, false)
			return err
		},
		"taken back on this side": func(f *Folder) error {
			swarm := backUp(t, f)
			must(AllowPublisher(f, "alice", nil))
			must(AllowPublisher(swarm, "alice", []string{"a", "b"}))
			_, err := hearing(f, swarm).CatchUp(Both, false)
			return err
		},
	} {
		f := newPublicFolder(t)
		ticket := must(AllowPublisher(f, "alice", []string{"a"})).Ticket.Key()
		check(t, end(f))
		if err := Submit(f, ticket, staging(t, "a", 1)); err == nil || !strings.Contains(err.Error(), "may not publish") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestWhatAStaleFolderHasSignedForADismissedPublisherIsSuspendedAndTakenBack(t *testing.T) {
	for how, dismiss := range map[string]func(*Folder) error{
		"revoked":      func(f *Folder) error { return f.Revoke("alice") },
		"name removed": func(f *Folder) error { _, err := AllowPublisher(f, "alice", []string{"b"}); return err },
	} {
		for _, joinInStale := range []bool{true, false} {
			swarm := newPublicFolder(t)
			ticket := must(AllowPublisher(swarm, "alice", []string{"a*", "b"})).Ticket.Key()
			release := func(f *Folder, name string, seed uint64) catalog.Model {
				s := staging(t, name, seed)
				check(t, Submit(f, ticket, s), Submit(f, ticket, Submission{Action: Release, Entry: s.Entry}))
				return s.Entry
			}
			release(swarm, "a", 1)
			release(swarm, "a-earlier", 1)
			base := must(swarm.Catalog())
			stale := backUp(t, swarm)
			check(t, dismiss(swarm))
			unwanted := []manifest.ModelID{release(stale, "a", 2).ID(), release(stale, "a-new", 2).ID()}
			check(t, Submit(stale, ticket, staging(t, "a-earlier", 3)))
			if suspended := must(stale.Catalog()).RetiredBy(must(swarm.Catalog()), base); !slices.Equal(suspended, unwanted) {
				t.Errorf("%s: the stale server suspends %v, want %v", how, suspended, unwanted)
			}

			joining := hearing(swarm, stale)
			if joinInStale {
				joining = hearing(stale, swarm)
			}
			done := must(joining.CatchUp(Unchosen, false))
			if c := must(joining.Catalog()); !slices.Equal(c.All(), base.Models) || len(done.Conflicts) != 3 {
				t.Errorf("%s, joined in the stale folder %v: the changes are %q, with %q", how, joinInStale, changes(base, c), done.Conflicts)
			}
		}
	}
}

func TestAJoinKeepsTheModelOfAPublisherWhomOnlyOneSideKnows(t *testing.T) {
	swarm := newPublicFolder(t)
	stale := backUp(t, swarm)
	ticket := must(AllowPublisher(swarm, "alice", []string{"a"})).Ticket.Key()
	check(t, Submit(swarm, ticket, staging(t, "a", 1)), stale.Ban(nil, networks("10.0.0.0/8")))
	must(hearing(stale, swarm).CatchUp(Unchosen, false))
	if c := must(stale.Catalog()); len(c.Staged) != 1 {
		t.Errorf("the join has staged %v", c.Staged)
	}
}

func FuzzSubmit(f *testing.F) {
	f.Add(must(json.Marshal(staging(f, "a", 1))))
	f.Add([]byte(`{"action":"withdraw","entry":{"name":"a"}}`))
	folder := newFolder(f)
	ticket := must(AllowPublisher(folder, "alice", []string{"a"})).Ticket.Key()
	f.Fuzz(func(t *testing.T, text []byte) {
		var s Submission
		if json.Unmarshal(text, &s) == nil && Submit(folder, ticket, s) == nil {
			if c := must(folder.Catalog()); slices.ContainsFunc(c.All(), func(m catalog.Model) bool { return m.Name != "a" || m.Publisher == "" }) {
				t.Errorf("the catalogue lists %v", c.All())
			}
		}
	})
}

// forged returns a publisher's request for a manifest in whose text something has been replaced.
func forged(t *testing.T, s Submission, old, now string) Submission {
	if !bytes.Contains(s.Manifest, []byte(old)) {
		t.Fatalf("the manifest has no %s", old)
	}
	s.Manifest = bytes.Replace(s.Manifest, []byte(old), []byte(now), 1)
	s.Entry.Manifest = manifest.Sum(s.Manifest)
	return s
}

func TestAPublishersEntryHasNoPowerOverOtherModels(t *testing.T) {
	f := newPublicFolder(t)
	ticket := must(AllowPublisher(f, "alice", []string{"a*"})).Ticket.Key()
	s := staging(t, "a", 1)
	if Submit(f, ticket, forged(t, s, `"llama"`, `"`+strings.Repeat("x", 1000)+`"`)) == nil {
		t.Error("an unknown engine was signed")
	}
	s.Entry.Facts.Projector = "big@0123"
	s.Entry.Facts.Purpose = gguf.Projecting
	check(t, Submit(f, ticket, s))
	if facts := must(f.Catalog()).Staged[0].Facts; facts.Projector != "" || facts.Purpose == gguf.Projecting {
		t.Errorf("her word was taken for %+v", facts)
	}
	operators := stageTiny(t, f, "ab", 2)
	if Submit(f, ticket, staging(t, "ab", 3)) == nil || !must(f.Catalog()).IsStaged(operators.ModelID()) {
		t.Error("she has cancelled the operator's staged version in passing")
	}
	if checkPublishersShare([]catalog.Model{{Publisher: "a", Slices: maxSlicesPerPublisher}, {Publisher: "a", Slices: 1}}, "a") == nil {
		t.Error("her slices have no limit")
	}
}

func TestAPublishersVersionsPushNoneOfTheOperatorsOffTheList(t *testing.T) {
	c := catalog.Catalog{Version: 1}
	earlier := []catalog.Model{{Name: "m", Manifest: manifest.Hash{1}}}
	for i := range catalog.MaxRetired + 1 {
		earlier = append(earlier, catalog.Model{Name: "a", Publisher: "alice", Manifest: manifest.Hash{2, byte(i), byte(i >> 8)}})
	}
	retire(&c, earlier...)
	if _, known := c.RetiredVersion(manifest.Hash{1}); !known || len(c.Retired) != catalog.MaxRetired+1 {
		t.Errorf("the operator's version is known: %v, among %d", known, len(c.Retired))
	}
}

func TestNoNumberOfAPublishersChangesHidesAFork(t *testing.T) {
	t.Parallel()
	f := newPublicFolder(t)
	ticket := must(AllowPublisher(f, "alice", []string{"a"})).Ticket.Key()
	swarm := backUp(t, f)
	check(t, swarm.Revoke("alice"))
	versions := []Submission{staging(t, "a", 1), staging(t, "a", 2)}
	for i := range catalog.MaxAncestors + 4 {
		check(t, Submit(confirmedAs(f, f), ticket, versions[i%2]))
	}
	if must(f.Catalog()).Follows(must(swarm.Catalog())) {
		t.Error("her catalogue passes for a descendant of her revocation")
	}
}

func TestADismissalMakesNoInviteAndOutlastsAJoin(t *testing.T) {
	swarm := newPublicFolder(t)
	alice := must(swarm.NamedInvite("alice")).Ticket.Key()
	f := backUp(t, swarm)
	must(AllowPublisher(swarm, "alice", []string{"a"}))
	bob := must(AllowPublisher(swarm, "bob", []string{"b"})).Ticket.Key()
	must(AllowPublisher(f, "alice", nil))
	must(hearing(f, swarm).CatchUp(Unchosen, false))
	if _, err := AllowPublisher(f, "bobb", nil); err == nil || must(f.Catalog()).MayPublish(alice, "a") {
		t.Errorf("dismissing an unknown name gives %v, or Alice may publish", err)
	}
	must(AllowPublisher(f, "bob", nil))
	if must(f.Catalog()).MayPublish(bob, "b") {
		t.Error("Bob cannot be dismissed by his lost name")
	}
}

func TestCatchingUpShowsThePublisherOfABatchAndAnyUnnamedChange(t *testing.T) {
	f := newPublicFolder(t)
	enrolBatch(f)
	thief := backUp(t, f)
	check(t, thief.Ban(nil, networks("10.0.0.0/8")), thief.Lift(nil, networks("10.0.0.0/8")))
	if shown := must(hearing(f, thief).CatchUp(Unchosen, true)).Folder; !slices.Equal(shown, []string{unnamedChange}) {
		t.Errorf("a change that was undone shows as %q", shown)
	}
	must(AllowPublisher(thief, "d7", []string{"anything*"}))
	if shown := must(hearing(f, thief).CatchUp(Unchosen, true)).Folder; !strings.Contains(shown[0], "anything*") {
		t.Errorf("the new publisher shows as %q", shown)
	}
}
