package publish

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

func TestARestoredFolderRecognisesTheNamesThatItHasLost(t *testing.T) {
	swarm := newPublicFolder(t)
	f := backUp(t, swarm)
	ann, bob := must(swarm.Enrol("ann")), must(swarm.Enrol("bob"))
	must(f.Enrol("ann"))
	must(hearing(f, swarm).CatchUp(Unchosen, false))
	if _, err := f.Enrol("bob"); err == nil {
		t.Error("a second invite was made for Bob")
	}
	must(f.Enrol("cy"))
	check(t, f.Unenrol("ann"), f.Unenrol("bob"), f.Unenrol("cy"), CheckNoNamesake(f, "cy", true, catalog.Catalog.IsEnrolled))
	wantStanding(t, f, bob, true, false)
	if CheckNoNamesake(f, "ann", false, catalog.Catalog.IsEnrolled) == nil {
		t.Error("nothing tells of the invite that the other side has made for Ann")
	}
	check(t, f.Unenrol(ann.Ticket.Key().String()), f.Revoke("bob"), second(f.Enrol("bob")))
}

func TestTakingAPowerFromANameThatASuccessorHasUsedAgainDoesNotPassForSuccess(t *testing.T) {
	swarm := newPublicFolder(t)
	first := must(swarm.Enrol("bob")).Ticket.Key()
	key := appointed(t, swarm)
	dropTags(t, swarm)
	f := must(takeOver(t, swarm, key))
	must(f.Enrol("bob"))
	check(t, f.Unenrol("bob"))
	if CheckNoNamesake(f, "bob", true, catalog.Catalog.IsEnrolled) == nil {
		t.Error("nothing tells of the first Bob")
	}
	check(t, f.Unenrol(first.String()), CheckNoNamesake(f, "bob", true, catalog.Catalog.IsEnrolled))
}
