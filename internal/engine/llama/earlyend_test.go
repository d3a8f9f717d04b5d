package llama_test

import (
	"reflect"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

func TestAReplyEndsAtOnceWithinWhatTheParserHolds(t *testing.T) {
	t.Parallel()
	const (
		// The model is stopped at "|" in each script.
		more    = "| and¦ then¦ more"
		qwen    = "<tool_call>¦\n{\"name\": \"weather\",¦ \"arguments\": {\"city\": \"Oslo\"}}\n¦</tool_call>¦"
		llama   = `{"name": "wea¦ther", "parameters": {"city": "Oslo"}}¦`
		mistral = `[TOOL_CALLS]¦weather¦[ARGS]¦{"city":¦ "Oslo"}¦`
	)
	for name, test := range map[string]struct {
		template, says, stop, content string
		calls                         int
	}{
		"a second call":              {llamatest.TemplateQwen3, qwen + "<tool_call>¦\n{\"na¦" + more, "", "", 1},
		"a second call of Llama's":   {llamatest.TemplateLlama4, llama + `{"name": "weather", "parameters": {¦` + more, "", "", 1},
		"a second call of Mistral's": {llamatest.TemplateMinistral, mistral + "[TOOL_CALLS]¦weat¦her¦[ARGS]¦" + more, "", "", 1},
		"a mention is no call":       {llamatest.TemplateQwen3, qwen + "Two ¦<tool_call>¦ish¦ tags.¦|", "", "Two <tool_call>ish tags.", 1},
		"the closing tag":            {llamatest.TemplateQwen3, qwen + more, "</tool_call>", "", 1},
		"a stop after a call":        {llamatest.TemplateQwen3, qwen + "Done.¦\nUs¦er: ¦" + more, "\nUser:", "Done.", 1},
		"a stop after Mistral's":     {llamatest.TemplateMinistral, mistral + "\nUser:¦" + more, "\nUser:", "", 1},
		"a stop after a mention":     {llamatest.TemplateQwen3, "Use ¦<tool_call>¦ tags.¦\nUser:¦" + more, "\nUser:", "Use <tool_call> tags.", 0},
		"a stop after a bracket":     {llamatest.TemplateLlama3, "[1] ¦Paris.¦\nUser:¦" + more, "\nUser:", "[1] Paris.", 0},
		"a stop within a call":       {llamatest.TemplateLlama3, llama + "|", "name", "", 1},
		"a stop within a variant":    {llamatest.TemplateQwen3Coder, "<function=weather>\n¦<parameter=city>\nOslo¦\n</parameter>\n</function>\n¦</tool_call>¦|", "Oslo", "", 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			written, unwritten, _ := strings.Cut(test.says, "|")
			e := smallEngine(t, llamatest.Model{Template: llamatest.Template(t, test.template), Says: strings.TrimSuffix(written+unwritten, "¦")})
			req := ask("Hi")
			req.Tools = []engine.Tool{weather}
			req.OneCall = test.stop == ""
			req.Stop = []string{test.stop}
			got, result := reply(t, e, req)
			isWhole := len(got.Calls) == test.calls && (test.calls == 0 || strings.Contains(got.Calls[0].Arguments, "Oslo"))
			if got.Content != test.content || !isWhole || result.ReplyTokens != strings.Count(written, "¦") || result.Finish == engine.FinishLength {
				t.Errorf("got %+q and %+v", got, result)
			}
			if unwritten != "" {
				req.MaxTokens = result.ReplyTokens
				if again, atLimit := reply(t, e, req); !reflect.DeepEqual(again, got) || atLimit.Finish != result.Finish {
					t.Errorf("with no token to spare, got %+q and %+v", again, atLimit)
				}
			}
		})
	}
}
