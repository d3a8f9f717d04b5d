package dialect

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/ardanlabs/jinja"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// messages returns a conversation in the form that the template expects.
func (t *Template) messages(req engine.Request) (values []jinja.Value, err error) {
	messages, err := pairCalls(withInstructions(req.Messages, t.instructions(req)))
	if t.oneCall {
		messages = oneCallEach(messages)
	}
	if !t.rendersResults {
		messages = resultsFromUser(messages)
	}
	for _, m := range messages {
		values = append(values, t.message(m))
	}
	return values, err
}

// instructions returns paragraphs to add to the system message. They describe the request's tools
// and schema, in so far as the chat template does not do that itself.
func (t *Template) instructions(req engine.Request) (paragraphs []string) {
	if len(req.Tools) > 0 && !t.rendersTools {
		paragraphs = append(paragraphs, "You can call these tools.")
		for _, tool := range req.Tools {
			paragraphs = append(paragraphs, fmt.Sprintf("### %s\nDescription: %s\nParameters: %s", tool.Name, tool.Description, tool.Parameters))
		}
		example := engine.Call{Name: "tool_name", Arguments: `{"parameter": "value"}`}
		paragraphs = append(paragraphs, "To call one, end your message in exactly this form:\n"+t.writeCalls([]engine.Call{example}))
	}
	if req.Schema != nil && !req.MustCall {
		paragraphs = append(paragraphs, "Answer with JSON that matches this schema:\n"+string(req.Schema))
	}
	return paragraphs
}

// withInstructions returns a copy of a conversation in which the opening system messages and the
// instructions are merged into one, because many templates allow only one system message.
func withInstructions(messages []engine.Message, instructions []string) []engine.Message {
	var system []string
	for len(messages) > 0 && messages[0].Role == "system" {
		system = append(system, messages[0].Content)
		messages = messages[1:]
	}
	if len(system)+len(instructions) == 0 {
		return slices.Clone(messages)
	}
	return append([]engine.Message{{Role: "system", Content: strings.Join(append(system, instructions...), "\n\n")}}, messages...)
}

// pairCalls sorts the results of each message's tool calls into the order of the calls, which most
// templates assume. It also replaces the calls' IDs with numbered ones, in the form that Kimi K2
// needs, so that a prompt does not depend on the random IDs that clients choose.
func pairCalls(messages []engine.Message) ([]engine.Message, error) {
	numbered := 0
	for i := 0; i < len(messages); i++ {
		if messages[i].Role == "tool" {
			return nil, engine.Refuse("a message with the role \"tool\" must come right after the assistant's message that called the tool")
		}
		calls := slices.Clone(messages[i].Calls)
		results := messages[i+1:][:0]
		for len(results) < min(len(calls), len(messages)-i-1) && messages[i+1+len(results)].Role == "tool" {
			results = results[:len(results)+1]
		}
		place := func(result engine.Message) int {
			return slices.IndexFunc(calls, func(c engine.Call) bool { return c.ID == result.CallID })
		}
		slices.SortStableFunc(results, func(a, b engine.Message) int { return place(a) - place(b) })
		for n := range calls {
			call := &calls[n]
			call.ID = fmt.Sprintf("functions.%s:%d", call.Name, numbered+n)
			call.Arguments = cmp.Or(strings.TrimSpace(call.Arguments), "{}")
			if !json.Valid([]byte(call.Arguments)) || call.Arguments[0] != '{' {
				return nil, engine.Refuse("the arguments in a call of %s are not a JSON object", call.Name)
			}
			if n < len(results) {
				results[n].CallID = call.ID
			}
		}
		messages[i].Calls = calls
		numbered += len(calls)
		i += len(results)
	}
	return messages, nil
}

// oneCallEach splits every message that has several tool calls into one message for each call,
// followed by that call's result.
func oneCallEach(messages []engine.Message) (split []engine.Message) {
	for i := 0; i < len(messages); i++ {
		m := messages[i]
		if len(m.Calls) == 0 {
			split = append(split, m)
		}
		reasoning := strings.TrimSpace(m.Reasoning + "\n\n" + m.Content)
		for _, call := range m.Calls {
			split = append(split, engine.Message{Role: m.Role, Reasoning: reasoning, Calls: []engine.Call{call}})
			reasoning = ""
			if i+1 < len(messages) && messages[i+1].Role == "tool" {
				split = append(split, messages[i+1])
				i++
			}
		}
	}
	return split
}

// resultsFromUser turns each run of tool results into one message from the user, for templates that
// cannot render tool results.
func resultsFromUser(messages []engine.Message) (changed []engine.Message) {
	for i, m := range messages {
		result := "<tool_response>\n" + m.Content + "\n</tool_response>"
		switch {
		case m.Role != "tool":
			changed = append(changed, m)
		case i > 0 && messages[i-1].Role == "tool":
			changed[len(changed)-1].Content += "\n" + result
		default:
			changed = append(changed, engine.Message{Role: "user", Content: result})
		}
	}
	return changed
}

func (t *Template) message(m engine.Message) jinja.Value {
	if len(m.Calls) > 0 && !t.rendersCalls {
		m.Content += t.writeCalls(m.Calls)
		m.Calls = nil
	}
	fields := []any{"role", m.Role, "content", m.Content}
	if m.Reasoning != "" {
		fields = append(fields, "reasoning_content", m.Reasoning, "thinking", m.Reasoning)
	}
	if m.Role == "tool" {
		fields = append(fields, "tool_call_id", m.CallID)
	}
	var calls []jinja.Value
	for _, call := range m.Calls {
		calls = append(calls, dict("id", call.ID, "type", "function", "function", dict("name", call.Name, "arguments", fromJSON(call.Arguments))))
	}
	if calls != nil {
		fields = append(fields, "tool_calls", calls)
	}
	return dict(fields...)
}

func (d dialect) writeCalls(calls []engine.Call) string {
	text := d.calls.open
	for i, call := range calls {
		text += d.call.write(call, i)
	}
	return text + d.calls.end
}
