package estimate_test

import (
	"math"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/estimate"
)

func layout(t *testing.T) *manifest.Layout {
	t.Helper()
	spec := synth.DefaultSpec()
	path := filepath.Join(t.TempDir(), "model.gguf")
	spec.Layers = 40
	spec.Experts = 64
	spec.SliceBytes = 2000
	spec.DenseBytes = 40_000
	if err := synth.Generate(path, spec); err != nil {
		t.Fatal(err)
	}
	model, err := gguf.OpenModel(path)
	if err != nil {
		t.Fatal(err)
	}
	defer model.Close()
	l, err := manifest.LayOut(model, manifest.Options{})
	if err != nil {
		t.Fatal(err)
	}
	return l
}

// The simulated link in this test downloads exactly one slice a second.
func TestTheEstimateIsCloseFromAFifthOfTheWaitOn(t *testing.T) {
	l := layout(t)
	for name, test := range map[string]struct{ used, cached float64 }{
		"a short prompt": {0.15, 0}, "a long one": {0.9, 0}, "a second chat": {0.6, 0.5},
	} {
		rng := rand.New(rand.NewPCG(1, 2))
		here := make([]bool, l.Len())
		asks := make([][]int, 1+l.Layers())
		var total float64
		for i := range here {
			here[i] = rng.Float64() < test.cached
			if i < l.Dense() || rng.Float64() < test.used {
				asks[1+l.Layer(i)] = append(asks[1+l.Layer(i)], i)
				if !here[i] {
					total++
				}
			}
		}
		w := estimate.NewWait(l, func(i int) int64 {
			if here[i] {
				return 0
			}
			return int64(l.SliceBytes(i))
		}, estimate.ExpertShare(30, estimate.SparsePicks))

		var elapsed, share float64
		now := func() time.Time { return time.Unix(int64(elapsed), 0) }
		for _, ask := range asks {
			w.Ask(ask, now())
			for _, i := range ask {
				if here[i] {
					continue
				}
				here[i] = true
				elapsed++
				got := w.Estimate(now())
				// Near the end, too few experts are left for an estimate within 30%, so an error of a twentieth of the
				// whole wait is allowed too.
				if miss := math.Abs(got.LeftS - (total - elapsed)); elapsed >= total/5 && miss > max(0.3*(total-elapsed), total/20) {
					t.Fatalf("%s: after %v s of %v it said %.0f s more", name, elapsed, total, got.LeftS)
				}
				if got.Share < share {
					t.Fatalf("%s: the bar fell from %v to %v", name, share, got.Share)
				}
				share = got.Share
			}
		}
		if share != 1 {
			t.Errorf("%s: the bar ended at %v", name, share)
		}
	}
}

func TestAChatThatHasItsWeightsShowsNoBar(t *testing.T) {
	w := estimate.NewWait(layout(t), func(int) int64 { return 0 }, 1)
	w.Ask([]int{0, 1}, time.Now())
	if got := w.Estimate(time.Now()); got != nil {
		t.Errorf("got %+v", got)
	}
}

func TestEachPassThroughTheLayersHasAnEstimateOfItsOwn(t *testing.T) {
	l := layout(t)
	here := make([]bool, l.Len())
	w := estimate.NewWait(l, func(i int) int64 {
		if here[i] || i < l.Dense() {
			return 0
		}
		return int64(l.SliceBytes(i))
	}, 0.1)
	// One slice comes each second, until the second pass is half over.
	now := time.Unix(0, 0)
	for step := range l.Layers() * 3 / 2 {
		slice, _ := l.Expert(step%l.Layers(), step/l.Layers())
		w.Ask([]int{slice}, now)
		here[slice] = true
		now = now.Add(time.Second)
	}
	if got := w.Estimate(now).LeftS; math.Abs(got-float64(l.Layers()/2)) > 1 {
		t.Errorf("%.1f s are said to be left, want %d", got, l.Layers()/2)
	}
}
