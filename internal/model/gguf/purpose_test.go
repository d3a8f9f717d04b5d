package gguf_test

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

func TestAClassifierMeansRerankingOnlyIfNoPoolingIsStated(t *testing.T) {
	for stated, want := range map[uint32]gguf.Purpose{0: gguf.Reranking, 1: gguf.Embedding, 4: gguf.Reranking} {
		metadata := gguf.Metadata{{Key: gguf.KeyArchitecture, Value: "bert"}, {Key: "bert.pooling_type", Value: stated}}
		if got := gguf.PoolingOf(metadata, []gguf.Tensor{{Name: "cls.weight"}}).Purpose(); got != want {
			t.Errorf("pooling %d gave %q, want %q", stated, got, want)
		}
	}
}
