package dialect

import (
	"encoding/json"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

var tools = []engine.Tool{
	{Name: "write", Description: "Writes a file.", Parameters: json.RawMessage(`{"type": "object", "required": ["text"], "properties": {
		"text": {"type": "string", "description": "What to write."}, "name": {"type": "string"},
		"mode": {"type": "integer"}, "sync": {"type": "boolean"}}}`)},
	{Name: "get-time"},
}

// calls are tool calls with awkward arguments: a string that looks like a number, and a string with
// markup in it and white space at both ends.
var calls = []engine.Call{
	{Name: "write", Arguments: `{"text": "  if a < b {\n\t\"é\" }\n", "name": "42", "mode": 420, "sync": true}`},
	{Name: "get-time", Arguments: `{}`},
}

func begin(t testing.TB, source string, req engine.Request) Turn {
	t.Helper()
	return realModel(source).begin(t, req)
}

// parse feeds a reply to a parser, and returns the resulting message. See tokensOf.
func parse(p *Parser, reply string, step int) engine.Message {
	return parseTokens(p, tokensOf(p, reply, step), false)
}

// fuzzedParser returns a parser for one of the families. For half of the numbers, the vocabulary has no token for any tag.
func fuzzedParser(family uint8) *Parser {
	all := dialects()
	d := all[int(family)%len(all)]
	var vocabulary []Token
	if int(family)/len(all)%2 == 0 {
		vocabulary = special(append(llamatest.Tags(), d.announcers...)...)
	}
	return newParser(d.withVocabulary("</think>", vocabulary), "", toolsOf(tools))
}

// TestCallsSurviveEachRealTemplate renders tool calls with each real chat template, and checks that
// the parser reads them back. A template writes calls in the same way as its model does.
func TestCallsSurviveEachRealTemplate(t *testing.T) {
	for name, end := range map[string]string{
		llamatest.TemplateQwen3: "<|im_end|>", llamatest.TemplateQwen3Coder: "<|im_end|>", llamatest.TemplateQwen35: "<|im_end|>",
		llamatest.TemplateGPTOSS: "<|call|>", llamatest.TemplateGLM: "<|observation|>", llamatest.TemplateKimiK3: "<|end_of_msg|>",
		llamatest.TemplateDeepSeekV3: "<｜end▁of▁sentence｜>", llamatest.TemplateDeepSeekV31: "<｜end▁of▁sentence｜>",
		llamatest.TemplateDeepSeekV4: "<｜end▁of▁sentence｜>",
		llamatest.TemplateLlama3:     "<|eot_id|>", llamatest.TemplateLlama4: "<|eot|>", llamatest.TemplateMixtral: "[INST]",
	} {
		t.Run(name, func(t *testing.T) {
			source := llamatest.Template(t, name)
			first := engine.Request{Messages: []engine.Message{{Role: "user", Content: "Go"}}, Tools: tools, Effort: engine.EffortNone}
			second := first
			second.Messages = append(second.Messages, engine.Message{Role: "assistant", Calls: calls},
				engine.Message{Role: "tool", Content: "written"}, engine.Message{Role: "tool", Content: "noon"})
			prompt := begin(t, source, first).Prompt
			whole := begin(t, source, second).Prompt
			if !strings.Contains(prompt, "What to write.") || !strings.Contains(whole, "written") || !strings.Contains(whole, "noon") {
				t.Fatalf("the tools or their results are not in:\n%s", whole)
			}

			want := calls
			if dialectOf(source).oneCall {
				want = calls[:1]
			}
			common := 0
			for common < len(prompt) && prompt[common] == whole[common] {
				common++
			}
			// Some templates end a prompt with an empty reasoning section, but leave it out when
			// they render that turn as history.
			if at := strings.LastIndex(prompt, "<think>"); at >= common-len("<think>") {
				common = min(common, at)
			}
			reply, _, _ := strings.Cut(whole[common:], end)
			for _, step := range []int{1, 7, len(reply)} {
				if got := parse(begin(t, source, first).Parser, reply, step); !reflect.DeepEqual(got, engine.Message{Calls: want}) {
					t.Errorf("%q gave %+v", reply, got)
				}
			}
		})
	}
}

func TestParsing(t *testing.T) {
	call := []engine.Call{{Name: "write", Arguments: `{"text": "</tool_call>"}`}}
	for name, test := range map[string]struct {
		template, reply string
		want            engine.Message
	}{
		"tags in an answer":     {"<tool_call>", "Use <think> and </think>, a <", engine.Message{Content: "Use <think> and </think>, a <"}},
		"an unfinished thought": {"<tool_call>", "\n<think> Hm,\n\nhm ", engine.Message{Reasoning: "Hm,\n\nhm"}},
		"an opened thought":     {"<think>\n", "Hm</think>\n\nYes", engine.Message{Reasoning: "Hm", Content: "Yes"}},
		"a call after content": {"<tool_call>", `Sure. <tool_call>{"name":"write","arguments":{"text": "</tool_call>"}}</tool_call>`,
			engine.Message{Content: "Sure.", Calls: call}},
		"the name last":     {"<tool_call>", `<tool_call>{"arguments": {"text": "</tool_call>"}, "name": "write"}</tool_call>`, engine.Message{Calls: call}},
		"JSON, but no call": {"<|header_start|>", `{"name": "Ada"}`, engine.Message{Content: `{"name": "Ada"}`}},
		"two answers": {"<|channel|>", "<|channel|>commentary<|message|>First.<|end|><|start|>assistant<|channel|>final <|constrain|>json<|message|>1",
			engine.Message{Content: "First.\n\n1"}},
		"GLM 4.5": {"<arg_key>", "\n<think></think>\n<tool_call>write\n<arg_key>text</arg_key>\n<arg_value></tool_call></arg_value>\n</tool_call>",
			engine.Message{Calls: call}},
		"DeepSeek V3.2": {"｜DSML｜function_calls>", "<｜DSML｜function_calls>\n<｜DSML｜invoke name=\"write\">\n" +
			"<｜DSML｜parameter name=\"text\" string=\"true\"></tool_call></｜DSML｜parameter>\n</｜DSML｜invoke>", engine.Message{Calls: call}},
		"DeepSeek V4.1": {"<｜DSML｜ calls>", "<｜DSML｜ calls>\n<｜DSML｜ invoke name=\"write\">\n" +
			"<｜DSML｜ parameter name=\"text\" string=\"true\"></tool_call></｜DSML｜ parameter>\n</｜DSML｜ invoke>", engine.Message{Calls: call}},
		"Kimi K2": {"<|im_middle|>", `<think>Hm</think><|tool_calls_section_begin|><|tool_call_begin|>functions.write:0<|tool_call_argument_begin|>` +
			`{"text": "</tool_call>"}<|tool_call_end|><|tool_calls_section_end|>`, engine.Message{Reasoning: "Hm", Calls: call}},
	} {
		for _, step := range []int{1, 1000} {
			turn := begin(t, test.template, engine.Request{Messages: []engine.Message{{Role: "user"}}, Tools: tools})
			if got := parse(turn.Parser, test.reply, step); !reflect.DeepEqual(got, test.want) {
				t.Errorf("%s: got %+v, want %+v", name, got, test.want)
			}
		}
	}
}

// callsAndResults is a template that shows no call, so each is written into its message. withoutWrittenCalls takes those out of a prompt.
const callsAndResults = "{# <tool_call> tool_calls #}{% for m in messages %}{{ m.tool_call_id }}={{ m.content }} {% endfor %}"

func withoutWrittenCalls(prompt string) string {
	return regexp.MustCompile(`(?s)<tool_call>.*?</tool_call>`).ReplaceAllString(prompt, "")
}

func TestResultsArePutInTheOrderOfTheirCalls(t *testing.T) {
	const template = callsAndResults
	messages := []engine.Message{
		{Role: "assistant", Calls: []engine.Call{{ID: "x", Name: "a"}, {ID: "y", Name: "b"}}},
		{Role: "tool", CallID: "y", Content: "B"}, {Role: "tool", CallID: "x", Content: "A"},
	}
	if got := withoutWrittenCalls(begin(t, template, engine.Request{Messages: messages}).Prompt); got != "= functions.a:0=A functions.b:1=B " {
		t.Errorf("got %q", got)
	}
	if messages[0].Calls[0].ID != "x" || messages[1].CallID != "y" {
		t.Errorf("the request was changed to %+v", messages)
	}
}

func FuzzParser(f *testing.F) {
	for i, d := range dialects() {
		text := d.think.open + " a\xc3 " + d.think.end + d.answer + "é b\u2003\n" + d.calls.open + string(d.call)
		f.Add(uint8(i), strings.NewReplacer("$NAME", "write", "$INDEX", "1", "$JSON", "{}", "$ARGUMENTS", string(d.argument)).Replace(text))
		call := strings.NewReplacer("$NAME", "write", "$INDEX", "1", "$JSON", "{}", "$ARGUMENTS", "").Replace(d.calls.open + string(d.call) + d.calls.end)
		f.Add(uint8(i+len(dialects())), call+"a")
		f.Add(uint8(i), "a:\n```\n["+call+","+call+"]\n```\n`"+call+"` b.\n"+d.think.end+"c")
	}
	f.Fuzz(func(t *testing.T, family uint8, reply string) {
		got := parse(fuzzedParser(family), reply, 1)
		atOnce := parse(fuzzedParser(family), reply, len(reply)+1)
		if !reflect.DeepEqual(got, atOnce) || !utf8.ValidString(got.Content) || !utf8.ValidString(got.Reasoning) || hasToken(got.Content+got.Reasoning) {
			t.Errorf("a byte at a time gave %+q, and at once %+q", got, atOnce)
		}
		for _, call := range got.Calls {
			if !json.Valid([]byte(call.Arguments)) || toolNamed(toolsOf(tools), call.Name) == nil || hasToken(call.Arguments) {
				t.Errorf("the call is %+v", call)
			}
		}
	})
}
