package dialect

import (
	"reflect"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/grammar"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

func TestATagIsReadAlikeWhetherOrNotItsVocabularyCallsItAControlToken(t *testing.T) {
	withTools, without := engine.Request{Messages: hello, Tools: tools}, engine.Request{Messages: hello}
	call := taggedCalls()[qwen3]
	same := func(text string) engine.Message { return engine.Message{Content: text} }
	for _, test := range []struct {
		template string
		req      engine.Request
		reply    string
		want     engine.Message
	}{
		{qwen3, withTools, "<think>Hm.</think>So." + call, engine.Message{Reasoning: "Hm.", Content: "So.", Calls: writes(1)}},
		{llama, withTools, "<think>Hm.</think>" + llamaCall, engine.Message{Reasoning: "Hm.", Calls: writes(1)}},
		{llama, withTools, "Split it at `</think>`.", same("Split it at `</think>`.")},
		{qwen3, withTools, "Write <think>Hm.</think>Yes.", same("Write <think>Hm.</think>Yes.")},
		{qwen3, withTools, "Calls go in <tool_call> tags.", same("Calls go in <tool_call> tags.")},
		{qwen3, without, call, same(call)},
		{"｜DSML｜tool_calls>", without, "<｜DSML｜tool_calls>", same("<｜DSML｜tool_calls>")},
	} {
		for _, areControls := range []bool{false, true} {
			p := model{test.template, special(llamatest.Tags()...)}.begin(t, test.req).Parser
			tokens := tokensOf(p, test.reply, 3)
			for i := range tokens {
				tokens[i].Control = tokens[i].Special && areControls
			}
			if got := parseTokens(p, tokens, false); !reflect.DeepEqual(got, test.want) || p.Err() != nil {
				t.Errorf("with control tokens %v, %q gave %+q and %v", areControls, test.reply, got, p.Err())
			}
		}
	}
}

func TestJSONAfterAClosedCallIsNoCall(t *testing.T) {
	req := engine.Request{Messages: hello, Tools: tools}
	const object = `{"name": "write", "arguments": {"text": "a"}}`
	for template, call := range taggedCalls() {
		for _, after := range []string{object, `{"name": "get-time"}`, object + " is what I would send next."} {
			realModel(template).expect(t, req, call+"\n"+after, engine.Message{Content: after, Calls: writes(1)})
		}
	}
	realModel(gptOSS).expect(t, req, `<|channel|>commentary to=functions.write<|message|>{"text": "a"}`+object, engine.Message{Content: object, Calls: writes(1)})
	// Here a token marks each of them.
	m := realModel(qwen3)
	m.expect(t, req, "<tool_call>"+object+object+"\n"+object+"</tool_call>", engine.Message{Calls: writes(3)})
	m.expect(t, req, "<tool_call>"+object+"</tool_call>"+object+"</tool_call>", engine.Message{Calls: writes(2)})
}

func TestAWordThatIsATagsNameIsNotBroken(t *testing.T) {
	req := engine.Request{Tools: []engine.Tool{{Name: "think"}}, Messages: []engine.Message{
		hello[0],
		{Role: "assistant", Calls: []engine.Call{{Name: "think", Arguments: `{"think": "tool_call", "arg_key": "/think"}`}}},
		{Role: "tool", Name: "think", Content: "Done."},
	}}
	for _, name := range []string{llamatest.TemplateQwen3, llamatest.TemplateQwen35, llamatest.TemplateGLM, llamatest.TemplateDeepSeekV31} {
		if prompt := realModel(llamatest.Template(t, name)).begin(t, req).Prompt; strings.Contains(prompt, Break) {
			t.Errorf("%s gave %+q", name, prompt)
		}
	}
	// The template's own bracket would complete this one.
	req.Messages[1].Calls[0].Arguments = `{"a</think": 1}`
	if prompt := realModel(llamatest.Template(t, llamatest.TemplateQwen35)).begin(t, req).Prompt; !strings.Contains(prompt, "a<"+Break+"/think>") {
		t.Errorf("got %+q", prompt)
	}
}

func TestOnlyAModelThatCallsInPlainTextIsToldToWriteNothingElse(t *testing.T) {
	req := engine.Request{Messages: hello, Tools: tools}
	for m, isTold := range map[*model]bool{
		{template: ""}: true,
		{"", special("<tool_call>", "</tool_call>")}:                                         false,
		{llamatest.Template(t, llamatest.TemplateDeepSeekV31), special(llamatest.Tags()...)}: false,
	} {
		if prompt := m.begin(t, req).Prompt; !strings.Contains(prompt, "To call one") || strings.Contains(prompt, "nothing but the call") != isTold {
			t.Errorf("got\n%s", prompt)
		}
	}
}

func TestAFenceInALaterCallsArgumentHidesNoCall(t *testing.T) {
	req := engine.Request{Messages: hello, Tools: tools}
	for template, call := range map[string]func(text string) string{
		qwen35: func(text string) string { return coder("write", "text", text) },
		glm:    func(text string) string { return strings.Replace(glmCall, ">a<", ">"+text+"<", 1) },
	} {
		for _, block := range []string{fence + "go\nx := 1\n" + fence, fence + "go\nx := 1"} {
			for _, text := range []string{"make\n" + fence + "\n# Licence", "Usage\n~~~~~\nRun it.", fence + "\nmake\n" + fence + "\n"} {
				realModel(template).expect(t, req, block+"\n"+call("a")+"\nAnd:\n"+call(text), engine.Message{
					Content: block + "\n\nAnd:", Calls: append(writes(1), engine.Call{Name: "write", Arguments: `{"text": ` + grammar.Quote(text) + `}`}),
				})
			}
		}
	}
}

func TestALimitInASecondCallKeepsTheFirst(t *testing.T) {
	req := engine.Request{Messages: hello, Tools: tools}
	hermes := taggedCalls()[qwen3]
	for _, test := range []struct{ template, text, call string }{
		{qwen3, `It lacks a ".`, hermes}, {glm, "It’s from the '90s.", glmCall}, {"", "", hermes}, {llama, "", llamaCall},
	} {
		p := begin(t, test.template, req).Parser
		got := parseTokens(p, tokensOf(p, test.text+"\n\n"+test.call+test.call[:len(test.call)-14], 3), true)
		if !reflect.DeepEqual(got, engine.Message{Content: test.text, Calls: writes(1)}) || p.Err() != nil {
			t.Errorf("%s: got %+q and %v", test.template, got, p.Err())
		}
	}
}

func TestReasoningThatWasNeverOpenedFailsWhateverItEndsWith(t *testing.T) {
	for _, thought := range []string{"So (4)", "It is **4**\n", `Say "4"`, "Hm. \n", fence + "\n4\n" + fence + "\n"} {
		p := begin(t, qwen3, engine.Request{Messages: hello}).Parser
		if got := parse(p, thought+"</think>\n\nYes.", 1); p.Err() == nil || strings.Contains(got.Content, "think") || strings.Contains(got.Content, "Yes") {
			t.Errorf("%q gave %+q and %v", thought, got, p.Err())
		}
	}
}

func TestACallInReasoningThatWasNeverOpenedFailsTheReply(t *testing.T) {
	for template, call := range taggedCalls() {
		for _, before := range []string{"", "I could do this:\n"} {
			p := model{template + "</think>", special(llamatest.Tags()...)}.begin(t, engine.Request{Messages: hello, Tools: tools}).Parser
			if got := parse(p, before+call+"\n</think>\n\nI will not.", 1); p.Err() == nil {
				t.Errorf("%s: got %+q", template, got)
			}
		}
	}
}

func TestACallInPlainTextMayBeIndented(t *testing.T) {
	req := engine.Request{Messages: hello, Tools: tools}
	for template, call := range map[string]string{llama: llamaCall, "": taggedCalls()[qwen3]} {
		indented := strings.NewReplacer(`{"name"`, "{\n  \"name\"", ", ", ",\n  ", "}}", "}\n}").Replace(call)
		realModel(template).expect(t, req, indented, engine.Message{Calls: writes(1)})
		realModel(template).expectFailure(t, req, indented+"\nShall I?", errUnclearCall)
	}
}
