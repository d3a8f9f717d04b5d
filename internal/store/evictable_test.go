package store

import (
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A testModel is a manifest and its slices.
type testModel struct {
	*manifest.Manifest
	dense, experts []sample
}

func newTestModel(t *testing.T, seed uint64) testModel {
	source, samples := newSource(t, seed)
	n := source.Manifest.Dense()
	return testModel{source.Manifest, samples[:n:n], samples[n:]}
}

// newVersion returns a model with the experts of one, and the dense weights of another.
func newVersion(t *testing.T, experts, dense testModel) testModel {
	source, _ := newSource(t, 1)
	files, err := gguf.OpenModel(source.Paths[0])
	want(t, err, nil)
	defer files.Close()
	layout, err := manifest.LayOut(files, manifest.Options{ChunkBytes: 262})
	want(t, err, nil)
	var names []manifest.Hash
	for _, x := range slices.Concat(dense.dense, experts.experts) {
		names = append(names, x.Hash)
	}
	m, err := manifest.New("model", manifest.EngineSynth, layout, names)
	want(t, err, nil)
	return testModel{m, dense.dense, experts.experts}
}

func TestTheOrderInWhichModelsAreEvicted(t *testing.T) {
	old, recent := newTestModel(t, 1), newTestModel(t, 2)
	tuned := newVersion(t, old, recent)
	for name, c := range map[string]struct {
		models []testModel
		// stored is the order in which groups of slices arrive, and evicted is the one in which they should go.
		stored, evicted [][]sample
	}{
		"dense weights go last": {
			[]testModel{old},
			[][]sample{old.dense, old.experts},
			[][]sample{old.experts, old.dense},
		},
		"but before anything of a model that was used later": {
			[]testModel{old, recent},
			[][]sample{old.dense, old.experts, recent.dense, recent.experts},
			[][]sample{old.experts, old.dense, recent.experts, recent.dense},
		},
		"and before the experts that a later version runs with": {
			[]testModel{old, tuned},
			[][]sample{old.dense, tuned.dense, old.experts},
			[][]sample{old.dense, old.experts, tuned.dense},
		},
		"unless that version cannot run": {
			[]testModel{old, tuned},
			[][]sample{old.dense, old.experts},
			[][]sample{old.experts, old.dense},
		},
	} {
		for way, stepBytes := range map[string]int64{"one at a time": 1, "several at once": 2500} {
			t.Run(name+"/"+way, func(t *testing.T) {
				var models []*manifest.Manifest
				for _, m := range c.models {
					models = append(models, m.Manifest)
				}
				s := openMem(t, newMemDisk(), Options{Evict: true, Models: func() []*manifest.Manifest { return models }})
				mustAdd(t, s, slices.Concat(c.stored...)...)
				held := func(x sample) bool { return s.Has(x.Hash) }
				for used, _ := s.Room.Usage(); used > stepBytes; used, _ = s.Room.Usage() {
					s.Room.SetLimits(used-stepBytes, 0)
					s.Cache.Trim()
					first := slices.IndexFunc(c.evicted, func(group []sample) bool { return slices.ContainsFunc(group, held) })
					for _, x := range slices.Concat(c.evicted[first+1:]...) {
						if first >= 0 && !held(x) {
							t.Fatalf("a slice of a later group went while group %d had some left", first)
						}
					}
				}
			})
		}
	}
}
