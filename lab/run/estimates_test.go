//go:build linux

package run

import (
	"os"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/report"
	"github.com/kestrel-commons/kestrel/lab/scenario"
	"github.com/kestrel-commons/kestrel/lab/workload"
)

func TestWhatWasFetchedForOthersCountsAsRelayed(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	p := &plan.Plan{Scenario: &scenario.Scenario{Scale: 1000, Models: []scenario.Model{
		{Name: "m", Layers: 1, Experts: 3, TopK: 1, SliceMB: 2, DenseMB: 2},
	}}}
	files, err := workload.Generate(p, t.TempDir())
	must(err)
	folder, err := publish.Init(t.TempDir(), nil, nil)
	must(err)
	m, err := folder.Slice(t.Context(), files[0], publish.Options{ChunkBytes: 1000})
	must(err)
	// Each node holds the whole model. A chatter needs all but two experts, of 2,000 bytes each.
	chat := &plan.Chat{Model: "m"}
	ref := &workload.Reference{Needs: [][]plan.Need{{{plan.DenseMiss(&p.Scenario.Models[0]), {Slices: []int{1}}}}}}

	for _, tc := range []struct {
		name                string
		chat                *plan.Chat
		relayed, sent, want int64
	}{
		{"a chatter's slices that it did not need", chat, 0, 9000, 4000},
		{"but no more than it sent", chat, 0, 500, 500},
		{"what a donor relayed, and not its other slices", nil, 2000, 9000, 2000},
	} {
		h := newHost(&plan.Node{Chat: tc.chat}, t.TempDir())
		h.relayedBytes = tc.relayed
		must(os.Mkdir(h.storeDir(), 0o700))
		for i := range m.Len() {
			must(os.WriteFile(store.FileOf(h.storeDir(), m.Slice(i)).Path, nil, 0o600))
		}
		s := &swarm{plan: p, nodes: []*host{h}, operator: &operator{manifests: []*manifest.Manifest{m}}}
		s.record.Nodes = []report.Node{{Node: h.Node, Bytes: report.Bytes{Sent: tc.sent}}}
		must(s.estimateFromDisks(ref))
		if got := s.record.Nodes[0].Relayed; got != tc.want {
			t.Errorf("%s: %d bytes, want %d", tc.name, got, tc.want)
		}
	}
}
