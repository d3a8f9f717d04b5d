package dialect

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

func TestGemmaIsToldOfEveryParameterOnce(t *testing.T) {
	template, _ := withTagTokens(t, llamatest.TemplateGemma4)
	for _, schema := range []string{
		`"properties": {"needle": {"type": "string"}}`,
		`"properties": {"a": {"type": "string", "enum": ["needle"]}}`,
		`"properties": {"a": {"type": "array", "items": {"type": "object", "properties": {"needle": {"type": "number"}}}}}`,
		`"properties": {"description": {"type": "string", "description": "needle"}}`,
		`"properties": {"a": {"type": "array", "items": {"type": "object", "properties": {"type": {"type": "string", "enum": ["needle"]}}}}}`,
		`"properties": {"a": {"$ref": "#/$defs/A"}}, "$defs": {"A": {"type": "object", "properties": {"needle": {"type": "string"}}}}`,
		`"properties": {"a": {"anyOf": [{"const": "needle"}, {"type": "null"}]}}`,
		`"properties": {"a": {"type": ["string", "null"], "enum": ["needle", null]}}`,
		`"properties": {"a": {"type": "string", "const": "needle"}}`,
		`"oneOf": [{"properties": {"needle": {"type": "string"}}}]`,
	} {
		tool := engine.Tool{Name: "do", Parameters: json.RawMessage(`{"type": "object", ` + schema + `}`)}
		turn, err := template.Begin(engine.Request{Messages: hello, Tools: []engine.Tool{tool}})
		if err != nil || strings.Count(turn.Prompt, "needle") != 1 {
			t.Errorf("%s gave %q, %v", schema, turn.Prompt, err)
		}
	}
}

func TestEachTemplateShowsAllOfASchemaAndAPlainOneOnlyOnce(t *testing.T) {
	for _, name := range []string{llamatest.TemplateGPTOSS, llamatest.TemplateQwen3Coder, llamatest.TemplateQwen3} {
		template, _ := withTagTokens(t, name)
		for i, schema := range []string{
			`"properties": {"needle": {"type": "string", "description": "A."}, "b": {"type": "string", "enum": ["c"]}}`,
			`"properties": {"a": {"type": "array", "items": {"type": "object", "properties": {"needle": {"type": "string"}, "old_text": {}, "new_text": {}}}}}`,
			`"properties": {"a": {"type": "array", "items": {"type": "string", "enum": ["needle"]}}}`,
			`"properties": {"a": {"$ref": "#/$defs/A"}}, "$defs": {"A": {"type": "object", "properties": {"needle": {"type": "string"}}}}`,
			`"properties": {"a": {"anyOf": [{"const": "needle"}, {"type": "null"}]}}`,
			`"properties": {"a": {"type": "object", "properties": {"b": {"type": "string", "description": "needle"}}}}`,
		} {
			tool := engine.Tool{Name: "do", Parameters: json.RawMessage(`{"type": "object", ` + schema + `}`)}
			turn, err := template.Begin(engine.Request{Messages: hello, Tools: []engine.Tool{tool}})
			if count := strings.Count(turn.Prompt, "needle"); err != nil || count == 0 || (i == 0 && count != 1) {
				t.Errorf("%s: %s gave %q, %v", name, schema, turn.Prompt, err)
			}
		}
	}
}
