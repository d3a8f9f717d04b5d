package llama_test

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// A variant is a model's header that is being edited. A tensor's Offset says where in the original
// file its bytes come from.
type variant struct {
	metadata gguf.Metadata
	tensors  []gguf.Tensor
}

func writeVariant(t *testing.T, m llamatest.Model, edit func(*variant)) string {
	original := must(gguf.Open(m.Write(t)))
	defer original.Close()
	v := &variant{slices.Clone(original.Metadata), slices.Clone(original.Tensors)}
	edit(v)
	out := must(os.Create(filepath.Join(t.TempDir(), "variant.gguf")))
	defer out.Close()
	err := gguf.Write(out, must(gguf.NewHeader(v.metadata, v.tensors)), func(tensor gguf.Tensor, w io.Writer) error {
		_, err := io.Copy(w, io.NewSectionReader(original, v.tensor(tensor.Name).Offset, tensor.Bytes()))
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return out.Name()
}

func (v *variant) tensor(name string) *gguf.Tensor {
	return &v.tensors[slices.IndexFunc(v.tensors, func(t gguf.Tensor) bool { return t.Name == name })]
}

func (v *variant) set(key string, value any) {
	v.metadata = append(slices.DeleteFunc(v.metadata, func(kv gguf.KV) bool { return kv.Key == key }), gguf.KV{Key: key, Value: value})
}

// add adds a tensor with the type and the first bytes of another.
func (v *variant) add(name, like string, dims ...int64) {
	t := *v.tensor(like)
	t.Name = name
	if dims != nil {
		t.Dims = dims
	}
	v.tensors = append(v.tensors, t)
}

// addPredictionBlock adds a last block for multi-token prediction, as converters do.
func (v *variant) addPredictionBlock(arch string, layers, like int) {
	block := fmt.Sprintf("blk.%d.", layers)
	for _, t := range v.tensors {
		if rest, ok := strings.CutPrefix(t.Name, fmt.Sprintf("blk.%d.", like)); ok {
			v.add(block+rest, t.Name)
		}
	}
	v.add(block+"nextn.eh_proj.weight", "token_embd.weight", 512, 256)
	v.add(block+"nextn.enorm.weight", "output_norm.weight")
	v.add(block+"nextn.hnorm.weight", "output_norm.weight")
	v.set(arch+".block_count", uint32(layers+1))
	v.set(arch+".nextn_predict_layers", uint32(1))
}

func check(t *testing.T, path string) error {
	files := must(gguf.OpenModel(path))
	defer files.Close()
	return llama.Check(t.Context(), onCPU(t), files)
}

func TestWhatTheOrdinaryLoaderRefusesIsRefused(t *testing.T) {
	t.Parallel()
	for want, path := range map[string]string{
		"not found": writeVariant(t, llamatest.Model{Arch: llamatest.Qwen3Next, Quantised: true}, func(v *variant) {
			v.addPredictionBlock(llamatest.Qwen3Next, 4, 3)
			v.tensors = slices.DeleteFunc(v.tensors, func(t gguf.Tensor) bool { return t.Name == "blk.3.attn_q_norm.weight" })
		}),
		"wrong shape": writeVariant(t, llamatest.Model{Arch: llamatest.Qwen3MoE}, func(v *variant) {
			slices.Reverse(v.tensor("blk.0.attn_k.weight").Dims)
		}),
	} {
		for way, err := range map[string]error{
			"the whole file": closing(t, llama.NewFile(onCPU(t), path)).Load(t.Context()),
			"the swarm":      openWeights(t, path).engine(t, onCPU(t)).Load(t.Context()),
			"the check":      check(t, path),
		} {
			if err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("%s gave %v, want %q", way, err, want)
			}
		}
	}
}

func TestModelsWhoseFormIsToldByTheirTensorsGiveTheFilesReply(t *testing.T) {
	t.Parallel()
	for name, path := range map[string]string{
		"DeepSeek V4 with a block for prediction": writeVariant(t, llamatest.Model{Arch: llamatest.DeepSeek4, Quantised: true}, func(v *variant) {
			v.addPredictionBlock(llamatest.DeepSeek4, 3, 0)
			v.set("deepseek4.attention.compress_ratios", []uint32{0, 4, 128, 0})
		}),
		"Laguna with a gate for each element": writeVariant(t, llamatest.Model{Arch: llamatest.Qwen3MoE, Layers: 1}, func(v *variant) {
			for i, kv := range v.metadata {
				v.metadata[i].Key = strings.Replace(kv.Key, llamatest.Qwen3MoE, "laguna", 1)
			}
			v.set(gguf.KeyArchitecture, "laguna")
			v.set("laguna.leading_dense_block_count", uint32(0))
			v.set("laguna.expert_shared_feed_forward_length", uint32(256))
			v.add("blk.0.attn_gate.weight", "blk.0.attn_q.weight")
			v.add("blk.0.exp_probs_b.bias", "output_norm.weight", 16)
			for _, part := range []string{"gate", "up", "down"} {
				v.add("blk.0.ffn_"+part+"_shexp.weight", "blk.0.ffn_"+part+"_exps.weight", 256, 256)
			}
		}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := check(t, path); err != nil {
				t.Error(err)
			}
			want := chat(t, closing(t, llama.NewFile(onCPU(t), path)), ask("Hi"))
			expect(t, openWeights(t, path).engine(t, onCPU(t)), ask("Hi"), want)
		})
	}
}

func TestTheCheckPassesSoundModelsOfAnySize(t *testing.T) {
	t.Parallel()
	for _, m := range []llamatest.Model{
		{Arch: llamatest.Qwen4, Quantised: true},
		{Arch: llamatest.Qwen3MoE, Quantised: true, Parts: 3},
		{Arch: llamatest.Qwen3MoE, Quantised: true, Hollow: true, Experts: 256, ExpertWidth: 1 << 16},
	} {
		if err := check(t, m.Write(t)); err != nil {
			t.Errorf("%v: %v", m, err)
		}
	}
}

func TestAFileWithASmallAlignmentLoadsWhole(t *testing.T) {
	t.Parallel()
	// The weights of at most one of these begin at a multiple of 32.
	for _, padding := range []string{"", "12345678"} {
		path := llamatest.Model{Arch: llamatest.Qwen3MoE, Layers: 1, Metadata: gguf.Metadata{
			{Key: gguf.KeyAlignment, Value: uint32(8)}, {Key: "general.description", Value: padding},
		}}.Write(t)
		expect(t, closing(t, llama.NewFile(onCPU(t), path)), ask("Hi"), chat(t, openWeights(t, path).engine(t, onCPU(t)), ask("Hi")))
	}
}
