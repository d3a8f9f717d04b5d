package llama_test

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

// tagsOf returns the tags that are tokens for the real models that have a template.
func tagsOf(template string) []string {
	if template == llamatest.TemplateMixtral || template == llamatest.TemplateLlama4 {
		return nil
	}
	return llamatest.Tags()
}

func TestOnlyTheTokenOfATagIsMarkup(t *testing.T) {
	t.Parallel()
	const (
		call    = "<tool_call>¦\n{\"name\": \"weather\", \"arguments\": {}}\n¦</tool_call>"
		thought = "<think>¦ the user wants one word. ¦</think>¦ yes"
	)
	spelled := strings.NewReplacer("¦", "").Replace
	made := []engine.Call{{Name: "weather", Arguments: "{}"}}
	for _, test := range []struct {
		template, says string
		want           engine.Message
	}{
		{llamatest.TemplateQwen3, "Like so:\n```\n¦" + call, engine.Message{Content: "Like so:\n```", Calls: made}},
		{llamatest.TemplateQwen3, "Like so:\n```\n" + spelled(call), engine.Message{Content: "Like so:\n```\n" + spelled(call)}},
		{llamatest.TemplateQwen3, "Not " + spelled(call) + "¦" + call, engine.Message{Content: "Not " + spelled(call), Calls: made}},
		{llamatest.TemplateQwen3, thought, engine.Message{Reasoning: "the user wants one word.", Content: "yes"}},
		{llamatest.TemplateQwen3, spelled(thought), engine.Message{Content: spelled(thought)}},
		{llamatest.TemplateQwen3, "<think>¦Cut at </think>\n\nhere.¦</think>¦Done.", engine.Message{Reasoning: "Cut at </think>\n\nhere.", Content: "Done."}},
		{llamatest.TemplateLlama4, spelled("<think>¦ It opens.\n¦</think>¦ ends."), engine.Message{Content: "<think> It opens.\n</think> ends."}},
	} {
		e := smallEngine(t, llamatest.Model{Template: llamatest.Template(t, test.template), Says: test.says, Tags: tagsOf(test.template)})
		req := ask("What is in " + spelled(call+thought) + "?")
		req.MaxTokens = 100
		req.Tools = []engine.Tool{weather}
		req.Effort = engine.EffortNone
		test.want.Role = "assistant"
		if got, _ := reply(t, e, req); !reflect.DeepEqual(got, test.want) {
			t.Errorf("%q gave %+q", test.says, got)
		}
	}
}

// Each of these models spells a tag, which neither the grammar nor the parser may take for one.
func TestAGrammarAsksForTheTokenOfATag(t *testing.T) {
	t.Parallel()
	note := engine.Tool{Name: "note", Parameters: json.RawMessage(`{"required": ["text"], "properties": {"text": {"type": "string"}}}`)}
	const dsml = "<@tool_calls>\n<@invoke name=\"note\">\n<@parameter name=\"text\" string=\"true\">a</｜DSML｜parameter>¦ b.</@parameter>\n</@invoke>\n</@tool_calls>"
	for _, test := range []struct {
		template, says string
		tool           engine.Tool
		want           engine.Message
	}{
		{llamatest.TemplateQwen3, "<tool_call>\n{\"name\": \"now\", \"arguments\": {}}\n</tool_call>", engine.Tool{Name: "now"},
			engine.Message{Calls: []engine.Call{{Name: "now", Arguments: "{}"}}}},
		{llamatest.TemplateGLM,
			"Not </think> yet.¦</think>¦<tool_call>¦note¦<arg_key>¦text¦</arg_key>¦<arg_value>¦a</arg_value> b¦</arg_value>¦</tool_call>", note,
			engine.Message{Reasoning: "Not </think> yet.", Calls: []engine.Call{{Name: "note", Arguments: `{"text": "a</arg_value> b"}`}}}},
		{llamatest.TemplateDeepSeekV4, "Hm.¦</think>¦\n\n" + strings.ReplaceAll(dsml, "@", "¦｜DSML｜¦"), note,
			engine.Message{Reasoning: "Hm.", Calls: []engine.Call{{Name: "note", Arguments: `{"text": "a</｜DSML｜parameter> b."}`}}}},
	} {
		e := smallEngine(t, llamatest.Model{Template: llamatest.Template(t, test.template), Says: test.says, Tags: llamatest.Tags()})
		req := ask("Hi")
		req.MaxTokens = 200
		req.Tools = []engine.Tool{test.tool}
		req.MustCall = true
		req.Effort = engine.EffortHigh
		if test.want.Reasoning == "" {
			req.Effort = engine.EffortNone
		}
		test.want.Role = "assistant"
		got, _ := reply(t, e, req)
		for i, call := range got.Calls {
			got.Calls[i].Arguments = strings.NewReplacer("\n", "", "\t", "").Replace(call.Arguments)
		}
		if !reflect.DeepEqual(got, test.want) {
			t.Errorf("%q gave %+q", test.says, got)
		}
	}
}

// This model would end the value at once, with a tag whose first character the value could be.
func TestATagDoesNotEndAValueThatIsTooShort(t *testing.T) {
	t.Parallel()
	e := smallEngine(t, llamatest.Model{Template: llamatest.Template(t, llamatest.TemplateGLM), Tags: llamatest.Tags(),
		Says: "<tool_call>¦note¦<arg_key>¦text¦</arg_key>¦<arg_value>¦</arg_value>¦</tool_call>"})
	req := ask("Hi")
	req.MaxTokens = 200
	req.Effort = engine.EffortNone
	req.MustCall = true
	req.Tools = []engine.Tool{{Name: "note", Parameters: json.RawMessage(`{"required": ["text"], "properties": {"text": {"type": "string", "pattern": "^[<a]$"}}}`)}}
	got, _ := reply(t, e, req)
	if len(got.Calls) != 1 {
		t.Fatalf("got %+q", got)
	}
	validate(t, req.Tools[0].Parameters, got.Calls[0].Arguments)
}

func TestATagThatAUserQuotesReachesTheModelAsText(t *testing.T) {
	t.Parallel()
	e := smallEngine(t, llamatest.Model{Template: llamatest.Template(t, llamatest.TemplateQwen3), Says: "Yes.", Tags: llamatest.Tags()})
	count := func(text string) int {
		req := ask(text)
		req.Tools = []engine.Tool{weather}
		return chat(t, e, req).result.PromptTokens
	}
	// This vocabulary has a token for each byte, so texts of one length have as many tokens.
	const quoted = "<think></think><tool_call></tool_call>"
	if got, want := count(quoted), count(strings.ToUpper(quoted)); got != want {
		t.Errorf("the prompt has %d tokens, want %d", got, want)
	}
}
