package openai

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
)

// These are the types of tool that a client runs. The model knows each as a function.
const (
	toolFunction = "function"
	// toolCustom takes one text instead of JSON.
	toolCustom = "custom"
	// toolSearch finds more tools.
	toolSearch = "tool_search"
)

// toolbox holds the request fields that offer tools to the model.
type toolbox struct {
	Tools      []tool                `json:"tools"`
	ToolChoice toolChoice            `json:"tool_choice"`
	Parallel   engine.Optional[bool] `json:"parallel_tool_calls"`

	// loaded has the tools that came in the course of the conversation.
	loaded []tool
}

// load adds the tools that came in the course of a conversation.
func (b *toolbox) load(items []item) {
	for _, it := range items {
		b.loaded = append(b.loaded, it.Tools...)
	}
}

// checkSize refuses tools that would be too large once each has the name and the description of its namespace.
func (b toolbox) checkSize() error {
	var bytes int64
	for _, outer := range slices.Concat(b.Tools, b.loaded, b.ToolChoice.Tools, b.ToolChoice.Allowed.Tools) {
		bytes += int64(len(outer.Tools)) * int64(len(outer.Name)+len(outer.Description))
	}
	if bytes > api.MaxRequestBytes {
		return api.TooLarge("each tool repeats the name and the description of its namespace, and the limit for those is %d bytes", api.MaxRequestBytes)
	}
	return nil
}

func (b toolbox) offer(t *api.Turn) error {
	var listed, later []engine.Tool
	searchesWeb := false
	byName := make(map[string]member)
	own := members(b.Tools)
	for i, m := range append(own, members(b.loaded)...) {
		f, err := m.asFunction()
		namesake, isKnown := byName[f.Name]
		byName[f.Name] = m
		switch {
		case m.Type == toolSearch && m.Execution != "client":
			// The model is given every tool at once, so the server has none to search for.
		case strings.HasPrefix(m.Type, "web_search"):
			if m.Live.Or(true) {
				return engine.Refuse(`the tool web_search is not supported, since Kestrel cannot reach the web; in Codex, set web_search = "disabled"`)
			}
			searchesWeb = true
		case err != nil:
			return err
		case isKnown && namesake.Namespace != m.Namespace:
			return engine.Refuse("two tools would both be named %.60q once their namespaces are added; rename one", f.Name)
		case i < len(own):
			listed = append(listed, f)
		default:
			later = append(later, f)
		}
	}
	if searchesWeb {
		// The search is only of the server's own store of pages, which is empty. The model is told its result in advance.
		instruct(t, "A search of the web would find nothing here. If you are asked for one, say so.")
	}
	if err := t.Offer(listed, later); err != nil {
		return err
	}
	t.OneCall = !b.Parallel.Or(true)
	return b.ToolChoice.apply(t)
}

// A tool is one entry in a request's tools. Chat completions nest its definition under "function" or "custom", while
// /v1/responses puts it at the top level.
type tool struct {
	Type string
	definition
	Function, Custom *definition
	// Tools lists the members of a tool whose type is "namespace".
	Tools     []tool
	Execution string
	Namespace string
	// Live says whether a search of the web may go beyond the pages that the server has stored.
	Live engine.Optional[bool] `json:"external_web_access"`
	// All but the first only narrow a search of the web.
	_ api.Harmless `fields:"defer_loading filters search_context_size search_content_types image_settings user_location"`
}

type definition struct {
	engine.Tool
	OutputSchema api.Schema `json:"output_schema"`
	Callers      []string   `json:"allowed_callers"`
	// Format says what a custom tool's text must look like.
	Format struct {
		Type string
		textGrammar
		Grammar textGrammar
	}
}

type textGrammar struct{ Syntax, Definition string }

// schema returns the JSON schema of a text in the grammar. Only a regular expression can be put in one.
func (g textGrammar) schema() string {
	if g.Syntax != "regex" || g.Definition == "" {
		return `{"type": "string"}`
	}
	pattern, _ := json.Marshal("^(?:" + g.Definition + ")$") // A string can always be encoded.
	return `{"type": "string", "pattern": ` + string(pattern) + "}"
}

// A member is a tool with its definition at the top level, and the name and the description of any namespace that it is in.
type member struct {
	tool
	namespaceDescription string
	misplaced            error
}

