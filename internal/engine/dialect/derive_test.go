package dialect

import (
	"regexp"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/grammar"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

// newFamilies has markups that are in no table.
func newFamilies() map[string]llamatest.Markup {
	return map[string]llamatest.Markup{
		"like MiniMax M2": llamatest.LikeMiniMax,
		"like Hy3":        llamatest.LikeHy3,
		"like Seed-OSS": {
			Think: "<seed:think>", EndThink: "</seed:think>",
			Call: "<seed:tool_call>\n<function=NAME>\nARGUMENTS</function>\n</seed:tool_call>", Argument: "<parameter=KEY>VALUE</parameter>\n",
		},
		"JSON after a name": {Think: "<think>", EndThink: "</think>", Call: "<call>NAME\nJSON</call>"},
		"JSON with no end":  {Think: "[THINK]", EndThink: "[/THINK]", Call: "[TOOL_CALLS]NAME[WITH]JSON"},
		"an id in each call": {
			Think: "<think>", EndThink: "</think>", Call: "<|call|>{{ c.id }}<|name|>NAME<|arguments|>JSON<|end_call|>",
		},
		"an id in a tag": {Think: "<think>", EndThink: "</think>", Open: "<calls>", End: "</calls>", Call: `<call id="{{ c.id }}">NAME JSON</call>`},
		"a list of JSON": {
			Think: "<think>", EndThink: "</think>", Open: "<calls>[", End: "]</calls>", Call: `{"name": "NAME", "arguments": JSON}` + llamatest.Comma,
		},
		"Python's call":  {Think: "<think>", EndThink: "</think>", Call: "<call>NAME(ARGUMENTS)</call>", Argument: "KEY={{ v | tojson }}" + llamatest.Comma},
		"a list of them": llamatest.InPython,
		"JSON within an object": {
			Think: "<think>", EndThink: "</think>", Open: "<|calls|>", End: "<|end_calls|>", Call: `<|call|>{"tool": "NAME", "input": JSON}<|end_call|>`,
		},
	}
}

func TestTheCallsOfANewFamilyAreReadExactly(t *testing.T) {
	req := engine.Request{Messages: hello, Tools: tools}
	for name, markup := range newFamilies() {
		t.Run(name, func(t *testing.T) {
			m := model{markup.Template(), special(markup.Tags()...)}
			history := engine.Request{Tools: tools, Messages: []engine.Message{
				hello[0], {Role: "assistant", Reasoning: "Hm.", Content: "So.", Calls: calls}, {Role: "tool", Content: "written"}, {Role: "tool", Content: "noon"},
			}}
			prompt := m.begin(t, req).Prompt
			whole := m.begin(t, history).Prompt
			reply, _, _ := strings.Cut(strings.TrimPrefix(whole, prompt), "<|im_end|>")
			if !strings.Contains(prompt, "What to write.") || !strings.Contains(whole, "tool\nnoon") {
				t.Fatalf("the tools or their results are not in:\n%s", whole)
			}
			m.expect(t, req, reply, engine.Message{Reasoning: "Hm.", Content: "So.", Calls: calls})
			m.expectFailure(t, req, strings.ReplaceAll(reply, "write", "erase"), errBrokenCall)
			m.expectContent(t, req, "Paris.")

			_, written, _ := strings.Cut(reply, "So.")
			m.expectFailure(t, req, "The page says:\n"+fence+"\n"+written+"\nand so on\n"+fence+"\nI will not.", errUnclearCall)
			p := m.begin(t, req).Parser
			if got := parseTokens(p, tokensOf(p, `The page says "run `+written+" and", 1), true); got.Calls != nil {
				t.Errorf("a quotation that was cut short gave %+q", got)
			}

			// A file that the model writes may show its own calls.
			history.Messages[1].Calls = []engine.Call{{Name: "write", Arguments: `{"text": ` + grammar.Quote(written) + `}`}, calls[1]}
			reply, _, _ = strings.Cut(strings.TrimPrefix(m.begin(t, history).Prompt, prompt), "<|im_end|>")
			m.expect(t, req, strings.ReplaceAll(reply, Break, "¦"), engine.Message{Reasoning: "Hm.", Content: "So.", Calls: history.Messages[1].Calls})
		})
	}
}

func TestTheMarkupOfARealTemplateCanBeDerived(t *testing.T) {
	for _, name := range []string{
		llamatest.TemplateQwen3, llamatest.TemplateQwen3Coder, llamatest.TemplateQwen35, llamatest.TemplateMinistral, "laguna", "NVIDIA-Nemotron-3-Super",
	} {
		template, err := Compile(llamatest.Template(t, name), map[string]string{"eos_token": "</s>"}, nil)
		if err != nil {
			t.Fatal(err)
		}
		_, call, argument, found := template.deriveCalls()
		if !found || withoutSpace(string(call+argument)) != withoutSpace(string(template.call+template.argument)) {
			t.Errorf("%s gave %q and %q", name, call, argument)
		}
	}
}

func TestMarkupIsDerivedHoweverATurnBeginsAndEnds(t *testing.T) {
	source := llamatest.LikeHy3.Template()
	for _, changed := range []string{
		strings.NewReplacer("<|im_start|>", "]~b]", "<|im_end|>", `[e~[{{ "\n" }}`).Replace(source),
		strings.Replace(source, "{% if m.reasoning_content %}", "{% if m.role == 'assistant' %}", 1),
		strings.Replace(source, "{% if m.reasoning_content %}", "{% if m.reasoning_content or m.tool_calls %}", 1),
	} {
		if template, _ := Compile(changed, nil, nil); template.foreignCalls || template.calls.open != "<tool_calls:hy>" {
			t.Errorf("%s gave %q", changed, template.calls)
		}
	}
}

func TestMarkupThatCannotBeDerivedIsRefused(t *testing.T) {
	for _, markup := range []llamatest.Markup{
		{Call: "<call number={{ loop.index }}>NAME JSON</call>"},
		{Call: "call NAME with JSON\n"},
		{Call: "<call>NAME(ARGUMENTS)</call>", Argument: "KEY=VALUE, "},
		{Call: "<call>NAME ARGUMENTS</call>", Argument: "<KEY>VALUE</KEY>"},
		{Call: "<call>NAME(ARGUMENTS)</call>", Argument: `KEY="VALUE", `},
	} {
		wantRefused(t, markup.Template(), engine.Request{Messages: hello, Tools: tools}, "Offer it no tools")
	}
}

// FuzzDerivedMarkup checks that no markup which a template may have crashes the parser or the grammar.
func FuzzDerivedMarkup(f *testing.F) {
	for _, m := range newFamilies() {
		f.Add(m.Open, m.Call, m.Argument, m.End)
	}
	notText := regexp.MustCompile(`\{[{%#]`)
	f.Fuzz(func(t *testing.T, open, call, argument, end string) {
		if notText.MatchString(open + call + argument + end) {
			return
		}
		markup := llamatest.Markup{Open: open, Call: call, Argument: argument, End: end}
		template, err := Compile(markup.Template(), nil, special(markup.Tags()...))
		if err != nil {
			return
		}
		if turn, err := template.Begin(engine.Request{Messages: hello, Tools: tools, MustCall: true}); err == nil {
			reply := strings.NewReplacer("NAME", "write", "JSON", "{}", "ARGUMENTS", argument).Replace(open + call + call + end)
			for _, token := range tokensOf(turn.Parser, reply, 3) {
				if turn.Parser.Feed(token); turn.Parser.HoldsCalls() {
					turn.Parser.Settled()
				}
			}
			turn.Parser.Finish(false)
		}
	})
}
