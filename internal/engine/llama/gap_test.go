package llama_test

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

func TestAGapEndsWhereAnotherFileOrGapBegins(t *testing.T) {
	t.Parallel()
	starCoder := []string{"<fim_prefix>", "<fim_suffix>", "<fim_middle>"}
	for end, markers := range map[string][]string{
		"<file_sep>": starCoder, "<fim_prefix>": starCoder, "<|file_separator|>": {"<|fim_prefix|>", "<|fim_suffix|>", "<|fim_middle|>"},
	} {
		e := smallEngine(t, llamatest.Model{Says: "a+b¦" + end + "¦other.py", Tags: markers})
		if got, _ := reply(t, e, engine.Request{Prompt: "return ", Gap: &engine.Gap{Suffix: "\n"}, MaxTokens: 10}); got.Content != "a+b" {
			t.Errorf("before %s, the gap is filled with %q", end, got.Content)
		}
	}
}
