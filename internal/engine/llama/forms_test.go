package llama_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// These are the width and the size of the vocabulary of a model from handmade.
const width, words = 256, 265

// handmade writes a model with random weights, of an architecture that package specimen lacks. Each key of shapes names some tensors,
// and one that begins with a dot is in every layer.
func handmade(t *testing.T, arch string, layers int, settings map[string]any, shapes map[string][]int64) string {
	usual := must(gguf.Open(llamatest.Model{Arch: llamatest.Mixtral, Dense: true, Layers: 1, Tags: llamatest.PictureTags()}.Write(t)))
	defer usual.Close()
	metadata := slices.DeleteFunc(slices.Clone(usual.Metadata), func(kv gguf.KV) bool { return !strings.HasPrefix(kv.Key, "tokenizer.") })
	metadata = append(metadata, gguf.KV{Key: gguf.KeyArchitecture, Value: arch}, gguf.KV{Key: "tokenizer.ggml.token_type_count", Value: uint32(2)})
	for key, n := range map[string]int{"block_count": layers, "context_length": 512, "embedding_length": width, "feed_forward_length": width, "attention.head_count": 4} {
		settings[key] = uint32(n)
	}
	for key, value := range settings {
		metadata = append(metadata, gguf.KV{Key: arch + "." + key, Value: value})
	}
	var tensors []gguf.Tensor
	for _, names := range slices.Sorted(maps.Keys(shapes)) {
		for name := range strings.FieldsSeq(names) {
			if !strings.HasSuffix(name, ".bias") {
				name += ".weight"
			}
			if name[0] != '.' {
				tensors = append(tensors, gguf.Tensor{Name: name, Dims: shapes[names]})
			}
			for layer := 0; name[0] == '.' && layer < layers; layer++ {
				tensors = append(tensors, gguf.Tensor{Name: fmt.Sprint("blk.", layer, name), Dims: shapes[names]})
			}
		}
	}
	var file bytes.Buffer
	random := rand.New(rand.NewPCG(2, 2))
	err := gguf.Write(&file, must(gguf.NewHeader(metadata, tensors)), func(tensor gguf.Tensor, w io.Writer) error {
		weights := make([]float32, tensor.Bytes()/4)
		for i := range weights {
			weights[i] = random.Float32()/4 - 0.125
		}
		return binary.Write(w, binary.LittleEndian, weights)
	})
	path := filepath.Join(t.TempDir(), arch+".gguf")
	must(0, errors.Join(err, os.WriteFile(path, file.Bytes(), 0o600)))
	return path
}

func TestJinasEmbedderForCodeGivesTheWholeFilesVectors(t *testing.T) {
	t.Parallel()
	path := handmade(t, "jina-bert-v2", 1, map[string]any{"pooling_type": uint32(meanPooling), "attention.layer_norm_epsilon": float32(1e-5)}, map[string][]int64{
		"token_embd": {width, words}, "token_types": {width, 2}, ".ffn_up": {width, 2 * width}, ".attn_q .attn_k .attn_v .attn_output .ffn_down": {width, width},
		"token_embd_norm .attn_output_norm .layer_output_norm token_embd_norm.bias .attn_output_norm.bias .layer_output_norm.bias": {width},
		".attn_q.bias .attn_k.bias .attn_v.bias .attn_output.bias .ffn_down.bias":                                                  {width},
	})
	texts := engine.Texts{Inputs: []string{"def f(x):"}}
	want := must(vectorsOf(t, closing(t, llama.NewFile(onCPU(t), path)), texts))
	if got, err := vectorsOf(t, openWeights(t, path).engine(t, onCPU(t)), texts); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %.3v, %v; want %.3v", got, err, want)
	}
}

func TestGemma3nSeesAsItsWholeFileDoes(t *testing.T) {
	t.Parallel()
	const layers = 6
	path := handmade(t, "gemma3n", layers, map[string]any{"attention.sliding_window": uint32(32), "attention.layer_norm_rms_epsilon": float32(1e-5)}, map[string][]int64{
		"token_embd": {width, words}, "per_layer_token_embd": {width * layers, words}, "per_layer_model_proj": {width, width * layers},
		"altup_proj altup_unembd_proj": {width, width, 3}, ".attn_q_norm .attn_k_norm": {64}, ".laurel_l": {width, 64}, ".laurel_r": {64, width},
		".altup_correct_coef": {4, 4}, ".altup_predict_coef": {4, 16}, ".altup_router": {width, 4},
		".attn_q .attn_k .attn_v .attn_output .ffn_gate .ffn_up .ffn_down .inp_gate .proj":                     {width, width},
		"per_layer_proj_norm output_norm .altup_correct_scale .altup_router_norm .laurel_post_norm .post_norm": {width},
		".attn_norm .post_attention_norm .ffn_norm .post_ffw_norm":                                             {width},
	})
	projector := must(gguf.Open(llamatest.Projector(t)))
	defer projector.Close()
	whole := closing(t, llama.NewFile(onCPU(t), path))
	paged := openWeights(t, path).engine(t, onCPU(t))
	whole.UseProjector(llama.ProjectorIn(projector))
	paged.UseProjector(llama.ProjectorIn(projector))
	req := showing(ask("What?"), llamatest.Picture(1))
	req.MaxTokens = 2
	expect(t, paged, req, chat(t, whole, req))
}

func TestABERTThatReranksIsRefusedWithoutItsPooler(t *testing.T) {
	t.Parallel()
	for pooler, isRefused := range map[string]bool{"": true, "cls": false} {
		path := handmade(t, "bert", 1, map[string]any{"attention.layer_norm_epsilon": float32(1e-5)}, map[string][]int64{
			"token_embd": {width, words}, "token_types": {width, 2}, "position_embd": {width, 512}, "cls.output": {width, 1},
			".attn_q .attn_k .attn_v .attn_output .ffn_up .ffn_down " + pooler:                                                         {width, width},
			"token_embd_norm .attn_output_norm .layer_output_norm token_embd_norm.bias .attn_output_norm.bias .layer_output_norm.bias": {width},
		})
		w := openWeights(t, path)
		for _, err := range []error{
			llama.Check(t.Context(), onCPU(t), w.files), w.engine(t, onCPU(t)).Load(t.Context()), closing(t, llama.NewFile(onCPU(t), path)).Load(t.Context()),
		} {
			if (err != nil) != isRefused || (isRefused && !strings.Contains(err.Error(), "pooler")) {
				t.Errorf("with the pooler %q: %v", pooler, err)
			}
		}
	}
}
