package dialect

import (
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

// promptOf renders a conversation that has a word for each message. A word's first letter says whether that is the user's, the
// assistant's, one with a call, or a tool's, and the rest is its content.
func promptOf(t *testing.T, template *Template, conversation string) string {
	t.Helper()
	var messages []engine.Message
	for word := range strings.FieldsSeq(conversation) {
		m := engine.Message{Role: map[byte]string{'u': "user", 'a': "assistant", 'c': "assistant", 't': "tool"}[word[0]], Content: word[1:]}
		if word[0] == 'c' {
			m.Calls = []engine.Call{{Name: "write", Arguments: "{}"}}
		}
		messages = append(messages, m)
	}
	turn, err := template.Begin(engine.Request{Tools: tools, Messages: messages})
	if err != nil {
		t.Errorf("%s: %v", conversation, err)
	}
	return turn.Prompt
}

func TestAllThatGemmaSaidStaysWithinItsTurn(t *testing.T) {
	template, _ := withTagTokens(t, llamatest.TemplateGemma4)
	short := strings.NewReplacer("<|turn>user\n", "(", "<|turn>model\n", "[", "<turn|>\n", ")", "<|channel>thought\n", "{", "<channel|>", "}", "\n\n", " ", "\n", "",
		"<|tool_call>call:write{}<tool_call|>", "call", `<|tool_response>response:write{value:<|"|>`, "=", `<|"|>}<tool_response|>`, ";")
	for conversation, want := range map[string]string{
		"u1 c2 t3 a4 u5":       "(1)[call=3;2 4)(5)[{}",
		"u1 c2 t3 c4 t5 u6":    "(1)[call=3;call=5;2 4)(6)[{}",
		"u1 a2 c t3":           "(1)[{2}call=3;",
		"u1 a2 c t3 a4 c t5":   "(1)[{2}call=3;{4}call=5;",
		"u1 a2 a3 u4":          "(1)[2 3)(4)[{}",
		"u1 c t2 a3 u4 c5 t6":  "(1)[call=2;3)(4)[{5}call=6;",
		"u1 a2 u3 a4 u5 a6 u7": "(1)[2)(3)[4)(5)[6)(7)[{}",
	} {
		if _, got, _ := strings.Cut(short.Replace(promptOf(t, template, conversation)), "<tool|>)"); got != want {
			t.Errorf("%s gave %s; want %s", conversation, got, want)
		}
	}
}

func TestMistralsUserMaySpeakTwiceOrAfterAResult(t *testing.T) {
	template, _ := withTagTokens(t, llamatest.TemplateMinistral)
	for conversation, want := range map[string]string{
		"u1 u2":            "[INST]1\n\n2[/INST]",
		"u1 c t2 u3 u4":    "[TOOL_RESULTS]2[/TOOL_RESULTS]...[INST]3\n\n4[/INST]",
		"u1 a2 a3 u4":      "[INST]1[/INST]2\n\n3[INST]4[/INST]",
		"u1 c t2 a3 u4 u5": "[TOOL_RESULTS]2[/TOOL_RESULTS]3[INST]4\n\n5[/INST]",
		"u1 a2 c t3 a4 u5": "[INST]1[/INST]2[TOOL_CALLS]write[ARGS]{}[TOOL_RESULTS]3[/TOOL_RESULTS]4[INST]5[/INST]",
	} {
		if got := promptOf(t, template, conversation); !strings.HasSuffix(got, want) {
			t.Errorf("%s gave %q; want it to end in %q", conversation, got, want)
		}
	}
}
