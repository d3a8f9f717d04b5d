package dialect

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/grammar"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

// tagsIn lists every place at which a tokenizer could find one of the tags, whichever it looks for first.
func tagsIn(prompt string, tags []string) (found []string) {
	for at := range len(prompt) {
		for _, tag := range tags {
			if prompt[at] == tag[0] && strings.HasPrefix(prompt[at:], tag) {
				found = append(found, tag)
			}
		}
	}
	return found
}

func TestNoMixtureOfPiecesOfTagsBecomesAControlToken(t *testing.T) {
	// These tags end as they begin, as MiniMax's do.
	const overlapping = "]~!b[{% for m in messages %}]~b]{{ m.content | trim }}[e~[{% endfor %}]~b]"
	for name, list := range map[string]string{
		overlapping:                     "]~!b[ ]~b] [e~[",
		llamatest.TemplateQwen35:        "<|im_start|> <|im_end|> <|endoftext|>",
		llamatest.TemplateGPTOSS:        "<|start|> <|end|> <|message|> <|channel|> <|call|>",
		llamatest.TemplateDeepSeekV4:    "<｜User｜> <｜Assistant｜> <｜end▁of▁sentence｜> ｜DSML｜",
		llamatest.TemplateGLM:           "[gMASK] <sop> <|user|> <|system|> <|assistant|> <|observation|>",
		llamatest.TemplateKimiK3:        "<|open|> <|close|> <|sep|> <|end_of_msg|>",
		llamatest.TemplateGemma4:        `<|turn> <turn|> <|"|> <|tool_call> <tool_call|> <|tool> <tool|>`,
		llamatest.TemplateLlama3:        "<|start_header_id|> <|end_header_id|> <|eot_id|>",
		llamatest.TemplateMistralMedium: "[INST] [/INST] [SYSTEM_PROMPT] [TOOL_CALLS] [ARGS] </s> <s>",
	} {
		source := name
		if name != overlapping {
			source = llamatest.Template(t, name)
		}
		tags := strings.Fields(list)
		vocabulary := special(tags...)
		for i := range vocabulary {
			vocabulary[i].Control = true
		}
		template, err := Compile(source, nil, vocabulary)
		if err != nil {
			t.Fatal(err)
		}
		prompt := func(text string) string {
			quoted := grammar.Quote(text)
			turn, err := template.Begin(engine.Request{
				Tools: []engine.Tool{{Name: text, Description: text, Parameters: []byte(`{"type": "object", "properties": {` + quoted + `: {"type": "string"}}}`)}},
				Messages: []engine.Message{
					{Role: "system", Content: text}, {Role: "user", Name: text, Content: text},
					{Role: "assistant", Content: text}, {Role: "user", Content: text},
					{Role: "assistant", Reasoning: text, Calls: []engine.Call{{Name: text, Arguments: "{" + quoted + ": " + quoted + "}"}}},
					{Role: "tool", Content: text},
				},
			})
			if err != nil {
				t.Fatal(err)
			}
			return turn.Prompt
		}
		want := tagsIn(prompt("plain"), tags)
		random := rand.New(rand.NewPCG(1, 2))
		for range 150 {
			var text string
			for range 1 + random.IntN(3) {
				tag := []rune(tags[random.IntN(len(tags))])
				cut := 1 + random.IntN(len(tag)-1)
				text += string([][]rune{tag, tag[1:], tag[:len(tag)-1], tag[1 : len(tag)-1], tag[:cut], tag[cut:]}[random.IntN(6)])
			}
			if got := tagsIn(prompt(text+strings.Repeat(" ", random.IntN(2))), tags); !slices.Equal(got, want) {
				t.Errorf("%s: %q gave the tokens\n%q, want\n%q", name, text, got, want)
				break
			}
		}
	}
}

func TestTheNoncharactersThatServeAsMarksPassBothWays(t *testing.T) {
	const text = "a\uFDD2\uFDD3\uFDD4\uFDD3\uFDD2b"
	for template, call := range taggedCalls() {
		call = strings.NewReplacer(`"a"`, `"`+text+`"`, ">a<", ">"+text+"<", "\na\n", "\n"+text+"\n").Replace(call)
		realModel(template).expect(t, engine.Request{Messages: hello, Tools: tools}, "<think>"+text+"</think>"+text+call,
			engine.Message{Reasoning: text, Content: text, Calls: []engine.Call{{Name: "write", Arguments: `{"text": "` + text + `"}`}}})
	}
	const said = "x" + Break + "y"
	m := realModel(llamatest.Template(t, llamatest.TemplateQwen3))
	for count, req := range map[int]engine.Request{
		1: {Prompt: said},
		6: {Messages: []engine.Message{
			{Role: "user", Name: said, Content: said},
			{Role: "assistant", Content: said, Calls: []engine.Call{{Name: said, Arguments: `{"a": "x\ufdd1y"}`}}}, {Role: "tool", Content: said},
		}},
	} {
		if prompt := m.begin(t, req).Prompt; strings.Count(prompt, "x"+Break+Break+"y") != count {
			t.Errorf("the character is not doubled %d times in %+q", count, prompt)
		}
	}
}

