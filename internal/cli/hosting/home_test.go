package hosting

import (
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/cli/outside"
)

func TestASilentRouterDoesNotMoveTheSwarm(t *testing.T) {
	home := Home{Dir: datadir.Dir(t.TempDir()), Note: t.Logf}
	addrs := []string{"203.0.113.1:4100", "192.168.1.2:4100"}
	folder, err := InitSwarm(home.Dir, addrs, "203.0.113.1:4101", true)
	if err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		found outside.Site
		want  []string
	}{
		{outside.Site{Tracker: "192.168.1.2:4100", Guessed: true}, addrs},
		{outside.Site{Tracker: "203.0.113.9:4100"}, []string{"203.0.113.9:4100"}},
	} {
		if err := home.SignAddress(t.Context(), folder, home.KeepIfUnsure(folder, step.found), true); err != nil {
			t.Fatal(err)
		}
		if c, _ := folder.Catalog(); !slices.Equal(c.Trackers[0].Addrs, step.want) {
			t.Errorf("after finding %s, the tracker is at %v", step.found.Tracker, c.Trackers[0].Addrs)
		}
	}
}
