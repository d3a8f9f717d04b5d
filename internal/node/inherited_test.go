package node

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

func TestADonorInheritsOnlyWhatItHadWhenItMoved(t *testing.T) {
	dir := t.TempDir()
	var held []manifest.Hash
	for i, step := range []struct {
		swarm byte
		want  int
	}{{1, 1}, {1, 1}, {2, 3}, {2, 3}, {1, 5}} {
		held = append(held, manifest.Hash{byte(i)})
		if got := len(inheritedSlices(dir, catalog.Key{step.swarm}, func() []manifest.Hash { return held })); got != step.want {
			t.Errorf("at start %d it has inherited %d slices, want %d", i, got, step.want)
		}
	}
}
