package llama_test

import (
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

const meanPooling gguf.Pooling = 1

func embedder(t *testing.T, m llamatest.Model, pooling gguf.Pooling) string {
	m.Layers = 2
	m.Metadata = gguf.Metadata{{Key: m.Arch + ".pooling_type", Value: uint32(pooling)}}
	return m.Write(t)
}

func vectorsOf(t *testing.T, e *llama.Engine, texts engine.Texts) (vectors [][]float32, err error) {
	_, err = e.Chat(t.Context(), engine.Request{Texts: &texts}, func(p engine.Piece) error {
		vectors = append(vectors, p.Vector.Values)
		return nil
	})
	return vectors, err
}

func TestEmbeddingsEqualTheWholeFilesWhateverIsBesideThem(t *testing.T) {
	t.Parallel()
	cfg := onCPU(t)
	cfg.ContextTokens = 1024
	// The second text takes two batches, where a model can have several.
	inputs := []string{"a kestrel", "a" + strings.Repeat("bc", 300), "b" + strings.Repeat("bc", 300)}
	for _, m := range []llamatest.Model{{Arch: llamatest.Qwen3MoE, Quantised: true}, {Arch: llamatest.Mixtral, Dense: true}} {
		for _, pooling := range []gguf.Pooling{meanPooling, gguf.LastPooling} {
			path := embedder(t, m, pooling)
			got := must(vectorsOf(t, openWeights(t, path).engine(t, cfg), engine.Texts{Inputs: inputs}))
			whole := closing(t, llama.NewFile(cfg, path))
			for i, input := range slices.Backward(inputs) {
				if want := must(vectorsOf(t, whole, engine.Texts{Inputs: []string{input}}))[0]; len(want) != 256 || !slices.Equal(got[i], want) {
					t.Errorf("%v with pooling %d: text %d gave %.3v, and alone %.3v", m, pooling, i, got[i], want)
				}
			}
			if slices.Equal(got[1], got[2]) {
				t.Errorf("%v with pooling %d ignores the start of a text", m, pooling)
			}
		}
	}
}

func TestATextThatIsTooLongIsCutOnlyOnRequest(t *testing.T) {
	t.Parallel()
	cfg := onCPU(t)
	cfg.ContextTokens = 256
	e := closing(t, llama.NewFile(cfg, embedder(t, llamatest.Model{Arch: llamatest.Qwen3MoE}, meanPooling)))
	long := strings.Repeat("abc", 1<<20)
	got, err := vectorsOf(t, e, engine.Texts{Inputs: []string{"a", long}})
	if _, refused := errors.AsType[*engine.RequestError](err); !refused || got != nil || !strings.Contains(err.Error(), "index 1") {
		t.Errorf("got %d vectors and %v", len(got), err)
	}
	// The model begins a text with a token of its own, and a space.
	fits := long[:cfg.ContextTokens-2]
	if cut := must(vectorsOf(t, e, engine.Texts{Inputs: []string{long}, Truncate: true})); !reflect.DeepEqual(cut, must(vectorsOf(t, e, engine.Texts{Inputs: []string{fits}}))) {
		t.Error("the text was not cut where the context ends")
	}
}

func TestAModelRefusesWhatItIsNotForBeforeAnyFetch(t *testing.T) {
	t.Parallel()
	embeds := embedder(t, llamatest.Model{Arch: llamatest.Qwen3MoE}, meanPooling)
	for _, test := range []struct {
		path string
		req  engine.Request
	}{
		{embeds, ask("Hi")},
		{embeds, engine.Request{Texts: &engine.Texts{Inputs: []string{"a"}, Query: "b"}}},
		{smallModel(t), engine.Request{Texts: &engine.Texts{Inputs: []string{"a"}}}},
	} {
		test.req.OnAcquire = func(slices []int) { t.Errorf("it asked for %v", slices) }
		for _, e := range []*llama.Engine{openWeights(t, test.path).engine(t, onCPU(t)), closing(t, llama.NewFile(onCPU(t), test.path))} {
			if _, err := try(t.Context(), e, test.req); err == nil || !strings.Contains(err.Error(), "this model is for") {
				t.Errorf("got %v", err)
			}
		}
	}
}

func TestAModelThatNeitherPoolsNorContinuesATextIsRefused(t *testing.T) {
	t.Parallel()
	path := llamatest.Model{Arch: llamatest.Mixtral, Dense: true, Metadata: gguf.Metadata{{Key: "llama.attention.causal", Value: false}}}.Write(t)
	w := openWeights(t, path)
	for _, err := range []error{
		llama.Check(t.Context(), onCPU(t), w.files), w.engine(t, onCPU(t)).Load(t.Context()), closing(t, llama.NewFile(onCPU(t), path)).Load(t.Context()),
	} {
		if err == nil || !strings.Contains(err.Error(), "an encoder or a diffusion model") {
			t.Errorf("got %v", err)
		}
	}
}
