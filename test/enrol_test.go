//go:build unix

package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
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

func TestTheDonorsOfABatchCountAndAreRevokedOneByOne(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	var names strings.Builder
	for i := range 300 {
		fmt.Fprintln(&names, "d"+strconv.Itoa(i))
	}
	list := filepath.Join(t.TempDir(), "names")
	check(t, os.WriteFile(list, []byte(names.String()), 0o600))
	var enrolled struct{ Invites map[string]string }
	s.operator.query(&enrolled, "enrol", "--from", list)
	for _, name := range []string{"d0", "d0", "d1", "d2"} {
		m := newMachine(t)
		m.run("join", enrolled.Invites[name])
		m.donate(2)
	}
	s.await("three of the four donors count", func(status wire.Status) bool {
		return status.Donors == 3 && status.Uncounted == 1 && status.Enrolled == 300 && status.Models[0].MinCopies == 3
	})
	wantWords(t, s.operator.run("status"), "\nd1 ", "3 of 300 are online")
	s.operator.run("enrol", "--remove", "d1")
	s.operator.run("invite", "--revoke", "d0")
	s.await("one counts, and one only stays", func(status wire.Status) bool {
		return status.Donors == 1 && status.Uncounted == 1 && status.Enrolled == 298
	})
	if size := len(s.envelope()); size > 4000 {
		t.Errorf("the catalogue has %d bytes", size)
	}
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
