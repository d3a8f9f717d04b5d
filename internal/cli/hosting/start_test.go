package hosting

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestANewSwarmTakesNoTrackersKeyFromABackup(t *testing.T) {
	dir := datadir.Dir(t.TempDir())
	restored, err := node.Identity(dir.Node(wire.Tracker))
	if err != nil {
		t.Fatal(err)
	}
	folder, err := InitSwarm(dir, []string{"127.0.0.1:1"}, "127.0.0.1:2", false)
	if err != nil {
		t.Fatal(err)
	}
	if c, _ := folder.Catalog(); c.IsOperator(restored) {
		t.Error("the tracker has kept its key")
	}
}

func TestARemovedTrackersCatalogueHoldsNoModelBack(t *testing.T) {
	dir := datadir.Dir(t.TempDir())
	folder, err := InitSwarm(dir, []string{"127.0.0.1:1"}, "127.0.0.1:2", false)
	if err != nil {
		t.Fatal(err)
	}
	// The tracker hears only of the first version, and the seed serves the second.
	var saved []publish.Copy
	for i, role := range []wire.Role{wire.Tracker, wire.Seed} {
		model := llamatest.Model{Arch: llamatest.Qwen3MoE, Layers: 1, Experts: 2, Seed: uint64(i)}
		_, publishErr := folder.Publish(t.Context(), model.Write(t), publish.Options{Name: "m"})
		removeErr := folder.SetTrackers([]wire.Peer{{ID: wire.PeerID{7}}})
		envelope, readErr := os.ReadFile(filepath.Join(dir.Operator(), "catalog.json"))
		running, lockErr := node.Lock(dir.Node(role))
		if err := errors.Join(publishErr, removeErr, readErr, lockErr); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { running.Close() })
		saved = append(saved, publish.Copy{Envelope: envelope, Path: node.CatalogPaths(dir.Node(role))[0]})
	}
	folder = folder.WithCopies(func() []publish.Copy { return append([]publish.Copy(nil), saved...) })
	if _, heldBack, err := Interim(t.Context(), dir, folder); err != nil || heldBack != nil {
		t.Errorf("got %v, and the swarm goes back to its earlier %v", err, heldBack)
	}
}

func TestASeedBesideALaterTrackerComesFirstOnlyIfTheServerIsGone(t *testing.T) {
	for _, serverRuns := range []bool{true, false} {
		firstSeed, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer firstSeed.Close()
		seedAddr := "127.0.0.1:2"
		if serverRuns {
			seedAddr = firstSeed.Addr().String()
		}
		dir := datadir.Dir(t.TempDir())
		folder, initErr := publish.InitClosed(dir.Operator(), []wire.Peer{trackerAt(wire.PeerID{1}, "127.0.0.2:1")}, wire.PeerID{2}, seedAddr, true)
		if initErr != nil {
			t.Fatal(initErr)
		}
		invite, _ := folder.Invite()
		tracker, err := StartTracker(t.Context(), node.Config{DataDir: dir.Node(wire.Tracker), Invite: invite, Listen: "127.0.0.1:0"}, false)
		if err != nil {
			t.Fatal(err)
		}
		defer tracker.Close()
		later := trackerAt(tracker.Self().ID, fmt.Sprint("127.0.0.1:", tracker.Host().Port()))
		if err := folder.SetTrackers([]wire.Peer{trackerAt(wire.PeerID{1}, "127.0.0.2:1"), later}); err != nil {
			t.Fatal(err)
		}
		cfg := node.Config{DataDir: dir.Node(wire.Seed), OperatorDir: dir.Operator(), Listen: "127.0.0.1:0", BesideTracker: later.ID}
		seed, err := StartSeed(t.Context(), dir, cfg, "second.example:4101")
		if err != nil {
			t.Fatal(err)
		}
		defer seed.Close()
		if c, _ := folder.Catalog(); len(c.Seeds) != 2 || c.IsOperatorsSeed(seed.Self().ID) == serverRuns {
			t.Errorf("the server runs: %v, and the seeds are %v, of which %v is new", serverRuns, c.Seeds, seed.Self().ID)
		}
	}
}

func TestAServerThatReturnsTakesTheFirstPlaceBack(t *testing.T) {
	dir := datadir.Dir(t.TempDir())
	folder, err := InitSwarm(dir, []string{"server.example:4100"}, "server.example:4101", false)
	if err != nil {
		t.Fatal(err)
	}
	spare := wire.PeerID{3}
	if err := publish.ListSeedAs(folder, spare, wire.PeerID{}, "second.example:4101", true); err != nil {
		t.Fatal(err)
	}
	for _, trackerRuns := range []bool{false, true} {
		if trackerRuns {
			running, err := node.Lock(dir.Node(wire.Tracker))
			if err != nil {
				t.Fatal(err)
			}
			defer running.Close()
		}
		err := ReclaimFirstPlace(dir, folder)
		if c, _ := folder.Catalog(); err != nil || len(c.Seeds) != 2 || c.IsOperatorsSeed(spare) == trackerRuns || !c.IsOperatorsSeed(dir.LastSeed()) {
			t.Errorf("the first tracker runs here: %v, and the seeds are %v, %v", trackerRuns, c.Seeds, err)
		}
	}
}

func TestACommandThatEndsBeforeTheTrackersHaveAnsweredSignsNothing(t *testing.T) {
	dir := datadir.Dir(t.TempDir())
	if _, err := InitSwarm(dir, []string{"127.0.0.1:1"}, "127.0.0.1:2", false); err != nil {
		t.Fatal(err)
	}
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	folder, _, err := dir.OpenOperatorWithSwarm(ctx)
	if err != nil {
		t.Fatal(err)
	}
	before, _ := folder.Catalog()
	interrupt()
	err = folder.RotateKey()
	if after, _ := folder.Catalog(); !errors.Is(err, context.Canceled) || after.Version != before.Version {
		t.Errorf("the catalogue's version went from %d to %d, with the error %v", before.Version, after.Version, err)
	}
}
