package publish

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/metadata"
)

func TestAChatterTakesNoUnreleasedVersionFromItsOwnersDonor(t *testing.T) {
	f := newFolder(t)
	released := publishTiny(t, f, "m", 1)
	stageTiny(t, f, "m", 2)
	donor := follow(t, f)
	chatter := must(metadata.OpenReleased(t.TempDir(), must(f.Invite())))
	wantOnlyTheReleased := func(other string) {
		check(t, chatter.Absorb(donor.Store, "m"))
		if got := chatter.Versions("m"); len(got) != 1 || got[0].Hash() != released {
			t.Errorf("beside a %s version the chatter has %d, want only the released one", other, len(got))
		}
	}
	wantOnlyTheReleased("staged")
	check(t, f.Unstage("m"))
	must(donor.Offer(must(f.Envelope())))
	wantOnlyTheReleased("cancelled")
}
