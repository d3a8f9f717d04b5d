package openai

import (
	"cmp"
	"encoding/json"
	"reflect"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
)

// These are the types of item that a reply can contain.
const (
	itemMessage    = "message"
	itemReasoning  = "reasoning"
	itemCall       = "function_call"
	itemCustomCall = "custom_tool_call"
	itemSearchCall = "tool_search_call"
)

// These are the types of item that only a request can contain.
const (
	itemResult       = "function_call_output"
	itemCustomResult = "custom_tool_call_output"
	itemSearchResult = "tool_search_output"
	itemMoreTools    = "additional_tools"
	// itemReference stands for a stored item.
	itemReference = "item_reference"
)

// input is a request's input. In JSON it is a list of items, or a string that stands for one message from the user.
type input []item

func (in *input) UnmarshalJSON(raw []byte) error {
	if raw[0] != '"' {
		return json.Unmarshal(raw, (*[]item)(in))
	}
	*in = input{{Role: "user"}}
	return json.Unmarshal(raw, &(*in)[0].Content)
}

// An item is one part of a conversation: a message, reasoning, a tool call, or a tool call's result.
type item struct {
	Type, ID, Role           string
	Content, Summary, Output api.Text
	CallID                   string `json:"call_id"`
	Namespace, Name, Input   string
	Arguments                api.Arguments
	// Tools lists the tools that the item adds to those of the request.
	Tools []tool
	_     api.Harmless `fields:"status phase execution encrypted_content parsed_arguments created_by caller"`
	// toolsBytes is the size of Tools in JSON, or a little more.
	toolsBytes int
	// isOutput means that Kestrel has given the item its ID. Only then can it be referred to, since anyone could guess or
	// reuse an ID that a client has chosen.
	isOutput bool
	// wantsEncrypted means that the client has asked for the encrypted_content of reasoning.
	wantsEncrypted bool
}

// textFields returns the fields in which a type of item has its text, or nil if Kestrel does not know the type.
func textFields(kind string) []string {
	switch kind {
	case "", itemMessage:
		return []string{"content"}
	case itemReasoning:
		return []string{"content", "summary"}
	case itemCall, itemSearchCall:
		return []string{"arguments"}
	case itemCustomCall:
		return []string{"input"}
	case itemResult, itemCustomResult:
		return []string{"output"}
	case itemSearchResult, itemMoreTools:
		return []string{"tools"}
	case itemReference:
		return []string{"id"}
	}
	return nil
}

// UnmarshalJSON turns the record of a tool that only OpenAI knows, such as its search of the web, into a message.
func (it *item) UnmarshalJSON(raw []byte) error {
	kind := api.TypeOf(raw)
	switch {
	case textFields(kind) != nil:
	case strings.HasSuffix(kind, "_call") || kind == "mcp_list_tools":
		*it = item{Role: "assistant", Content: api.Text{Words: api.Recount(raw).Words}}
		return nil
	case strings.HasSuffix(kind, "_call_output"):
		*it = item{Role: "user", Content: api.Text{Words: api.Recount(raw).Words}}
		return nil
	default:
		return engine.Refuse("input of type %.30q is not supported", kind)
	}
	type plain item
	if err := api.Unmarshal(raw, (*plain)(it)); err != nil {
		return err
	}
	if it.Tools != nil {
		it.toolsBytes = len(raw)
	}
	// A reference may leave out its type.
	if it.ID != "" && reflect.DeepEqual(*it, item{ID: it.ID}) {
		it.Type = itemReference
	}
	texts := map[string]string{"content": it.Content.Words, "summary": it.Summary.Words, "arguments": string(it.Arguments), "input": it.Input, "output": it.Output.Words}
	return api.RefuseMisplaced(cmp.Or(kind, itemMessage), texts, textFields(kind)...)
}

// size returns about how many bytes the item takes in memory.
func (it item) size() int {
	size := int(reflect.TypeFor[item]().Size()) + it.toolsBytes
	for _, field := range []string{
		it.Type, it.ID, it.Role, it.Content.Words, it.Summary.Words, it.Output.Words, it.CallID, it.Namespace, it.Name, it.Input, string(it.Arguments),
	} {
		size += len(field)
	}
	for _, picture := range slices.Concat(it.Content.Pictures, it.Output.Pictures) {
		size += len(picture.File)
	}
	return size
}

// addItems adds items to a turn as chat messages. It joins the items of each of the assistant's turns into one message.
func addItems(t *api.Turn, items []item) {
	// said is the assistant's turn so far, or is nil. Its texts are in content and reasoning until it ends.
	var said *engine.Message
	var content, reasoning strings.Builder
	var pictures []engine.Picture
	endTurn := func() {
		if said != nil {
			said.Reasoning = reasoning.String()
			t.Add(*said, api.Text{Words: content.String(), Pictures: pictures})
		}
		said = nil
		pictures = nil
		content.Reset()
		reasoning.Reset()
	}
	assistant := func(p engine.Piece) {
		said = cmp.Or(said, &engine.Message{Role: "assistant"})
		content.WriteString(p.Content)
		reasoning.WriteString(p.Reasoning)
		said.Append(engine.Piece{Call: p.Call})
	}
	other := func(m engine.Message, content api.Text) {
		endTurn()
		t.Add(m, content)
	}
	for _, it := range items {
		name := qualify(it.Namespace, it.Name)
		switch kind := cmp.Or(it.Type, itemMessage); {
		case kind == itemMessage && it.Role == "assistant":
			switch followsText := content.Len() > 0; {
			case followsText && it.Name != said.Name:
				endTurn()
			case followsText && it.Content.Words != "" && !api.ContinuesReply(it.Content.Words):
				assistant(engine.Piece{Content: "\n\n"})
			}
			assistant(engine.Piece{Content: it.Content.Words})
			said.Name = it.Name
			pictures = append(pictures, it.Content.Pictures...)
		case kind == itemMessage:
			other(engine.Message{Role: it.Role, Name: it.Name}, it.Content)
		case kind == itemReasoning:
			assistant(engine.Piece{Reasoning: cmp.Or(it.Content.Words, it.Summary.Words)})
		case kind == itemCall:
			assistant(engine.Piece{Call: &engine.Call{ID: it.CallID, Name: name, Arguments: string(it.Arguments)}})
		case kind == itemCustomCall:
			assistant(engine.Piece{Call: &engine.Call{ID: it.CallID, Name: name, Arguments: customArguments(it.Input)}})
		case kind == itemSearchCall:
			assistant(engine.Piece{Call: &engine.Call{ID: it.CallID, Name: toolSearch, Arguments: string(it.Arguments)}})
		case kind == itemSearchResult:
			other(engine.Message{Role: "tool", Name: toolSearch, CallID: it.CallID}, api.Text{Words: describeFound(it.Tools)})
		case kind == itemResult || kind == itemCustomResult:
			other(engine.Message{Role: "tool", Name: name, CallID: it.CallID}, it.Output)
		}
	}
	endTurn()
}

// describeFound returns the result of a search for tools. The model gets their definitions with those of its other tools.
func describeFound(tools []tool) string {
	var lines []string
	for _, found := range members(tools) {
		lines = append(lines, api.ToolIsAvailable(found.qualified()))
	}
	return cmp.Or(strings.Join(lines, "\n"), "No tool was found.")
}
