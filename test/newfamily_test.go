//go:build unix

package test

import (
	"testing"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"

	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/network/loopback"
)

func TestAModelOfANewFamilyCallsATool(t *testing.T) {
	t.Parallel()
	addr, err := loopback.FreeAddr()
	check(t, err)
	s := emptySwarm(newMachine(t), addr)
	s.operator.run("publish", "--no-profile", "--name", model, llamatest.Model{
		Arch: llamatest.Qwen3MoE, Layers: 1, Experts: 2, Template: llamatest.LikeMiniMax.Template(),
		Says: "<minimax:tool_call>¦\n<invoke name=\"write\">\n<parameter name=\"text\">¦\n  hover\n¦</parameter>\n</invoke>\n¦</minimax:tool_call>",
	}.Write(t))
	s.awaitCatalog()
	client := openai.NewClient(option.WithBaseURL(s.volunteer().daemon("serve", "--threads", "1").URL+"/v1"), option.WithAPIKey("any"))

	params := openai.ChatCompletionNewParams{
		Model: model, Temperature: openai.Float(0), Messages: []openai.ChatCompletionMessageParamUnion{openai.UserMessage("Write it.")},
		Tools: []openai.ChatCompletionToolUnionParam{openai.ChatCompletionFunctionTool(openai.FunctionDefinitionParam{Name: "write"})},
	}
	answer, err := client.Chat.Completions.New(t.Context(), params)
	check(t, err)
	calls := answer.Choices[0].Message.ToolCalls
	if len(calls) != 1 || calls[0].Function.Arguments != `{"text": "\n  hover\n"}` {
		t.Errorf("got %s", answer.RawJSON())
	}
}
