//go:build unix

package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func (m *machine) config() (status control.Status) {
	m.t.Helper()
	m.query(&status, "config")
	return status
}

func (m *machine) heldBytes(role wire.Role) (total int) {
	for _, f := range m.slices(role) {
		total += f.Slice.Bytes
	}
	return total
}

// distinct returns how many different slices the donors hold between them.
func distinct(donors ...*daemon) int {
	held := make(map[manifest.Hash]bool)
	for _, d := range donors {
		for _, f := range d.on.slices(wire.Donor) {
			held[f.Slice.Hash] = true
		}
	}
	return len(held)
}

func share(of float64) string { return strconv.Itoa(int(of * modelBytes)) }

func TestJoinSavesItsLimits(t *testing.T) {
	t.Parallel()
	s, m := newSwarm(t), newMachine(t)
	path := filepath.Join(m.data, "config.toml")
	check(t, os.WriteFile(path, []byte("# mine\ncache = '1GB'"), 0o600))
	m.run("join", s.invite.String(), "--cache", "1234567", "--max-upload", "2Mbit")
	if got := m.config().Settings; got["cache"] != "1234567" || got["max-upload"] != "2Mbit" {
		t.Errorf("the settings are %v", got)
	}
	m.begin("pull", "--all", model).fail("room")
	text, err := os.ReadFile(path)
	check(t, err)
	wantWords(t, string(text), "# mine")
}

func TestLimitsChangeWhileANodeRuns(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteer()
	pull := m.begin("pull", "--all", "--max-download", "2kB", model) // which would take a quarter of an hour
	eventually(t, "the pull has begun", func() bool { return m.config().Traffic.ReceivedBytes > 0 })
	m.run("config", "--unset", "max-download")
	pull.succeed()

	// An export fills the cache too, but what it fetches is not kept.
	m.run("rm", model)
	m.run("export", model, filepath.Join(t.TempDir(), "model.gguf"))
	m.daemon("serve")
	m.run("config", "cache", share(0.5))
	eventually(t, "the cache has shrunk", func() bool { return m.heldBytes(wire.Chatter) <= modelBytes/2 })
	if held := m.heldBytes(wire.Chatter); held < modelBytes/2-denseBytes {
		t.Errorf("it went down to %d bytes", held)
	}
	m.beginChat().wantReply(s.want)
}

func TestALoweredDiskBeatsTheFloorAndSurplusGoesFirst(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	whole, half := s.donor(1.1), s.donor(0.5)
	s.await("the donors are full", func(status wire.Status) bool { return status.AtRest && whole.on.heldBytes(wire.Donor) == modelBytes })
	all := distinct(whole, half)

	whole.kill()
	whole = whole.on.donate(0.7)
	eventually(t, "it is within its cap", func() bool { return whole.on.heldBytes(wire.Donor) <= modelBytes*7/10 })
	if left := distinct(whole, half); left != all {
		t.Errorf("%d of %d slices are left among the donors, although there was surplus to delete", left, all)
	}
	whole.on.run("config", "disk", share(0.1))
	eventually(t, "it relies on the seed for the rest", func() bool { return whole.on.heldBytes(wire.Donor) <= modelBytes/10 })
}

func TestTheSwarmsLastCopyIsKeptUntilItIsHandedOnOrForced(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t).trustEveryone()
	a, b := s.donor(1.1), s.donor(1.1)
	s.awaitCopies(2, 2)
	all := distinct(a)
	s.seed.kill()

	// At once, so that each could take the other's copy for a reason to delete its own.
	for _, p := range []*process{a.on.begin("config", "disk", share(0.1)), b.on.begin("config", "disk", share(0.1))} {
		p.succeed()
	}
	eventually(t, "one copy of each slice is left, with a notice", func() bool {
		if left := distinct(a, b); left != all {
			t.Fatalf("%d of %d slices are left in the swarm", left, all)
		}
		held := a.on.heldBytes(wire.Donor) + b.on.heldBytes(wire.Donor)
		return held <= modelBytes*11/10 && strings.Contains(a.stderr.String()+b.stderr.String(), "no other copy")
	})
	if a.on.config().ExcessBytes < b.on.config().ExcessBytes {
		a, b = b, a
	}
	wantWords(t, a.on.run("config"), "over its disk limit", "--force")

	c := s.donor(0.3)
	before := a.on.heldBytes(wire.Donor) + b.on.heldBytes(wire.Donor)
	eventually(t, "what was handed on is deleted", func() bool { return a.on.heldBytes(wire.Donor)+b.on.heldBytes(wire.Donor) < before })
	if left := distinct(a, b, c); left != all {
		t.Fatalf("%d of %d slices are left in the swarm", left, all)
	}

	s.tracker.kill()
	a.on.run("config", "disk", share(0.1), "--delete-last-copies")
	eventually(t, "it is within its cap", func() bool { return a.on.heldBytes(wire.Donor) <= modelBytes/10 })
}

func TestPauseStopsTrafficUntilResume(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	flags := []string{"--max-download", "100kB"}
	d := s.donor(1.1, flags...)
	m := d.on
	eventually(t, "it is fetching", func() bool { return len(m.slices(wire.Donor)) > 0 })
	m.run("pause")
	s.awaitCopies(0, 0)
	d.signal(syscall.SIGTERM)
	d.succeed()
	received := m.config().Traffic.ReceivedBytes
	if received == 0 {
		t.Error("the total did not survive the stop")
	}

	m.donate(1.1, flags...)
	m.beginChat().fail("no reachable holder", "kestrel resume")
	time.Sleep(2 * time.Second)
	if now := m.config().Traffic.ReceivedBytes; now != received || s.status().Donors > 0 {
		t.Errorf("while paused it went from %d bytes to %d", received, now)
	}

	m.run("config", "--unset", "max-download")
	m.run("resume")
	s.awaitCopies(1, 1)
	m.beginChat().wantReply(s.want)
	m.run("config", "quiet-hours", "0-24")
	s.awaitCopies(0, 0)
	m.beginChat().wantReply(s.want)
}

func TestAChatterKeepsToItsMonthlyCap(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteer()
	m.beginChat().wantReply(s.want)
	m.run("config", "monthly-cap", fmt.Sprint(m.config().Traffic.MonthBytes+sliceBytes))
	m.begin("pull", "--all", "--max-download", "50kB", "--patience", "3s", model).fail("monthly-cap")
	m.beginChat().wantReply(s.want)
}

func TestLeaveHandsCopiesOnAndGivesTheDiskBack(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t).trustEveryone()
	leaver := s.donor(1.1)
	s.awaitCopies(1, 1)
	s.seed.kill()
	m := leaver.on
	m.begin("leave", "--patience", "3s").fail("no other copy", "--force")
	leaver.succeed()
	if held := m.heldBytes(wire.Donor); held != modelBytes {
		t.Fatalf("it kept %d bytes of the swarm's only copy", held)
	}

	heir := s.donor(1.1)
	m.run("leave")
	if _, err := os.Stat(filepath.Join(m.data, "donor")); err == nil {
		t.Error("the donor's folder is still there")
	}
	s.volunteer().beginChat().wantReply(s.want)

	heir.on.run("leave", "--force")
	if held := heir.on.heldBytes(wire.Donor); held > 0 {
		t.Errorf("it still has %d bytes", held)
	}
}
