package trackerclient

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestWhenALookupLeavesTheUsualTracker(t *testing.T) {
	holder := []wire.Source{{Whole: true}}
	fetcher := []wire.Source{{}}
	for name, c := range map[string]struct {
		class   wire.Class
		found   []wire.Source
		seconds []int64
		detours []uint64
	}{
		"no holder":           {wire.ClassPrefetch, fetcher, []int64{0, 1, 2}, []uint64{0, 1, 2}},
		"a stuck chat":        {wire.ClassDemand, holder, []int64{0, 1, 8, 16, 24}, []uint64{0, 0, 0, 1, 2}},
		"a stuck repair":      {wire.ClassRepair, holder, []int64{0, 8, 16}, []uint64{0, 0, 1}},
		"a stuck pull":        {wire.ClassPrefetch, holder, []int64{0, 8, 16, 24}, []uint64{0, 0, 1, 2}},
		"a stuck first copy":  {wire.ClassExtra, holder, []int64{0, 8, 16}, []uint64{0, 0, 1}},
		"a search much later": {wire.ClassDemand, holder, []int64{0, 16, 100, 101}, []uint64{0, 1, 0, 0}},
	} {
		all := searches{byRef: make(map[manifest.Ref]search)}
		query := &wire.Lookup{Class: c.class, Refs: make([]manifest.Ref, 1)}
		var got []uint64
		for _, second := range c.seconds {
			now := time.Unix(second, 0)
			detour := all.detour(query.Refs, now)
			all.note(query, [][]wire.Source{c.found}, detour, now)
			got = append(got, detour)
		}
		if !slices.Equal(got, c.detours) {
			t.Errorf("%s: detours are %v, want %v", name, got, c.detours)
		}
	}
}
