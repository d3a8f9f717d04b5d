//go:build unix

package test

import (
	"math/rand/v2"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A starved machine runs each process in fits and starts, so that timers expire in the middle of any step.
func TestAPullEndsHoweverItsProcessesAreStalled(t *testing.T) {
	t.Parallel()
	s := newSwarmOfTwoModels(t, generate(t, 1))
	m := s.volunteer()
	m.env = append(m.env, "GOMAXPROCS=1")
	serve := m.daemon("serve", "--cache", strconv.Itoa(modelBytes+12*sliceBytes))
	pull := m.begin("pull", "--all", ownModel)

	stalled := []*process{serve.process, s.seed.process, s.tracker.process}
	longStalls := 3
	for deadline := time.Now().Add(hang); !pull.hasExited(); {
		if time.Now().After(deadline) {
			serve.signal(syscall.SIGQUIT) // It prints its goroutines, which the test then logs.
			serve.wait()
			t.Fatal("the pull hangs")
		}
		stall := rand.N(50 * time.Millisecond)
		// A pull that has not yet reached serve would take a long stall for a process that is gone.
		if longStalls > 0 && rand.N(8) == 0 && len(m.files(wire.Chatter)) > 0 {
			longStalls--
			stall = rand.N(4 * time.Second)
		}
		p := stalled[rand.N(len(stalled))]
		p.signal(syscall.SIGSTOP)
		time.Sleep(stall)
		p.signal(syscall.SIGCONT)
		time.Sleep(rand.N(3 * time.Millisecond))
	}
	pull.succeed()
}
