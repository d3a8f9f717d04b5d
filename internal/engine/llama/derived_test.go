package llama_test

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

func TestARandomModelOfANewFamilyMakesTheCallThatItMust(t *testing.T) {
	t.Parallel()
	withID := llamatest.Markup{Call: "<|begin_call|>{{ c.id }}<|name|>NAME<|arguments|>JSON<|end_call|>"}
	for _, markup := range []llamatest.Markup{llamatest.LikeMiniMax, llamatest.LikeHy3, llamatest.InPython, withID} {
		req := wild(ask("Hi"), 1)
		req.Tools = []engine.Tool{weather}
		req.MustCall = true
		got, result := reply(t, smallEngine(t, llamatest.Model{Template: markup.Template(), Tags: markup.Tags()}), req)
		if result.Finish != engine.FinishCalls || len(got.Calls) != 1 || got.Content != "" {
			t.Fatalf("%s gave %+v, %+v", markup.Open, got, result)
		}
		validate(t, weather.Parameters, got.Calls[0].Arguments)
	}
}
