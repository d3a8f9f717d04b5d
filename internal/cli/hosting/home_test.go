package hosting

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/cli/outside"
	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestASilentRouterDoesNotMoveTheSwarm(t *testing.T) {
	home := Home{Dir: datadir.Dir(t.TempDir()), Note: t.Logf}
	addrs := []string{"203.0.113.1:4100", "192.168.1.2:4100"}
	folder, err := InitSwarm(home.Dir, addrs, "203.0.113.1:4101", true)
	if err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		found outside.Site
		want  []string
	}{
		{outside.Site{Tracker: "192.168.1.2:4100", Guessed: true}, addrs},
		{outside.Site{Tracker: "203.0.113.9:4100"}, []string{"203.0.113.9:4100"}},
	} {
		if err := home.SignAddress(t.Context(), folder, home.KeepIfUnsure(folder, step.found), true); err != nil {
			t.Fatal(err)
		}
		if c, _ := folder.Catalog(); !slices.Equal(c.Trackers[0].Addrs, step.want) {
			t.Errorf("after finding %s, the tracker is at %v", step.found.Tracker, c.Trackers[0].Addrs)
		}
	}
}

func TestAnOpenSwarmIsClosedOnlyIfShareMayHaveMadeIt(t *testing.T) {
	const published, hosted, packed = "operator/models/m", "tracker/library", "release"
	for name, tc := range map[string]struct {
		steps        []string
		answer, want bool
	}{
		"made by share":               {[]string{packed, hosted, published}, false, true},
		"the operator says init":      {[]string{hosted, published, packed}, true, false},
		"published before it was run": {[]string{published, packed, hosted}, false, false},
		"never shared":                {[]string{hosted, published}, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			home := Home{Dir: datadir.Dir(t.TempDir())}
			// Earlier versions made a swarm whose public invite has no ticket.
			_, keyErr := node.Identity(home.Dir.Node(wire.Tracker))
			folder, err := publish.Init(home.Dir.Operator(), nil, nil)
			err = errors.Join(keyErr, err)
			for _, step := range tc.steps {
				time.Sleep(20 * time.Millisecond) // A file system's clock is coarse.
				err = errors.Join(err, os.Mkdir(filepath.Join(string(home.Dir), step), 0o700))
			}
			if err != nil {
				t.Fatal(err)
			}
			if tc.steps[0] == published && durable.BirthTime(string(home.Dir)).IsZero() {
				t.Skip("this system does not say when a file was created")
			}
			if got := home.MadeByEarlierShare(folder, func() bool { return tc.answer }); got != tc.want {
				t.Errorf("got %t", got)
			}
		})
	}
}

func TestAStolenKeyThatABackupBringsBackIsNotUsed(t *testing.T) {
	dir, backup := datadir.Dir(t.TempDir()), t.TempDir()
	folder, err := InitSwarm(dir, []string{"203.0.113.1:4100"}, "203.0.113.1:4101", true)
	if err := errors.Join(err, os.CopyFS(backup, os.DirFS(string(dir)))); err != nil {
		t.Fatal(err)
	}
	stolen, _ := folder.Catalog()
	_, err = ReplaceNodesAndInvites(dir, folder)
	for _, role := range []wire.Role{wire.Tracker, wire.Seed} {
		err = errors.Join(err, os.Rename(filepath.Join(datadir.Dir(backup).Node(role), node.KeyFile), filepath.Join(dir.Node(role), node.KeyFile)))
	}
	_, replaceErr := ReplaceBannedKeys(dir)
	if err := errors.Join(err, replaceErr); err != nil {
		t.Fatal(err)
	}
	if isOwn := dir.HasNode(wire.Tracker, wire.Seed); isOwn(stolen.Seeds[0]) || isOwn(stolen.Trackers[0].ID) {
		t.Error("a node would start with the stolen key")
	}
	if folder.SetTrackers(stolen.Trackers) == nil {
		t.Error("the stolen tracker can be listed again")
	}
}

func TestANewSwarmHasNoneOfAnEarlierOnesKeys(t *testing.T) {
	dir := datadir.Dir(t.TempDir())
	var ids []wire.PeerID
	for range 3 {
		folder, err := InitSwarm(dir, []string{"203.0.113.1:4100"}, "203.0.113.1:4101", false)
		if err != nil {
			t.Fatal(err)
		}
		c, _ := folder.Catalog()
		if slices.ContainsFunc(ids, c.IsOperator) {
			t.Error("an earlier swarm's key is listed")
		}
		ids = append(ids, c.Seeds[0], c.Trackers[0].ID)
		if _, err := InitSwarm(dir, nil, "", false); err == nil || !dir.HasNode(wire.Seed)(c.Seeds[0]) {
			t.Errorf("a second init gave %v, or has replaced a key", err)
		}
		if err := os.RemoveAll(dir.Operator()); err != nil {
			t.Fatal(err)
		}
	}
	if aside, _ := filepath.Glob(filepath.Join(string(dir), "*", "identity.old-*")); len(aside) != 4 {
		t.Errorf("the keys that were set aside are %v", aside)
	}
}

