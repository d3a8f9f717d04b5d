//go:build unix

package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/network/loopback"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// addSecondTracker starts a tracker on another machine, and has the swarm list it.
func (s *swarm) addSecondTracker() *machine {
	second := newMachine(s.t)
	addr, err := loopback.FreeAddr()
	check(s.t, err)
	tracker := second.daemon("tracker", "--join", s.invite.String(), "--listen", addr)
	s.operator.run("trackers", "--add", fmt.Sprintf("%x@%s", tracker.ID[:], addr))
	eventually(s.t, "the second tracker has the catalogue", func() bool { return s.heard(second, wire.Tracker).Version == s.catalog().Version })
	return second
}

// moveServer restores the operator's folder and keys on a new machine, and gives the tracker that machine's address.
func (s *swarm) moveServer() *machine {
	t := s.t
	server := newMachine(t)
	check(t, os.CopyFS(filepath.Join(server.data, "operator"), os.DirFS(filepath.Join(s.operator.data, "operator"))))
	for _, role := range []string{"tracker", "seed"} {
		key, err := os.ReadFile(filepath.Join(s.operator.data, role, "identity.key"))
		check(t, err)
		check(t, os.Mkdir(filepath.Join(server.data, role), 0o700))
		check(t, os.WriteFile(filepath.Join(server.data, role, "identity.key"), key, 0o600))
	}
	addr, err := loopback.FreeAddr()
	check(t, err)
	server.run("trackers", "--add", fmt.Sprintf("%x@%s", s.tracker.ID[:], addr))
	return server
}

func TestAnOldServerThatMissedTheMoveHearsOfItAndOfLaterChanges(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	s.tracker.kill()
	server := s.moveServer()
	server.daemon("host")
	s.startTracker()
	eventually(t, "the old seed has stepped aside", func() bool { return strings.Contains(s.seed.stderr.String(), "has moved this seed") })
	server.run("describe", model, "--license", "later")
	eventually(t, "the old tracker has a later change", func() bool { return s.heard(s.operator, wire.Tracker).Models[0].License == "later" })

	s.seed.kill()
	s.operator.run("catch-up")
	again := s.operator.daemon("seed", "--listen", "127.0.0.1:0")
	eventually(t, "the old seed stays aside", func() bool { return strings.Contains(again.stderr.String(), "has moved this seed") })
}

func TestAServerThatMovedWithAnOldBackupHearsOfThatFromTheOldOne(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	s.tracker.kill()
	s.seed.kill()
	server := s.moveServer()
	s.startTracker()
	s.operator.run("ban", "198.51.100.0/24")
	host := server.daemon("host")
	eventually(t, "the new server knows", func() bool { return strings.Contains(host.stderr.String(), "behind the swarm") })
	wantWords(t, server.run("catch-up", "--dry-run"), "198.51.100.0/24")
}

func TestVolunteersFollowAServerThatMovesWhileTheOldOneRuns(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	volunteer := s.volunteer()
	volunteer.donate(2)
	s.awaitCopies(1, 1)
	server := s.moveServer()
	server.daemon("host")
	was := s.catalog().Models[0].Manifest
	file := generate(t, 2)
	server.run("publish", file, "--name", model, "--no-profile")

	eventually(t, "the donor has heard from the new server", func() bool { return s.heard(volunteer, wire.Donor).Models[0].Manifest != was })
	eventually(t, "the old seed has stepped aside", func() bool { return strings.Contains(s.seed.stderr.String(), "has moved this seed") })
	// This volunteer has the first invite, and so reaches the old server first.
	s.volunteer().beginChat().wantReply(reference(t, file, prompt, tokens))
}

func TestStatusCountsNoCopiesOfAVersionThatTheTrackerHasNotHeardOf(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	s.donor(2)
	s.awaitCopies(1, 1)
	s.seed.kill()
	s.operator.run("describe", model, "--license", "MIT")
	if copies := s.status().Models[0].MinCopies; copies != 1 {
		t.Errorf("after a change that leaves the version as it was, it has %d copies", copies)
	}
	s.operator.run("publish", generate(t, 2), "--name", model, "--no-profile")
	if models := s.status().Models; len(models) != 1 || models[0].MinCopies != 0 {
		t.Errorf("status says %+v", models)
	}
}

