//go:build unix

package test

import (
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/network/loopback"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// heard returns the catalogue that one of a volunteer's nodes has saved.
func (s *swarm) heard(m *machine, role wire.Role) catalog.Catalog {
	c, _ := catalog.Verify(node.SavedCatalog(filepath.Join(m.data, role.String()), s.invite.Root), s.invite.Root)
	return c
}

func TestARestoredHostServesTheSwarmsChangesAndSignsAfterCatchUp(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string][]string{
		"with the seed's key":               {"operator", "seed/library", "tracker/library"},
		"without it":                        {"operator", "seed", "tracker/library"},
		"without it, and the tracker knows": {"operator", "seed"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			withSeedsKey := lost[1] != "seed"
			s := newReadySwarm(t)
			s.operator.run("publish", generate(t, 2), "--name", "other", "--no-profile")
			folder, backup := filepath.Join(s.operator.data, "operator"), t.TempDir()
			check(t, os.CopyFS(backup, os.DirFS(folder)))
			volunteer := s.volunteer()
			volunteer.donate(4)
			s.operator.run("withdraw", "other")
			s.operator.run("ban", "198.51.100.0/24")
			last := s.catalog().Version
			eventually(t, "the donor has the changes", func() bool { return s.heard(volunteer, wire.Donor).Version == last })

			s.seed.kill()
			s.tracker.kill()
			for _, part := range lost {
				check(t, os.RemoveAll(filepath.Join(s.operator.data, part)))
			}
			check(t, os.CopyFS(folder, os.DirFS(backup)))
			host := s.operator.daemon("host")
			eventually(t, "the server has the changes", func() bool {
				return s.heard(s.operator, wire.Tracker).Version == last && strings.Contains(host.stderr.String(), "behind the swarm")
			})
			if withSeedsKey {
				s.volunteer().beginChat().wantReply(s.want)
			}
			s.operator.begin("ban", "203.0.113.0/24").fail("behind the swarm", "catch-up")
			wantWords(t, s.operator.run("catch-up"), "+ ban of 198.51.100.0/24", "- model other")
			eventually(t, "the folder lists its seed", func() bool { return slices.Equal(s.catalog().Seeds, []wire.PeerID{s.seed.ID}) == withSeedsKey })
			s.operator.run("ban", "203.0.113.0/24")
			eventually(t, "the donor has both bans", func() bool { return len(s.heard(volunteer, wire.Donor).BannedNetworks) == 2 })
			if _, back := s.heard(volunteer, wire.Donor).Named("other"); back {
				t.Error("the withdrawal has been undone")
			}
			s.volunteer().beginChat().wantReply(s.want)
		})
	}
}

// snapshot sets the server's very files aside, so that they keep their times, and goes on with a copy. The result puts them back.
func (s *swarm) snapshot() (rollBack func()) {
	stop := func() {
		s.seed.kill()
		s.tracker.kill()
	}
	stop()
	aside := filepath.Join(s.t.TempDir(), "snapshot")
	check(s.t, os.Rename(s.operator.data, aside))
	check(s.t, os.CopyFS(s.operator.data, os.DirFS(aside)))
	s.startTracker("--new-swarm")
	s.startSeed()
	return func() {
		stop()
		check(s.t, errors.Join(os.RemoveAll(s.operator.data), os.Rename(aside, s.operator.data)))
	}
}

