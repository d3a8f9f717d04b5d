package publish

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

func TestTakingAPowerFromAReusedNameDoesNotPassForSuccess(t *testing.T) {
	swarm := newPublicFolder(t)
	must(swarm.Enrol("ann"))
	f := backUp(t, swarm)
	first := must(swarm.Enrol("bob")).Ticket.Key()
	must(hearing(f, swarm).CatchUp(Unchosen, false))
	must(f.Enrol("bob"))
	check(t, f.Unenrol("ann"), f.Unenrol("bob"), CheckNoNamesake(f, "ann", catalog.Catalog.IsEnrolled))
	if CheckNoNamesake(f, "bob", catalog.Catalog.IsEnrolled) == nil {
		t.Error("nothing tells of the first Bob")
	}
	check(t, f.Unenrol(first.String()), CheckNoNamesake(f, "bob", catalog.Catalog.IsEnrolled))
}
