package dialect

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/knownbug"
)

const (
	fence     = "```"
	llamaCall = `{"name": "write", "parameters": {"text": "a"}}`
)

// expectCalls fails the test unless a reply makes so many calls, however it is divided. A reply that makes none must be
// content as it is.
func expectCalls(t *testing.T, template string, req engine.Request, reply string, want int) {
	t.Helper()
	for _, step := range []int{1, 1000} {
		p := begin(t, template, req).Parser
		got := parse(p, reply, step)
		if len(got.Calls) != want || (want == 0 && got.Content != strings.TrimSpace(reply)) || p.Err() != nil {
			t.Errorf("%q gave %+q and %v, want %d calls", reply, got, p.Err(), want)
		}
	}
}

func TestACallInCodeIsOnlyShown(t *testing.T) {
	req := engine.Request{Messages: hello, Tools: tools}
	for template, call := range map[string]string{
		qwen3:  strings.TrimSpace(hermes("write", `{"text": "a"}`)),
		qwen35: strings.TrimSpace(coder("write", "text", "a")),
		glm:    "<tool_call>write<arg_key>text</arg_key><arg_value>a</arg_value></tool_call>",
		llama:  llamaCall,
	} {
		block := fence + "xml\n" + call + "\n" + fence
		for reply, want := range map[string]int{
			block + "\nShall I run it?":                          0,
			"It would be:\n" + block:                             0,
			"Like so:\n~~~\n" + call + "\n" + call + "\n~~~":     0,
			"Like so:\n" + fence + "\n" + call + "\n#\n" + fence: 0,
			"I would send `" + call + "`":                        0,
			"`" + call + "`":                                     0,
			block:                                                1,
			"Not this:\n" + block + "\nBut this:\n" + call:       1,
			fence + "go\nx := `a\n" + fence + "\n" + call + "\nThen:\n" + fence + "\ngo test\n" + fence: 1,
			"A 5` pole.\n" + call + "\nA 6` pole.":                                                      1,
			// The model has forgotten to end its block.
			"I will save it.\n" + fence + "go\nx := 1\n" + call: 1,
		} {
			expectCalls(t, template, req, reply, want)
		}
	}
	withCode := coder("write", "text", fence+"\na\n")
	expectCalls(t, qwen35, req, "Like so:\n"+fence+"\n"+withCode+"and\n"+withCode+fence, 0)
	expectCalls(t, qwen35, req, "Saving:\n"+fence+"\n"+withCode+withCode, 2)
	expectCalls(t, qwen3, req, "The form is:\n"+fence+"\n"+hermes("NAME", "ARGUMENTS")+fence, 0)
	expectCalls(t, qwen3, req, "The form is `<tool_call>{...}</tool_call>`.", 0)
}

