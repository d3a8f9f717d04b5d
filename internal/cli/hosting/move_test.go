package hosting

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/network/loopback"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A server is the data folder of a swarm whose tracker is listed as localhost. That name leads to whichever copy of the folder
// runs its tracker at 127.0.0.1.
type server struct {
	t      *testing.T
	dir    datadir.Dir
	folder *publish.Folder
	port   string
}

func (s server) check(errs ...error) {
	s.t.Helper()
	if err := errors.Join(errs...); err != nil {
		s.t.Fatal(err)
	}
}

func newServer(t *testing.T) server {
	s := server{t: t, dir: datadir.Dir(t.TempDir())}
	addr, err := loopback.FreeAddr()
	s.check(err)
	_, s.port, _ = net.SplitHostPort(addr)
	s.folder, err = InitSwarm(s.dir, []string{"localhost:" + s.port}, "localhost:1", false)
	s.check(err)
	return s
}

func (s server) copied() server {
	was := s.dir
	s.dir = datadir.Dir(s.t.TempDir())
	s.check(os.CopyFS(string(s.dir), os.DirFS(string(was))))
	var err error
	s.folder, err = s.dir.OpenOperator()
	s.check(err)
	return s
}

// readdress gives the tracker the address that it has, and reports whether that gave the seed a new key.
func (s server) readdress() bool {
	id, err := node.Identity(s.dir.Node(wire.Tracker))
	s.check(err)
	newSeedKey, err := SignTrackers(s.dir, s.folder, fmt.Sprintf("%x@localhost:%s", id[:], s.port), "")
	s.check(err)
	return newSeedKey
}

// startTracker starts the tracker at an address, with the catalogue of a folder.
func (s server) startTracker(listen string, heard *publish.Folder) *node.Tracker {
	invite, err := s.folder.Invite()
	s.check(err)
	tracker, err := StartTracker(s.t.Context(), node.Config{DataDir: s.dir.Node(wire.Tracker), Invite: invite, Listen: listen}, false)
	s.check(err)
	s.t.Cleanup(func() { tracker.Close() })
	envelope, err := heard.Envelope()
	s.check(err)
	_, err = tracker.Metadata().Offer(envelope)
	s.check(err)
	return tracker
}

func (s server) await(what string, done func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// These are the addresses to which the name leads, with the listed port, and does not lead.
const (
	atName    = "127.0.0.1:"
	elsewhere = "127.0.0.1:0"
)

func TestAServerThatWasLeftBehindByAMoveOfItsNameStopsAnswering(t *testing.T) {
	old := newServer(t)
	moved := old.copied()
	if !moved.readdress() {
		t.Fatal("the moved server's seed has kept its key")
	}
	c, err := moved.folder.Catalog()
	old.check(err)
	if len(c.Seeds) != 1 || !moved.dir.HasNode(wire.Seed)(c.Seeds[0]) || c.SeedAddrs[c.Seeds[0]] != "localhost:1" {
		t.Fatalf("the seeds are %v at %v", c.Seeds, c.SeedAddrs)
	}
	moved.startTracker(atName, moved.folder)

	tracker := old.startTracker(elsewhere, old.folder)
	seed, err := StartSeed(t.Context(), old.dir, node.Config{DataDir: old.dir.Node(wire.Seed), OperatorDir: old.dir.Operator(), Listen: elsewhere}, "")
	old.check(err)
	defer seed.Close()
	limited := PausedWith(seed, tracker)
	tracker.YieldToSuccessor(old.folder, old.dir.HasNode(wire.Seed))
	old.await("the old server to stop", func() bool { return tracker.Host().Paused() && seed.Host().Paused() })

	tracker.SetPaused("")
	limited.SetPaused("")
	if !tracker.Host().Paused() || !seed.Host().Paused() {
		t.Error("the end of an owner's pause has woken the old server")
	}
}

func TestAServerGoesOnUnlessItsNameLeadsToACatalogueThatRetiresItsSeed(t *testing.T) {
	for name, start := range map[string]func(own, other server) *node.Tracker{
		"the name leads to a copy that has signed other changes": func(own, other server) *node.Tracker {
			other.check(other.folder.TrustEveryone(true))
			other.startTracker(atName, other.folder)
			return own.startTracker(elsewhere, own.folder)
		},
		"the name still leads to the old server, which has signed since": func(own, other server) *node.Tracker {
			own.check(os.Remove(filepath.Join(own.dir.Operator(), "history", "provenance.json")))
			own.readdress()
			other.check(other.folder.TrustEveryone(true))
			other.startTracker(atName, other.folder)
			return own.startTracker(elsewhere, own.folder)
		},
		"the name leads here, and a thief has retired the seed": func(own, other server) *node.Tracker {
			other.readdress()
			return own.startTracker(atName, other.folder)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			own := newServer(t)
			tracker := start(own, own.copied())
			tracker.YieldToSuccessor(own.folder, own.dir.HasNode(wire.Seed))
			select {
			case <-tracker.Replaced().Done():
				t.Error("the server has stopped")
			case <-time.After(3 * time.Second):
			}
		})
	}
}

