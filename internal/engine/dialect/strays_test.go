package dialect

import (
	"regexp"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

func TestAnUnknownControlTokenJoinsNoTexts(t *testing.T) {
	const chat = "{% for m in messages %}<|start|>{% if m.plan %}<|inner|>{{ m.plan }}<|outer|>{% endif %}{{ m.content }}<|stop|>{% endfor %}<|start|><|reply|>"
	vocabulary := special("<|start|>", "<|stop|>", "<|inner|>", "<|outer|>", "<|reply|>", "<|other|>", "<|begin_of_box|>", "<|end_of_box|>")
	for _, template := range []string{chat, chat + "{# <tool_call> #}"} {
		for reply, want := range map[string]string{
			"<|inner|>Perhaps 1<|outer|>7":              "",
			"<|inner|>Perhaps":                          "",
			"Perhaps 1<|other|>\n¦7":                    "",
			"Perhaps 1<|reply|>7":                       "",
			"4<|start|>user\n2 more?":                   "",
			"<|reply|>7<|stop|>\n":                      "7",
			"It is <|begin_of_box|>7<|end_of_box|>, so": "It is 7, so",
		} {
			p := model{template, vocabulary}.begin(t, engine.Request{Messages: hello}).Parser
			var tokens []Token
			for _, text := range regexp.MustCompile(`<\|\w+\|>|[^<¦]+`).FindAllString(reply, -1) {
				tokens = append(tokens, Token{ID: -1, Text: text, Special: text[0] == '<', Control: text[0] == '<'})
			}
			got := parseTokens(p, tokens, true)
			if fails := want == ""; (p.Err() != nil) != fails || (!fails && got.Content != want) {
				t.Errorf("%q gave %+q and %v", reply, got, p.Err())
			}
		}
	}
}

func TestOnlyTagsAroundTheAssistantsWordsAreAWrapper(t *testing.T) {
	const xml = "<response>\nok\n</response>"
	each := func(message string) string { return "{% for m in messages %}" + message + "{% endfor %}<think>" }
	for template, want := range map[string]string{
		each("{% if m.role == 'tool' %}<response>{{ m.content }}</response>{% else %}{{ m.content }}{% endif %}{# </think> #}"): xml,
		each("{{ m.content }}{# </think><response></response> #}"):                                                              xml,
		each("<think></think><response>{{ m.content }}</response>"):                                                             "ok",
		each("{{ m.content.split('<response>')[-1].replace('</response>', '') }}{# </think> #}"):                                "ok",
		"Answer within <response></response>." + each("{{ m.content }}{# </think> #}"):                                          "ok",
	} {
		model{template: template}.expect(t, engine.Request{Messages: hello}, "Hm.</think>"+xml, engine.Message{Reasoning: "Hm.", Content: want})
	}
}

func TestAModelMayMentionTheTagsOfItsInstructions(t *testing.T) {
	const template = `<thinking_rules>Think.</thinking_rules>{% if tools %}<tools>{% for t in tools %}<tool>{{ t | tojson }}</tool>{% endfor %}</tools>{% endif %}` +
		`{% for m in messages %}<turn>{% if m.reasoning_content %}<think>{{ m.reasoning_content }}</think>{% endif %}{{ m.content }}` +
		`{% for c in m.tool_calls %}<run>{{ c.function.name }}{{ c.function.arguments | tojson }}</run>{% endfor %}<end>{% endfor %}<turn>`
	m := model{template, special("<think>", "</think>", "<run>", "</run>")}
	const words = "See <tools>¦ and ¦</tool>¦."
	req := engine.Request{Messages: hello, Tools: tools, Effort: engine.EffortHigh}
	m.expect(t, req, "<think>"+words+`</think><run>write{"text": "a"}</run>`, engine.Message{Reasoning: strings.ReplaceAll(words, "¦", ""), Calls: writes(1)})
	m.expectContent(t, engine.Request{Messages: hello}, words)
}

func TestReasoningWithOneSpelledTagDoesNotPassForTheAnswer(t *testing.T) {
	req := engine.Request{Messages: hello}
	realModel(qwen3).expectFailure(t, req, spelled("<think>")+"Secret.</think>Hello.", nil)
	realModel(qwen3).expectFailure(t, req, "<think>Secret."+spelled("</think>")+"Hello.", errUnclearReasoning)
}

func TestEachOfLlamasFormsIsACallAndNeverContent(t *testing.T) {
	req := engine.Request{Messages: hello, Tools: tools}
	llama3 := realModel("header_id|>")
	for _, call := range []string{
		`{"type": "function", ` + llamaCall[1:], "[" + llamaCall + "]", llamaCall + ";", `{"parameters": {"text": "a"}, "name": "write"}`, `[write(text="a")]`,
	} {
		llama3.expect(t, req, call, engine.Message{Calls: writes(1)})
		llama3.expect(t, req, "<|python_tag|>"+call, engine.Message{Calls: writes(1)})
		llama3.expectFailure(t, req, call+" is a call.", errUnclearCall)
	}
	llama3.expect(t, req, `<|python_tag|>write.call(text="a")`, engine.Message{Calls: writes(1)})
	realModel(llama).expect(t, req, `<|python_start|>[write(text='a'), write(text='a')]<|python_end|>`, engine.Message{Calls: writes(2)})
	for _, reply := range []string{`<|python_tag|>write("a")`, `<|python_tag|>print(1)`, `[write("a")]`} {
		llama3.expectFailure(t, req, reply, errBrokenCall)
	}
	realModel(llama).expectFailure(t, req, "<|python_start|>print(1)<|python_end|>", errBrokenCall)
	llama3.expectContent(t, req, "[see(below)] and write(text='a')")
}