func TestHostIsEnoughAfterARollbackAndSignsForNoRevokedPublisher(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	alice := newMachine(t)
	alice.run("join", strings.TrimSpace(s.operator.run("invite", "alice", "--publishes", model)))
	s.awaitCatalog()
	rollBack := s.snapshot()
	witness := s.volunteer()
	donating := witness.donate(2)
	s.operator.run("invite", "--revoke", "alice")
	last := s.catalog().Stamp()
	eventually(t, "the donor has the revocation", func() bool { return s.heard(witness, wire.Donor).Stamp() == last })
	donating.kill()
	rollBack()

	// This tracker is sure at once, as any is after two minutes with only the publisher's donor.
	s.startTracker("--new-swarm")
	s.seed = s.operator.daemon("seed")
	alice.donate(1)
	eventually(t, "the seed refuses for want of a witness", func() bool {
		asking := alice.begin("withdraw", model)
		asking.fail()
		return strings.Contains(asking.stderr.String(), "two donors")
	})
	s.seed.kill()
	s.tracker.kill()

	s.operator.daemon("host")
	witness.donate(2)
	eventually(t, "the seed has the revocation", func() bool { return s.heard(s.operator, wire.Seed).Stamp() == last })
	alice.begin("withdraw", model).fail()
	s.volunteer().beginChat().wantReply(s.want)
	s.operator.begin("ban", "198.51.100.0/24").fail("behind the swarm", "catch-up")
	wantWords(t, s.operator.run("catch-up"), "- leave for invite")
	s.operator.run("ban", "198.51.100.0/24")
}

func TestARestartedServerSignsForAPublisherOnceTwoDonorsBearItOut(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	alice := newMachine(t)
	alice.run("join", strings.TrimSpace(s.operator.run("invite", "alice", "--publishes", model)))
	s.seed.kill()
	s.seed = s.operator.daemon("seed")
	alice.donate(1)
	s.donor(1)
	eventually(t, "the seed signs", func() bool { return alice.begin("withdraw", model).wait() == 0 })
	if c := s.catalog(); len(c.Models) > 0 {
		t.Errorf("the catalogue lists %v", c.Models)
	}
}

func TestATheftWhileTheServerIsOffRaisesTheAlarmAndIsUndone(t *testing.T) {
	t.Parallel()
	for name, wasMoved := range map[string]bool{"in its first folder": false, "after a move": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newReadySwarm(t)
			if wasMoved {
				s.snapshot()
				s.seed.kill()
				s.tracker.kill()
				host := s.operator.daemon("host", "--new-swarm")
				s.awaitCatalog()
				host.kill()
				s.startTracker()
			}
			thief := newMachine(t)
			check(t, os.CopyFS(filepath.Join(thief.data, "operator"), os.DirFS(filepath.Join(s.operator.data, "operator"))))
			s.seed.kill()
			thief.run("withdraw", model)
			s.tracker.kill()

			s.seed = s.operator.daemon("host")
			eventually(t, "the seed has the change", func() bool { return len(s.heard(s.operator, wire.Seed).Models) == 0 })
			s.awaitSeedHealth("behind the swarm")
			s.operator.begin("ban", "198.51.100.0/24").fail("behind the swarm", "catch-up", "rotate-key --stolen")
			s.awaitSeedHealth("rotate-key --stolen")
			if len(s.catalog().Models) == 0 {
				t.Error("the folder has taken the thief's change")
			}
			s.operator.run("rotate-key", "--stolen")
			s.operator.run("ban", "203.0.113.0/24")
			if c := s.catalog(); len(c.Models) != 1 || len(c.BannedNetworks) != 1 || folderOf(t, s.operator).CheckCurrent() != nil {
				t.Errorf("after the answer to the theft, the folder lists %v and bans %v, or still raises the alarm", c.Models, c.BannedNetworks)
			}
		})
	}
}

func TestAServerThatIsNotInDoubtTakesNoThiefsChange(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	s.seed.kill()
	s.tracker.kill()
	host := s.operator.daemon("host")
	s.operator.run("ban", "198.51.100.0/24")
	own := s.catalog().Stamp()
	thief := newMachine(t)
	check(t, os.CopyFS(filepath.Join(thief.data, "operator"), os.DirFS(filepath.Join(s.operator.data, "operator"))))
	thief.run("ban", "--lift", "198.51.100.0/24")
	eventually(t, "the server has noticed", func() bool { return strings.Contains(host.stderr.String(), "behind the swarm") })
	s.operator.begin("withdraw", model).fail("rotate-key --stolen")
	if s.catalog().Stamp() != own {
		t.Error("the folder has taken the thief's change")
	}
}