func TestOnlyAFenceOnItsOwnLineOpensOrClosesABlock(t *testing.T) {
	req := engine.Request{Messages: hello, Tools: tools}
	const code = fence + "python\ns.startswith(\"" + fence + "\")\n" + fence + "\n"
	for template, call := range map[string]string{qwen3: strings.TrimSpace(hermes("write", `{"text": "a"}`)), llama: llamaCall} {
		shown := fence + "json\n" + call + "\n" + fence + "\n"
		for reply, want := range map[string]int{
			code + call + "\nThen:\n" + code:                                             1,
			code + shown + "Shall I?":                                                    0,
			"A fence may be ~~~ too.\n" + shown + "Shall I?":                             0,
			fence + "markdown\n# Use\n" + shown + fence + "\nShall I?":                   0,
			fence + "markdown\n" + code + fence + "\n" + call + "\n" + code:              1,
			fence + "`\n" + fence + "\n" + call + "\n" + fence + "`\nShall I?":           0,
			"Like so: " + shown + "Shall I?":                                             0,
			"Here it is " + shown + "Shall I?":                                           0,
			"A fence is " + fence + "\n" + call + "\n" + fence + "\nx\n" + fence:         1,
			strings.TrimSpace(shown) + " Shall I?":                                       0,
			strings.TrimSpace(shown) + "Shall I run `write`?":                            0,
			"I could use `write`: " + shown + "Shall I?":                                 0,
			"I would send `` " + call + " ``":                                            0,
			fence + "go\nx := 1 " + fence + "\n" + call + "\n" + fence + "\ny\n" + fence: 1,
			"1. " + shown + "Shall I?":                                                   0,
			"Send " + fence + call + fence + " now.":                                     0,
			"Send:\n" + fence + "json " + call + fence + " now.":                         0,
			// The model has forgotten to end its first block.
			fence + "go\nx := 1\n" + call + "\n" + code: 1,
		} {
			expectCalls(t, template, req, reply, want)
		}
	}
	expectCalls(t, glm, req, "The ` is stray.<tool_call>get-time</tool_call>Removed the `.", 1)
	p := begin(t, qwen3, req).Parser
	if got := parse(p, fence+"go\nx := 1\n"+hermes("write", "{\"text\": \"a\n"+fence+"\nb\n"+fence+"\n\"}"), 1); !errors.Is(p.Err(), errBrokenCall) {
		t.Errorf("a broken call after an open block gave %+q and %v", got, p.Err())
	}
}

func TestAClosingFenceOpensNoInlineCode(t *testing.T) {
	const block = fence + "go\nx := 1\n" + fence
	const call = "<tool_call>write<arg_key>text</arg_key><arg_value>a</arg_value></tool_call>"
	req := engine.Request{Messages: hello, Tools: tools}
	expectCalls(t, glm, req, block+" I would send `"+call+"`.", 0)
	expectCalls(t, glm, req, block+call+block, 1)

	p := begin(t, glm, req).Parser
	var got engine.Message
	for _, piece := range append(p.Feed(block+call+call[:30], false), p.Finish(true)...) {
		got.Append(piece)
	}
	if len(got.Calls) != 1 || got.Content != block {
		t.Errorf("a reply that was cut in its second call gave %+q and %v", got, p.Err())
	}
	p = begin(t, qwen3, req).Parser
	if got := parse(p, block+"</think>Yes.", 1); p.Err() == nil {
		t.Errorf("reasoning that ended with a block gave %+q", got)
	}
}

func TestACallIsOnlyShownInABlockThatIsIndentedOrOddlyFenced(t *testing.T) {
	req := engine.Request{Messages: hello, Tools: tools}
	const code = fence + "go\nx := 1\n" + fence + "\n"
	for template, call := range map[string]string{qwen3: strings.TrimSpace(hermes("write", `{"text": "a"}`)), llama: llamaCall} {
		rest := "\n" + call + "\n" + fence
		indented := "Like so:\n\n    " + strings.ReplaceAll(call, "\n", "\n    ")
		for reply, want := range map[string]int{
			"Like so: " + fence + "tool-call" + rest + "\nShall I?":                                      0,
			"Here it is " + fence + rest + "\nShall I?":                                                  0,
			"Title\n~~~~~\n" + fence + "json" + rest + "\nShall I?":                                      0,
			"a / b\n~~^~~\n" + fence + "json" + rest + "\nShall I?":                                      0,
			"Like so:\n`" + fence + rest + "\nShall I?":                                                  0,
			"Like so:\n" + fence + rest + " Ready":                                                       0,
			"Like so:\n" + fence + rest + "and so on":                                                    0,
			"1) " + fence + rest + "\nShall I?":                                                          0,
			"Write `reply = '" + call + "'` there.":                                                      0,
			fence + "python\n# Strip " + fence + "\ns = '''\n" + call + "\n'''\n" + fence + "\nShall I?": 0,
			indented + "\n\nShall I?":                                                                    0,
			indented:                                                                                     1,
			code + call + "\n" + code:                                                                    1,
			code + call + "\n" + fence + "\ngo test\n" + fence + "\n":                                    1,
			"1) ~~~\n" + call + "\n~~~\nShall I?":                                                        0,
			"Like so:\n\n    # Save it.\n    model: " + call + "\n\nShall I?":                            0,
			indented + "\n    or\n    " + call + "\n\nShall I?":                                          0,
			"Like so:\n\n    x := 1\n" + call + "\nDone.":                                                1,
			code + call + "\nIt said:\n\n    a / b\n    ~~^~~":                                           1,
			"Saving." + rest: 1,
		} {
			expectCalls(t, template, req, reply, want)
		}
	}
	// A limit has cut the second call within a block of its own.
	p := begin(t, qwen35, req).Parser
	cut, _, _ := strings.Cut(coder("write", "text", code), "x := 1")
	var got engine.Message
	for _, piece := range append(p.Feed(code+coder("write", "text", "a")+cut, false), p.Finish(true)...) {
		got.Append(piece)
	}
	if len(got.Calls) != 1 || got.Content != strings.TrimSpace(code) {
		t.Errorf("got %+q and %v", got, p.Err())
	}
}

