package anthropic

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
)

type message struct {
	Role    string
	Content blocks
	// ClearAt and Output are for the system's messages.
	ClearAt string                      `json:"clear_at"`
	Output  struct{ Effort api.Effort } `json:"output_config"`
}

// withoutCleared leaves out the system's messages that were meant only for an earlier turn.
func withoutCleared(messages []message) []message {
	messages = slices.Clone(messages)
	isEarlier := false
	for i, m := range slices.Backward(messages) {
		isEarlier = isEarlier || m.Role == "user"
		if isEarlier && m.ClearAt == "next_user_message" {
			messages[i].Content = nil
		}
	}
	return messages
}

// blocks is a message's content. In JSON it is a list of blocks, or a string that stands for one block of text.
type blocks []block

func (b *blocks) UnmarshalJSON(raw []byte) error {
	if raw[0] != '"' {
		return json.Unmarshal(raw, (*[]block)(b))
	}
	*b = blocks{{Type: "text"}}
	return json.Unmarshal(raw, &(*b)[0].Text)
}

// These are the types of block by which a conversation changes its tools.
const (
	blockAddition = "tool_addition"
	blockRemoval  = "tool_removal"
)

type block struct {
	Type, Text, Thinking string
	ID, Name, Status     string
	Input                json.RawMessage
	CallID               string `json:"tool_use_id"`
	Content              api.Text
	IsError              bool `json:"is_error"`
	Tool                 toolChange
	_                    api.Harmless `fields:"index signature data citations caller parsed_output"`
	// part is the whole content of a block that has been made text.
	part api.Text
}

// A toolChange names or defines the tool that a block adds or removes.
type toolChange struct {
	Type, Name string
	Definition *tool
}

func (c toolChange) name() string {
	if c.Definition != nil {
		return c.Definition.Name
	}
	return c.Name
}

// UnmarshalJSON makes text of any block that is not part of the conversation's structure.
func (b *block) UnmarshalJSON(raw []byte) error {
	kind := api.TypeOf(raw)
	own := map[string]string{
		"text": "text", "thinking": "thinking", "redacted_thinking": "data", "tool_use": "input", "tool_result": "content", blockAddition: "tool", blockRemoval: "tool",
	}[kind]
	if own == "" {
		part, err := api.ReadPart(raw)
		*b = block{Type: "text", Text: part.Words, part: part}
		return err
	}
	type plain block
	if err := api.Unmarshal(raw, (*plain)(b)); err != nil {
		return err
	}
	return api.RefuseMisplaced(kind, map[string]string{"text": b.Text, "thinking": b.Thinking, "input": string(b.Input), "content": b.Content.Words}, own)
}

// addTo adds a message to a turn: one message for each tool result, and then one for all the other blocks.
func (m message) addTo(t *api.Turn) {
	rest := engine.Message{Role: m.Role}
	var content, thoughts strings.Builder
	var text api.Text
	say := func(text string) {
		continues := m.Role == "assistant" && api.ContinuesReply(text)
		if content.Len() > 0 && !continues {
			content.WriteString("\n")
		}
		content.WriteString(text)
	}
	hasResults := false
	for _, b := range m.Content {
		switch b.Type {
		case "text":
			say(b.Text)
			text.Include(b.part)
		case blockAddition:
			say(api.ToolIsAvailable(b.Tool.name()))
		case blockRemoval:
			say(fmt.Sprintf("The tool %s is no longer available.", b.Tool.name()))
		case "thinking":
			thoughts.WriteString(b.Thinking)
		case "redacted_thinking": // A block of redacted thinking is encrypted for Anthropic's servers, so it is skipped.
		case "tool_use":
			rest.Calls = append(rest.Calls, engine.Call{ID: b.ID, Name: b.Name, Arguments: string(b.Input)})
		case "tool_result":
			result := b.Content
			if b.IsError || b.Status == "failed" {
				result.Words = "The tool failed.\n" + result.Words
			} else if b.Status == "running" {
				result.Words = "The tool is still running.\n" + result.Words
			}
			t.Add(engine.Message{Role: "tool", CallID: b.CallID}, result)
			hasResults = true
		}
	}
	text.Words = content.String()
	rest.Reasoning = thoughts.String()
	if needsWords := hasResults || m.Role == "system"; !needsWords || text.Words != "" {
		t.Add(rest, text)
	}
}
