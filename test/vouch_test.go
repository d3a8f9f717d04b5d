//go:build unix

package test

import (
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestVouchingForTheDonorsWhoAreThereMakesRoomForANewModel(t *testing.T) {
	t.Parallel()
	const donors = 8
	s := newReadySwarm(t)
	s.operator.begin("enrol", "--present").fail("no donor is here")
	for range donors {
		s.donor(1.25)
	}
	s.awaitCopies(donors, 4)
	s.await("the spare copies are made", func(status wire.Status) bool { return status.AtRest })
	if strings.Contains(s.operator.run("status"), "--present") {
		t.Error("status asks for trust while half of the room is free")
	}

	publish := s.operator.begin("publish", generate(t, 2, "--layers", "8"), "--no-profile", "--name", "twice")
	publish.succeed()
	wantWords(t, publish.stderr.String(), "will not fit", "kestrel enrol --present")
	s.await("the room has run out", func(status wire.Status) bool { return status.Lack.Bytes > 0 && 4*status.FreeBytes < status.DiskBytes })
	wantWords(t, s.operator.run("status"), "kestrel enrol --present", "VOUCHED FOR", "CLAIMED")

	s.operator.begin("enrol", "--present", "192.0.2.0/24").fail("192.0.2.0/24", "not the id or the network")
	unasked := s.operator.begin("enrol", "--present")
	unasked.fail("nobody was enrolled", "--all")
	wantWords(t, unasked.stderr.String(), "127.0.0.0/24")
	if s.catalog().Enrols() {
		t.Error("donors were trusted without being shown first")
	}
	listed := strings.Fields(s.operator.run("enrol", "--present", "--all"))
	s.await("both models have their copies", func(status wire.Status) bool {
		return status.Enrolled == donors && status.Donors == donors && min(status.Models[0].MinCopies, status.Models[1].MinCopies) >= wire.Floor
	})

	s.donor(4)
	s.await("a latecomer's copies are only claimed", func(status wire.Status) bool {
		return status.Uncounted == 1 && status.Models[0].MinClaimed == status.Models[0].MinCopies+1
	})
	s.operator.run("enrol", "--remove", listed[len(listed)-3])
	s.await("one fewer counts", func(status wire.Status) bool { return status.Donors == donors-1 })
}