// members returns the tools that are in a list, or in its namespaces.
func members(tools []tool) (all []member) {
	for _, outer := range tools {
		if outer.Type != "namespace" {
			all = append(all, flatten(outer))
			continue
		}
		for _, inner := range outer.Tools {
			m := flatten(inner)
			m.Namespace = outer.Name
			m.namespaceDescription = outer.Description
			all = append(all, m)
		}
	}
	return all
}

func flatten(t tool) member {
	own := t.definition
	if nested := cmp.Or(t.Function, t.Custom); nested != nil {
		own = *nested
	}
	misplaced := api.RefuseMisplaced("tool", map[string]string{
		"description": t.Description, "parameters": string(t.Parameters),
		"function.description": own.Description, "function.parameters": string(own.Parameters),
	}, "function.description", "function.parameters")
	own.Strict = own.Strict || t.Strict
	if t.Type == toolSearch {
		own.Name = toolSearch
	}
	t.definition = own
	return member{tool: t, misplaced: misplaced}
}

func (m member) qualified() string { return qualify(m.Namespace, m.Name) }

// qualify returns the name by which the model knows a function, since chat templates have no namespaces.
func qualify(namespace, name string) string {
	if namespace == "" {
		return name
	}
	return namespace + "__" + name
}

// asFunction returns the function that the model is offered for a tool.
func (m member) asFunction() (engine.Tool, error) {
	f := m.Tool
	switch {
	case !slices.Contains([]string{toolFunction, toolCustom, toolSearch}, m.Type) || f.Name == "":
		return f, engine.Refuse("tools must have names, and be run by the client; remove the tool of type %.20q", m.Type)
	case len(m.Callers) > 0 && !slices.Contains(m.Callers, "direct"):
		return f, engine.Refuse("a tool's allowed_callers must include direct, since Kestrel runs no code that could call it")
	}
	f.Name = m.qualified()
	if m.namespaceDescription != "" {
		f.Description = strings.TrimSpace(m.namespaceDescription + "\n\n" + f.Description)
	}
	if m.OutputSchema != nil {
		f.Description += "\nIts result is JSON with this schema: " + string(m.OutputSchema)
	}
	grammar := cmp.Or(m.Format.Grammar, m.Format.textGrammar)
	if m.Type == toolCustom {
		f.Parameters = json.RawMessage(`{"type": "object", "properties": {"input": ` + grammar.schema() + `}, "required": ["input"], "additionalProperties": false}`)
		f.Strict = true
		f.Description += "\nGive the tool's whole text as the parameter input."
	}
	if grammar.Definition != "" {
		f.Description += fmt.Sprintf(" It must match this %s grammar:\n%s", grammar.Syntax, grammar.Definition)
	}
	return f, m.misplaced
}

// customCall is the arguments of the function that stands for a custom tool.
type customCall struct {
	Input string `json:"input"`
}

func customArguments(input string) string { return api.PlainJSON(customCall{input}) }

func customInput(arguments string) string {
	var call customCall
	_ = json.Unmarshal([]byte(arguments), &call) // The function is strict, so the engine has checked its arguments.
	return call.Input
}

// toolIndex has a request's tools, by the names that the model knows them by.
type toolIndex map[string]member

func (b toolbox) index() toolIndex {
	index := make(toolIndex)
	for _, m := range members(slices.Concat(b.Tools, b.loaded)) {
		index[m.qualified()] = m
	}
	return index
}

// toolChoice is a request's tool_choice. In JSON it is a tool, a list of allowed tools, or a string such as "auto", which is
// stored as the type.
type toolChoice struct {
	tool
	Mode    string
	Allowed struct {
		Mode  string
		Tools []tool
	} `json:"allowed_tools"`
}

func (c *toolChoice) UnmarshalJSON(raw []byte) error {
	if raw[0] == '{' {
		type plain toolChoice
		return api.Unmarshal(raw, (*plain)(c))
	}
	return json.Unmarshal(raw, &c.Type)
}

func (c toolChoice) apply(t *api.Turn) error {
	if c.Type != "allowed_tools" {
		return t.Choose(c.Type, flatten(c.tool).qualified())
	}
	allowed := make(map[string]bool)
	for _, m := range members(slices.Concat(c.Tools, c.Allowed.Tools)) {
		allowed[m.qualified()] = true
	}
	t.Forbid(func(name string) bool { return !allowed[name] })
	return t.Choose(cmp.Or(c.Mode, c.Allowed.Mode), "")
}
