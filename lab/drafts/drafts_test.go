package drafts

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

func hasNone(Expert) bool { return false }

func TestADraftIsAsRightAsATrainedModels(t *testing.T) {
	model := &scenario.Model{Layers: 2000, Experts: 100}
	for ahead, want := range accuracy {
		var later plan.Need
		for layer := 1; layer < model.Layers; layer++ {
			later = append(later, plan.Miss{Pass: 1 + ahead, Layer: layer, Slices: []int{7}})
		}
		d := New(model, 1)
		d.Begin(plan.Miss{Pass: 1})
		d.Compute(ahead, later, hasNone)
		d.Compute(ahead, later, hasNone)
		var recall, wrong float64
		for _, e := range d.Guessed() {
			if e.Number == 7 {
				recall += 1 / float64(len(later))
			} else {
				wrong += 1 / float64(len(later))
			}
		}
		if math.Abs(recall-want.recall) > 0.03 || math.Abs(wrong-want.wrong) > 0.03 {
			t.Errorf("%d tokens ahead: %.2f right and %.2f wrong, want %v", ahead, recall, wrong, want)
		}
	}
}

func TestEachTokenOfAReplyHasOneDraft(t *testing.T) {
	d := New(&scenario.Model{Layers: 4, Experts: 8, TokenMs: 100}, 1)
	if tokens := d.Begin(plan.Miss{Layer: 1}); tokens != nil {
		t.Errorf("a prompt drafts %v", tokens)
	}
	if tokens := d.Begin(plan.Miss{Pass: 1, Layer: 1}); len(tokens) != 5 || tokens[0] != 75*time.Millisecond || tokens[4] != 475*time.Millisecond {
		t.Errorf("the draft's tokens take %v", tokens)
	}
	if tokens := d.Begin(plan.Miss{Pass: 1, Layer: 3}); tokens != nil {
		t.Errorf("the same token drafts again: %v", tokens)
	}
}

func TestGuessesThatAreHereOrPassedAreLeftOut(t *testing.T) {
	all := []int{0, 1, 2, 3, 4, 5, 6, 7}
	later := plan.Need{{Pass: 1, Layer: 1, Slices: all}, {Pass: 1, Layer: 2, Slices: all}, {Pass: 2, Layer: 3, Slices: all}}
	d := New(&scenario.Model{Layers: 4, Experts: 8}, 1)
	d.Begin(plan.Miss{Pass: 1})
	d.Compute(0, later, func(e Expert) bool { return e.Number == 0 })
	d.Reach(later[0])
	if got := d.Guessed(); len(got) == 0 || slices.ContainsFunc(got, func(e Expert) bool { return e.Layer != 2 || e.Number == 0 }) {
		t.Errorf("guessed %v, want some of layer 2 that are not here", got)
	}
}
