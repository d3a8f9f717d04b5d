package llama_test

import (
	"encoding/json"
	"errors"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/santhosh-tekuri/jsonschema/v6"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

var weather = engine.Tool{Name: "weather", Description: "Forecasts the weather.", Parameters: json.RawMessage(`{
	"type": "object", "required": ["city", "days"],
	"properties": {"city": {"type": "string", "enum": ["Oslo", "4242"]}, "days": {"type": "integer", "minimum": 1, "maximum": 14}}}`)}

// reply returns the assistant's next message.
func reply(tb testing.TB, e *llama.Engine, req engine.Request) (engine.Message, engine.Result) {
	tb.Helper()
	m := engine.Message{Role: "assistant"}
	result, err := e.Chat(tb.Context(), req, func(p engine.Piece) error { m.Append(p); return nil })
	if err != nil {
		tb.Fatal(err)
	}
	return m, result
}

func smallEngine(tb testing.TB, m llamatest.Model) *llama.Engine {
	m.Arch = llamatest.Qwen3MoE
	m.Layers = 1
	m.Experts = 2
	return openWeights(tb, m.Write(tb)).engine(tb, onCPU(tb))
}

// TestThreeTurnsAndACallOnEachFamilysTemplate runs a conversation in which a model answers, calls a
// tool and answers again. Each model is scripted to use the same tokens as the real one of its
// family.
func TestThreeTurnsAndACallOnEachFamilysTemplate(t *testing.T) {
	t.Parallel()
	const (
		think   = "<think>¦\nLet me see.\n¦</think>¦"
		harmony = "<|channel|>¦analysis¦<|message|>¦Let me see.¦<|end|>¦<|start|>¦assistant¦<|channel|>¦"
		kimi    = "Let me see.¦<|close|>¦think¦<|sep|>¦<|open|>¦response¦<|sep|>¦"
		// An ordinary token may come only once, so these words are divided when they come again.
		endOfResponse = "<|close|>¦resp¦onse¦<|sep|>¦"
	)
	for _, family := range []struct{ template, reasoning, answer, call string }{
		{llamatest.TemplateQwen3, think, "\n\nIt is sunny.",
			"<tool_call>¦\n{\"name\": \"weather\", \"arguments\": ¦{\"city\": \"4242\", \"days\": 365}}\n¦</tool_call>"},
		{llamatest.TemplateQwen35, "Let me see.\n¦</think>¦", "\n\nIt is sunny.",
			"<tool_call>¦\n<function=weather>\n<parameter=city>\n4242\n</parameter>\n¦<parameter=days>\n365\n</parameter>\n</function>\n¦</tool_call>"},
		{llamatest.TemplateGPTOSS, harmony, "final¦<|message|>¦It is sunny.",
			"commentary¦ to=functions.weather ¦<|constrain|>¦json¦<|message|>¦{\"city\": \"4242\", \"days\": 365}"},
		{llamatest.TemplateDeepSeekV31, "Let me see.¦</think>¦", "It is sunny.",
			"<｜tool▁calls▁begin｜>¦<｜tool▁call▁begin｜>¦weather¦<｜tool▁sep｜>¦{\"city\": \"4242\", \"days\": 365}¦<｜tool▁call▁end｜>¦<｜tool▁calls▁end｜>"},
		{llamatest.TemplateDeepSeekV4, "Let me see.¦</think>¦", "It is sunny.", strings.ReplaceAll(
			"\n\n<@tool_calls>\n<@invoke name=\"weather\">\n<@parameter name=\"city\" string=\"true\">4242</@parameter>\n<@"+
				"parameter name=\"days\" string=\"false\">365</@parameter>\n</@invoke>\n</@tool_calls>", "@", "¦｜DSML｜¦")},
		{llamatest.TemplateGLM, "Let me see.¦</think>¦", "It is sunny.",
			"<tool_call>¦weather¦<arg_key>¦city¦</arg_key>¦<arg_value>¦4242¦</arg_value>¦<arg_key>¦days¦</arg_key>¦<arg_value>¦365¦</arg_value>¦</tool_call>"},
		{llamatest.TemplateKimiK3, kimi, "It is sunny.¦" + endOfResponse + "<|close|>¦message¦<|sep|>",
			endOfResponse + `<|open|>¦tools¦<|sep|>¦<|open|>¦call tool="weather" index="1"¦<|sep|>¦` +
				`<|open|>¦argument key="city" type="string"¦<|sep|>¦4242¦<|close|>¦argument¦<|sep|>¦` +
				`<|open|>¦argument key="days" type="number"¦<|sep|>¦365¦<|close|>¦argu¦ment¦<|sep|>¦<|close|>¦call¦<|sep|>`},
		{llamatest.TemplateGemma4, "<|channel>¦thought\nLet me see.\n¦<channel|>¦", "It is sunny.",
			`<|tool_call>¦call:weather{city:¦<|"|>¦4242¦<|"|>¦,days:365}¦<tool_call|>`},
		{llamatest.TemplateMistralMedium, "[THINK]¦Let me see.¦[/THINK]¦", "It is sunny.", `[TOOL_CALLS]¦weather¦[ARGS]¦{"city": "4242", "days": 365}`},
		{llamatest.TemplateLlama4, "", "It is sunny.",
			`<|python_start|>¦<|python_end|>¦{"name": "weather", ¦"parameters": {"city": "4242", "days": 365}}`},
	} {
		t.Run(family.template, func(t *testing.T) {
			t.Parallel()
			template := llamatest.Template(t, family.template)
			answerer := smallEngine(t, llamatest.Model{Template: template, Says: family.reasoning + family.answer})
			caller := smallEngine(t, llamatest.Model{Template: template, Says: family.reasoning + family.call})
			answer := engine.Message{Role: "assistant", Content: "It is sunny."}
			call := engine.Message{Role: "assistant", Calls: []engine.Call{{Name: "weather", Arguments: `{"city": "4242", "days": 365}`}}}
			if family.reasoning != "" {
				answer.Reasoning = "Let me see."
				call.Reasoning = "Let me see."
			}

			req := engine.Request{Tools: []engine.Tool{weather}, Effort: engine.EffortHigh}
			for _, turn := range []struct {
				model     *llama.Engine
				ask, want engine.Message
				finish    engine.Finish
			}{
				{answerer, engine.Message{Role: "user", Content: "Hello"}, answer, engine.FinishStop},
				{caller, engine.Message{Role: "user", Content: "And tomorrow?"}, call, engine.FinishCalls},
				{answerer, engine.Message{Role: "tool", Content: "Sun"}, answer, engine.FinishStop},
				{answerer, engine.Message{Role: "user", Content: "Thanks"}, answer, engine.FinishStop},
			} {
				req.Messages = append(req.Messages, turn.ask)
				if family.template == llamatest.TemplateDeepSeekV31 && turn.ask.Role == "tool" {
					// This family does not reason between a tool's result and its answer.
					turn.model = smallEngine(t, llamatest.Model{Template: template, Says: family.answer})
					turn.want.Reasoning = ""
				}
				got, result := reply(t, turn.model, req)
				if !reflect.DeepEqual(got, turn.want) || result.Finish != turn.finish || (result.ReasoningTokens > 0) != (got.Reasoning != "") {
					t.Fatalf("after %q: got %+v, %+v; want %+v", turn.ask.Content, got, result, turn.want)
				}
				req.Messages = append(req.Messages, got)
			}
		})
	}
}

func TestAReplyInUnknownMarkupFailsAndSaysWhatToDo(t *testing.T) {
	t.Parallel()
	e := smallEngine(t, llamatest.Model{Template: llamatest.Template(t, llamatest.TemplateLFM2), Says: "<|tool_call_start|>¦[weather()]¦<|tool_call_end|>"})
	if got, err := try(t.Context(), e, ask("Hi")); err == nil || !strings.Contains(err.Error(), "kestrel export") || got.text != "" {
		t.Errorf("got %q and %v", got.text, err)
	}
}

// wild gives a request so high a temperature that a random model writes anything that its grammar
// allows.
func wild(req engine.Request, seed int64) engine.Request {
	req.MaxTokens = 2000
	req.Effort = engine.EffortNone
	// Suppress bytes from 128 up unless the grammar allows nothing else, because random ones would
	// form invalid UTF-8.
	req.Sampling = engine.Sampling{Temperature: engine.Given(50.0), Seed: seed, LogitBias: make(map[int]float64)}
	for token := range 262 {
		if token < 2 || token >= 3+128 {
			req.Sampling.LogitBias[token] = -1e9
		}
	}
	return req
}

func validate(t *testing.T, schema json.RawMessage, text string) {
	t.Helper()
	c := jsonschema.NewCompiler()
	c.AddResource("schema.json", must(jsonschema.UnmarshalJSON(strings.NewReader(string(schema)))))
	value, err := jsonschema.UnmarshalJSON(strings.NewReader(text))
	if err == nil {
		err = c.MustCompile("schema.json").Validate(value)
	}
	if err != nil {
		t.Errorf("%q does not match %s: %v", text, schema, err)
	}
}

func TestEvenARandomModelMakesTheCallThatItMust(t *testing.T) {
	t.Parallel()
	for _, name := range []string{
		llamatest.TemplateQwen3, llamatest.TemplateQwen3Coder, llamatest.TemplateGPTOSS, llamatest.TemplateDeepSeekV4,
		llamatest.TemplateDeepSeekV31, llamatest.TemplateGLM, llamatest.TemplateKimiK3, llamatest.TemplateLlama4, llamatest.TemplateMixtral,
		llamatest.TemplateGemma4, llamatest.TemplateMistralMedium,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := smallEngine(t, llamatest.Model{Template: llamatest.Template(t, name), Tags: tagsOf(name)})
			req := wild(ask("Hi"), 1)
			// Suppress the letter a, or gpt-oss would begin an "analysis" section and never end it.
			req.Sampling.LogitBias[3+'a'] = -1000
			req.Tools = []engine.Tool{weather}
			req.MustCall = true
			got, result := reply(t, e, req)
			if result.Finish != engine.FinishCalls || len(got.Calls) != 1 || got.Calls[0].Name != "weather" || got.Content != "" {
				t.Fatalf("got %+v, %+v", got, result)
			}
			validate(t, weather.Parameters, got.Calls[0].Arguments)

			req.Tools = nil
			req.MustCall = false
			req.Schema = weather.Parameters
			got, _ = reply(t, e, req)
			validate(t, req.Schema, got.Content)
		})
	}
}