// The whole server is restored from a backup that lacks a ban, and signs before it has heard from the swarm.
func TestChangesInARestoredFolderUndoNothing(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		changes int
		closed  bool
	}{"the swarm's version": {1, false}, "a higher version": {2, false}, "a volunteer whose invite is newer than the backup": {3, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			changes := c.changes
			s := newSwarm(t)
			if c.closed {
				s.operator.run("invite", "--revoke", "public")
			}
			folder, backup := filepath.Join(s.operator.data, "operator"), t.TempDir()
			check(t, os.CopyFS(backup, os.DirFS(folder)))
			volunteer := s.volunteer()
			serve := []string{"serve"}
			if c.closed {
				serve = append(serve, "--join", strings.TrimSpace(s.operator.run("invite", "alice")))
			}
			volunteer.daemon(serve...)
			banned := netip.MustParsePrefix("198.51.100.0/24")
			s.operator.run("ban", banned.String())
			hasBan := func() bool { return slices.Contains(s.heard(volunteer, wire.Chatter).BannedNetworks, banned) }
			eventually(t, "the volunteer has the ban", hasBan)

			s.seed.kill()
			s.tracker.kill()
			for _, lost := range []string{"operator", "seed/library", "tracker/library"} {
				check(t, os.RemoveAll(filepath.Join(s.operator.data, lost)))
			}
			check(t, os.CopyFS(folder, os.DirFS(backup)))
			for i := range changes {
				s.operator.run("describe", model, "--license", fmt.Sprint("licence ", changes-i))
			}
			s.startSeed()
			s.startTracker()
			s.awaitSeedHealth("behind the swarm")
			s.operator.begin("withdraw", model).fail("behind the swarm", "catch-up")
			if !hasBan() {
				t.Fatal("the ban has been undone")
			}

			wantWords(t, s.operator.run("catch-up"), "+ ban of "+banned.String())
			eventually(t, "the volunteer has both changes", func() bool {
				return hasBan() && s.heard(volunteer, wire.Chatter).Models[0].License == "licence 1"
			})
			s.awaitSeedHealth(`"ok":true`)
		})
	}
}

func TestACommandComparesWithTheTrackersBeforeItSigns(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	elsewhere := newMachine(t)
	check(t, os.CopyFS(filepath.Join(elsewhere.data, "operator"), os.DirFS(filepath.Join(s.operator.data, "operator"))))
	s.operator.run("ban", "198.51.100.0/24")
	s.awaitCatalog()
	// A tracker that is slow to answer counts as absent, so this uses a command that signs nothing either way.
	eventually(t, "the other machine has caught up", func() bool {
		asking := elsewhere.begin("catch-up", "--dry-run")
		eventually(t, "the command has ended", asking.hasExited)
		return strings.Contains(asking.stdout.String(), "+ ban of")
	})
}

func TestTheThiefOfADataFolderIsLeftNothing(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	s.operator.run("invite", "--revoke", "public")
	member := newMachine(t)
	member.daemon("serve", "--join", strings.TrimSpace(s.operator.run("invite", "alice")))
	s.operator.run("trackers", "--add", strings.Repeat("ab", 32)+"@127.0.0.1:1")
	loot := s.catalog()
	eventually(t, "the member is connected", func() bool { return s.heard(member, wire.Chatter).Version == loot.Version })
	trackerKey := filepath.Join(s.operator.data, "tracker", node.KeyFile)
	stolenKey, err := os.ReadFile(trackerKey)
	check(t, err)

	rotating := s.operator.begin("rotate-key", "--stolen-folder")
	rotating.succeed()
	wantWords(t, rotating.stderr.String(), "trackers --remove abab")
	eventually(t, "the member has heard of the theft", func() bool { return len(s.heard(member, wire.Chatter).Thefts) > 0 })
	s.seed.kill()
	s.tracker.kill()
	s.operator.begin("rotate-key", "--stolen-folder").fail("no tracker answers")
	// This is what the command leaves if it is killed just after it has signed.
	check(t, os.Rename(trackerKey, filepath.Join(filepath.Dir(trackerKey), "identity.next")))
	check(t, os.WriteFile(trackerKey, stolenKey, 0o600))
	s.startTracker()
	s.startSeed()

	c := s.catalog()
	stolenIDs := []wire.PeerID{wire.PeerID(loot.Key), loot.Seeds[0], loot.Trackers[0].ID}
	if slices.ContainsFunc(stolenIDs, c.IsOperator) || slices.ContainsFunc(loot.Invites, c.Honours) {
		t.Errorf("a stolen key still works: %+v", c)
	}
	alice := strings.TrimSpace(s.operator.run("invite", "alice"))
	newMachine(t).begin("run", "--join", alice, "--max-tokens", fmt.Sprint(tokens), model, prompt).wantReply(s.want)
}

