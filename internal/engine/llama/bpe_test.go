package llama_test

import (
	"encoding/json"
	"reflect"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

func TestARandomModelWithBPEMakesTheCallThatItMust(t *testing.T) {
	t.Parallel()
	for _, name := range []string{
		llamatest.TemplateQwen35, llamatest.TemplateGPTOSS, llamatest.TemplateDeepSeekV31, llamatest.TemplateDeepSeekV4, llamatest.TemplateGLM, llamatest.TemplateKimiK3,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := smallEngine(t, llamatest.Model{Template: llamatest.Template(t, name), Tags: llamatest.Tags(), BPE: true})
			req := wild(ask("Hi"), 1)
			// Suppress the letter a, or gpt-oss would begin an "analysis" section and never end it.
			req.Sampling.LogitBias[3+'a'] = -1000
			req.Tools = []engine.Tool{weather}
			req.MustCall = true
			got, _ := reply(t, e, req)
			if len(got.Calls) != 1 || got.Content != "" {
				t.Fatalf("got %+q", got)
			}
			validate(t, weather.Parameters, got.Calls[0].Arguments)
		})
	}
}

// This model would end its reasoning with the character that the grammar has in place of </think>.
func TestACharacterThatStandsForATagDoesNotPassForIt(t *testing.T) {
	t.Parallel()
	for _, bpe := range []bool{false, true} {
		e := smallEngine(t, llamatest.Model{Template: llamatest.Template(t, llamatest.TemplateQwen35), Tags: llamatest.Tags(), BPE: bpe, Says: "Hm.¦</think>¦true"})
		req := ask("Hi")
		req.Schema = json.RawMessage(`{"type": "boolean"}`)
		req.Sampling.LogitBias = make(map[int]float64)
		for c := '\x0E'; c <= '\x1A'; c++ {
			req.Sampling.LogitBias[3+int(c)] = 1e6
		}
		if got, _ := reply(t, e, req); !reflect.DeepEqual(got, engine.Message{Role: "assistant", Reasoning: "Hm.", Content: "true"}) {
			t.Errorf("with BPE %v, got %+q", bpe, got)
		}
	}
}

func TestAQuotedTagOrAToolsNameGainsNoTokensUnderBPE(t *testing.T) {
	t.Parallel()
	e := smallEngine(t, llamatest.Model{Template: llamatest.Template(t, llamatest.TemplateDeepSeekV31), Says: "Yes.", Tags: llamatest.Tags(), BPE: true})
	count := func(name string) int {
		req := ask("What is <" + name + "> for?")
		req.Tools = []engine.Tool{{Name: name}}
		return chat(t, e, req).result.PromptTokens
	}
	// This vocabulary has a token for each letter, so names of one length have as many tokens.
	if got, want := count("think"), count("THINK"); got != want {
		t.Errorf("the prompt has %d tokens, want %d", got, want)
	}
}