func TestWhateverASchemasGrammarAllowsMatchesIt(t *testing.T) {
	t.Parallel()
	e := smallEngine(t, llamatest.Model{})
	for _, schema := range []string{
		`{"type": "object", "properties": {"a": {"type": "boolean"}, "b\"": {"const": [1, 2]}, "c": {"type": ["null", "number"]}}, "required": ["b\""]}`,
		`{"properties": {"a": {"enum": [1, "x", null]}, "b": {"type": "integer"}}, "additionalProperties": false}`,
		`{"type": "array", "items": {"type": "string", "minLength": 2, "maxLength": 4}, "minItems": 2, "maxItems": 3}`,
		`{"type": "array", "prefixItems": [{"type": "integer", "minimum": -17, "exclusiveMaximum": 130}, {"type": "string", "format": "date"}]}`,
		`{"type": "array", "minItems": 9, "items": {"type": "number", "exclusiveMinimum": -0.25, "maximum": 0.3}}`,
		`{"type": "array", "minItems": 9, "items": {"type": "integer", "minimum": 98, "maximum": 1203}}`,
		`{"type": "string", "pattern": "^[A-Z]{2}-(\\d+|x\\.\")$"}`,
		`{"$ref": "#/$defs/list", "$defs": {"list": {"anyOf": [{"type": "null"}, {"properties": {"next": {"$ref": "#/$defs/list"}}, "required": ["next"]}]}}}`,
		`{"type": "integer", "anyOf": [{"minimum": 5, "maximum": 7}, {"minimum": -3, "maximum": -1}]}`,
		`{"allOf": [{"properties": {"a": {"type": "null"}}, "required": ["a"]}, {"properties": {"b": {"const": 2}}, "required": ["b"]}]}`,
	} {
		replies := make(map[string]bool)
		for seed := range int64(12) {
			req := wild(ask("Hi"), seed)
			req.Schema = json.RawMessage(schema)
			got, _ := reply(t, e, req)
			validate(t, req.Schema, got.Content)
			replies[got.Content] = true
		}
		if len(replies) < 3 {
			t.Errorf("%s allowed only %v", schema, replies)
		}
	}
}