func TestASeedThatLosesItsKeyLeavesNoOldID(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	s.seed.kill()
	check(t, os.RemoveAll(filepath.Join(s.operator.data, "seed")))
	s.startSeed()
	eventually(t, "the seed has signed itself in", func() bool { return s.catalog().IsOperator(s.seed.ID) })
	if seeds := s.catalog().Seeds; !slices.Equal(seeds, []wire.PeerID{s.seed.ID}) {
		t.Errorf("the seeds are %v", seeds)
	}
}

func TestARefusedStartSignsNothing(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	before := s.catalog().Version
	s.operator.begin("seed", "--advertise", "192.0.2.1:4101").fail("in use")
	s.seed.kill()
	s.tracker.kill()
	check(t, os.WriteFile(filepath.Join(s.operator.data, "seed", "format-999"), nil, 0o600))
	addr, err := loopback.FreeAddr()
	check(t, err)
	s.operator.begin("share", "--address", addr).fail("newer kestrel")
	if after := s.catalog().Version; after != before {
		t.Errorf("the catalogue has gone from version %d to %d", before, after)
	}
}

func TestAChatterKnowsWhatItsDonorHasHeard(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteer()
	m.run("list")
	donating := m.daemon("donate", "--disk", "100MB")
	s.operator.run("describe", model, "--license", "heard by the donor")
	eventually(t, "the donor has heard", func() bool { return s.heard(m, wire.Donor).Version == s.catalog().Version })
	donating.kill()
	wantWords(t, m.run("list", "--offline", "--json"), "heard by the donor")
}

func TestStatusShowsTheOperatorsOwnSwarm(t *testing.T) {
	t.Parallel()
	own, other := newSwarm(t), newSwarm(t)
	other.operator.run("publish", other.file, "--name", "theirs")
	other.awaitCatalog()
	own.operator.run("join", other.invite.String())
	if status := own.operator.run("status"); strings.Contains(status, "theirs") {
		t.Errorf("status shows the swarm that was joined:\n%s", status)
	}
}

func TestAStaleOrForgedInviteDisplacesNothing(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	named := strings.TrimSpace(s.operator.run("enrol", "alice"))
	notEnrolled := strings.TrimSpace(s.operator.run("invite", "friends"))
	revoked := strings.TrimSpace(s.operator.run("invite", "bob"))
	s.operator.run("invite", "--revoke", "bob")
	s.awaitCatalog()
	m := newMachine(t)
	m.run("join", named)
	laterEpoch, madeUpTicket := s.invite, s.invite
	laterEpoch.Epoch = 1000
	madeUpTicket.Ticket = catalog.NewSigner()

	m.run("join", s.invite.String())
	for _, invite := range []string{notEnrolled, revoked, laterEpoch.String(), madeUpTicket.String()} {
		joining := m.begin("join", invite)
		eventually(t, "the command has ended", joining.hasExited)
	}
	saved, err := os.ReadFile(filepath.Join(m.data, "invite"))
	check(t, err)
	if strings.TrimSpace(string(saved)) != named {
		t.Errorf("the saved invite is now %s", saved)
	}
	other := newMachine(t)
	other.run("join", notEnrolled)
	for _, invite := range []string{revoked, madeUpTicket.String()} {
		other.begin("join", invite).fail("keeps what it had")
	}
	other.begin("join", revoked).fail("revoked")
}

