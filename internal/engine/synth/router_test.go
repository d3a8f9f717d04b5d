package synth

import (
	"math"
	"slices"
	"testing"
)

func TestZipfWeightsMatchFloatingPoint(t *testing.T) {
	for _, exponent := range []float64{0, 0.5, 0.8, 2} {
		totals := zipfTotals(250, toFixed(exponent))
		for rank := 2; rank <= len(totals); rank++ {
			got := float64(totals[rank-1]-totals[rank-2]) / float64(totals[0])
			if want := math.Pow(float64(rank), -exponent); math.Abs(got/want-1) > 1e-3 {
				t.Fatalf("exponent %v, rank %d: weight %v, want %v", exponent, rank, got, want)
			}
		}
	}
}

func TestPicksFollowTheLaw(t *testing.T) {
	const tokens = 400_000
	routing := Routing{Reuse: 0.35, Hot: 4, HotShare: 0.7, Zipf: 0.8, Topics: 8}
	r := newLaw(Spec{Experts: 24, TopK: 1, Routing: routing}).router(3, 5)
	counts := make([]float64, 24)
	repeats := 0.0
	last := -1
	for i := range tokens {
		pick := r.route(token{hidden: state(i)})[0]
		counts[slices.Index(r.ranking, uint16(pick))]++
		if pick == last {
			repeats++
		}
		last = pick
	}

	var harmonic, coincidence float64
	for rank := range 20 {
		harmonic += math.Pow(float64(rank+1), -routing.Zipf)
	}
	for rank, count := range counts {
		want := routing.HotShare / 4
		if rank >= 4 {
			want = (1 - routing.HotShare) * math.Pow(float64(rank-3), -routing.Zipf) / harmonic
		}
		if got := count / tokens; math.Abs(got-want) > 0.004 || math.Abs(got/want-1) > 0.1 {
			t.Errorf("rank %d has a share of %.4f, want %.4f", rank, got, want)
		}
		coincidence += want * want
	}
	want := routing.Reuse + (1-routing.Reuse)*coincidence
	if got := repeats / tokens; math.Abs(got-want) > 0.004 {
		t.Errorf("%.4f of picks repeat, want %.4f", got, want)
	}
}

func TestTopicsShareOnlyTheHotExperts(t *testing.T) {
	l := newLaw(DefaultSpec())
	a := l.router(0, 7).ranking
	b := l.router(1, 7).ranking
	otherLayer := l.router(0, 8).ranking
	if !slices.Equal(a[:l.hot], b[:l.hot]) || slices.Equal(a, b) || slices.Equal(a[:l.hot], otherLayer[:l.hot]) {
		t.Errorf("rankings begin %v and %v, and %v in another layer", a[:8], b[:8], otherLayer[:8])
	}
}

func TestATurnsFirstTokenReusesNothing(t *testing.T) {
	r := newLaw(Spec{Experts: 1000, TopK: 2, Routing: Routing{Reuse: 1}}).router(0, 0)
	first := r.route(token{hidden: 1})
	second := r.route(token{hidden: 2})
	third := r.route(token{hidden: 3, opensTurn: true})
	if !slices.Equal(first, second) || slices.Equal(second, third) {
		t.Errorf("picked %v, %v and %v", first, second, third)
	}
}

func TestPicksAreDistinctUnderAnyLaw(t *testing.T) {
	for _, routing := range []Routing{
		{},
		{Hot: 1, HotShare: 1},
		{Hot: 0, HotShare: 1, Zipf: maxZipf},
		{Hot: 6, HotShare: 0, Reuse: 0.9},
	} {
		r := newLaw(Spec{Experts: 6, TopK: 6, Routing: routing}).router(0, 0)
		for i := range 50 {
			if picks := r.route(token{hidden: state(i)}); !slices.Equal(slices.Sorted(slices.Values(picks)), []int{0, 1, 2, 3, 4, 5}) {
				t.Fatalf("%+v: picked %v", routing, picks)
			}
		}
	}
}
