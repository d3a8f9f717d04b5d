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
		{llamatest.TemplateMistralMedium, true, []string{"[THINK]¦Hm.¦[/THINK]¦Yes.", "[TOOL_CALLS]¦write¦[ARGS]¦{}"}},
		{llamatest.TemplateLFM2, false, []string{"<|tool_call_start|>¦[write()]¦<|tool_call_end|>"}},
	} {
		t.Run(family.template, func(t *testing.T) {
			source := llamatest.Template(t, family.template)
			template, err := Compile(source, "", "")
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
					pieces = append(pieces, parser.Feed(token, false)...)
				}
				if pieces = append(pieces, parser.Finish(false)...); len(pieces) > 0 {
					t.Errorf("%q gave %+v", reply, pieces)
				}
				wantRefusal(t, reply, parser.Err())
			}
		})
	}
}
