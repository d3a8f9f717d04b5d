package dialect

// Gemma 4's template declares a tool in the family's own notation, and silently leaves out what that has no words for. See
// journal/bugs/gemma-is-not-told-of-parameters.md.

import (
	"bytes"
	"encoding/json"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// description returns a tool's description. If the template would leave out a part of the tool's schema, all of that follows.
func (d dialect) description(tool engine.Tool) string {
	var schema any
	if d.quote == "" || json.Unmarshal(tool.Parameters, &schema) != nil || fitsNotation(schema) {
		return tool.Description
	}
	var compact bytes.Buffer
	_ = json.Compact(&compact, tool.Parameters) // It has just been parsed.
	return joinParagraphs(tool.Description, "Its parameters, as a JSON schema: "+compact.String())
}

// fitsNotation reports whether the template shows every name, type and allowed value in a schema.
func fitsNotation(value any) bool {
	schema, _ := value.(map[string]any)
	has := func(keyword string) bool { return schema[keyword] != nil }
	kind, hasOneType := schema["type"].(string)
	_, isMap := schema["additionalProperties"].(map[string]any)
	switch {
	case !hasOneType, isMap, slices.ContainsFunc([]string{"$ref", "anyOf", "oneOf", "allOf", "const", "prefixItems"}, has):
		return false
	case has("enum") && kind != "string", has("items") && !fitsNotation(schema["items"]):
		return false
	}
	properties, _ := schema["properties"].(map[string]any)
	for name, property := range properties {
		isTakenForKeyword := slices.Contains([]string{"description", "type", "properties", "required", "nullable"}, name)
		if isTakenForKeyword || !fitsNotation(property) {
			return false
		}
	}
	return true
}
