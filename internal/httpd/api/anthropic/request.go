package anthropic

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
)

type request struct {
	Model    string    `json:"model"`
	System   api.Text  `json:"system"`
	Messages []message `json:"messages"`
	engine.Sampling
	MaxTokens engine.Optional[int] `json:"max_tokens"`
	Stop      []string             `json:"stop_sequences"`
	Thread    map[string]any       `json:"thread"`
	Stream    bool                 `json:"stream"`

	Tools      []tool `json:"tools"`
	ToolChoice struct {
		Type, Name string
		OneCall    bool `json:"disable_parallel_tool_use"`
	} `json:"tool_choice"`
	Thinking api.Thinking `json:"thinking"`
	Output   struct {
		Effort api.Effort
		Format format
	} `json:"output_config"`
	// OutputFormat is the older place of Output.Format.
	OutputFormat format                 `json:"output_format"`
	Context      struct{ Edits []edit } `json:"context_management"`

	// applied reports on those edits that have cleared something, once turn has been called.
	applied []api.Object
}

type format struct {
	Type   string
	Schema api.Schema
}

type tool struct {
	Type, Name, Description string
	Schema                  json.RawMessage `json:"input_schema"`
	Strict                  bool
	Examples                []json.RawMessage `json:"input_examples"`
	Callers                 []string          `json:"allowed_callers"`
	_                       api.Harmless      `fields:"defer_loading eager_input_streaming"`
}

// UnmarshalJSON refuses a tool that Anthropic defines for its type, and not for one of its fields.
func (t *tool) UnmarshalJSON(raw []byte) error {
	if kind := api.TypeOf(raw); kind != "" && kind != "custom" && !strings.HasPrefix(kind, toolSearch) {
		return engine.Refuse("tools of type %.30q are not supported", kind)
	}
	type plain tool
	return api.Unmarshal(raw, (*plain)(t))
}

// toolSearch begins the types of the tools by which a model asks the server for more tools. Kestrel gives it all of them at once.
const toolSearch = "tool_search_tool_"

func (r *request) turn() (t api.Turn, err error) {
	t = api.Turn{Model: r.Model, Request: engine.Request{Sampling: r.Sampling, Stop: r.Stop, OneCall: r.ToolChoice.OneCall}}
	for _, format := range []format{r.OutputFormat, r.Output.Format} {
		if format.Type != "" && (format.Type != "json_schema" || format.Schema == nil) {
			return t, engine.Refuse("the format in output_config must have the type json_schema, and a schema")
		}
		if format.Schema != nil {
			t.Schema = json.RawMessage(format.Schema)
		}
	}
	if r.System.Words != "" {
		t.Add(engine.Message{Role: "system"}, r.System)
	}
	level := r.Output.Effort
	for _, m := range withoutCleared(r.Messages) {
		level = cmp.Or(m.Output.Effort, level)
		m.addTo(&t)
	}
	if t.Effort, err = r.Thinking.Effort(engine.Effort(level)); err != nil {
		return t, err
	}
	mode := r.ToolChoice.Type
	if mode == "any" {
		mode = "required"
	}
	limits := map[string]engine.Optional[int]{"max_tokens": r.MaxTokens}
	if err := r.offer(&t); err != nil {
		return t, err
	}
	r.applied, err = applyEdits(&t, r.Context.Edits)
	err = cmp.Or(err, t.Limit(limits), t.RefusePrefill(), t.Choose(mode, r.ToolChoice.Name))
	return t, err
}

// offer gives the model the request's tools, as the conversation has added to them and removed from them.
func (r *request) offer(t *api.Turn) error {
	tools := r.Tools
	isRemoved := make(map[string]bool)
	for _, m := range r.Messages {
		for _, b := range m.Content {
			if b.Tool.Definition != nil {
				tools = append(tools, *b.Tool.Definition)
			}
			if b.Type == blockAddition || b.Type == blockRemoval {
				isRemoved[b.Tool.name()] = b.Type == blockRemoval
			}
		}
	}
	var listed, later []engine.Tool
	for i, tool := range tools {
		if len(tool.Callers) > 0 && !slices.Contains(tool.Callers, "direct") {
			return engine.Refuse("a tool's allowed_callers must include direct, since Kestrel runs no code that could call it")
		}
		description := []byte(tool.Description)
		for _, example := range tool.Examples {
			description = fmt.Appendf(description, "\nExample input: %s", example)
		}
		function := engine.Tool{Name: tool.Name, Description: string(description), Parameters: tool.Schema, Strict: tool.Strict}
		switch {
		case strings.HasPrefix(tool.Type, toolSearch):
		case i < len(r.Tools):
			listed = append(listed, function)
		default:
			later = append(later, function)
		}
	}
	err := t.Offer(listed, later)
	t.Forbid(func(name string) bool { return isRemoved[name] })
	return err
}
