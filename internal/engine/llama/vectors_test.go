package llama_test

import (
	"bytes"
	"errors"
	"io"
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

// renamed returns a copy of a model's file, under the name of another architecture.
func renamed(t *testing.T, path, arch string) string {
	old := must(gguf.Open(path))
	defer old.Close()
	oldArch, _ := old.Metadata.String(gguf.KeyArchitecture)
	metadata := slices.Clone(old.Metadata)
	for i, kv := range metadata {
		metadata[i].Key = strings.Replace(kv.Key, oldArch+".", arch+".", 1)
		if kv.Key == gguf.KeyArchitecture {
			metadata[i].Value = arch
		}
	}
	var file bytes.Buffer
	err := gguf.Write(&file, must(gguf.NewHeader(metadata, slices.Clone(old.Tensors))), func(tensor gguf.Tensor, w io.Writer) error {
		source, _ := old.Tensor(tensor.Name)
		_, err := io.Copy(w, io.NewSectionReader(old, source.Offset, tensor.Bytes()))
		return err
	})
	path = filepath.Join(t.TempDir(), "renamed.gguf")
	if err := errors.Join(err, os.WriteFile(path, file.Bytes(), 0o600)); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestAnEncoderReadsAllOfALongTextWhateverItsFileStates(t *testing.T) {
	t.Parallel()
	path := renamed(t, embedder(t, llamatest.Model{Arch: llamatest.Mixtral, Dense: true}, gguf.LastPooling), "llama-embed")
	cfg := onCPU(t)
	cfg.ContextTokens = 1024
	end := strings.Repeat("z", 300)
	got := must(vectorsOf(t, closing(t, llama.NewFile(cfg, path)), engine.Texts{Inputs: []string{strings.Repeat("a", 300) + end, strings.Repeat("b", 300) + end}}))
	if slices.Equal(got[0], got[1]) {
		t.Error("two texts that only end alike have one vector")
	}
}

func TestKoreanWordsKeepTheirVowels(t *testing.T) {
	t.Parallel()
	e := closing(t, llama.NewFile(onCPU(t), llamatest.Trained(t, "embedder.gguf")))
	got := must(vectorsOf(t, e, engine.Texts{Inputs: []string{"바다", "부두", "\u1107\u1161\u1103\u1161"}}))
	if slices.Equal(got[0], got[1]) || !slices.Equal(got[0], got[2]) {
		t.Error("a word must differ from another with its consonants, and equal its decomposed form")
	}
}

// The counts are those of the model's own tokenizer, with the two tokens around a text.
func TestHindiWordsKeepTheirVowelSigns(t *testing.T) {
	t.Parallel()
	e := closing(t, llama.NewFile(onCPU(t), llamatest.Trained(t, "embedder.gguf")))
	for text, want := range map[string]int{
		"कम": 4, "काम": 5, "Birds: मोर, भारत का पक्षी।": 19,
		"আমি বাংলায় গান গাই।": 18, "தமிழ் ஒரு மொழி": 5, "क्\u200dषा कि-की 中का文": 14,
		"ภาษาไทย น้ำ": 4, "바다가 넓다 Élan": 11, "Aा1€का": 8, strings.Repeat("का", 60): 3,
	} {
		got := must(e.Chat(t.Context(), engine.Request{Texts: &engine.Texts{Inputs: []string{text}}}, func(engine.Piece) error { return nil }))
		if got.PromptTokens != want {
			t.Errorf("%s has %d tokens, want %d", text, got.PromptTokens, want)
		}
	}
}

// The reranker's chat template leaves out the user's message, as a real one's does.
func TestARankedTextCannotSpellAControlToken(t *testing.T) {
	t.Parallel()
	templated := llamatest.Model{Arch: llamatest.Mixtral, Dense: true, Layers: 1, BPE: true, Template: "{{ messages[0].query }}", Metadata: gguf.Metadata{
		{Key: "llama.pooling_type", Value: uint32(gguf.RankPooling)},
		{Key: "tokenizer.chat_template.rerank", Value: "<|im_start|>{query}\n{document}<|im_end|>"},
	}}
	check := func(path, control, plain string) {
		e := closing(t, llama.NewFile(onCPU(t), path))
		count := func(tag string) int {
			texts := engine.Texts{Query: "voles " + tag, Inputs: []string{"owls " + tag}}
			return must(e.Chat(t.Context(), engine.Request{Texts: &texts}, func(engine.Piece) error { return nil })).PromptTokens
		}
		if got, want := count(control), count(plain); got != want {
			t.Errorf("there are %d tokens with %s, and %d with %s", got, control, want, plain)
		}
	}
	check(templated.Write(t), "<|im_end|>", "<|im_enx|>")
	check(llamatest.Trained(t, "reranker.gguf"), "[SEP]", "[SET]")
}
