//go:build unix

package test

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// stealAndRecover has a thief replace the model and calls meanwhile. Then the operator runs rotate-key --stolen in the
// folder as it was before.
func (s *swarm) stealAndRecover(meanwhile func()) {
	folder := filepath.Join(s.operator.data, "operator")
	backup := s.t.TempDir()
	check(s.t, os.CopyFS(backup, os.DirFS(folder)))
	s.publish(generate(s.t, 2))
	s.awaitCatalog()
	meanwhile()
	s.seed.kill()
	check(s.t, os.RemoveAll(folder))
	check(s.t, os.CopyFS(folder, os.DirFS(backup)))
	s.operator.run("rotate-key", "--stolen")
}

func TestAVolunteerWhoIsShutOutHearsOfATheft(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	s.operator.run("invite", "--revoke", "public")
	s.operator.run("publish", generate(t, 3), "--name", "genuine", "--no-profile")
	s.invite = mustParseInvite(t, s.operator.run("invite", "operator"))
	chatter, donor, examined := newMachine(t), newMachine(t), newMachine(t)
	everyone := []*machine{chatter, donor, examined}
	s.stealAndRecover(func() {
		invite := strings.TrimSpace(s.operator.run("invite", "newer-than-the-backup"))
		for _, m := range everyone {
			m.run("join", invite)
			m.run("pull", "--all", model)
			m.run("pull", "--all", "genuine")
		}
	})

	eventually(t, "the chatter has heard", func() bool { return strings.Contains(chatter.run("list"), "disowned") })
	donating := donor.begin("donate", "--disk", "100MB")
	eventually(t, "the donor has heard", func() bool {
		marks, _ := filepath.Glob(filepath.Join(donor.data, wire.Donor.String(), "swarms", "*", "library", "theft-*[0-9]"))
		return len(marks) > 0
	})
	donating.kill()
	examined.begin("doctor").fail()
	for _, m := range everyone {
		m.beginChat("--offline").fail("no reachable holder")
		m.run("run", "--offline", "--max-tokens", fmt.Sprint(tokens), "genuine", prompt)
	}
}

func TestACommandThatOnlyAsksATrackerRemembersATheft(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	machines := map[string]*machine{"status": s.volunteer(), "doctor": s.volunteer()}
	s.stealAndRecover(func() {
		for _, m := range machines {
			m.run("pull", "--all", model)
		}
	})
	for command, m := range machines {
		m.begin(command).wait()
		m.beginChat("--offline").fail("no reachable holder")
	}
}

func TestStatusDoesNotWaitForASilentTrackerAfterANewKey(t *testing.T) {
	t.Parallel()
	const askTimeout = 3 * time.Second
	silent, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	check(t, err)
	defer silent.Close()
	s := newSwarm(t)
	s.operator.run("trackers", "--add", fmt.Sprintf("%x@%s", catalog.NewSigner().Private().Public(), silent.Addr()))
	s.awaitCatalog()
	volunteer := s.volunteer()
	volunteer.run("pull", model)
	s.operator.run("rotate-key")
	s.awaitCatalog()

	eventually(t, "status answers sooner than the silent tracker is given up", func() bool {
		began := time.Now()
		volunteer.run("status")
		return time.Since(began) < askTimeout
	})
}

func TestStatusAnswersAnOperatorWhoseNetworkIsBanned(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	s.operator.run("ban", "127.0.0.0/24")
	newMachine(t).begin("status", "--join", s.invite.String()).fail("banned")
	wantWords(t, s.operator.run("status"), model)
}

func TestATrackerWhoseKeyWasReplacedAsksForARestart(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	rotating := s.operator.begin("rotate-key", "--stolen-folder")
	rotating.succeed()
	wantWords(t, rotating.stderr.String(), "--revoke public")
	response, err := http.Get(s.tracker.URL + "/healthz")
	wantWords(t, fetch(t, response, err), "restart")
}

