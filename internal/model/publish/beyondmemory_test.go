package publish

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

func TestAFolderThatTheSwarmNoLongerNamesLosesNothingUnasked(t *testing.T) {
	t.Parallel()
	banned := networks("10.0.0.0/8")
	snapshot := newPublicFolder(t)
	publishTiny(t, snapshot, "bad", 1)
	replaced := publishTiny(t, snapshot, "replaced", 2)
	check(t, snapshot.Ban(nil, banned))
	check(t, confirmedAs(snapshot, snapshot).Lift(nil, banned))
	beforeBan := backUp(t, snapshot)
	check(t, confirmedAs(snapshot, snapshot).TrustEveryone(false))
	var donors []string
	for i := range maxSinglyEnrolled + 1 {
		donors = append(donors, fmt.Sprint("donor", i))
	}
	must(confirmedAs(snapshot, snapshot).EnrolAll(donors))

	swarm := backUp(t, snapshot)
	check(t, swarm.Ban(nil, banned))
	publishTiny(t, swarm, "replaced", 3)
	makeChanges(t, confirmedAs(swarm, swarm), catalog.MaxAncestors+4)

	catchUpAsking := func(f *Folder, about string, keep Side) catalog.Catalog {
		t.Helper()
		f = hearing(f, swarm)
		if _, err := f.CatchUp(Unchosen, false); (err == nil) != (about == "") || !strings.Contains(fmt.Sprint(err), about) {
			t.Fatalf("catching up gives %v, want a question about %q", err, about)
		}
		must(f.CatchUp(keep, false))
		return must(f.Catalog())
	}
	theirs := must(swarm.Catalog())
	if c := catchUpAsking(backUp(t, snapshot), "", Unchosen); c.Stamp() != theirs.Stamp() {
		t.Errorf("an ordinary backup has changed %q", changes(theirs, c))
	}
	check(t, beforeBan.Ban(nil, networks("12.0.0.0/8")))
	if c := catchUpAsking(beforeBan, "- ban of 10.0.0.0/8", Both); len(c.BannedNetworks) != 2 {
		t.Error("a backup has lifted a ban a second time, or has lost one from after its restore")
	}

	check(t, snapshot.Withdraw("replaced"))
	if c := catchUpAsking(backUp(t, snapshot), "+ withdrawal of replaced", All); !c.Withdraws(replaced) {
		t.Error("a version that the swarm has only replaced is not withdrawn")
	}
	check(t, snapshot.Withdraw("bad"), snapshot.Ban(nil, networks("11.0.0.0/8")))
	added := publishTiny(t, snapshot, "new", 4)
	c := catchUpAsking(backUp(t, snapshot), "- model bad", All)
	_, listed := c.Named("bad")
	if listed || versionOf(c, "new") != added || len(c.BannedNetworks) != 2 || c.EnrolledInvites() != len(donors) || !c.Follows(theirs) {
		t.Errorf("a copy of the snapshot has changed %q", changes(theirs, c))
	}
}
