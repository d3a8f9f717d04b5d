package publish

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/knownbug"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestAReplacementWaitsForItsFileBesideASecondSeed(t *testing.T) {
	f := newPublicFolder(t)
	var seed loneSeed
	served := publishTiny(t, f, "m", 1)
	check(t, f.ListSeed(wire.PeerID{3}, wire.PeerID{}, "second.example:1"))
	seed.announce(f)
	_, file := replaceWithFile(t, f)
	check(t, os.Remove(file))
	var err error
	if versionOf(seed.announce(f), "m") != served {
		err = errors.New("it has gone out without its file")
	}
	knownbug.Shows(t, "second-seed-lets-a-fileless-replacement-out", err, "without its file")
}

func TestRevokingANameFromALostBatchEndsTheEarlierInviteOrFails(t *testing.T) {
	swarm := newPublicFolder(t)
	f := backUp(t, swarm)
	names := []string{"bob"}
	for i := range maxSinglyEnrolled {
		names = append(names, fmt.Sprint("donor", i))
	}
	first := must(swarm.EnrolAll(names))[0].Ticket.Key()
	must(hearing(f, swarm).CatchUp(Unchosen, false))
	must(f.NamedInvite("bob"))
	var err error
	if f.Revoke("bob") == nil && CheckNoNamesake(f, "bob", false, catalog.Catalog.Lists) == nil && must(f.Catalog()).Honours(first) {
		err = errors.New("the earlier invite still works")
	}
	knownbug.Shows(t, "revoking-a-reused-name-leaves-the-lost-invite", err, "still works")
}