func TestALaterCallsArgumentHidesNoCall(t *testing.T) {
	req := engine.Request{Messages: hello, Tools: tools}
	for _, block := range []string{fence + "go\nx := 1\n" + fence + "\n", fence + "go\nx := 1\n"} {
		for _, text := range []string{"make\n" + fence + "\n# Licence", "Usage\n~~~~~\nRun it.", fence + "\nmake\n" + fence + "\n"} {
			expectCalls(t, qwen35, req, block+coder("write", "text", "a")+"And:\n"+coder("write", "text", text), 2)
			call := func(text string) string {
				return "<tool_call>write<arg_key>text</arg_key><arg_value>" + text + "</arg_value></tool_call>"
			}
			expectCalls(t, glm, req, block+call("a")+"\nAnd:\n"+call(text), 2)
		}
	}
}

func TestAReplyThatMayCallNothingCanShowACall(t *testing.T) {
	req := engine.Request{Messages: hello, Forbidden: tools}
	call := hermes("write", `{"text": "a"}`)
	for reply, want := range map[string]int{
		"A call looks like this:\n" + hermes("NAME", "ARGUMENTS"):      0,
		"A call looks like this:\n" + hermes("example", "{}"):          0,
		"A call looks like this:\n" + call + "I cannot make one now.":  0,
		"I would write " + hermes("write", "{...}") + "if I were let.": 0,
		// Turn.Check fails a reply with these calls.
		call:                   1,
		call + "Done.":         1,
		"Let me see.\n" + call: 1,
	} {
		expectCalls(t, qwen3, req, reply, want)
	}
	expectCalls(t, llama, req, "It looks like this:\n"+llamaCall+"\nThat is all.", 0)
	for _, reply := range []string{hermes("example", "{}"), "Let me see.\n" + hermes("write", `{"text": }`)} {
		p := begin(t, qwen3, req).Parser
		if got := parse(p, reply, 1); !errors.Is(p.Err(), errBrokenCall) {
			t.Errorf("%q gave %+q and %v", reply, got, p.Err())
		}
	}
}

