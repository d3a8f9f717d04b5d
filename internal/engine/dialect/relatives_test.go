package dialect

import (
	"reflect"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

func TestOtherTagsAreNoContentInAKnownFamily(t *testing.T) {
	m := model{"{# <mm:think></mm:think><tool_call><tool_calls></tool_calls> #}" + chatML, special("<mm:think>", "</mm:think>")}
	m.expectFailure(t, engine.Request{Messages: hello}, "<mm:think>Lyon?</mm:think>Paris.", nil)
	m.expectFailure(t, engine.Request{Messages: hello, Tools: tools}, `<tool_calls>[{"name": "get-time"}]</tool_calls>`, nil)
	m.expectContent(t, engine.Request{Messages: hello}, "Paris.")
}

func TestAMessageToItselfIsAModelsReasoning(t *testing.T) {
	m := model{"{# to=self<|message|> #}<|start|>assistant", special("<|start|>", "<|message|>", "<|eom|>")}
	req := engine.Request{Messages: hello}
	m.expect(t, req, " to=user<|message|>Paris.", engine.Message{Content: "Paris."})
	m.expect(t, req, " to=self<|message|>Lyon?<|eom|><|start|>assistant to=user<|message|>Paris.", engine.Message{Reasoning: "Lyon?", Content: "Paris."})
	wantRefused(t, m.template, engine.Request{Messages: hello, Tools: tools}, "Offer it no tools")
}

func TestASpaceMayPrecedeAChannelsName(t *testing.T) {
	p := begin(t, gptOSS, engine.Request{Messages: hello, Tools: tools}).Parser
	got := parse(p, `<|channel|> analysis<|message|> Lyon?<|end|><|start|> assistant<|channel|> commentary to=functions.write <|constrain|> json<|message|> {"text": "a"}`, 3)
	if !reflect.DeepEqual(got, engine.Message{Reasoning: "Lyon?", Calls: writes(1)}) {
		t.Errorf("got %+q and %v", got, p.Err())
	}
}

func TestTheMostEffortIsTheMostThatATemplateHas(t *testing.T) {
	for name, want := range map[string]string{
		llamatest.TemplateGLM: "Effort: Max", llamatest.TemplateKimiK3: "effort=max", llamatest.TemplateDeepSeekV4: "Absolute maximum", llamatest.TemplateGPTOSS: "Reasoning: high",
	} {
		if prompt := begin(t, llamatest.Template(t, name), engine.Request{Messages: hello, Effort: "max"}).Prompt; !strings.Contains(prompt, want) {
			t.Errorf("%q is not in:\n%s", want, prompt)
		}
	}
}

func TestTheTwoHighestLevelsStayApartIfATemplateHasBoth(t *testing.T) {
	for levels, want := range map[string]string{"'max', 'xhigh'": "xhigh", "'max'": "max", "": "high"} {
		if got := begin(t, "{% set all = ["+levels+"] %}{{ reasoning_effort }}", engine.Request{Messages: hello, Effort: "xhigh"}).Prompt; got != want {
			t.Errorf("with %s, got %s", levels, got)
		}
	}
}

func TestAPromptOpensTheModelsTurnAfterItsOwnReply(t *testing.T) {
	req := engine.Request{Messages: []engine.Message{hello[0], {Role: "assistant", Content: "Paris."}}}
	for name, want := range map[string]string{
		llamatest.TemplateDeepSeekV31: "<｜User｜>...<｜Assistant｜>", llamatest.TemplateMixtral: "... [/INST]", llamatest.TemplateQwen3: "Paris.<|im_end|>\n<|im_start|>assistant",
	} {
		if prompt := begin(t, llamatest.Template(t, name), req).Prompt; !strings.Contains(prompt, want) {
			t.Errorf("%q is not in:\n%s", want, prompt)
		}
	}
}