func TestARequestAtFaultIsSaidToBe(t *testing.T) {
	t.Parallel()
	e := smallEngine(t, llamatest.Model{Template: llamatest.Template(t, llamatest.TemplateQwen35)})
	for want, edit := range map[string]func(*engine.Request){
		"multipleOf":                        func(r *engine.Request) { r.Schema = json.RawMessage(`{"type": "integer", "multipleOf": 3}`) },
		"compile the grammar":               func(r *engine.Request) { r.Schema = json.RawMessage(`{"$ref": "#"}`) },
		"names no part of this JSON schema": func(r *engine.Request) { r.Schema = json.RawMessage(`{"$ref": "other.json"}`) },
		"no tools":                          func(r *engine.Request) { r.MustCall = true },
		"token 9999":                        func(r *engine.Request) { r.Sampling.LogitBias = map[int]float64{9999: 1} },
		"must come right after":             func(r *engine.Request) { r.Messages[0].Role = "tool" },
		"No user query":                     func(r *engine.Request) { r.Messages[0].Role = "system" },
		"must be from 0 to 1":               func(r *engine.Request) { r.Sampling.MinP = engine.Given(2.0) },
	} {
		req := ask("Hi")
		edit(&req)
		_, err := try(t.Context(), e, req)
		if _, ok := errors.AsType[*engine.RequestError](err); !ok || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want a refusal with %q", err, want)
		}
	}
	_, err := try(t.Context(), e, ask(strings.Repeat("x", 9000)))
	if long, ok := errors.AsType[*engine.TooLongError](err); !ok || long.PromptTokens < 9000 || long.ContextTokens != 8192 {
		t.Errorf("a prompt longer than the context gave %v", err)
	}
}