func TestASwarmThatWasOnlyAwayKeepsItsNodesKeys(t *testing.T) {
	dir, away := datadir.Dir(t.TempDir()), filepath.Join(t.TempDir(), "operator")
	initSwarm := func() error {
		_, err := InitSwarm(dir, []string{"203.0.113.1:4100"}, "203.0.113.1:4101", false)
		return err
	}
	if err := errors.Join(initSwarm(), os.Rename(dir.Operator(), away)); err != nil {
		t.Fatal(err)
	}
	folder, _ := publish.Open(away)
	c, _ := folder.Catalog()
	hasItsKeys := func() bool { return dir.HasNode(wire.Tracker)(c.Trackers[0].ID) && dir.HasNode(wire.Seed)(c.Seeds[0]) }
	if os.Symlink(filepath.Join(away, "nowhere"), dir.Operator()) == nil && (initSwarm() == nil || !hasItsKeys()) {
		t.Error("with the folder's drive away, a swarm was made or a key replaced")
	}
	err := errors.Join(os.RemoveAll(dir.Operator()), initSwarm(), os.RemoveAll(dir.Operator()), os.Rename(away, dir.Operator()))
	if _, finishErr := FinishReplacingKeys(dir); err != nil || finishErr != nil || !hasItsKeys() {
		t.Errorf("got %v and %v, or the keys are not back", err, finishErr)
	}
}

func TestFinishingAKilledReplacementOfKeysFreesTheInvitesNames(t *testing.T) {
	dir := datadir.Dir(t.TempDir())
	folder, err := InitSwarm(dir, []string{"203.0.113.1:4100"}, "203.0.113.1:4101", false)
	if err != nil {
		t.Fatal(err)
	}
	stolenInvite, enrolErr := folder.Enrol("alice")
	ticket, _ := stolenInvite.Ticket.PEM()
	var stolen, fresh publish.NodeKeys
	stolen.Tracker, fresh.Tracker, _ = prepareKey(dir.Node(wire.Tracker))
	stolen.Seed, fresh.Seed, _ = prepareKey(dir.Node(wire.Seed))
	signErr := folder.ReplaceNodesAndInvites(stolen, fresh)
	// A command that is killed just after it has signed leaves the ticket.
	restoreErr := os.WriteFile(filepath.Join(dir.Operator(), "invites", "alice.pem"), ticket, 0o600)
	_, finishErr := FinishReplacingKeys(dir)
	_, againErr := folder.Enrol("alice")
	if err := errors.Join(enrolErr, signErr, restoreErr, finishErr, againErr); err != nil {
		t.Error(err)
	}
}

func TestAStoppedSeedsOwnCatalogueIsNotTakenForTheSwarms(t *testing.T) {
	dir := datadir.Dir(t.TempDir())
	folder, err := InitSwarm(dir, []string{"203.0.113.1:4100"}, "203.0.113.1:4101", false)
	if err != nil {
		t.Fatal(err)
	}
	// The tracker has the first version. The seed was paused when it saved the second.
	copies := []publish.Copy{{}, {Path: node.CatalogPaths(dir.Node(wire.Seed))[0]}}
	for i := range copies {
		file := llamatest.Model{Arch: llamatest.Qwen3MoE, Quantised: true, Layers: 1, Experts: 2, Seed: uint64(i + 1)}.Write(t)
		if _, err := folder.Publish(t.Context(), file, publish.Options{Name: "m"}); err != nil {
			t.Fatal(err)
		}
		copies[i].Envelope, _ = folder.Envelope()
	}
	folder = folder.WithCopies(func() []publish.Copy { return slices.Clone(copies) })
	if _, heldBack, err := Interim(t.Context(), dir, folder); err != nil || heldBack == nil {
		t.Errorf("got %v, or nothing is held back", err)
	}

	// No tracker answers in time, but one runs on this machine.
	lock, err := node.Lock(dir.Node(wire.Tracker))
	if err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	copies[0].Path = node.CatalogPaths(dir.Node(wire.Tracker))[0]
	if _, heldBack, err := Interim(t.Context(), dir, folder); err != nil || heldBack == nil {
		t.Errorf("with no answer, got %v, or nothing is held back", err)
	}
}
