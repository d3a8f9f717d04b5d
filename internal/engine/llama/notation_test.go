package llama_test

import (
	"encoding/json"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

func TestARequiredCallInGemmasNotationObeysItsSchema(t *testing.T) {
	t.Parallel()
	e := smallEngine(t, llamatest.Model{Template: llamatest.Template(t, llamatest.TemplateGemma4), Tags: llamatest.Tags()})
	tool := engine.Tool{Name: "plan", Parameters: json.RawMessage(`{"type": "object", "required": ["a: b", "fixed", "stops", "any"], "properties": {
		"a: b": {"enum": ["x\"y", 1]}, "fixed": {"const": {"k": ["v", null]}}, "any": {"type": "array", "maxItems": 1},
		"stops": {"type": "array", "minItems": 1, "maxItems": 2, "items": {"required": ["city"], "type": "object", "properties": {"city": {"type": "string", "maxLength": 4}}}}}}`)}
	for seed := range int64(4) {
		req := wild(ask("Hi"), seed)
		req.Tools = []engine.Tool{tool}
		req.MustCall = true
		got, result := reply(t, e, req)
		if len(got.Calls) != 1 {
			t.Fatalf("got %+v, %+v", got, result)
		}
		validate(t, tool.Parameters, got.Calls[0].Arguments)
	}
}