func TestEachSettingOfTheSamplerHasItsEffect(t *testing.T) {
	t.Parallel()
	e := smallEngine(t, llamatest.Model{Metadata: gguf.Metadata{{Key: "general.sampling.temp", Value: float32(3)}}})
	with := func(s engine.Sampling) string {
		req := ask(question)
		req.Sampling = s
		return chat(t, e, req).text
	}
	greedy := with(engine.Sampling{})
	hot := engine.Given(3.0)
	for name, test := range map[string]struct {
		engine.Sampling
		isGreedy bool
	}{
		"top_k":                 {engine.Sampling{Temperature: hot, TopK: engine.Given(1)}, true},
		"a top_p of 0":          {engine.Sampling{Temperature: hot, TopP: engine.Given(0.0)}, true},
		"min_p":                 {engine.Sampling{Temperature: hot, MinP: engine.Given(1.0)}, true},
		"repeat_penalty":        {engine.Sampling{RepeatPenalty: engine.Given(100.0)}, false},
		"presence_penalty":      {engine.Sampling{PresencePenalty: engine.Given(2.0)}, false},
		"frequency_penalty":     {engine.Sampling{FrequencyPenalty: engine.Given(2.0)}, false},
		"repeat_last_n":         {engine.Sampling{RepeatPenalty: engine.Given(100.0), RepeatLastN: engine.Given(0)}, true},
		"logit_bias":            {engine.Sampling{LogitBias: map[int]float64{3 + int(greedy[0]): -100}}, false},
		"the recommended":       {engine.Sampling{Recommended: true}, false},
		"zero over recommended": {engine.Sampling{Recommended: true, Temperature: engine.Given(0.0)}, true},
	} {
		if got := with(test.Sampling); (got == greedy) != test.isGreedy {
			t.Errorf("%s gave %q, and greedy sampling %q", name, got, greedy)
		}
	}
	if with(engine.Sampling{Recommended: true}) != with(engine.Sampling{Temperature: hot}) {
		t.Error("the file's recommended temperature was not used")
	}
	if with(engine.Sampling{Temperature: hot, TypicalP: engine.Given(0.01)}) == with(engine.Sampling{Temperature: hot}) {
		t.Error("typical_p changed nothing")
	}
}

