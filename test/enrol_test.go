//go:build unix

package test

import (
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestOnlyEnrolledDonorsCount(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	stranger := s.volunteer()
	wantWords(t, stranger.run("status"), "No donor is enrolled")
	stranger.donate(2)
	s.awaitCopies(1, 1)

	invite := strings.TrimSpace(s.operator.run("enrol", "alice"))
	for range 2 {
		m := newMachine(t)
		m.run("join", invite)
		m.donate(2)
	}
	s.await("one of the three donors counts", func(status wire.Status) bool {
		return status.Donors == 1 && status.Uncounted == 2 && status.Models[0].MinCopies == 1
	})
	wantWords(t, s.operator.run("status"), "short of 3 copies", "1 of 1 are online", "enrols 2 more donors", "may have leaked")
	wantWords(t, s.operator.run("invite", "--list"), "enrolled")

	s.operator.run("invite", "--revoke", "alice")
	s.await("nobody counts", func(status wire.Status) bool { return status.Enrols && status.Donors == 0 })

	s.operator.run("enrol", "--remove", "alice")
	s.await("the stranger counts again", func(status wire.Status) bool { return !status.Enrols && status.Donors == 1 })
	s.operator.begin("enrol", "public").fail("cannot be enrolled")
}

func TestSurplusIsKeptUntilTheOperatorSaysWhomToTrust(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	wantWords(t, s.operator.run("status"), "No spare copy", "kestrel enrol NAME")
	for _, step := range []struct {
		args  []string
		keeps bool
	}{
		{[]string{"--everyone"}, false},
		{[]string{"--everyone", "--remove"}, true},
		{[]string{"--everyone"}, false},
		{[]string{"alice"}, false},
		{[]string{"--remove", "alice"}, true},
	} {
		s.operator.run(append([]string{"enrol"}, step.args...)...)
		s.awaitCatalog()
		if keeps := s.status().KeepsSurplus; keeps != step.keeps {
			t.Errorf("after enrol %v, the tracker keeps surplus: %v", step.args, keeps)
		}
	}
}
