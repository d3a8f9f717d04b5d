package dialect

// Some templates declare a tool in the family's own notation, and silently leave out what that has no words for. See
// journal/bugs/gemma-is-not-told-of-parameters.md.

import (
	"bytes"
	"encoding/json"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// withWholeSchemas returns a request's tools. If the template would leave out a part of one's schema, all of that follows its description.
func (t *Template) withWholeSchemas(req engine.Request) []engine.Tool {
	if !t.rendersTools || len(req.Tools) == 0 {
		return req.Tools
	}
	var probes schemaProbes
	probed := slices.Clone(req.Tools)
	isPartial := make([]bool, len(probed))
	for i, tool := range probed {
		var schema any
		_ = json.Unmarshal(tool.Parameters, &schema) // It has been checked. A number that is too large stays out of the trial.
		isPartial[i] = t.quote != "" && !fitsNotation(schema)
		probes.tool = i
		probes.mark(schema, true)
		probed[i].Parameters, _ = json.Marshal(schema)
	}
	prompt, err := t.render(engine.Request{Tools: probed}, []engine.Message{{Role: "user", Content: "Hello"}})
	isShown := probesIn(prompt)
	for number, i := range probes.tools {
		isPartial[i] = isPartial[i] || (err == nil && !isShown[number])
	}
	tools := slices.Clone(req.Tools)
	for i, tool := range tools {
		if isPartial[i] {
			var compact bytes.Buffer
			_ = json.Compact(&compact, tool.Parameters) // It has been checked.
			tools[i].Description = joinParagraphs(tool.Description, "Its parameters, as a JSON schema: "+compact.String())
		}
	}
	return tools
}

// schemaProbes puts numbered probes in the names, allowed values and descriptions of decoded schemas.
type schemaProbes struct {
	// tool is the index of the tool whose schema is being marked, and tools has that index for each probe.
	tool  int
	tools []int
}

func (p *schemaProbes) next() string {
	p.tools = append(p.tools, p.tool)
	return numberedProbe(len(p.tools) - 1)
}

// mark changes a schema, or a list of them, in place. A root's description only repeats its tool's.
func (p *schemaProbes) mark(value any, isRoot bool) {
	list, _ := value.([]any)
	for _, element := range list {
		p.mark(element, false)
	}
	schema, _ := value.(map[string]any)
	for keyword, part := range schema {
		members, _ := part.(map[string]any)
		switch keyword {
		case "properties", "patternProperties", "$defs", "definitions":
			named := make(map[string]any)
			for name, member := range members {
				p.mark(member, false)
				if keyword == "properties" {
					name += p.next()
				}
				named[name] = member
			}
			schema[keyword] = named
		case "items", "prefixItems", "additionalProperties", "anyOf", "oneOf", "allOf":
			p.mark(part, false)
		case "enum":
			schema[keyword] = []any{p.next()}
		case "const", "description":
			if part != "" && !isRoot {
				schema[keyword] = p.next()
			}
		}
	}
}

// fitsNotation reports whether Gemma's notation has words for every name and type in a schema, which no probe can stand for.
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
