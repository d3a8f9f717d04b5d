package index_test

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/index/indextest"
)

// alias is a model with the slices of another, under an id of its own.
type alias struct {
	indextest.Model
	id manifest.ModelID
}

func (a alias) ID() manifest.ModelID { return a.id }

func TestRepeatedSlicesAreCountedAsModelsComeAndGo(t *testing.T) {
	w := newWorld(10)
	short := alias{indextest.Model{Name: w.model.Name, Slices: 4, SliceBytes: 10}, 2}
	long := alias{indextest.Model{Name: w.model.Name, Slices: 12, SliceBytes: 10}, 3}
	other := indextest.Model{Name: 4, Slices: 5, SliceBytes: 10}
	for i, step := range []struct {
		models []index.Layout
		slices int64
	}{
		{[]index.Layout{w.model, short}, 4},
		{[]index.Layout{other, short, w.model}, 4},
		{[]index.Layout{other, short, w.model, long}, 14},
		{[]index.Layout{long, short}, 4},
		{[]index.Layout{other, short}, 0},
		{nil, 0},
		{[]index.Layout{short, w.model, long}, 14},
	} {
		w.SetModels(step.models...)
		if got := w.RepeatedBytes(); got != 10*step.slices {
			t.Errorf("step %d: %d bytes are repeated, want %d", i, got, 10*step.slices)
		}
	}
}
