//go:build unix

package test

import (
	"net/http"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/network/loopback"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func (s *swarm) stage(file, name string) {
	s.t.Helper()
	s.operator.run("publish", file, "--staged", "--no-profile", "--name", name, "--chunk", strconv.Itoa(chunkBytes))
}

func TestAStagedModelIsCopiedButOfferedOnlyOnceItIsReleased(t *testing.T) {
	t.Parallel()
	public, err := loopback.FreeAddr()
	check(t, err)
	s := newSwarmOf(t, generate(t, 1), "--new-swarm", "--public-http", public)
	next, surprise := generate(t, 2), generate(t, 3)
	s.stage(next, model)
	s.stage(surprise, "surprise")
	s.operator.begin("release", "nothing").fail("is staged")
	release := s.operator.begin("release", model, "--when-ready")
	s.donor(8)
	s.donor(8)
	s.await("two donors have both staged models", func(status wire.Status) bool {
		return len(status.Staged) == 2 && min(status.Staged[0].MinCopies, status.Staged[1].MinCopies) == 2
	})
	wantWords(t, s.operator.run("status"), "surprise (staged)")

	chatter := s.volunteer()
	chatter.beginChat().wantReply(s.want)
	chatter.begin("run", "surprise", prompt).fail("unknown model")
	response, err := http.Get("http://" + public)
	if shown := chatter.run("list") + fetch(t, response, err); strings.Contains(shown, "surprise") {
		t.Errorf("a staged model is shown:\n%s", shown)
	}
	if release.hasExited() {
		t.Fatalf("the release did not wait for three copies: %s", release.stderr.String())
	}

	s.donor(8)
	wantWords(t, release.succeed(), "Released")
	wantWords(t, release.stderr.String(), "not vouched for")
	s.await("the other model is ready", func(status wire.Status) bool { return len(status.Staged) == 1 && status.Staged[0].MinCopies == 3 })
	s.seed.kill() // The donors' staged copies must be enough.
	chatter.beginChat().wantReply(reference(t, next, prompt, tokens))
	_, rows, _ := strings.Cut(s.operator.run("status"), "surprise (staged)")
	stagedRow, _, _ := strings.Cut(rows, "\n")
	wantWords(t, stagedRow, "copied, but not vouched for")
	s.operator.run("release", "surprise")
	chatter.begin("run", "--max-tokens", strconv.Itoa(tokens), "surprise", prompt).wantReply(reference(t, surprise, prompt, tokens))
}

func TestStagedCopiesGiveTheirRoomToARepair(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	donors := []*daemon{s.donor(1.05), s.donor(1.05), s.donor(1.05)}
	s.awaitCopies(3, 3)
	s.stage(generate(t, 2), model)
	s.awaitCatalog()
	s.donor(1.2)
	// The first three have room for 15% of the staged version, so the fourth then has too much of it to take a released copy too.
	s.await("half of the staged version has been copied", func(status wire.Status) bool {
		return status.Donors == 4 && status.Staged[0].ByCopies[0] < experts/2
	})
	donors[0].kill()
	s.awaitCopies(3, 3)
}

func TestCancellingAStagedVersionEndsTheWaitAndKeepsTheReleasedOne(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	s.stage(generate(t, 2), model)
	release := s.operator.begin("release", model, "--when-ready")
	eventually(t, "the release waits", func() bool { return strings.Contains(release.stderr.String(), "Waiting") })
	s.operator.run("withdraw", "--staged", model)
	release.fail("no longer staged")
	s.volunteer().beginChat().wantReply(s.want)
}

func TestAWaitingReleaseNoticesAWithdrawalThatItSleptThrough(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	s.stage(generate(t, 2), "next")
	release := s.operator.begin("release", "next", "--when-ready")
	eventually(t, "the release waits", func() bool { return strings.Contains(release.stderr.String(), "Waiting") })
	release.signal(syscall.SIGSTOP)
	s.operator.run("publish", generate(t, 3), "--name", "next", "--no-profile")
	s.operator.run("withdraw", "next")
	release.signal(syscall.SIGCONT)
	release.fail("withdrawn meanwhile")
}