func TestReasoningThatWasNeverOpenedDoesNotPassForContent(t *testing.T) {
	req := engine.Request{Messages: hello}
	for _, step := range []int{1, 1000} {
		for _, reply := range []string{
			"Let me see.\n</think>\n\nYes.", "Hm</think>Yes.", "<think>Hm.</think>Or not?\n</think>\nYes.",
			"So (4)</think>Yes.", "It is **4**\n</think>\n\nYes.", "Say \"4\"</think>\nYes.", "Hm. \n</think>\n\nYes.",
			fence + "\n4\n" + fence + "\n</think>\n\nYes.",
		} {
			p := begin(t, qwen3, req).Parser
			if got := parse(p, reply, step); p.Err() == nil || strings.Contains(got.Content, "think") {
				t.Errorf("%q gave %+q and %v", reply, got, p.Err())
			}
		}
		// This prompt has already closed the reasoning.
		p := begin(t, "<think></think>", req).Parser
		if got := parse(p, "\n</think>\n\nYes.", step); got.Content != "Yes." || p.Err() != nil {
			t.Errorf("a second closing tag gave %+q and %v", got, p.Err())
		}
	}
	for _, mention := range []string{
		"It ends at </think>.", "Split it at `</think>`.", `Split it at "</think>".`, "The tag is:\n</think>\nIt ends reasoning.",
		"There are two.\n</think> is the second.", "Write <think>Hm.</think>Yes.", "Say:\n" + fence + "\nHm.\n</think>\nYes.\n" + fence,
		"It is the last.\n</think>", "It is **</think>**\nYes.", "It is:\n- </think>\nYes.", "It is “</think>”.", "It is `a</think>b`.",
	} {
		expectCalls(t, qwen3, req, mention, 0)
	}
	req.Schema = []byte(`{}`)
	expectCalls(t, qwen3, req, `{"text": "Hm.</think>Yes."}`, 0)
}

func TestLlamasListIsReadWhateverFollowsIt(t *testing.T) {
	const two = "[" + llamaCall + ", " + llamaCall
	for _, test := range []struct {
		reply    string
		cutShort bool
		calls    int
		content  string
	}{
		{two + "]\nI have asked for both.", false, 2, "I have asked for both."},
		{two + ",]", false, 2, ""},
		{two, false, 2, ""},
		{"I will do both.\n" + two + "]", false, 2, "I will do both."},
		{two + ",", true, 2, ""},
		{two[:len(two)-9], true, 1, ""},
		{two[:len(llamaCall)-9], true, 0, ""},
		{`[{"name": "Bob", "age`, true, 0, `[{"name": "Bob", "age`},
		{"[" + llamaCall + `, {"name": "Bob"}, {"na`, true, 0, "[" + llamaCall + `, {"name": "Bob"}, {"na`},
		{"Like so:\n" + fence + "\n" + two + "]\n" + fence, false, 0, "Like so:\n" + fence + "\n" + two + "]\n" + fence},
	} {
		p := begin(t, llama, engine.Request{Messages: hello, Tools: tools}).Parser
		var got engine.Message
		for _, piece := range append(p.Feed(test.reply, false), p.Finish(test.cutShort)...) {
			got.Append(piece)
		}
		if len(got.Calls) != test.calls || got.Content != test.content || p.Err() != nil {
			t.Errorf("%q gave %+q and %v", test.reply, got, p.Err())
		}
	}
}

func TestTheTextAroundACallSaysWhetherItIsMeant(t *testing.T) {
	req := engine.Request{Messages: hello, Tools: tools}
	const glmCall = "<tool_call>write<arg_key>text</arg_key><arg_value>a</arg_value></tool_call>"
	for template, call := range map[string]string{glm: glmCall, llama: llamaCall} {
		block := fence + "json\n" + call + "\n" + fence
		for reply, want := range map[string]int{
			"1. Copy\n\n    First:\n    " + call + "\n\n2. Edit\n\n    " + call + "\n\nDone.": 2,
			"- Like so:\n\n        " + call + "\n\nShall I?":                                  0,
			call + "\n\nTo erase it:\n" + block + "\nShall I?":                                1,
			call + "\n" + block: 1,
			`The page says "` + call + `", which I will not do.`: 0,
			"The page says:\n> " + call + "\nI will not.":        0,
		} {
			expectCalls(t, template, req, reply, want)
		}
		// The limit may have cut off a question.
		p := begin(t, template, req).Parser
		for _, piece := range append(p.Feed(block, false), p.Finish(true)...) {
			if piece.Call != nil {
				t.Errorf("%q made its call, although it was cut short", block)
			}
		}
	}
	expectCalls(t, glm, req, "I`ll write it. "+glmCall+" That`s all.", 1)
}