func TestAWithdrawalInAPauseReachesASecondTracker(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	second := s.addSecondTracker()
	s.operator.run("pause")
	s.operator.run("withdraw", model, "--despite-pause")
	eventually(t, "the second tracker has heard", func() bool { return len(s.heard(second, wire.Tracker).Models) == 0 })
}

func TestPublishReturnsOnceTheTrackerHasTheModel(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	for seed := 2; seed < 6; seed++ {
		s.operator.run("publish", generate(t, seed), "--name", model, "--no-profile")
		if s.heard(s.operator, wire.Tracker).Version != s.catalog().Version {
			t.Fatal("the tracker still lists the replaced version")
		}
	}
}

func TestTheSeedAnnouncesNoReplacementWhoseFileIsAway(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	served := s.catalog().Models[0].Manifest
	listed := func() bool { return s.heard(s.operator, wire.Tracker).Models[0].Manifest != served }
	s.seed.kill()
	file := generate(t, 2)
	s.operator.run("publish", file, "--name", model, "--no-profile")
	check(t, os.Rename(file, file+".away"))
	seed := s.operator.daemon("seed")
	eventually(t, "the seed has missed the file", func() bool { return strings.Contains(seed.stderr.String(), "cannot open the files") })
	s.operator.run("ban", "198.51.100.0/24")
	eventually(t, "the tracker has the ban", func() bool { return len(s.heard(s.operator, wire.Tracker).BannedNetworks) == 1 })
	if listed() {
		t.Error("the swarm has been told of a version that nobody can serve")
	}
	check(t, os.Rename(file+".away", file))
	eventually(t, "the new version is announced", listed)
}

func TestARestoredServerDoesNotConfirmItsOwnCatalogue(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	confirmed := func() bool {
		request := fmt.Sprintf(`{"model": %q, "max_tokens": 1, "messages": [{"role": "user", "content": %q}]}`, model, prompt)
		response, err := http.Post(s.volunteer().daemon("serve").URL+"/v1/chat/completions", "application/json", strings.NewReader(request))
		check(t, err)
		defer response.Body.Close()
		var reply struct{ Kestrel struct{ Confirmed *bool } }
		check(t, json.NewDecoder(response.Body).Decode(&reply))
		return *reply.Kestrel.Confirmed
	}
	eventually(t, "the seed has confirmed the catalogue", confirmed)
	s.seed.kill()
	s.tracker.kill()
	folder := filepath.Join(s.operator.data, "operator")
	backup := filepath.Join(t.TempDir(), "operator")
	check(t, os.Rename(folder, backup))
	check(t, os.CopyFS(folder, os.DirFS(backup)))
	s.operator.run("describe", model, "--license", "signed before the swarm is heard")
	s.operator.daemon("host")
	s.await("the seed has joined", func(status wire.Status) bool {
		return slices.ContainsFunc(status.Peers, func(c wire.Census) bool { return c.Role == wire.Seed.String() })
	})
	for range 3 {
		if confirmed() {
			t.Fatal("the backup's catalogue is confirmed before any volunteer has borne it out")
		}
	}
}

func TestACommandSaysThatATrackerKeepsARivalCatalogue(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	backup := t.TempDir()
	check(t, os.CopyFS(backup, os.DirFS(filepath.Join(s.operator.data, "operator"))))
	s.operator.run("ban", "198.51.100.0/24")
	restored, err := publish.Open(backup)
	check(t, err)
	check(t, restored.Withdraw(model))
	envelope, err := restored.Envelope()
	check(t, err)
	if err := node.Announce(t.Context(), restored, envelope); err == nil {
		t.Error("a refused catalogue is reported as sent")
	}
}

