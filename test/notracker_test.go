//go:build unix

package test

import (
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/network/loopback"
)

func TestARestartedChatterFindsHoldersWithNoTracker(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]syscall.Signal{"killed": syscall.SIGKILL, "frozen": syscall.SIGSTOP} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newReadySwarm(t)
			var donors []*daemon
			for range 6 {
				donors = append(donors, s.donor(0.6))
			}
			s.awaitCopies(len(donors), 3)
			s.seed.kill()
			chatter, unlucky, stranger := s.volunteer(), s.volunteer(), s.volunteer()
			chatter.run("run", "--max-tokens", "1", model, "hello")
			unlucky.run("run", "--max-tokens", "1", model, "hello")
			stranger.run("show", model)

			s.tracker.signal(fault)
			chatter.beginChat().wantReply(s.want)

			for _, d := range donors {
				d.kill()
			}
			first, second := stranger.beginChat("--patience", "6s"), unlucky.beginChat("--patience", "6s")
			first.fail("no reachable holder", "no tracker can be reached", "no other peer")
			second.fail("no reachable holder", "no tracker can be reached", "remembers")
		})
	}
}

func TestARestartedDonorIsWhereOthersRememberIt(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	const anyPort = "127.0.0.77:" // an address of its own, so that no other test takes its port meanwhile
	if l, err := net.Listen("tcp", anyPort); err != nil {
		t.Skipf("this system has only one loopback address: %v", err)
	} else {
		l.Close()
	}
	first := s.donor(1, "--listen", anyPort)
	first.kill()
	if again := first.on.donate(1, "--listen", anyPort); again.Port != first.Port {
		t.Errorf("it moved from port %d to %d", first.Port, again.Port)
	}
}

// The operator runs the seed as the guide says, and the only tracker is dead before the newcomers have heard of the swarm.
func TestNewcomersStartFromTheSeedWithNoTracker(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	s.tracker.kill()
	s.seed.kill()
	s.seed = s.operator.daemon("seed")
	s.volunteer().beginChat().wantReply(s.want)
	wantWords(t, s.volunteer().run("list"), model)
	s.volunteer().begin("run", "nonesuch", prompt).fail("unknown model")

	// A new version reaches a machine that has the old one.
	returning := s.volunteer()
	returning.beginChat().wantReply(s.want)
	s.publish(generate(t, 2))
	eventually(t, "the seed has the new version", func() bool {
		return s.volunteer().run("run", "--max-tokens", strconv.Itoa(tokens), model, prompt) == s.want
	})
	returning.beginChat().wantReply(s.want)
}

func TestASeedElsewhereIsNamedInNewInvites(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	s.tracker.kill()
	s.seed.kill()
	addr, err := loopback.FreeAddr()
	check(t, err)
	s.seed = s.operator.daemon("seed", "--advertise", addr)
	newcomer := newMachine(t)
	newcomer.run("join", strings.TrimSpace(s.operator.run("invite")))
	newcomer.beginChat().wantReply(s.want)
}

func TestASeedThatKeepsLosingItsKeyIsNamedInNewInvites(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	s.tracker.kill()
	for range catalog.MaxDialableSeeds + 1 {
		s.seed.kill()
		check(t, os.Remove(filepath.Join(s.operator.data, "seed", "identity.key")))
		s.seed = s.operator.daemon("seed")
	}
	newcomer := newMachine(t)
	newcomer.run("join", strings.TrimSpace(s.operator.run("invite")))
	newcomer.beginChat().wantReply(s.want)
}

func TestAnOldInviteOutlivesTheSeedsKey(t *testing.T) {
	t.Parallel()
	operator, _, newcomerChats := newHost(t)
	check(t, os.Remove(filepath.Join(operator.data, "seed", "identity.key")))
	operator.daemon("seed")
	newcomerChats()
}

func TestASeedFromABackupCatchesUpWithNoTracker(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	folder, backup := filepath.Join(s.operator.data, "operator"), filepath.Join(t.TempDir(), "operator")
	check(t, os.CopyFS(backup, os.DirFS(folder)))
	s.publish(generate(t, 2))
	s.awaitCatalog()
	s.donor(2)
	s.awaitCopies(1, 1)

	s.tracker.kill()
	s.seed.kill()
	check(t, os.RemoveAll(filepath.Join(s.operator.data, "seed", "library")))
	check(t, os.RemoveAll(folder))
	check(t, os.Rename(backup, folder))
	s.seed = s.operator.daemon("seed")
	eventually(t, "the seed has the donor's catalogue", func() bool { return strings.Contains(s.seed.stderr.String(), "behind the swarm") })
	s.volunteer().beginChat().wantReply(s.want)
}

func TestDonorsLeaveTheirStandInsWhenATrackerIsBack(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	donor := s.donor(2)
	s.awaitCopies(1, 1)
	standIns := func(d *daemon) string {
		resp, err := http.Get(d.URL + "/metrics")
		check(t, err)
		defer resp.Body.Close()
		metrics, err := io.ReadAll(resp.Body)
		check(t, err)
		return regexp.MustCompile(`kestrel_stand_ins\{role="donor"\} (\d+)`).FindStringSubmatch(string(metrics))[1]
	}
	s.tracker.kill()
	eventually(t, "the donor is attached to the seed", func() bool { return standIns(donor) == "1" })
	s.startTracker()
	eventually(t, "the donor has left the seed", func() bool { return standIns(donor) == "0" })
}
