package openai

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
)

// harmless returns the request fields that can be ignored because they cannot change a reply, together with more.
func harmless(more ...string) []string {
	return append(more, "user", "metadata", "store", "service_tier", "safety_identifier", "prediction",
		"prompt_cache_key", "prompt_cache_retention", "cache_prompt", "timings_per_token")
}

// settings are the fields that every request for a reply has.
type settings struct {
	Model string `json:"model"`
	engine.Sampling
	Seed          *int64               `json:"seed"`
	Stop          api.Strings          `json:"stop"`
	MaxTokens     engine.Optional[int] `json:"max_tokens"`
	KeepAlive     api.KeepAlive        `json:"keep_alive"`
	Stream        bool                 `json:"stream"`
	StreamOptions struct {
		IncludeUsage bool         `json:"include_usage"`
		_            api.Harmless `fields:"include_obfuscation continuous_usage_stats reasoning_summary_delivery"`
	} `json:"stream_options"`
}

func (s settings) turn() api.Turn {
	return api.Turn{Model: s.Model, Seed: s.Seed, Request: engine.Request{Sampling: s.Sampling, Stop: s.Stop, KeepAlive: s.KeepAlive.Optional()}}
}

// toolbox holds the request fields that offer tools to the model.
type toolbox struct {
	Tools      []tool                `json:"tools"`
	ToolChoice toolChoice            `json:"tool_choice"`
	Parallel   engine.Optional[bool] `json:"parallel_tool_calls"`
}

func (b toolbox) offer(t *api.Turn) error {
	for _, outer := range b.Tools {
		namespace := ""
		members := []tool{outer}
		if outer.Type == "namespace" {
			namespace = outer.Name
			members = outer.Tools
		}
		for _, member := range members {
			f := member.function()
			if member.Type != "function" || f.Name == "" {
				return engine.Refuse("tools must be functions with names; remove the tool of type %.20q", member.Type)
			}
			if err := api.RefuseMisplaced("tool", map[string]string{
				"description": member.Description, "parameters": string(member.Parameters),
				"function.description": f.Description, "function.parameters": string(f.Parameters),
			}, "function.description", "function.parameters"); err != nil {
				return err
			}
			f.Name = qualify(namespace, f.Name)
			if namespace != "" && outer.Description != "" {
				f.Description = strings.TrimSpace(outer.Description + "\n\n" + f.Description)
			}
			f.Strict = f.Strict || member.Strict
			t.Tools = append(t.Tools, f)
		}
	}
	t.OneCall = !b.Parallel.Or(true)
	return t.Choose(b.ToolChoice.Type, qualify(b.ToolChoice.Namespace, b.ToolChoice.function().Name))
}

// qualify returns the name by which the model knows a function, since chat templates have no namespaces.
func qualify(namespace, name string) string {
	if namespace == "" {
		return name
	}
	return namespace + "__" + name
}

// unqualify splits a name that qualify has made back into its namespace and its function's name.
func (b toolbox) unqualify(qualified string) (namespace, name string) {
	for _, outer := range b.Tools {
		for _, member := range outer.Tools {
			if qualify(outer.Name, member.Name) == qualified {
				return outer.Name, member.Name
			}
		}
	}
	return "", qualified
}

// A tool is one entry in a request's tools. Chat completions nest the function's definition under "function", while
// /v1/responses puts it at the top level.
type tool struct {
	Type     string
	Function *engine.Tool
	engine.Tool
	// Tools lists the members of a tool whose type is "namespace".
	Tools []tool
	_     api.Harmless `fields:"cache_control defer_loading"`
}

func (t tool) function() engine.Tool {
	if t.Function != nil {
		return *t.Function
	}
	return t.Tool
}

// toolChoice is a request's tool_choice. In JSON it is a tool, or a string such as "auto", which is stored as the type.
type toolChoice struct {
	tool
	Namespace string
}

func (c *toolChoice) UnmarshalJSON(raw []byte) error {
	if raw[0] == '{' {
		type plain toolChoice
		return api.Unmarshal(raw, (*plain)(c))
	}
	return json.Unmarshal(raw, &c.Type)
}

// A format is the form that a reply must take. Chat completions nest its schema under "json_schema", while /v1/responses
// puts it at the top level.
type format struct {
	Type string
	namedSchema
	JSONSchema namedSchema `json:"json_schema"`
}

// A namedSchema is a JSON schema with a description of what it is for. Every schema is enforced, whether or not it is strict.
type namedSchema struct {
	Schema      api.Schema
	Description string
	_           api.Harmless `fields:"name strict"`
}

func (f format) demand(t *api.Turn) error {
	switch {
	case (f.Type == "" || f.Type == "text") && (f.Schema != nil || f.JSONSchema.Schema != nil):
		return engine.Refuse("a format with a schema needs the type json_schema")
	case f.Type == "" || f.Type == "text":
		return nil
	case f.Type != "json_schema" && f.Type != "json_object":
		return engine.Refuse("the format %.20q is not supported; use text, json_object or json_schema", f.Type)
	case f.JSONSchema.Schema != nil:
		t.Schema = json.RawMessage(f.JSONSchema.Schema)
	case f.Schema != nil:
		t.Schema = json.RawMessage(f.Schema)
	default:
		t.Schema = json.RawMessage(api.AnyObject)
	}
	t.SchemaPurpose = cmp.Or(f.JSONSchema.Description, f.Description)
	return nil
}

// verbosity is how long a client would like a reply to be.
type verbosity string

// instruct tells the model of the verbosity, after the opening system messages, since no chat template has a place for it.
func (v verbosity) instruct(t *api.Turn) error {
	instruction, known := map[verbosity]string{"": "", "medium": "", "low": "Keep your answers brief.", "high": "Give detailed answers."}[v]
	if !known {
		return engine.Refuse("the verbosity %.20q is not supported; use low, medium or high", v)
	}
	at := slices.IndexFunc(t.Messages, func(m engine.Message) bool { return m.Role != "system" && m.Role != "developer" })
	if instruction != "" && at >= 0 {
		t.Messages = slices.Insert(t.Messages, at, engine.Message{Role: "system", Content: instruction})
	}
	return nil
}