func TestAnOldServerTakesTheNewerCatalogueThatItsNameLeadsTo(t *testing.T) {
	old := newServer(t)
	moved := old.copied()
	old.check(moved.folder.TrustEveryone(true))
	moved.startTracker(atName, moved.folder)
	tracker := old.startTracker(elsewhere, old.folder)
	tracker.YieldToSuccessor(old.folder, old.dir.HasNode(wire.Seed))
	old.await("the newer catalogue", func() bool { return tracker.Metadata().Catalog().TrustsEveryone })
}

func TestRepeatingATrackersAddressOnItsOwnServerKeepsTheSeedsKey(t *testing.T) {
	s := newServer(t)
	running, err := node.Lock(s.dir.Node(wire.Seed))
	s.check(err)
	defer running.Close()
	if s.readdress() {
		t.Error("the seed of a server that has not moved has a new key")
	}
}

func TestAnOldServerStopsAlthoughTheNewOneHasRevokedItsInvite(t *testing.T) {
	old := newServer(t)
	moved := old.copied()
	moved.readdress()
	old.check(moved.folder.Revoke(publish.PublicInvite))
	moved.startTracker(atName, moved.folder)
	tracker := old.startTracker(elsewhere, old.folder)
	tracker.YieldToSuccessor(old.folder, old.dir.HasNode(wire.Seed))
	old.await("the old server to stop", tracker.Host().Paused)
}

// A folder that has signed with a tracker's word, or that has moved as a disk image, does not look like a copy.
func TestAMoveRenewsTheSeedsKeyAlthoughTheFolderShowsNoSignOfIt(t *testing.T) {
	if !newServer(t).readdress() {
		t.Error("the seed has kept the key that the old server has too")
	}
}

func TestAMoveKeepsTheRecordOfWhoWasRevoked(t *testing.T) {
	old := newServer(t)
	_, err := old.folder.Enrol("mallory")
	old.check(err, old.folder.Revoke("mallory"))
	moved := old.copied()
	moved.readdress()
	if _, err := moved.folder.Enrol("mallory"); !errors.Is(err, publish.ErrRevoked) {
		t.Errorf("enrolling the revoked name again gave %v", err)
	}
}

func TestAMovedTrackerKeepsItsPortUnlessAnotherIsGiven(t *testing.T) {
	id := wire.PeerID{1}
	for given, want := range map[string]string{"new.example": "new.example:5100", "new.example:6100": "new.example:6100"} {
		got, err := ChangeTrackers([]wire.Peer{trackerAt(id, "old.example:5100")}, fmt.Sprintf("%x@%s", id[:], given), "")
		if err != nil || got[0].Addrs[0] != want {
			t.Errorf("%s gave %v, %v", given, got, err)
		}
	}
}

func TestASeedWithANewIDSignsNothingBeforeItHasHeardTheSwarm(t *testing.T) {
	s := newServer(t)
	s.check(os.Remove(filepath.Join(s.dir.Node(wire.Seed), node.KeyFile)))
	seed, err := StartSeed(t.Context(), s.dir, node.Config{DataDir: s.dir.Node(wire.Seed), OperatorDir: s.dir.Operator(), Listen: elsewhere}, "")
	s.check(err)
	s.check(seed.Close())
	if c, err := s.folder.Catalog(); err != nil || c.Version != 1 {
		t.Errorf("the catalogue has version %d: %v", c.Version, err)
	}
}

func TestASeedsKeyThatWasReplacedDoesNotComeBackWithABackup(t *testing.T) {
	s := newServer(t)
	ended, err := node.Identity(s.dir.Node(wire.Seed))
	s.check(err, s.folder.ListSeed(wire.PeerID{9}, ended, ""))
	if err := s.folder.ListSeed(ended, wire.PeerID{}, ""); !errors.Is(err, publish.ErrSeedBanned) {
		t.Errorf("listing the ended key gave %v", err)
	}
	_, err = ReplaceBannedKeys(s.dir)
	s.check(err)
	if s.dir.HasNode(wire.Seed)(ended) {
		t.Error("the seed would sign its former key in again")
	}
}