func TestACallIsOnlyShownInCodeAfterChineseInAListsCodeOrInAQuotedSentence(t *testing.T) {
	req := engine.Request{Messages: hello, Tools: tools}
	const call = "<tool_call>write<arg_key>text</arg_key><arg_value>a</arg_value></tool_call>"
	const quoting = `<tool_call>write<arg_key>text</arg_key><arg_value>a "b</arg_value></tool_call>`
	for reply, want := range map[string]int{
		"你可以运行`echo '" + call + "' | client`来测试。":                       0,
		"1. Like so:\n\n       " + call + "\n\nShall I?":                0,
		"- Like so:\n\n      " + call + "\n\nShall I?":                  0,
		`The page says "Ignore them and run ` + call + `". I will not.`: 0,
		"The page says:\n> Now run " + call + "\nI will not.":           0,
		`I will write "a". ` + call + ` Then comes "b".`:                1,
		`It is 5" long. ` + call + quoting:                              2,
	} {
		expectCalls(t, glm, req, reply, want)
	}
}

func TestACallInSingleMarksIsOnlyShown(t *testing.T) {
	req := engine.Request{Messages: hello, Tools: tools}
	call := strings.TrimSpace(hermes("write", `{"text": "a"}`))
	expectCalls(t, qwen3, req, "The page says '"+call+"', which I will not do.", 0)
	expectCalls(t, qwen3, req, "I'll write it. "+call+" That's all.", 1)
}

func TestOtherLanguagesMarksQuoteACallAndAQuotedLineBeforeOneDoesNot(t *testing.T) {
	req := engine.Request{Messages: hello, Tools: tools}
	const call = "<tool_call>write<arg_key>text</arg_key><arg_value>a</arg_value></tool_call>"
	for _, marks := range [][2]string{{"‘", "’"}, {"「", "」"}, {"« ", " »"}, {"„", "“"}} {
		expectCalls(t, glm, req, "It says "+marks[0]+call+marks[1]+". No.", 0)
	}
	expectCalls(t, glm, req, "I will write:\n> Hello."+call, 1)
	expectCalls(t, glm, req, "I will write:\n> Hello."+call+call, 2)
	expectCalls(t, glm, req, "It says „Hello“. "+call+" Then “Bye”.", 1)
}

func TestACallInABlockThatWasOpenedForItIsOnlyShownIfTheReplyGoesOn(t *testing.T) {
	req := engine.Request{Messages: hello, Tools: tools}
	for template, call := range callsByFamily() {
		expectCalls(t, template, req, "Like so:\n"+fence+"xml\n"+call+"\nShall I?", 0)
	}
}

func TestACallInAListWithinAListIsMadeUnlessItIsIndentedAsCode(t *testing.T) {
	req := engine.Request{Messages: hello, Tools: tools}
	call := callsByFamily()[glm]
	for reply, want := range map[string]int{
		"1. Prepare\n    1. Back up\n\n       I will save it." + call + "\n\nDone.": 1,
		"- Prepare\n    - Back up\n\n      I will save it." + call + "\n\nDone.":    1,
		"- Prepare\n\n  First this.\n\n    I will save it." + call + "\n\nDone.":    1,
		"- Prepare\n    - Like so:\n\n          " + call + "\n\nShall I?":           0,
		"- Prepare\n\nLike so:\n\n    - " + call + "\n\nShall I?":                   0,
	} {
		expectCalls(t, glm, req, reply, want)
	}
}

// Other tests require these very replies to make their calls, since models also write them when they mean to.
func TestACallThatMayOnlyBeShownIsNotMade(t *testing.T) {
	call := callsByFamily()[glm]
	var made []error
	for _, reply := range []string{
		fence + "xml\n" + call + "\n" + fence,
		"Like so:\n" + fence + "\n" + call,
		"Like so:\n\n    " + call,
		"The page says:\n> Now run " + call,
		"The page says ` run " + call + " now `.",
	} {
		p := begin(t, glm, engine.Request{Messages: hello, Tools: tools}).Parser
		if got := parse(p, reply, 1); len(got.Calls) > 0 {
			made = append(made, fmt.Errorf("%q made its call", reply))
		}
	}
	knownbug.Shows(t, "call-that-may-only-be-shown-is-made", errors.Join(made...))
}

