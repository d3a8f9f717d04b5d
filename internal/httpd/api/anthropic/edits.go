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

// applyEdits shortens a turn's conversation. It returns a report on each edit that has cleared something.
func applyEdits(t *api.Turn, edits []edit) (applied []api.Object, _ error) {
	if len(edits) > maxEdits {
		return nil, engine.Refuse("context_management may have at most %d edits", maxEdits)
	}
	for _, e := range edits {
		before := tokensOf(t.Messages, t.Tools)
		var unit string
		var cleared int
		switch {
		case strings.HasPrefix(e.Type, "clear_thinking_"):
			unit = "cleared_thinking_turns"
			cleared = e.clearThinking(t.Messages)
		case strings.HasPrefix(e.Type, "clear_tool_uses_"):
			unit = "cleared_tool_uses"
			cleared = e.clearCalls(t)
		case strings.HasPrefix(e.Type, "compact_") && before <= e.Trigger.Value.Or(defaultCompactTokens):
		default:
			return nil, engine.Refuse("the edit %.40q in context_management is not supported; shorten the conversation in the client", e.Type)
		}
		if cleared > 0 {
			applied = append(applied, api.Object{"type": e.Type, unit: cleared, "cleared_input_tokens": max(before-tokensOf(t.Messages, t.Tools), 0)})
		}
	}
	return applied, nil
}

// clearThinking drops the reasoning of all but the latest turns. A turn lasts from one of the user's messages to the next.
// It returns how many turns have lost theirs.
func (e edit) clearThinking(messages []engine.Message) int {
	if e.Keep.Type == "all" {
		return 0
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
	return max(turns-max(e.Keep.Value.Or(defaultKeptThinking), 0), 0)
}

// clearCalls drops the results of all but the latest calls, once the conversation has reached the edit's trigger. It returns
// how many it has dropped.
func (e edit) clearCalls(t *api.Turn) (cleared int) {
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
		return 0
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
	isCleared := make(map[*engine.Call]bool)
	kept := min(max(e.Keep.Value.Or(defaultKeptCalls), 0), len(calls))
	for _, call := range calls[:len(calls)-kept] {
		isCleared[call] = !isExcluded[call.Name]
		if isCleared[call] && (e.Inputs == true || losesInput[call.Name]) {
			call.Arguments = "{}"
		}
	}
	for i, call := range answeredCalls(edited) {
		if isCleared[call] {
			edited[i].Content = clearedResult
			edited[i].Pictures = nil
			cleared++
		}
	}
	if e.AtLeast.Value.Given && tokens-tokensOf(edited, t.Tools) < e.AtLeast.Value.Value {
		return 0
	}
	t.Messages = edited
	return cleared
}

// answeredCalls returns the call that each result answers, by the result's index. IDs may repeat, so that is the first open call
// with its ID in the latest message that has one.
func answeredCalls(messages []engine.Message) map[int]*engine.Call {
	answered := make(map[int]*engine.Call)
	open := make(map[string][]*engine.Call)
	for i, m := range messages {
		for _, call := range m.Calls {
			delete(open, call.ID)
		}
		for n, call := range m.Calls {
			open[call.ID] = append(open[call.ID], &m.Calls[n])
		}
		if calls := open[m.CallID]; m.Role == "tool" && len(calls) > 0 {
			answered[i] = calls[0]
			open[m.CallID] = calls[1:]
		}
	}
	return answered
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