// seedsAfterAStartElsewhere starts a seed at a new address, in a backup that lacks the key of the one beside the tracker. It
// returns how many seeds are then listed.
func seedsAfterAStartElsewhere(t *testing.T, firstSeed string) int {
	s := server{t: t, dir: datadir.Dir(t.TempDir())}
	folder, err := InitSwarm(s.dir, []string{fmt.Sprint(atName, portOf(firstSeed)-1)}, firstSeed, false)
	s.check(err, os.Remove(filepath.Join(s.dir.Node(wire.Seed), node.KeyFile)), os.Remove(filepath.Join(string(s.dir), "last-seed")))
	seed, err := StartSeed(t.Context(), s.dir, node.Config{DataDir: s.dir.Node(wire.Seed), OperatorDir: s.dir.Operator(), Listen: elsewhere}, "localhost:3")
	s.check(err)
	c, err := folder.Catalog()
	s.check(err, seed.Close())
	return len(c.Seeds)
}

func TestASecondSeedInACopyOfTheDataFolderLeavesTheFirstListed(t *testing.T) {
	first, err := net.Listen("tcp", elsewhere)
	if err != nil {
		t.Fatal(err)
	}
	defer first.Close()
	if seeds := seedsAfterAStartElsewhere(t, first.Addr().String()); seeds != 2 {
		t.Errorf("%d seeds are listed", seeds)
	}
}

// seedsOnceATrackerStarts starts a seed with a new key and address in a copy of a stopped server's folder. It then starts the
// tracker in that copy or in the original, and reports what has become of the first seed.
func seedsOnceATrackerStarts(t *testing.T, inCopy bool) (listed, banned bool) {
	original := newServer(t)
	first := original.dir.LastSeed()
	s := original.copied()
	s.check(os.Remove(filepath.Join(s.dir.Node(wire.Seed), node.KeyFile)))
	seed, err := StartSeed(t.Context(), s.dir, node.Config{DataDir: s.dir.Node(wire.Seed), OperatorDir: s.dir.Operator(), Listen: elsewhere}, "localhost:3")
	s.check(err)
	defer seed.Close()
	if inCopy {
		original = s
	}
	original.startTracker(atName, original.folder)
	var c catalog.Catalog
	s.await("the seed to be listed", func() bool {
		c, err = s.folder.Catalog()
		return err == nil && c.IsOperator(seed.Self().ID)
	})
	return c.IsOperator(first), slices.Contains(c.BannedPeers, first)
}

func TestASeedThatIsRestoredElsewhereWithoutItsKeyReplacesItsOldID(t *testing.T) {
	t.Parallel()
	if listed, banned := seedsOnceATrackerStarts(t, true); listed || !banned {
		t.Errorf("the old id is listed (%v) and banned (%v)", listed, banned)
	}
}

func TestASecondSeedLeavesAFirstThatIsDownListed(t *testing.T) {
	t.Parallel()
	if listed, banned := seedsOnceATrackerStarts(t, false); !listed || banned {
		t.Errorf("the first seed is listed (%v) and banned (%v)", listed, banned)
	}
}

// An errorSignal is a log that only tells that something has been written to it.
type errorSignal struct{ atomic.Bool }

func (e *errorSignal) Write(p []byte) (int, error) {
	e.Store(true)
	return len(p), nil
}

func TestASeedWithANewIDKeepsTryingToSignItselfIn(t *testing.T) {
	s := newServer(t)
	s.check(os.Remove(filepath.Join(s.dir.Node(wire.Seed), node.KeyFile)))
	var failed errorSignal
	log := slog.New(slog.NewTextHandler(&failed, &slog.HandlerOptions{Level: slog.LevelError}))
	seed, err := StartSeed(t.Context(), s.dir, node.Config{DataDir: s.dir.Node(wire.Seed), OperatorDir: s.dir.Operator(), Listen: elsewhere, Log: log}, "")
	s.check(err)
	defer seed.Close()
	keys, err := filepath.Glob(filepath.Join(s.dir.Operator(), "signing-*.pem"))
	s.check(err)
	away := filepath.Join(t.TempDir(), "key")
	invite, err := s.folder.Invite()
	s.check(err, os.Rename(keys[0], away))
	tracker, err := StartTracker(t.Context(), node.Config{DataDir: s.dir.Node(wire.Tracker), Invite: invite, Listen: atName, NewSwarm: true}, false)
	s.check(err)
	defer tracker.Close()
	s.await("the signing to fail", failed.Load)
	s.check(os.Rename(away, keys[0]))
	s.await("the seed to be listed", func() bool { return tracker.Metadata().Catalog().IsOperator(seed.Self().ID) })
}

func TestASeedThatHasRunBesideThisTrackerEndsItsOldKeyWhoeverHasItsAddress(t *testing.T) {
	stranger, err := net.Listen("tcp", elsewhere)
	s := newServer(t)
	s.check(err)
	defer stranger.Close()
	old := s.dir.LastSeed()
	s.check(s.folder.ListSeed(old, wire.PeerID{}, stranger.Addr().String()), os.Remove(filepath.Join(s.dir.Node(wire.Seed), node.KeyFile)))
	s.startTracker(atName, s.folder)
	seed, err := StartSeed(t.Context(), s.dir, node.Config{DataDir: s.dir.Node(wire.Seed), OperatorDir: s.dir.Operator(), Listen: elsewhere}, "localhost:3")
	s.check(err)
	c, err := s.folder.Catalog()
	if s.check(err, seed.Close()); c.IsOperator(old) {
		t.Error("the old key is still listed")
	}
}

