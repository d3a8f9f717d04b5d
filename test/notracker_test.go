//go:build unix

package test

import (
	"net"
	"syscall"
	"testing"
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
