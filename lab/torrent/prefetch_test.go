//go:build linux

package torrent

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestDemandIsCountedAgainstThoseWhoReachedTheLayer(t *testing.T) {
	u := usage(filepath.Join(t.TempDir(), "used"))
	for chatter, used := range [][]int{{1, 2, 11}, {1, 1}, {1}} {
		if err := u.add(chatter, used); err != nil {
			t.Fatal(err)
		}
	}
	got := u.demand(func(slice int) int { return slice / 10 })
	slices.SortFunc(got, func(a, b wire.Demand) int { return int(a.Index) - int(b.Index) })
	if want := []wire.Demand{{Index: 1, Asked: 3, Of: 3}, {Index: 2, Asked: 1, Of: 3}, {Index: 11, Asked: 1, Of: 1}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