// G8 promises that a ban takes effect within seconds.
func TestABanReachesEveryNodeOfASwarmWithALongCatalogueAndASlowTracker(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	folder, err := publish.Open(filepath.Join(s.operator.data, "operator"))
	check(t, err)
	earlier := make([]wire.PeerID, catalog.MaxBans)
	for i := range earlier {
		earlier[i] = wire.PeerID{1, byte(i), byte(i >> 8)}
	}
	check(t, folder.Ban(earlier, nil))
	var donors []*machine
	for range 4 {
		m := s.donor(1).on
		eventually(t, "the donor has the catalogue", func() bool { return len(s.heard(m, wire.Donor).BannedPeers) > 0 })
		donors = append(donors, m)
	}
	s.operator.run("config", "max-upload", "100kbit")
	s.operator.run("ban", "198.51.100.0/24")
	time.Sleep(10 * time.Second)
	if slices.ContainsFunc(donors, func(m *machine) bool { return len(s.heard(m, wire.Donor).BannedNetworks) == 0 }) {
		t.Error("after 10 s, some donor has not heard of the ban")
	}
}

// G8 promises that a ban takes effect within seconds.
func TestABanOvertakesAManifestThatASlowTrackerIsSending(t *testing.T) {
	t.Parallel()
	s := newSwarmOf(t, generate(t, 1, "--layers", "60", "--experts", "250", "--slice", "2kB"))
	// The manifests have half a megabyte each, and so take minutes.
	s.operator.run("config", "max-upload", "100kbit")
	var donors []*machine
	for range 4 {
		m := s.donor(1).on
		eventually(t, "the donor has the catalogue", func() bool { return len(s.heard(m, wire.Donor).Models) > 0 })
		donors = append(donors, m)
	}
	time.Sleep(5 * time.Second)
	s.operator.run("ban", "198.51.100.0/24")
	time.Sleep(10 * time.Second)
	if slices.ContainsFunc(donors, func(m *machine) bool { return len(s.heard(m, wire.Donor).BannedNetworks) == 0 }) {
		t.Error("after 10 s, some donor has not heard of the ban")
	}
}

func TestARunningServeTakesATheftThatStatusHasHeardOf(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteer()
	m.run("pull", "--all", model)
	genuine := s.want
	s.stealAndRecover(func() {
		m.run("pull", "--all", model)
		m.daemon("serve", "--offline")
		m.beginChat().wantReply(s.want)
	})
	m.run("status")
	m.beginChat().wantReply(genuine)
}

func TestANoticeOfATheftDoesNotMakeTheGenuineVersionWithdrawn(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteer()
	m.run("pull", "--all", model)
	genuine := s.want
	s.stealAndRecover(func() { m.run("pull", "--all", model) })
	m.run("status")

	if listed := m.run("list", "--offline"); strings.Contains(listed, "withdrawn") || !strings.Contains(listed, "disowned") {
		t.Errorf("list says:\n%s", listed)
	}
	m.run("rm", "--withdrawn", "--offline")
	chat := m.beginChat("--offline")
	if chat.wantReply(genuine); strings.Contains(chat.stderr.String(), "withdrawn") {
		t.Errorf("the chat says: %s", chat.stderr.String())
	}
}

func TestAFailedRemedyForAStolenFolderDoesNotStopANewShare(t *testing.T) {
	t.Parallel()
	operator, addr, _ := newHost(t)
	key, err := catalog.NewSigner().PEM()
	check(t, err)
	check(t, os.WriteFile(filepath.Join(operator.data, "tracker", "identity.next"), key, 0o600))
	check(t, os.RemoveAll(filepath.Join(operator.data, "operator")))
	mustParseInvite(t, operator.begin("share", generate(t, 1), "--address", addr, "--no-profile", "--releases", t.TempDir()).firstLine())
}

func TestALongCatalogueIsFollowedThroughEveryKindOfChange(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	folder, err := publish.Open(filepath.Join(s.operator.data, "operator"))
	check(t, err)
	banned := make([]wire.PeerID, 200)
	for i := range banned {
		banned[i] = wire.PeerID{1, byte(i)}
	}
	check(t, folder.Ban(banned, nil))
	donor := s.donor(1)
	for _, change := range [][]string{
		{"ban", "198.51.100.0/24"}, {"rotate-key"}, {"publish", generate(t, 2), "--name", "second"}, nil,
		{"ban", "--lift", "198.51.100.0/24"}, {"withdraw", "second"}, {"rotate-key", "--stolen"},
	} {
		if change == nil {
			s.tracker.kill()
			s.startTracker()
		} else {
			s.operator.run(change...)
		}
		eventually(t, "the donor has the catalogue", func() bool { return s.heard(donor.on, wire.Donor).Stamp() == s.catalog().Stamp() })
	}
	if strings.Contains(donor.stderr.String(), "could not accept") {
		t.Error("the donor has refused a catalogue")
	}
}
