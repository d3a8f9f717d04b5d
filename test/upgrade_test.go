//go:build unix

package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// stop ends a daemon as a service manager would.
func (d *daemon) stop() {
	d.t.Helper()
	d.signal(syscall.SIGTERM)
	d.succeed()
}

// running returns a new volunteer that has this build of kestrel.
func (s *swarm) running(program string) *machine {
	m := s.volunteer()
	m.program = program
	return m
}

// sliceFiles returns a role's finished slices by name, in whichever folder its build keeps them.
func (m *machine) sliceFiles(role wire.Role) map[string]os.FileInfo {
	m.t.Helper()
	paths, err := filepath.Glob(filepath.Join(m.data, role.String(), "*", "*-"+strconv.Itoa(chunkBytes)))
	check(m.t, err)
	files := make(map[string]os.FileInfo)
	for _, path := range paths {
		files[filepath.Base(path)], err = os.Stat(path)
		check(m.t, err)
	}
	return files
}

// wantSameFiles fails if a slice has gone, even if it has been fetched again since.
func (m *machine) wantSameFiles(role wire.Role, before map[string]os.FileInfo) {
	m.t.Helper()
	after := m.sliceFiles(role)
	for name, was := range before {
		if now := after[name]; now == nil || !os.SameFile(was, now) || !was.ModTime().Equal(now.ModTime()) {
			m.t.Fatalf("the %v's slice %s has not survived", role, name)
		}
	}
	if len(before) == 0 {
		m.t.Fatalf("the %v had no slices to keep", role)
	}
}

// donorsOn counts the live donors that speak a version of the protocol.
func donorsOn(status wire.Status, protocol int) (count int) {
	for _, v := range status.Versions {
		if v.Role == wire.Donor.String() && v.Protocol == protocol {
			count += v.Count
		}
	}
	return count
}

// Promise 5, for upgrades. Newcomers with either build are in the middle of their replies at every step.
func TestASwarmIsUpgradedNodeByNodeUnderLoad(t *testing.T) {
	t.Parallel()
	next := buildEdited(t, nextVersion())
	s := newReadySwarm(t)
	donors := []*daemon{s.donor(2), s.donor(2), s.donor(2), s.donor(2)}
	s.running(next).donate(2) // an old tracker tries it, and gives it orders
	s.awaitCopies(5, 5)
	regular := s.volunteer()
	serve := regular.daemon("serve")
	regular.beginChat().wantReply(s.want)

	var chats []*process
	underLoad := func(upgrade func()) {
		for _, program := range []string{kestrel, next} {
			m := s.running(program)
			chat := m.beginChat("--max-download", "60kB")
			chats = append(chats, chat)
			eventually(t, "a chat is fetching", func() bool { return len(m.sliceFiles(wire.Chatter)) > 0 || chat.hasExited() })
		}
		upgrade()
	}
	upgradeDonor := func(i int) {
		m := donors[i].on
		kept := m.sliceFiles(wire.Donor)
		underLoad(func() {
			donors[i].stop()
			m.program = next
			if upgraded := m.donate(2); upgraded.ID != donors[i].ID {
				t.Errorf("donor %d has a new identity", i)
			}
		})
		s.await("the upgraded donor counts again", func(status wire.Status) bool {
			return donorsOn(status, wire.Version+1) == i+2 && status.Donors == 5 && status.Models[0].MinCopies == 5
		})
		m.wantSameFiles(wire.Donor, kept)
	}

	upgradeDonor(0)
	upgradeDonor(1)
	wantWords(t, strings.Join(strings.Fields(s.operator.run("status")), " "),
		fmt.Sprintf("%s %d 3 donors", nextRelease, wire.Version+1), fmt.Sprintf(" %d 2 donors", wire.Version), fmt.Sprintf(" %d 1 tracker", wire.Version))
	s.operator.program = next
	underLoad(func() {
		s.tracker.stop()
		s.startTracker()
	})
	s.awaitCopies(5, 5)
	underLoad(func() {
		s.seed.stop()
		s.startSeed()
	})
	s.operator.run("describe", model, "--description", "signed by the next build")
	eventually(t, "an old chatter has the new catalogue", func() bool { return strings.Contains(regular.run("show", model), "signed by the next build") })
	upgradeDonor(2)
	upgradeDonor(3)

	fetched := regular.sliceFiles(wire.Chatter)
	serve.stop()
	regular.program = next
	regular.beginChat("--offline").wantReply(s.want)
	regular.wantSameFiles(wire.Chatter, fetched)
	for _, chat := range chats {
		chat.wantReply(s.want)
	}

	// A straggler can still join, and gets everything from nodes that are newer than it.
	s.donor(2)
	s.awaitCopies(6, 6)
	if suspects := s.status().Suspects; suspects > 0 {
		t.Errorf("%d peers have failed an audit", suspects)
	}

	// Going back is refused where it would lose something, and changes nothing.
	regular.program = kestrel
	regular.beginChat().fail("a newer kestrel has used")
	regular.wantSameFiles(wire.Chatter, fetched)
	s.operator.program = kestrel
	s.operator.begin("withdraw", model).fail("newer kestrel")
}

func TestADonorThatIsShutOutForItsVersionSaysSo(t *testing.T) {
	t.Parallel()
	const advice = "upgrade kestrel on this machine"
	breaking := buildEdited(t, breakingVersion())
	s := newReadySwarm(t)
	donor := s.donor(2)
	m := donor.on
	s.awaitCopies(1, 1)
	kept := m.sliceFiles(wire.Donor)

	s.seed.stop()
	s.tracker.stop()
	s.operator.program = breaking
	s.startTracker("--new-swarm")
	eventually(t, "the donor's page says why", func() bool {
		var state struct {
			ShutOut string `json:"shut_out"`
		}
		response, err := http.Get(donor.URL + "/ui/state")
		check(t, err)
		defer response.Body.Close()
		check(t, json.NewDecoder(response.Body).Decode(&state))
		return strings.Contains(state.ShutOut, advice)
	})
	doctor := m.begin("doctor")
	doctor.fail()
	wantWords(t, doctor.stdout.String(), "the swarm refuses this machine", advice)

	// A package manager has replaced the program, and left the old one running.
	m.program = breaking
	doctor = m.begin("doctor")
	doctor.fail()
	wantWords(t, doctor.stdout.String(), "the swarm refuses the donor that is running here", "Restart that command")

	donor.stop()
	m.donate(2)
	s.awaitCopies(1, 1)
	m.wantSameFiles(wire.Donor, kept)
}