func TestOnlyItsLinkOpensAShare(t *testing.T) {
	t.Parallel()
	for _, isOld := range []bool{false, true} {
		addr, err := loopback.FreeAddr()
		check(t, err)
		sharer := newMachine(t)
		if isOld { // Earlier versions left an open swarm, and this folder.
			initAsEarlierVersion(t, sharer, addr)
			check(t, os.Mkdir(filepath.Join(sharer.data, "release"), 0o700))
		}
		sharing := sharer.begin("share", generate(t, 1), "--address", addr, "--no-profile", "--releases", t.TempDir())
		invite, err := catalog.ParseInvite(sharing.firstLine())
		check(t, err)
		newMachine(t).run("join", invite.String())
		invite.Ticket = catalog.Signer{} // The rest is in the catalogue.
		newMachine(t).begin("join", invite.String()).fail("revoked")
		response, err := http.Get(invite.Link(addr))
		wantWords(t, fetch(t, response, err), "404")
		if told := strings.Contains(sharing.stderr.String(), "old link no longer works"); told != isOld {
			t.Errorf("share said: %s", sharing.stderr.String())
		}
	}
}

func TestShareLeavesOpenASwarmThatInitMade(t *testing.T) {
	t.Parallel()
	addr, err := loopback.FreeAddr()
	check(t, err)
	operator := newMachine(t)
	initAsEarlierVersion(t, operator, addr)
	operator.run("publish", generate(t, 1), "--no-profile")
	folder, backup := filepath.Join(operator.data, "operator"), t.TempDir()
	check(t, os.CopyFS(backup, os.DirFS(folder)))
	for range 2 {
		sharing := operator.begin("share", "--releases", t.TempDir())
		sharing.firstLine()
		sharing.kill()
		operator.run("invite")
		for _, library := range []string{"tracker/library", "seed/library"} {
			check(t, os.RemoveAll(filepath.Join(operator.data, library)))
		}
		check(t, os.MkdirAll(filepath.Join(operator.data, "release"), 0o700))
		check(t, os.RemoveAll(folder))
		check(t, os.CopyFS(folder, os.DirFS(backup)))
	}
}

func TestANewAddressIsKeptWhileTheHostIsOff(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	friend := newMachine(t)
	friend.run("join", s.invite.String())
	s.seed.kill()
	s.tracker.kill()
	moved, err := loopback.FreeAddr()
	check(t, err)
	moving := s.operator.begin("trackers", "--add", fmt.Sprintf("%x@%s", s.tracker.ID[:], moved))
	moving.succeed()
	wantWords(t, moving.stderr.String(), "seed --advertise")
	friend.run("join", strings.TrimSpace(s.operator.run("invite")))
	s.operator.daemon("host", "--new-swarm")
	friend.beginChat().wantReply(s.want)
}

func TestVolunteersFollowTheInviteOfARestoredServerWithANewTracker(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	server := newMachine(t)
	check(t, os.CopyFS(filepath.Join(server.data, "operator"), os.DirFS(filepath.Join(s.operator.data, "operator"))))
	s.operator.run("rotate-key")
	s.operator.run("rotate-key")
	m := newMachine(t)
	m.run("join", s.invite.String())
	s.seed.kill()
	s.tracker.kill()

	addr, err := loopback.FreeAddr()
	check(t, err)
	tracker := server.daemon("host", "--listen", addr)
	folder, err := publish.Open(filepath.Join(server.data, "operator"))
	check(t, err)
	check(t, folder.SetTrackers([]wire.Peer{{ID: tracker.ID, Addrs: []string{addr}}}))
	tracker.kill()
	server.daemon("host")
	invite := strings.TrimSpace(server.run("invite"))
	eventually(t, "the new tracker has the folder's catalogue", func() bool {
		return s.heard(server, wire.Tracker).IsOperator(tracker.ID)
	})
	m.run("join", invite)

	// The server might be an old one that somebody has switched on, so the volunteer stays with its swarm.
	s.startTracker()
	s.operator.run("ban", "198.51.100.0/24")
	eventually(t, "the volunteer still hears from the listed tracker", func() bool {
		m.run("list")
		return len(s.heard(m, wire.Chatter).BannedNetworks) == 1
	})
	s.tracker.kill()

	m.run("join", invite)
	server.run("catch-up", "--keep", "both")
	m.run("join", strings.TrimSpace(server.run("invite")))
	eventually(t, "the volunteer has the joined catalogue", func() bool {
		m.run("list")
		return s.heard(m, wire.Chatter).IsOperator(tracker.ID)
	})
}