func TestHostKeepsAnAddressThatWasAdvertisedBesideAnotherTracker(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	s.addSecondTracker()
	s.seed.kill()
	s.tracker.kill()
	forwarded := publish.SeedBeside(s.catalog().Trackers[1].Addrs[0])
	s.operator.daemon("host", "--advertise", forwarded).kill()
	s.operator.daemon("host")
	if got := s.catalog().SeedAddrs[s.seed.ID]; got != forwarded {
		t.Errorf("the seed is listed at %s, want %s", got, forwarded)
	}
}

func TestASeedThatWasAdvertisedBesideItsOwnTrackerMovesWithIt(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	s.seed.kill()
	s.operator.daemon("seed", "--advertise", publish.SeedBeside(s.trackerAddr())).kill()
	s.tracker.kill()
	moved, err := loopback.FreeAddr()
	check(t, err)
	s.operator.run("trackers", "--add", fmt.Sprintf("%x@%s", s.tracker.ID[:], moved))
	s.operator.daemon("seed", "--listen", publish.SeedBeside(moved))
	if got := s.catalog().SeedAddrs[s.seed.ID]; got != publish.SeedBeside(moved) {
		t.Errorf("the seed is listed at %s, and its tracker at %s", got, moved)
	}
}

func TestADiscardReachesTheTrackerWhileTheSeedIsDown(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	s.seed.kill()
	s.operator.run("withdraw", model)
	s.operator.run("discard")
	if !s.heard(s.operator, wire.Tracker).DiscardsRetired() {
		t.Error("the tracker has not heard of it")
	}
}

func TestASuccessorTakesOverASwarmWhoseServerIsGone(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	heir, donors := newMachine(t), []*machine{s.volunteer(), s.volunteer(), s.volunteer()}
	heir.run("join", s.invite.String())
	for _, m := range append(donors, heir) {
		m.donate(2)
	}
	s.awaitCopies(4, 3)
	key := strings.TrimSpace(heir.run("successor"))
	addr, err := loopback.FreeAddr()
	check(t, err)
	heir.begin("successor", "--take-over", addr).fail("does not name")
	s.operator.run("ban", "198.51.100.0/24")
	s.operator.run("successor", key)
	eventually(t, "the heir has heard", func() bool { return s.heard(heir, wire.Donor).Version == s.catalog().Version })
	eventually(t, "the heir knows another donor", func() bool {
		known := node.RememberedPeers(filepath.Join(heir.data, wire.Donor.String()), s.invite.Root)
		return slices.ContainsFunc(known, func(p wire.Peer) bool { return p.Role == wire.Donor && p.Reach == wire.ReachDialable })
	})
	s.seed.kill()
	s.tracker.kill()

	invite := strings.TrimSpace(heir.run("successor", "--take-over", addr))
	heir.daemon("host")
	eventually(t, "the new tracker has the catalogue", func() bool { return s.heard(heir, wire.Tracker).Version > 0 })
	heir.run("join", invite)
	file := generate(t, 2)
	heir.run("publish", file, "--name", "new", "--no-profile")
	for _, m := range donors {
		eventually(t, "a donor follows the successor", func() bool {
			c := s.heard(m, wire.Donor)
			return len(c.Models) == 2 && len(c.BannedNetworks) == 1
		})
	}
	newcomer := newMachine(t)
	newcomer.run("join", invite)
	newcomer.beginChat().wantReply(s.want)

	s.startTracker()
	s.startSeed()
	ending := s.operator.begin("successor", "--remove")
	back := strings.TrimSpace(ending.succeed())
	wantWords(t, ending.stderr.String(), "kestrel join")
	newcomer.run("join", back)
	if c := s.heard(newcomer, wire.Chatter); c.Stamp() != s.catalog().Stamp() {
		t.Errorf("a member that has joined again has version %d", c.Version)
	}
}