func TestASeedThatMayBeASecondWaitsEvenIfItHasHeardFromTheSwarm(t *testing.T) {
	s := newServer(t)
	ahead := s.copied()
	s.check(ahead.folder.TrustEveryone(true), s.startTracker(atName, ahead.folder).Close())
	s.check(os.Remove(filepath.Join(s.dir.Node(wire.Seed), node.KeyFile)))
	seed, err := StartSeed(t.Context(), s.dir, node.Config{DataDir: s.dir.Node(wire.Seed), OperatorDir: s.dir.Operator(), Listen: elsewhere}, "localhost:3")
	s.check(err)
	s.check(seed.Close())
}

func TestASeedThatCatchingUpHasUnlistedReturnsAtItsAddress(t *testing.T) {
	swarm := newServer(t)
	moved := swarm.copied()
	moved.readdress()
	swarm.check(swarm.folder.RotateStolenKey())
	declared, err := swarm.folder.Envelope()
	_, joinErr := moved.folder.WithCopies(func() []publish.Copy { return []publish.Copy{{Envelope: declared}} }).CatchUp(publish.Swarms, false)
	invite, inviteErr := moved.folder.Invite()
	joined, readErr := moved.folder.Envelope()
	moved.check(err, joinErr, inviteErr, readErr)
	tracker, err := StartTracker(t.Context(), node.Config{DataDir: moved.dir.Node(wire.Tracker), Invite: invite, Listen: atName, NewSwarm: true}, false)
	moved.check(err)
	defer tracker.Close()
	_, offerErr := tracker.Metadata().Offer(joined)
	seed, err := StartSeed(t.Context(), moved.dir, node.Config{DataDir: moved.dir.Node(wire.Seed), OperatorDir: moved.dir.Operator(), Listen: elsewhere}, "")
	moved.check(offerErr, err)
	defer seed.Close()

	var c catalog.Catalog
	moved.await("the seed to be listed", func() bool {
		c, _ = moved.folder.Catalog()
		return c.IsOperator(seed.Self().ID)
	})
	if addr := c.SeedAddrs[seed.Self().ID]; addr != "localhost:1" {
		t.Errorf("the seed is listed at %q", addr)
	}
}

func TestASeedWhoseKeyTheSwarmHasBannedHearsThatItsFolderIsBehind(t *testing.T) {
	restored := newServer(t)
	swarm := restored.copied()
	swarm.readdress()
	restored.startTracker(atName, swarm.folder)
	cfg := node.Config{DataDir: restored.dir.Node(wire.Seed), OperatorDir: restored.dir.Operator(), Listen: elsewhere}
	seed, err := StartSeed(t.Context(), restored.dir, cfg, "")
	restored.check(err)
	defer seed.Close()
	restored.await("the seed to say that its folder is behind", func() bool { return errors.Is(seed.CheckOperator(), publish.ErrBehind) })
}

func TestASeedWhoseOwnCatalogueIsTheRivalIsSentTheTrackers(t *testing.T) {
	swarm := newServer(t)
	moved := swarm.copied()
	swarm.check(swarm.folder.Ban([]wire.PeerID{{7}}, nil))
	moved.readdress()
	tracker := swarm.startTracker(atName, swarm.folder)
	cfg := node.Config{DataDir: moved.dir.Node(wire.Seed), OperatorDir: moved.dir.Operator(), Listen: elsewhere}
	seed, err := StartSeed(t.Context(), moved.dir, cfg, "")
	moved.check(err)
	defer seed.Close()
	moved.await("the seed to heed the swarm's catalogue", func() bool {
		return len(seed.Metadata().RivalsInForce()) == 1 && errors.Is(seed.CheckOperator(), publish.ErrBehind)
	})
	moved.await("the tracker to hear of the folder's", func() bool { return tracker.Metadata().Rival() != nil })
}

func TestATrackerThatMovesKeepsItsPlace(t *testing.T) {
	first, second := wire.PeerID{1}, wire.PeerID{2}
	got, err := ChangeTrackers([]wire.Peer{trackerAt(first, "a.example:4100"), trackerAt(second, "b.example:4100")}, fmt.Sprintf("%x@c.example", first[:]), "")
	if err != nil || len(got) != 2 || got[0].ID != first || got[0].Addrs[0] != "c.example:4100" {
		t.Errorf("got %v, %v", got, err)
	}
}