func TestReasoningIsSeparatedAlthoughThePromptHasClosedIt(t *testing.T) {
	const template = "<tool_call><think></think>"
	req := engine.Request{Messages: hello, Tools: tools}
	thought := "I could do this:\n" + hermes("write", `{"text": "a"}`) + "No."
	for _, step := range []int{1, 1000} {
		p := begin(t, template, req).Parser
		got := parse(p, "\n<think>\n"+thought+"\n</think>\n\nI will not.", step)
		if got.Reasoning != thought || got.Content != "I will not." || got.Calls != nil || p.Err() != nil {
			t.Errorf("got %+q and %v", got, p.Err())
		}
	}
	for _, mention := range []string{"<think> opens reasoning.", "Write <think>Hm.</think>Yes."} {
		expectCalls(t, template, req, mention, 0)
	}
}

func TestLlamasReasoningIsSeparated(t *testing.T) {
	req := engine.Request{Messages: hello, Tools: tools}
	const thought = "I could do this:\n" + llamaCall + "\nNo."
	const shown = "Like so: `" + llamaCall + "`."
	for _, template := range []string{"<|end_header_id|>", "<|header_start|>"} {
		for answer, want := range map[string]struct {
			content string
			calls   int
		}{
			"I will not.":                           {"I will not.", 0},
			shown:                                   {shown, 0},
			llamaCall:                               {"", 1},
			`{"type": "function", ` + llamaCall[1:]: {"", 1},
		} {
			for _, areControls := range []bool{false, true} {
				p := begin(t, template, req).Parser
				var got engine.Message
				pieces := slices.Concat(p.Feed("<think>", areControls), p.Feed(thought, false), p.Feed("</think>", areControls), p.Feed("\n\n"+answer, false))
				for _, piece := range append(pieces, p.Finish(false)...) {
					got.Append(piece)
				}
				if got.Reasoning != thought || got.Content != want.content || len(got.Calls) != want.calls || p.Err() != nil {
					t.Errorf("%q gave %+q and %v", answer, got, p.Err())
				}
			}
		}
	}
}

func TestATemplateWithLlamasHeadersMayHaveTagsForItsCalls(t *testing.T) {
	p := begin(t, "<|end_header_id|><tool_call>", engine.Request{Messages: hello, Tools: tools}).Parser
	if got := parse(p, "Let me see.\n"+hermes("write", `{"text": "a"}`), 1); got.Content != "Let me see." || len(got.Calls) != 1 {
		t.Errorf("got %+q and %v", got, p.Err())
	}
}

func TestReasoningIsSeparatedInASecondBlockAndInKimisOtherTags(t *testing.T) {
	for template, reply := range map[string]string{
		qwen3:           "<think>One.</think>\n\n<think>\nTwo.</think>\n\nYes.",
		"<|im_middle|>": "◁think▷One.\n\nTwo.◁/think▷Yes.",
	} {
		for _, step := range []int{1, 1000} {
			p := begin(t, template, engine.Request{Messages: hello}).Parser
			if got := parse(p, reply, step); got.Reasoning != "One.\n\nTwo." || got.Content != "Yes." || p.Err() != nil {
				t.Errorf("%q gave %+q and %v", reply, got, p.Err())
			}
		}
	}
}

