// Package anthropic serves Anthropic's Messages API.
package anthropic

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
)

// Mount adds /v1/messages to mux.
func Mount(mux *http.ServeMux, backend api.Backend) {
	mux.Handle("POST /v1/messages", api.Dialect(formatError).Handler(func(c *api.Conn) error {
		var r request
		if err := c.Read(&r, "metadata", "service_tier", "cache_control", "context_management"); err != nil {
			return err
		}
		t, err := r.turn()
		if err != nil {
			return err
		}
		a := &answer{conn: c, id: api.NewID("msg_"), model: r.Model}
		if r.Stream {
			return c.Stream(backend, t, a)
		}
		return c.Answer(backend, t, a.whole)
	}))
}

func formatError(f *api.Failure) any {
	kind := "api_error"
	message := f.Error()
	switch f.Status {
	case http.StatusBadRequest:
		kind = "invalid_request_error"
	case http.StatusNotFound:
		kind = "not_found_error"
	case http.StatusRequestEntityTooLarge:
		kind = "request_too_large"
	}
	if long, ok := errors.AsType[*engine.TooLongError](f.Err); ok {
		// Some of Anthropic's clients look for the exact words "prompt is too long" in an error, and then shorten
		// the conversation by themselves.
		message = fmt.Sprintf("prompt is too long: %d tokens > %d maximum; %s", long.PromptTokens, long.ContextTokens, message)
	}
	return api.Object{"type": "error", "error": api.Object{"type": kind, "message": message}}
}

type request struct {
	Model    string   `json:"model"`
	System   api.Text `json:"system"`
	Messages []struct {
		Role    string
		Content blocks
	} `json:"messages"`
	engine.Sampling
	MaxTokens int      `json:"max_tokens"`
	Stop      []string `json:"stop_sequences"`
	Stream    bool     `json:"stream"`

	Tools []struct {
		Type, Name, Description string
		Schema                  json.RawMessage `json:"input_schema"`
	} `json:"tools"`
	ToolChoice struct {
		Type, Name string
		OneCall    bool `json:"disable_parallel_tool_use"`
	} `json:"tool_choice"`
	Thinking struct{ Type string } `json:"thinking"`
	Output   struct {
		Effort api.Effort
		Format struct{ Schema json.RawMessage }
	} `json:"output_config"`
}

// blocks is a message's content. In JSON it is a list of blocks, or a string that stands for one block of text.
type blocks []struct {
	Type, Text, Thinking string
	ID, Name             string
	Input                json.RawMessage
	CallID               string `json:"tool_use_id"`
	Content              api.Text
}

func (b *blocks) UnmarshalJSON(raw []byte) error {
	if raw[0] == '"' {
		raw = fmt.Appendf(nil, `[{"type": "text", "text": %s}]`, raw)
	}
	type plain blocks
	return json.Unmarshal(raw, (*plain)(b))
}

func (r request) turn() (api.Turn, error) {
	t := api.Turn{Model: r.Model, OneCall: r.ToolChoice.OneCall, Request: engine.Request{
		Sampling: r.Sampling, MaxTokens: r.MaxTokens, Stop: r.Stop, Schema: r.Output.Format.Schema, Effort: engine.Effort(r.Output.Effort),
	}}
	switch r.Thinking.Type {
	case "disabled":
		t.Effort = engine.EffortNone
	case "enabled":
		t.Effort = cmp.Or(t.Effort, engine.EffortMedium)
	}
	if r.System != "" {
		t.Messages = []engine.Message{{Role: "system", Content: string(r.System)}}
	}
	for _, m := range r.Messages {
		messages, err := m.Content.messages(m.Role)
		if err != nil {
			return t, err
		}
		t.Messages = append(t.Messages, messages...)
	}
	if n := len(t.Messages); n > 0 && t.Messages[n-1].Role == "assistant" {
		return t, engine.Refuse("the last message must be the user's: the engine cannot continue a reply that has been begun")
	}
	for _, tool := range r.Tools {
		if tool.Type != "" && tool.Type != "custom" {
			return t, engine.Refuse("tools of type %.30q are not supported", tool.Type)
		}
		t.Tools = append(t.Tools, engine.Tool{Name: tool.Name, Description: tool.Description, Parameters: tool.Schema})
	}
	mode := r.ToolChoice.Type
	if mode == "any" {
		mode = "required"
	}
	err := t.Choose(mode, r.ToolChoice.Name)
	return t, err
}

// messages converts content blocks into messages: one for each tool result, and then one for all the other blocks.
func (b blocks) messages(role string) ([]engine.Message, error) {
	var results []engine.Message
	rest := engine.Message{Role: role}
	for _, block := range b {
		switch block.Type {
		case "text":
			if rest.Content != "" {
				rest.Content += "\n"
			}
			rest.Content += block.Text
		case "thinking":
			rest.Reasoning += block.Thinking
		case "redacted_thinking": // A block of redacted thinking is encrypted for Anthropic's servers, so it is skipped.
		case "tool_use":
			rest.Calls = append(rest.Calls, engine.Call{ID: block.ID, Name: block.Name, Arguments: string(block.Input)})
		case "tool_result":
			results = append(results, engine.Message{Role: "tool", CallID: block.CallID, Content: string(block.Content)})
		default:
			return nil, engine.Refuse("only text is supported in a message, and not content of type %.20q", block.Type)
		}
	}
	if len(results) > 0 && rest.Content == "" {
		return results, nil
	}
	return append(results, rest), nil
}
