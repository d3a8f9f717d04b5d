package openai

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
)

// harmless returns the request fields that can be ignored because they cannot change a reply, together with more.
func harmless(more ...string) []string {
	return append(more, "store", "safety_identifier", "prediction", "usage", "timings_per_token", "return_progress", "id_slot", "n_keep")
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

// instruct tells the model of the verbosity, since no chat template has a place for it.
func (v verbosity) instruct(t *api.Turn) error {
	instruction, known := map[verbosity]string{"": "", "medium": "", "low": "Keep your answers brief.", "high": "Give detailed answers."}[v]
	if !known {
		return engine.Refuse("the verbosity %.20q is not supported; use low, medium or high", v)
	}
	instruct(t, instruction)
	return nil
}

// instruct adds an instruction after the opening system messages, unless it is empty.
func instruct(t *api.Turn, instruction string) {
	at := slices.IndexFunc(t.Messages, func(m engine.Message) bool { return m.Role != "system" && m.Role != "developer" })
	if at < 0 {
		at = len(t.Messages)
	}
	if instruction != "" && len(t.Messages) > 0 {
		hasOwn := slices.ContainsFunc(t.Messages[:at], func(m engine.Message) bool { return m.Content != "" })
		t.SystemIsAdded = t.SystemIsAdded || !hasOwn
		t.Messages = slices.Insert(t.Messages, at, engine.Message{Role: "system", Content: instruction})
	}
}