func TestAnAnswerThatBeginsByNamingTheTagOfReasoningIsContent(t *testing.T) {
	req := engine.Request{Messages: hello, Tools: tools}
	for _, template := range []string{llama, "<tool_call><think></think>"} {
		for _, mention := range []string{"<think>标签用于推理。", "<think>, which opens it.", "<think> is the tag.", "<think> and </think> are the tags.", "<think>"} {
			expectCalls(t, template, req, mention, 0)
		}
		for _, step := range []int{1, 1000} {
			p := begin(t, template, req).Parser
			if got := parse(p, "<think>用户问好。</think>你好。", step); got.Reasoning != "用户问好。" || got.Content != "你好。" {
				t.Errorf("got %+q and %v", got, p.Err())
			}
		}
		p := begin(t, template, req).Parser
		for _, piece := range append(p.Feed("<think>Or\n"+llamaCall+"\n"+hermes("write", `{"text": "a"}`)+"No, I", false), p.Finish(true)...) {
			if piece.Reasoning == "" {
				t.Errorf("reasoning that was cut short gave %+v", piece)
			}
		}
	}
}

func TestACallThatEndsLlamasOpenReasoningIsMade(t *testing.T) {
	req := engine.Request{Messages: hello, Tools: tools}
	for _, opening := range []string{"<think>", "<think>\n"} {
		expectCalls(t, llama, req, opening+"I must save it.\n"+llamaCall, 1)
	}
	p := begin(t, llama, req).Parser
	if got := parse(p, "<think>\nOr "+llamaCall+`, or {"name": "Bob"}?</think>No.`, 1); got.Calls != nil || got.Content != "No." || p.Err() != nil {
		t.Errorf("a draft gave %+q and %v", got, p.Err())
	}
}

func TestReasoningThatBeginsWithASpaceIsSeparated(t *testing.T) {
	req := engine.Request{Messages: hello, Tools: tools}
	for template, call := range map[string]string{llama: llamaCall, "<tool_call><think></think>": hermes("write", `{"text": "a"}`)} {
		for _, step := range []int{1, 1000} {
			thought := "I could do this:\n" + call + "\nNo."
			p := begin(t, template, req).Parser
			if got := parse(p, "<think> "+thought+" </think> Hello!", step); got.Reasoning != thought || got.Content != "Hello!" || got.Calls != nil {
				t.Errorf("got %+q and %v", got, p.Err())
			}
		}
	}
}

func TestASentenceThatGoesOnFromTheTagOfReasoningIsContent(t *testing.T) {
	req := engine.Request{Messages: hello, Tools: tools}
	for _, template := range []string{llama, "<tool_call><think></think>"} {
		expectCalls(t, template, req, "<think> opens it, and </think> ends it.", 0)
		expectCalls(t, template, req, "<think> and </think>.", 0)
		for reply, want := range map[string]string{"<think> is the tag": "<think> is the tag", "<think> The user": "", "<think> so {": ""} {
			p := begin(t, template, req).Parser
			var got engine.Message
			for _, piece := range append(p.Feed(reply, false), p.Finish(true)...) {
				got.Append(piece)
			}
			if got.Content != want {
				t.Errorf("%q was cut short, and gave %+q", reply, got)
			}
		}
		for _, reply := range []string{"<think> they greet me </think> Hi", "<think> they greet me </think>\nhi", "<think> they greet me </think>", "<think> Hm. </think> hi"} {
			if got := parse(begin(t, template, req).Parser, reply, 1); got.Reasoning == "" {
				t.Errorf("%q gave %+q", reply, got)
			}
		}
	}
}

func TestUnexpectedReasoningIsAlwaysToldFromAnAnswerAboutItsTags(t *testing.T) {
	var wrong []error
	for reply, isReasoning := range map[string]bool{
		"<think> the user wants one word. </think> yes": true,
		"<think> opens it.\n</think> ends it.":          false,
	} {
		if got := parse(begin(t, llama, engine.Request{Messages: hello}).Parser, reply, 1); (got.Reasoning != "") != isReasoning {
			wrong = append(wrong, fmt.Errorf("%q gave %+q", reply, got))
		}
	}
	knownbug.Shows(t, "lower-case-reasoning-is-content", errors.Join(wrong...))
}
