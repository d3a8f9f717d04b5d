package pager

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/fill"
	"github.com/kestrel-commons/kestrel/internal/store"
)

func TestTheRestOfAModelIncludesItsLookupTable(t *testing.T) {
	const experts, tableBytes = 64, 32 << 20
	table := gguf.Tensor{Name: "per_layer_token_embd.weight", Type: gguf.I8, Dims: []int64{1024, tableBytes / 1024}, Offset: 1024}
	stack := gguf.Tensor{Name: "blk.0.ffn_up_exps.weight", Type: gguf.I8, Dims: []int64{1 << 16, 1, experts}, Offset: 1024 + tableBytes}
	model := gguf.Model{{Header: &gguf.Header{Tensors: []gguf.Tensor{table, stack}}, Size: 1024 + tableBytes + experts<<16}}
	layout, err := manifest.LayOut(model, manifest.Options{})
	if err != nil || layout.TableBytes() == 0 {
		t.Fatalf("the model has no lookup table: %v", err)
	}
	m, err := manifest.New("m", manifest.EngineLlama, layout, make([]manifest.Hash, layout.Len()))
	if err != nil {
		t.Fatal(err)
	}
	state := &filling{manifest: m, policy: fill.New(shapeOf(m), fill.DefaultHorizonTokens), allowed: true}
	for expert := range experts / 2 {
		state.policy.Token()
		state.policy.Used(m.FirstExpert() + expert)
	}
	for capBytes, want := range map[int64]int{m.Bytes(): m.Len() - m.Dense(), tableBytes: experts} {
		s, err := store.Open(t.TempDir(), store.Options{CapBytes: capBytes})
		if err != nil {
			t.Fatal(err)
		}
		rest := NewFiller(FillerConfig{Store: s}).rest(state)
		if got := len(rest); got != want {
			t.Errorf("with a cap of %d bytes it fetches %d slices, want %d", capBytes, got, want)
		}
		s.Close()
	}
}
