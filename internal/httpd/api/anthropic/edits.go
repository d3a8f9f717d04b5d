package anthropic

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
)

// These are Anthropic's defaults for the edits in context_management.
const (
	defaultClearTokens   = 100_000
	defaultCompactTokens = 150_000
	defaultKeptCalls     = 3
	defaultKeptThinking  = 1
)

const (
	// bytesPerToken turns an edit's counts of tokens into bytes, since the model may not be loaded yet.
	bytesPerToken = 4
	clearedResult = "[This result has been cleared to save room.]"
	// maxEdits is the number of kinds of edit. Each edit reads the whole conversation.
	maxEdits = 3
)

// An edit is a way to shorten a long conversation before the model gets it.
type edit struct {
	Type          string
	Keep, Trigger amount
	AtLeast       amount   `json:"clear_at_least"`
	Excluded      []string `json:"exclude_tools"`
	// Inputs is true, or lists the tools whose calls lose their arguments too.
	Inputs any          `json:"clear_tool_inputs"`
	_      api.Harmless `fields:"instructions pause_after_compaction"`
}

// An amount counts tokens, calls or turns. In JSON it may also be only a type, such as "all".
type amount struct {
	Type  string
	Value engine.Optional[int]
}

func (a *amount) UnmarshalJSON(raw []byte) error {
	if raw[0] != '{' {
		return json.Unmarshal(raw, &a.Type)
	}
	type plain amount
	return api.Unmarshal(raw, (*plain)(a))
}

func applyEdits(t *api.Turn, edits []edit) error {
	if len(edits) > maxEdits {
		return engine.Refuse("context_management may have at most %d edits", maxEdits)
	}
	for _, e := range edits {
		switch {
		case strings.HasPrefix(e.Type, "clear_thinking_"):
			e.clearThinking(t.Messages)
		case strings.HasPrefix(e.Type, "clear_tool_uses_"):
			e.clearCalls(t)
		case strings.HasPrefix(e.Type, "compact_") && tokensOf(t.Messages, t.Tools) <= e.Trigger.Value.Or(defaultCompactTokens):
		default:
			return engine.Refuse("the edit %.40q in context_management is not supported; shorten the conversation in the client", e.Type)
		}
	}
	return nil
}

// clearThinking drops the reasoning of all but the latest turns. A turn lasts from one of the user's messages to the next.
func (e edit) clearThinking(messages []engine.Message) {
	if e.Keep.Type == "all" {
		return
	}
	turns := 0
	isCounted := false
	for i, m := range slices.Backward(messages) {
		if m.Role == "user" {
			isCounted = false
		} else if m.Reasoning != "" && !isCounted {
			turns++
			isCounted = true
		}
		if turns > e.Keep.Value.Or(defaultKeptThinking) {
			messages[i].Reasoning = ""
		}
	}
}

// clearCalls drops the results of all but the latest calls, once the conversation has reached the edit's trigger.
func (e edit) clearCalls(t *api.Turn) {
	edited := slices.Clone(t.Messages)
	var calls []*engine.Call
	for i := range edited {
		edited[i].Calls = slices.Clone(edited[i].Calls)
		for n := range edited[i].Calls {
			calls = append(calls, &edited[i].Calls[n])
		}
	}
	tokens := tokensOf(t.Messages, t.Tools)
	size := tokens
	if e.Trigger.Type == "tool_uses" {
		size = len(calls)
	}
	if size <= e.Trigger.Value.Or(defaultClearTokens) {
		return
	}
	isExcluded := make(map[string]bool)
	for _, name := range e.Excluded {
		isExcluded[name] = true
	}
	losesInput := make(map[string]bool)
	names, _ := e.Inputs.([]any)
	for _, name := range names {
		text, _ := name.(string)
		losesInput[text] = true
	}
	isCleared := make(map[string]bool)
	kept := min(max(e.Keep.Value.Or(defaultKeptCalls), 0), len(calls))
	for _, call := range calls[:len(calls)-kept] {
		isCleared[call.ID] = !isExcluded[call.Name]
		if isCleared[call.ID] && (e.Inputs == true || losesInput[call.Name]) {
			call.Arguments = "{}"
		}
	}
	for i, m := range edited {
		if m.Role == "tool" && isCleared[m.CallID] {
			edited[i].Content = clearedResult
		}
	}
	if !e.AtLeast.Value.Given || tokens-tokensOf(edited, t.Tools) >= e.AtLeast.Value.Value {
		t.Messages = edited
	}
}

// tokensOf estimates the size of a prompt.
func tokensOf(messages []engine.Message, tools []engine.Tool) int {
	bytes := 0
	for _, m := range messages {
		bytes += len(m.Content) + len(m.Reasoning)
		for _, call := range m.Calls {
			bytes += len(call.Name) + len(call.Arguments)
		}
	}
	for _, tool := range tools {
		bytes += len(tool.Name) + len(tool.Description) + len(tool.Parameters)
	}
	return bytes / bytesPerToken
}
