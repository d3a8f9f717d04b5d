package dialect

import (
	"errors"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

func TestUnknownMarkupIsRefusedAndNeverContent(t *testing.T) {
	wantRefusal := func(t *testing.T, what string, err error) {
		t.Helper()
		if _, ok := errors.AsType[*engine.RequestError](err); !ok || !strings.Contains(err.Error(), "kestrel export") {
			t.Errorf("%s: got %v, want a refusal that points to export", what, err)
		}
	}
	for _, family := range []struct {
		template string
		reasons  bool
		// replies are written in the family's own markup, with ¦ between tokens.
		replies []string
	}{
		{llamatest.TemplateGemma4, true, []string{"<|channel>¦thought\nHm.¦<channel|>¦Yes.", "<|tool¦_call>¦call:write{}¦<tool_call|>"}},
		{llamatest.TemplateLFM2, false, []string{"<|tool_call_start|>¦[write()]¦<|tool_call_end|>"}},
	} {
		t.Run(family.template, func(t *testing.T) {
			// Without its signature, Gemma's template is that of an unknown family.
			source := strings.ReplaceAll(llamatest.Template(t, family.template), "<|tool_call>call:", "<|tool_call>run:")
			template, err := Compile(source, nil, nil)
			if err != nil {
				t.Fatal(err)
			}
			messages := []engine.Message{{Role: "user", Content: "Go"}}
			_, err = template.Begin(engine.Request{Messages: messages, Tools: tools})
			wantRefusal(t, "tools", err)
			_, err = template.Begin(engine.Request{Messages: messages, Effort: engine.EffortHigh})
			if family.reasons {
				wantRefusal(t, "reasoning", err)
			} else if err != nil {
				t.Errorf("reasoning in <think> tags: %v", err)
			}

			plain := engine.Request{Messages: messages}
			const answer = "A <tool_rack> holds [TOOLS]."
			if got := parse(begin(t, source, plain).Parser, answer, 3); got.Content != answer {
				t.Errorf("a plain answer gave %+v", got)
			}
			for _, reply := range family.replies {
				parser := begin(t, source, plain).Parser
				var pieces []engine.Piece
				for token := range strings.SplitSeq(reply, "¦") {
					pieces = append(pieces, parser.Feed(Token{Text: token})...)
				}
				if pieces = append(pieces, parser.Finish(false)...); len(pieces) > 0 {
					t.Errorf("%q gave %+v", reply, pieces)
				}
				wantRefusal(t, reply, parser.Err())
			}
		})
	}
}

func TestTheTagsAroundAnAnswerAreMarkup(t *testing.T) {
	req := engine.Request{Messages: hello, Tools: tools}
	for _, tag := range []string{"answer", "response"} {
		named := strings.NewReplacer("TAG", tag).Replace
		template := named("<tool_call>{% for m in messages %}<TAG>{{ m.content }}</TAG>{% endfor %}assistant")
		for reply, want := range map[string]struct {
			content string
			calls   int
		}{
			"<think>Hm.</think>\n<TAG>\nParis.\n</TAG>\n":                              {"Paris.", 0},
			"<think>Hm.</think><TAG>Paris.</TAG>\n" + hermes("write", `{"text": "a"}`): {"Paris.", 1},
			"<think>Hm.</think><TAG>Write <TAG>4</TAG> there.</TAG>":                   {"Write <TAG>4</TAG> there.", 0},
			"<think>Hm.</think><TAG><TAG>4</TAG></TAG>":                                {"<TAG>4</TAG>", 0},
			"<think>Hm.</think><TAG> is a tag, and so is </TAG>":                       {"<TAG> is a tag, and so is </TAG>", 0},
			"<think>Hm.</think><TAG>Yes.</TAG>\nIt has a lock.":                        {"Yes.</TAG>\nIt has a lock.", 0},
			"<think>Hm.</think><TAG><TAG>4</TAG>\nSo.</TAG>":                           {"<TAG>4</TAG>\nSo.", 0},
			"<think>Hm.</think><TAG><TAG a=1>4</TAG>\nSo.</TAG>":                       {"<TAG a=1>4</TAG>\nSo.", 0},
			"<think>Hm.</think><TAG>~~~\n</TAG>\n~~~</TAG>":                            {"~~~\n</TAG>\n~~~", 0},
			// With no reasoning, such a model writes the tags only when it is asked to.
			"<TAG>Yes.</TAG>": {"<TAG>Yes.</TAG>", 0},
			"<think>I will write <TAG>4</TAG>.</think>Write <TAG>4</TAG>": {"Write <TAG>4</TAG>", 0},
		} {
			for _, step := range []int{1, 1000} {
				p := begin(t, template, req).Parser
				if got := parse(p, named(reply), step); got.Content != named(want.content) || len(got.Calls) != want.calls || p.Err() != nil {
					t.Errorf("%q gave %+q and %v", named(reply), got, p.Err())
				}
			}
		}
		// A model whose template lacks the tags writes them only when it is asked to.
		realModel(qwen3).expectContent(t, req, named("<TAG>4</TAG>"))
	}
}