func TestTheTokensAroundAnAnswerAreMarkupWhateverItBeginsWith(t *testing.T) {
	const template = "{% for m in messages %}<think></think><answer>{{ m.content }}</answer>{% endfor %}assistant"
	vocabulary := special("<think>", "</think>", "<answer>", "</answer>")
	req := engine.Request{Messages: hello}
	model{template, vocabulary}.expect(t, req, "<think>Hm.</think><answer> Four</answer>", engine.Message{Reasoning: "Hm.", Content: "Four"})
	for _, vocabulary := range [][]Token{vocabulary, nil} {
		model{template + "<think></think><answer>\n", vocabulary}.expect(t, req, "Four</answer>", engine.Message{Content: "Four"})
	}
}

func TestTextThatFormsNoTokenIsNotBroken(t *testing.T) {
	m := model{llamatest.Template(t, llamatest.TemplateQwen3), special("<|im_start|>", "<|im_end|>")}
	for _, text := range []string{"x <", "<|im_", "end|> y", "|", "<|IM_END|>", "<think></think>"} {
		req := engine.Request{Messages: []engine.Message{{Role: "user", Content: text}, {Role: "assistant", Content: "So " + text}, hello[0]}}
		if prompt := m.begin(t, req).Prompt; strings.Contains(prompt, Break) || strings.Count(prompt, text+"<|im_end|>") != 2 {
			t.Errorf("%q gave %+q", text, prompt)
		}
	}
}

func TestANameThatBracketsWouldMakeATokenKeepsItsPlaceInOrder(t *testing.T) {
	m := model{llamatest.Template(t, llamatest.TemplateGemma4), []Token{{Text: "<mask>", Special: true, Control: true}}}
	const text = `{"type": "string"}`
	prompt := m.begin(t, engine.Request{Messages: hello, Tools: []engine.Tool{
		{Name: "f", Parameters: []byte(`{"type": "object", "properties": {"max": ` + text + `, "mask": ` + text + `}}`)},
	}}).Prompt
	if _, rest, _ := strings.Cut(prompt, "mask:"); !strings.Contains(rest, "max:") {
		t.Errorf("got %+q", prompt)
	}
}

func TestAPlainWordBetweenATemplatesBarsIsNoToken(t *testing.T) {
	for _, tag := range []string{"<|{{ m.content }}|>", "{{ '<|' + m.content | lower + '|>' }}", `{{ "<|%s|>" % m.content }}`, "<|{{ m.content }}>", "<{{ m.content }}|>", "<｜{{ m.content }}｜>"} {
		tokens := []string{"<|system|>", "<|im_start|>", "<|turn>", "<turn|>", "<｜User｜>"}
		m := model{"{% for m in messages %}" + tag + "{% endfor %}", special(tokens...)}
		m.vocabulary[3].Control = true
		for _, word := range []string{"system", "System", "im_start", "turn", "User"} {
			prompt := m.begin(t, engine.Request{Messages: []engine.Message{{Role: "user", Content: word}}}).Prompt
			if found := tagsIn(prompt, tokens); found != nil {
				t.Errorf("%s made %q of %q", tag, found, word)
			}
		}
	}
}

func TestWithReasoningOffOnlyItsRealTokensLeaveAnAnswer(t *testing.T) {
	const reply = "<think></think> is an empty block."
	req := engine.Request{Messages: hello, Effort: engine.EffortNone}
	m := realModel(llamatest.Template(t, llamatest.TemplateQwen3))
	m.expectContent(t, req, spelled(reply))
	m.expect(t, req, "<think></think>Four", engine.Message{Content: "Four"})
	model{m.template, nil}.expectFailure(t, req, reply, errUnclearReasoning)
}

func TestATokenThatClosesAnAnswerBeforeMoreWordsIsContent(t *testing.T) {
	const template = "{% for m in messages %}<think></think><answer>{{ m.content }}</answer>{% endfor %}assistant"
	const code = `x = s.split("</answer>")[0]`
	m := model{template, special("<think>", "</think>", "<answer>", "</answer>")}
	req := engine.Request{Messages: hello}
	m.expect(t, req, "<think>Hm.</think><answer>"+code, engine.Message{Reasoning: "Hm.", Content: code})
	m.expect(t, req, "<think>Hm.</think><answer>Yes.</answer> More.</answer>", engine.Message{Reasoning: "Hm.", Content: "Yes.</answer> More."})
	// The model never closes its answer again, so the tag was markup.
	m.expectFailure(t, req, "<think>Hm.</think><answer>Yes.</answer> More.", errUnclearAnswer)
}
