// Package anthropic serves Anthropic's Messages API.
package anthropic

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
)

// Mount adds /v1/messages to mux.
func Mount(mux *http.ServeMux, backend api.Backend) {
	mux.Handle("POST /v1/messages", api.Dialect(Error).Handler(func(c *api.Conn) error {
		r, t, err := read(c)
		if err != nil {
			return err
		}
		a := &answer{conn: c, id: api.NewID("msg_"), model: r.Model}
		if r.Stream {
			return c.Stream(backend, t, a)
		}
		return c.Answer(backend, t, a.whole)
	}))
	mux.Handle("POST /v1/messages/count_tokens", api.Dialect(Error).Handler(func(c *api.Conn) error {
		_, t, err := read(c)
		if err != nil {
			return err
		}
		tokens, err := c.Tokenize(backend, t)
		count := len(tokens)
		if long, ok := errors.AsType[*engine.TooLongError](err); ok {
			count = long.PromptTokens
		} else if err != nil {
			return err
		}
		c.JSON(api.Object{"input_tokens": count})
		return nil
	}))
	unknown := api.Dialect(Error).Handler(func(c *api.Conn) error {
		return api.Fail(http.StatusNotFound, "unknown_url", "there is no %s %.100s; try POST /v1/messages", c.Request.Method, c.Request.URL.Path)
	})
	mux.Handle("/v1/messages", unknown)
	mux.Handle("/v1/messages/", unknown)
}

func read(c *api.Conn) (r request, t api.Turn, err error) {
	if err := c.Read(&r, "metadata", "service_tier", "cache_control", "context_management"); err != nil {
		return r, t, err
	}
	if r.Thread != nil {
		return r, t, api.Fail(http.StatusBadRequest, threadRefusal, "the field thread is not supported; send the whole conversation in each request")
	}
	t, err = r.turn()
	return r, t, err
}

// threadRefusal is the error code that tells Anthropic's clients to go on without a thread, which is a conversation that the
// server keeps.
const threadRefusal = "thread_unsupported_request"