func TestASuccessorThatWasAwayKeepsTheBansThatItMissed(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	heir := newMachine(t)
	heir.run("join", s.invite.String())
	s.operator.run("successor", strings.TrimSpace(heir.run("successor")))
	heir.run("list")
	s.operator.run("ban", "198.51.100.0/24")
	addr, err := loopback.FreeAddr()
	check(t, err)

	heir.run("successor", "--take-over", addr)
	heir.daemon("host")
	eventually(t, "the new tracker has the catalogue", func() bool { return s.heard(heir, wire.Tracker).Version > 0 })
	if banned := s.heard(heir, wire.Tracker).BannedNetworks; len(banned) != 1 {
		t.Errorf("the successor bans %v", banned)
	}
}

// awayHeir returns a successor and its donor's peer. The successor has been off since the operator withdrew the model, and the server is gone.
func awayHeir(t *testing.T) (s *swarm, heir, peer *machine, peersDonor *daemon) {
	s = newReadySwarm(t)
	heir, peer = newMachine(t), s.volunteer()
	listen, err := loopback.FreeAddr()
	check(t, err)
	peer.env = append(peer.env, "KESTREL_LISTEN="+listen)
	peersDonor = peer.donate(2)
	s.awaitCopies(1, 1)
	heir.run("join", s.invite.String())
	s.operator.run("successor", strings.TrimSpace(heir.run("successor")))
	heir.beginChat().wantReply(s.want)
	eventually(t, "the heir remembers the donor", func() bool {
		heir.run("list")
		remembered := node.RememberedPeers(filepath.Join(heir.data, wire.Chatter.String()), s.invite.Root)
		return slices.ContainsFunc(remembered, func(p wire.Peer) bool { return p.ID == peersDonor.ID })
	})
	s.operator.run("withdraw", model)
	eventually(t, "the donor has heard", func() bool { return s.heard(peer, wire.Donor).Stamp() == s.catalog().Stamp() })
	s.seed.kill()
	s.tracker.kill()
	return s, heir, peer, peersDonor
}

func TestASuccessorThatWasAwayAsksTheDonorsWhenTheServerIsGone(t *testing.T) {
	t.Parallel()
	s, heir, peer, _ := awayHeir(t)
	heir.run("successor", "--take-over", "127.0.0.1:1")
	c, err := folderOf(t, heir).Catalog()
	if err != nil || len(c.Models) > 0 {
		t.Errorf("the successor lists %v: %v", c.Models, err)
	}
	if told := s.heard(peer, wire.Donor); told.Stamp() != c.Stamp() {
		t.Errorf("the donor, which has no reason to dial the successor, has version %d", told.Version)
	}
	if left, _ := filepath.Glob(filepath.Join(heir.data, "successor-*.pem")); len(left) > 0 {
		t.Errorf("the root key has a second copy: %v", left)
	}
}

func TestASuccessorWhomNobodyAnswersStopsUnlessForcedAndThenHearsWhatItLacks(t *testing.T) {
	t.Parallel()
	s, heir, peer, peersDonor := awayHeir(t)
	peersDonor.kill()
	addr, err := loopback.FreeAddr()
	check(t, err)
	heir.begin("successor", "--take-over", addr).fail("no tracker, seed or donor answers", "--force")
	heir.run("successor", "--take-over", addr, "--force")
	host := heir.daemon("host")

	// The donor refuses the successor's catalogue, as it would from a stand-in. It has no invite that names the new tracker.
	envelope, err := folderOf(t, heir).Envelope()
	check(t, err)
	library, err := metadata.Open(filepath.Join(swarmdir.Find(filepath.Join(peer.data, wire.Donor.String()), s.invite.Root), swarmdir.Library), s.invite)
	check(t, err)
	if taken, err := library.Offer(envelope); taken || err != nil {
		t.Fatalf("the donor has taken a catalogue that lacks the withdrawal: %v", err)
	}
	peer.donate(2)
	eventually(t, "the successor hears of the withdrawal", func() bool { return strings.Contains(host.stderr.String(), "behind the swarm") })
	wantWords(t, heir.run("catch-up"), "- model "+model)
}
