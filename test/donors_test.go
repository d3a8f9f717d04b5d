//go:build unix

package test

import (
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// leastOnDisk counts the copies of the rarest slice by reading the donors' disks, without taking anybody's word.
func leastOnDisk(s *swarm, donors []*daemon) int {
	copies := map[manifest.Hash]int{}
	for _, donor := range donors {
		for _, f := range donor.on.soundSlices(wire.Donor) {
			copies[f.Slice.Hash]++
		}
	}
	if len(copies) < s.catalog().Models[0].Slices {
		return 0
	}
	return slices.Min(slices.Collect(maps.Values(copies)))
}

// reported returns how many slices the tracker counts a copy of.
func (s *swarm) reported() int {
	m := s.status().Models[0]
	return m.Slices - m.ByCopies[0]
}

// Promise 4.
func TestDeadDonorsSlicesAreCopiedAgain(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	var donors []*daemon
	for range 6 {
		donors = append(donors, s.donor(0.63)) // under four copies in all, so that a death is sure to break the floor
	}
	s.awaitCopies(6, 3)
	s.seed.kill()

	donors[0].kill()
	s.awaitCopies(5, 3)
	if least := leastOnDisk(s, donors[1:]); least < 3 {
		t.Errorf("the tracker counts 3 copies, but the disks have %d", least)
	}
	s.volunteer().beginChat().wantReply(s.want)
}

// Promise 4: the seed's and the chatters' copies are not among the three.
func TestOnlyLiveDonorsCopiesCount(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	chatter := s.volunteer()
	chatter.daemon("serve")
	chatter.run("pull", "--all", model)
	donors := []*daemon{s.donor(2), s.donor(2), s.donor(2)}
	eventually(t, "each donor has it all", func() bool { return leastOnDisk(s, donors) == 3 })
	s.awaitCopies(3, 3)
	wantWords(t, s.operator.run("status"), "copied, but not vouched for")
	wantWords(t, strings.ReplaceAll(s.operator.run("status", "--json"), " ", ""), `"copies_vouched_for":false`)

	donors[0].signal(syscall.SIGSTOP)
	s.await("the frozen donor is missed", func(status wire.Status) bool { return status.Donors == 2 })
	if least := s.status().Models[0].MinCopies; least != 2 {
		t.Errorf("two live donors hold %d copies", least)
	}
	wantWords(t, s.operator.run("status"), "short of 3 copies", "too few donors")
	donors[0].signal(syscall.SIGCONT)
	s.awaitCopies(3, 3)
}

// Promise 5: kill -9 in the midst of writing loses nothing that was reported, and leaves nothing half-written in use.
func TestDonorKilledWhileWriting(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	m := s.volunteer()
	for round, kept := 0, 0; round < 6; round++ {
		donor := m.donate(2, "--max-download", "60kB")
		var reported int
		eventually(t, "the donor reports more", func() bool { reported = s.reported(); return reported > kept || kept > experts })
		donor.kill()
		kept = len(m.soundSlices(wire.Donor))
		if kept < reported {
			t.Fatalf("round %d: it reported %d slices, and has %d", round, reported, kept)
		}
		s.awaitCopies(0, 0)
	}
	m.donate(2)
	s.awaitCopies(1, 1)
	s.seed.kill()
	s.volunteer().beginChat().wantReply(s.want)
}

// Promise 5.
func TestChatterKilledWhileWriting(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	chatter := s.volunteer()
	for round, kept := 0, 0; round < 8; round++ {
		chat := chatter.beginChat("--max-download", "40kB")
		eventually(t, "it has fetched more", func() bool { return len(chatter.slices(wire.Chatter)) > kept || chat.hasExited() })
		time.Sleep(time.Duration(round) * 23 * time.Millisecond) // to land at different points of a slice
		chat.kill()
		if got := chat.stdout.String(); !strings.HasPrefix(s.want, got) {
			t.Fatalf("round %d: %q is not the start of %q", round, got, s.want)
		}
		had := kept
		kept = len(chatter.soundSlices(wire.Chatter))
		if kept < had {
			t.Fatalf("round %d: %d slices are left of %d", round, kept, had)
		}
	}
	chatter.beginChat().wantReply(s.want)
}

// Promise 5: a donor that comes back to a disk gone bad checks it before anything is counted.
func TestReturningDonorVouchesOnlyForWhatItHas(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	donor := s.donor(2)
	s.awaitCopies(1, 1)
	s.seed.kill()
	donor.kill()
	s.awaitCopies(0, 0)
	donor.on.rotSlices(wire.Donor)

	donor.on.donate(2)
	s.await("the donor is back", func(status wire.Status) bool {
		if m := status.Models[0]; m.ByCopies[0] != m.Slices {
			t.Fatalf("%d rotten slices count as copies", m.Slices-m.ByCopies[0])
		}
		return status.Donors == 1
	})
	s.startSeed()
	s.awaitCopies(1, 1)
}

func TestDonorRestsAtItsMonthlyCap(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	m := s.volunteer()
	capped := []string{"--monthly-cap", strconv.Itoa(modelBytes / 10), "--max-download", "50kB"}
	resting := func(p *process) {
		eventually(t, "the donor rests", func() bool { return strings.Contains(p.stderr.String(), "stopped all traffic until next month") })
		s.awaitCopies(0, 0)
		p.signal(syscall.SIGTERM)
		p.succeed()
	}
	resting(m.donate(2, capped...).process)
	held := len(m.soundSlices(wire.Donor))
	if held == 0 || held > experts/2 {
		t.Errorf("it fetched %d of %d slices on a tenth of the model's bytes", held, experts)
	}

	resting(m.begin(append([]string{"donate", "--disk", "1GB"}, capped...)...))
	if now := len(m.slices(wire.Donor)); now != held {
		t.Errorf("after a restart it went from %d slices to %d", held, now)
	}
}

func TestRunUsesTheDonorOnItsFolder(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	donor := s.donor(2)
	s.awaitCopies(1, 1)
	s.tracker.kill()
	s.seed.kill()
	donor.on.beginChat().wantReply(s.want)

	donor.signal(syscall.SIGTERM)
	donor.succeed()
}

func TestADonorTakesNoCopiesWhileItMayNotFetchInTheBackground(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	lastFifth := s.volunteer()
	used := `{"month":"` + time.Now().Format("2006-01") + `","bytes":900000000}`
	check(t, os.WriteFile(datadir.Dir(lastFifth.data).TrafficFile(), []byte(used), 0o600))
	lastFifth.donate(1.1, "--monthly-cap", "1GB")
	noIdleFetch := s.volunteer()
	noIdleFetch.donate(1.1, "--no-idle-fetch")
	s.donor(1.1)
	s.awaitCopies(1, 1) // A newcomer that has no room counts only after ten minutes.
	if taken := len(lastFifth.files(wire.Donor)) + len(noIdleFetch.files(wire.Donor)); taken > 0 {
		t.Errorf("the two took %d slices", taken)
	}
	lastFifth.run("config", "monthly-cap", "2GB")
	noIdleFetch.run("config", "no-idle-fetch", "false")
	s.awaitCopies(3, 3)
}