func TestANewSwarmsTrackerHasANewKeyWhateverTheThiefHasSigned(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	folder, err := publish.Open(filepath.Join(s.operator.data, "operator"))
	check(t, err)
	check(t, folder.SetSeeds([]wire.PeerID{{1}}))
	s.operator.run("ban", "198.51.100.0/24") // This sends the catalogue to the tracker.
	s.seed.kill()
	s.tracker.kill()
	check(t, errors.Join(os.RemoveAll(filepath.Join(s.operator.data, "operator")), os.RemoveAll(filepath.Join(s.operator.data, "seed"))))
	if invite := mustParseInvite(t, s.operator.run("init", s.trackerAddr())); invite.Trackers[0].ID == s.tracker.ID {
		t.Error("the tracker has kept the stolen key")
	}
}

func TestABanDoesNotAnnounceAModelThatWaitsForAPausedSeed(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	second := newMachine(t)
	addr, err := loopback.FreeAddr()
	check(t, err)
	tracker := second.daemon("tracker", "--join", s.invite.String(), "--listen", addr)
	s.operator.run("trackers", "--add", fmt.Sprintf("%x@%s", tracker.ID[:], addr))
	served := s.catalog().Models[0].Manifest
	s.operator.run("pause")
	s.operator.run("publish", generate(t, 2), "--name", model, "--no-profile", "--despite-pause")
	s.operator.run("ban", "198.51.100.0/24", "--despite-pause")
	eventually(t, "the second tracker has the ban", func() bool { return len(s.heard(second, wire.Tracker).BannedNetworks) == 1 })
	if s.heard(second, wire.Tracker).Models[0].Manifest != served {
		t.Error("the swarm has been told of a version that nobody can serve")
	}
	s.operator.run("resume")
	eventually(t, "the new version is announced", func() bool { return s.heard(second, wire.Tracker).Models[0].Manifest != served })
}

func TestJoiningTellsARestoredServerThatItIsBehind(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"another tracker answers": nil, "a theft was declared": {"--stolen"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSwarm(t)
			server := newMachine(t)
			check(t, os.CopyFS(filepath.Join(server.data, "operator"), os.DirFS(filepath.Join(s.operator.data, "operator"))))
			s.operator.run("rotate-key")
			s.operator.run(append([]string{"rotate-key"}, flags...)...)
			m := newMachine(t)
			m.run("join", s.invite.String())
			if flags != nil {
				s.tracker.kill()
			}

			addr, err := loopback.FreeAddr()
			check(t, err)
			id, err := node.Identity(filepath.Join(server.data, "tracker"))
			check(t, err)
			folder, err := publish.Open(filepath.Join(server.data, "operator"))
			check(t, err)
			check(t, folder.SetTrackers([]wire.Peer{{ID: id, Addrs: []string{addr}}}))
			host := server.daemon("host")
			eventually(t, "the new tracker has the folder's catalogue", func() bool { return s.heard(server, wire.Tracker).IsOperator(id) })

			m.run("join", strings.TrimSpace(server.run("invite")))
			server.begin("ban", "198.51.100.0/24").fail("behind the swarm")
			eventually(t, "/healthz says so", func() bool {
				response, err := http.Get(host.URL + "/healthz")
				return strings.Contains(fetch(t, response, err), "behind the swarm")
			})
			time.Sleep(wire.Heartbeat + time.Second) // By then the seed has hung up on a tracker that is no longer listed.
			response, err := http.Get(host.URL + "/healthz")
			wantWords(t, fetch(t, response, err), "behind the swarm")
		})
	}
}
