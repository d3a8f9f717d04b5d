package llama_test

import (
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// firstByteToken is the token of the byte 0 in a generated model's vocabulary.
const firstByteToken = 3

func TestExtremeSettingsGiveTheReplyThatTheyMean(t *testing.T) {
	t.Parallel()
	e := smallEngine(t, llamatest.Model{Says: "Paris¦ it is."})
	for _, test := range []struct {
		engine.Sampling
		want string
	}{
		{engine.Sampling{Temperature: engine.Given(math.SmallestNonzeroFloat32)}, "Paris it is."},
		{engine.Sampling{Temperature: engine.Given(1.2e-38), Recommended: true}, "Paris it is."},
		{engine.Sampling{Temperature: engine.Given(1e-5), LogitBias: map[int]float64{5: -1e300}}, "Paris it is."},
		{engine.Sampling{Temperature: engine.Given(1e15), TypicalP: engine.Given(0.5)}, "Paris it is."},
		{engine.Sampling{Temperature: engine.Given(1e-5), RepeatPenalty: engine.Given(1.1e-15), LogitBias: map[int]float64{firstByteToken + 'x': 1e15}}, strings.Repeat("x", 16)},
	} {
		req := ask("Where?")
		req.Sampling = test.Sampling
		if got := chat(t, e, req).text; got != test.want {
			t.Errorf("%+v gave %q", test.Sampling, got)
		}
	}
}

func TestATokenThatTheFileForbidsIsNeverChosen(t *testing.T) {
	t.Parallel()
	e := smallEngine(t, llamatest.Model{Metadata: gguf.Metadata{{Key: "tokenizer.ggml.suppress_tokens", Value: []int32{firstByteToken + '7'}}}})
	req := ask("Hi")
	req.Sampling.LogitBias = map[int]float64{firstByteToken + '7': 1000, firstByteToken + '8': 100}
	for _, req.Schema = range [][]byte{nil, []byte(`{"type": "integer"}`)} {
		for _, temperature := range []float64{0, 1} {
			req.Sampling.Temperature = engine.Given(temperature)
			if got := chat(t, e, req).text; got != strings.Repeat("8", req.MaxTokens) {
				t.Errorf("at a temperature of %v, with the schema %q, got %q", temperature, req.Schema, got)
			}
		}
	}
	req.Schema = []byte(`{"const": 7}`)
	if got, err := try(t.Context(), e, req); err == nil {
		t.Errorf("a schema that only the forbidden token meets gave %q", got.text)
	}
}

func TestLogitsThatAreNotNumbersFailOnlyTheirOwnReply(t *testing.T) {
	t.Parallel()
	for _, quantised := range []bool{false, true} {
		// The output matrix gets the type of the embeddings, which are quantised if any matrix is.
		failsOnlyItsOwnReply(t, writeVariant(t, llamatest.Model{Arch: llamatest.Qwen3MoE, Quantised: quantised, Layers: 1, Experts: 2}, func(v *variant) {
			v.tensors = slices.DeleteFunc(v.tensors, func(t gguf.Tensor) bool { return t.Name == "output.weight" })
			v.add("output.weight", "token_embd.weight")
		}))
	}
}

// failsOnlyItsOwnReply puts a NaN in a model's embedding of "#".
func failsOnlyItsOwnReply(t *testing.T, path string) {
	header := must(gguf.Open(path))
	embeddings, _ := header.Tensor("token_embd.weight")
	header.Close()
	raw := must(os.ReadFile(path))
	rowBytes := embeddings.Bytes() / embeddings.Dims[1]
	copy(raw[embeddings.Offset+rowBytes*(firstByteToken+'#'):], strings.Repeat("\xff", int(rowBytes)))
	os.WriteFile(path, raw, 0o600)

	e := openWeights(t, path).engine(t, onCPU(t))
	sound := engine.Request{Prompt: letters(1, 600), MaxTokens: 4}
	want := chat(t, e, sound)
	req := engine.Request{Prompt: sound.Prompt + strings.Repeat("#", 100), MaxTokens: 4}
	for _, req.Sampling.Temperature = range []engine.Optional[float64]{{}, engine.Given(0.7)} {
		if got, err := try(t.Context(), e, req); !strings.Contains(fmt.Sprint(err), "gave no number") || got.text != "" {
			t.Errorf("got %q and %v", got.text, err)
		}
		expect(t, e, sound, want)
	}
}
