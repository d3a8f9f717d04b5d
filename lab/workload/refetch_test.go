package workload_test

import (
	"reflect"
	"testing"

	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
	"github.com/kestrel-commons/kestrel/lab/workload"
)

func TestACacheFetchesAgainOnlyWhatItHasEvicted(t *testing.T) {
	s := &scenario.Scenario{Scale: 1, Models: []scenario.Model{{Name: "m", SliceMB: 1, DenseMB: 1}}}
	p := &plan.Plan{Scenario: s, Nodes: []plan.Node{{DiskBytes: 3e6, Chat: &plan.Chat{Model: "m"}}}}
	ask := func(pass int, experts ...int) plan.Miss { return plan.Miss{Pass: pass, Slices: experts} }
	dense := plan.DenseMiss(&s.Models[0])
	ref := workload.Reference{Asks: [][]plan.Need{{{dense, ask(0, 1, 2), ask(1, 1), ask(2, 3)}, {ask(0, 1, 2)}}}}
	want := [][]plan.Need{{{dense, ask(0, 1, 2), ask(2, 3)}, {ask(0, 2)}}}
	if got := ref.Fetches(p); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