// Error formats a failure as Anthropic's clients expect it.
func Error(f *api.Failure) any {
	kind := "api_error"
	message := f.Error()
	switch f.Status {
	case http.StatusBadRequest:
		kind = "invalid_request_error"
	case http.StatusUnauthorized:
		kind = "authentication_error"
	case http.StatusForbidden:
		kind = "permission_error"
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
	failure := api.Object{"type": kind, "message": message}
	if f.Code == threadRefusal {
		failure["details"] = api.Object{"error_code": threadRefusal, "unsupported": []string{}}
	}
	return api.Object{"type": "error", "error": failure}
}

type request struct {
	Model    string   `json:"model"`
	System   api.Text `json:"system"`
	Messages []struct {
		Role    string
		Content blocks
	} `json:"messages"`
	engine.Sampling
	MaxTokens engine.Optional[int] `json:"max_tokens"`
	Stop      []string             `json:"stop_sequences"`
	Thread    map[string]any       `json:"thread"`
	Stream    bool                 `json:"stream"`

	Tools []struct {
		Type, Name, Description string
		Schema                  json.RawMessage `json:"input_schema"`
		Strict                  bool
		Examples                []json.RawMessage `json:"input_examples"`
		Callers                 []string          `json:"allowed_callers"`
		_                       api.Harmless      `fields:"cache_control defer_loading eager_input_streaming"`
	} `json:"tools"`
	ToolChoice struct {
		Type, Name string
		OneCall    bool `json:"disable_parallel_tool_use"`
	} `json:"tool_choice"`
	Thinking reasoning `json:"thinking"`
	Output   struct {
		Effort api.Effort
		Format struct {
			Type   string
			Schema api.Schema
		}
	} `json:"output_config"`
}

// reasoning is a request's field thinking.
type reasoning struct {
	Type         string
	BudgetTokens int          `json:"budget_tokens"`
	_            api.Harmless `fields:"display"`
}

// A budget of tokens for reasoning is a target, which a model can be told only as a level. These are the least budgets for the
// levels above the lowest.
const (
	mediumBudgetTokens = 4096
	highBudgetTokens   = 16384
)

// effort returns the level of reasoning, given the one that the request names.
func (r reasoning) effort(named engine.Effort) (engine.Effort, error) {
	switch {
	case r.Type == "disabled":
		return engine.EffortNone, nil
	case r.Type != "" && r.Type != "adaptive" && r.Type != "enabled":
		return "", engine.Refuse("thinking of type %.20q is not supported; use enabled, disabled or adaptive", r.Type)
	case named != "" || (r.Type != "enabled" && r.BudgetTokens == 0):
		return named, nil
	case r.BudgetTokens == 0:
		return engine.EffortOn, nil
	case r.BudgetTokens >= highBudgetTokens:
		return engine.EffortHigh, nil
	case r.BudgetTokens > 0 && r.BudgetTokens < mediumBudgetTokens:
		return engine.EffortLow, nil
	}
	return engine.EffortMedium, nil
}

// blocks is a message's content. In JSON it is a list of blocks, or a string that stands for one block of text.
type blocks []struct {
	Type, Text, Thinking string
	ID, Name             string
	Input                json.RawMessage
	CallID               string `json:"tool_use_id"`
	Content              api.Text
	IsError              bool `json:"is_error"`
	// A picture or a document has a source, and is refused for its type.
	_ api.Harmless `fields:"signature data cache_control citations caller source index parsed_output provider_specific_fields"`
}

func (b *blocks) UnmarshalJSON(raw []byte) error {
	if raw[0] == '"' {
		raw = fmt.Appendf(nil, `[{"type": "text", "text": %s}]`, raw)
	}
	type plain blocks
	return api.Unmarshal(raw, (*plain)(b))
}

func (r request) turn() (api.Turn, error) {
	t := api.Turn{Model: r.Model, Request: engine.Request{
		Sampling: r.Sampling, Stop: r.Stop, Schema: json.RawMessage(r.Output.Format.Schema), OneCall: r.ToolChoice.OneCall,
	}}
	var err error
	t.Effort, err = r.Thinking.effort(engine.Effort(r.Output.Effort))
	if err != nil {
		return t, err
	}
	if format := r.Output.Format; format.Type != "" && (format.Type != "json_schema" || format.Schema == nil) {
		return t, engine.Refuse("the format in output_config must have the type json_schema, and a schema")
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
	for _, tool := range r.Tools {
		if tool.Type != "" && tool.Type != "custom" {
			return t, engine.Refuse("tools of type %.30q are not supported", tool.Type)
		}
		if len(tool.Callers) > 0 && !slices.Contains(tool.Callers, "direct") {
			return t, engine.Refuse("a tool's allowed_callers must include direct, since Kestrel runs no code that could call it")
		}
		description := []byte(tool.Description)
		for _, example := range tool.Examples {
			description = fmt.Appendf(description, "\nExample input: %s", example)
		}
		t.Tools = append(t.Tools, engine.Tool{Name: tool.Name, Description: string(description), Parameters: tool.Schema, Strict: tool.Strict})
	}
	mode := r.ToolChoice.Type
	if mode == "any" {
		mode = "required"
	}
	err = cmp.Or(t.Limit(map[string]engine.Optional[int]{"max_tokens": r.MaxTokens}), t.RefusePrefill(), t.Choose(mode, r.ToolChoice.Name))
	return t, err
}

// messages converts content blocks into messages: one for each tool result, and then one for all the other blocks.
func (b blocks) messages(role string) ([]engine.Message, error) {
	var results []engine.Message
	rest := engine.Message{Role: role}
	var content, thoughts strings.Builder
	for _, block := range b {
		texts := map[string]string{"text": block.Text, "thinking": block.Thinking, "input": string(block.Input), "content": string(block.Content)}
		if own := map[string]string{"text": "text", "thinking": "thinking", "tool_use": "input", "tool_result": "content"}[block.Type]; own != "" {
			if err := api.RefuseMisplaced(block.Type, texts, own); err != nil {
				return nil, err
			}
		}
		switch block.Type {
		case "text":
			continues := role == "assistant" && api.ContinuesReply(block.Text)
			if content.Len() > 0 && !continues {
				content.WriteString("\n")
			}
			content.WriteString(block.Text)
		case "thinking":
			thoughts.WriteString(block.Thinking)
		case "redacted_thinking": // A block of redacted thinking is encrypted for Anthropic's servers, so it is skipped.
		case "tool_use":
			rest.Calls = append(rest.Calls, engine.Call{ID: block.ID, Name: block.Name, Arguments: string(block.Input)})
		case "tool_result":
			if block.IsError {
				block.Content = "The tool failed.\n" + block.Content
			}
			results = append(results, engine.Message{Role: "tool", CallID: block.CallID, Content: string(block.Content)})
		default:
			return nil, engine.Refuse("only text is supported in a message, and not content of type %.20q", block.Type)
		}
	}
	rest.Content = content.String()
	rest.Reasoning = thoughts.String()
	if len(results) > 0 && rest.Content == "" {
		return results, nil
	}
	return append(results, rest), nil
}