func TestABarePromptIsContinuedAsItIs(t *testing.T) {
	t.Parallel()
	e := smallEngine(t, llamatest.Model{Says: " <think>¦one ¦</think>¦ two "})
	if got := chat(t, e, engine.Request{Prompt: "Go"}); got.text != " <think>one </think> two " || got.result.PromptTokens != 4 {
		t.Errorf("got %v", got)
	}
}

func TestAHybridResumesFromACheckpoint(t *testing.T) {
	t.Parallel()
	path := llamatest.Model{Arch: llamatest.Qwen3Next, Quantised: true}.Write(t)
	cfg := onCPU(t)
	e := openWeights(t, path).engine(t, cfg)
	long := strings.Repeat(question, 20)
	earlier := []string{long, "Yes.", long, "No.", long}
	first, before := reply(t, e, ask(earlier...))
	for _, next := range []struct {
		engine.Request
		// maxTokens is the most tokens of the prompt that may need to be evaluated again.
		maxTokens int
	}{
		{ask(append(earlier, first.Content, "Why?")...), before.PromptTokens * 15 / 100},
		{ask(long, "Yes.", "An edited question."), 100},
	} {
		_, result := reply(t, e, next.Request)
		if result.PromptTokens-result.CachedTokens > next.maxTokens {
			t.Errorf("after %+v, the next turn was %+v", before, result)
		}
		if resumed := e.Logits(); resumed != chat(t, closing(t, llama.NewFile(cfg, path)), next.Request).logits {
			t.Error("the logits differ from those of a fresh start")
		}
	}
}

func TestATemplateThatNeverEndsIsStopped(t *testing.T) {
	t.Parallel()
	for name, body := range map[string]string{
		"time":      "{% set n = range(9999) %}{% for a in n %}{% for b in n %}{% for c in n %}{% endfor %}{% endfor %}{% endfor %}",
		"memory":    "{% set ns = namespace(s='xx') %}{% for a in range(99) %}{% set ns.s = ns.s + ns.s %}{% endfor %}",
		"recursion": "{% macro f() %}{{ f() }}{% endmacro %}{{ f() }}",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := smallEngine(t, llamatest.Model{Template: "{% if messages[0].content == 'Loop' %}" + body + "{% endif %}{{ messages[0].content }}"})
			want := chat(t, e, ask("Hi"))
			if _, err := try(t.Context(), e, ask("Loop")); err == nil || !regexp.MustCompile("may be in an endless loop|stack").MatchString(err.Error()) {
				t.Errorf("got %v", err)
			}
			expect(t, e, ask("Hi"), want)
		})
	}
}

func TestAShortChatWithTheTrainedModelLeavesMostExpertsAlone(t *testing.T) {
	t.Parallel()
	w := openWeights(t, "../../../models/fledgling.gguf")
	got := chat(t, w.engine(t, onCPU(t)), ask("Why do kestrels hover?"))
	all := w.Len() - w.Dense()
	if fetched := len(slices.Concat(w.asks...)); fetched > all/2 {
		t.Errorf("%q took %d of %d experts", got.text, fetched, all)
	}
}

func TestARequestCanLowerTheContext(t *testing.T) {
	t.Parallel()
	e := smallEngine(t, llamatest.Model{})
	req := ask(question)
	_, whole := reply(t, e, req)
	req.ContextTokens = whole.PromptTokens + 2
	if _, got := reply(t, e, req); got.ReplyTokens != 2 || got.Finish != engine.FinishLength {
		t.Errorf("with room for two tokens, the result is %+v", got)
	}
	req.ContextTokens = whole.PromptTokens
	_, err := try(t.Context(), e, req)
	if _, tooLong := errors.AsType[*engine.TooLongError](err); !tooLong || !strings.Contains(err.Error(), "num_ctx") {
		t.Errorf("with no room, the chat gave %v", err)
	}
}
