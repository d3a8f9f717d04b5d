package llama_test

import (
	"encoding/binary"
	"errors"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// spoiltModels returns the files of quantised models that compute something other than numbers for a prompt that has "#".
func spoiltModels(t *testing.T) map[string]string {
	spoilt := func(name string, spoil func(data []byte, rowBytes int64)) string {
		path := llamatest.Model{Arch: llamatest.Qwen3MoE, Quantised: true, Layers: 2, Experts: 2}.Write(t)
		header := must(gguf.Open(path))
		tensor, _ := header.Tensor(name)
		header.Close()
		raw := must(os.ReadFile(path))
		spoil(raw[tensor.Offset:][:tensor.Bytes()], tensor.Bytes()/tensor.Dims[len(tensor.Dims)-1])
		if err := os.WriteFile(path, raw, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	return map[string]string{
		"an embedding is NaN": spoilt("token_embd.weight", func(data []byte, rowBytes int64) {
			copy(data[rowBytes*(firstByteToken+'#'):], strings.Repeat("\xff", int(rowBytes)))
		}),
		"the keys overflow their cache": spoilt("blk.0.attn_k_norm.weight", func(data []byte, _ int64) {
			for weight := range slices.Chunk(data, 4) {
				binary.LittleEndian.PutUint32(weight, math.Float32bits(1e6))
			}
		}),
	}
}

func TestANaNThatQuantisingWouldHideFailsTheReply(t *testing.T) {
	t.Parallel()
	cfg := onCPU(t)
	for name, path := range spoiltModels(t) {
		for kind, e := range map[string]*llama.Engine{"paged": openWeights(t, path).engine(t, cfg), "whole": closing(t, llama.NewFile(cfg, path))} {
			// The long prompt has several batches, and comes twice, since its second use could begin with a cached context.
			for _, length := range []int{5, 300, 300} {
				req := engine.Request{Prompt: "a#" + letters(1, length), MaxTokens: 4}
				if got, err := try(t.Context(), e, req); !errors.Is(err, ipc.ErrNotNumbers) || got.text != "" {
					t.Errorf("%s, %s, %d letters: got %q and %v", name, kind, length, got.text, err)
				}
			}
		}
	}
}
