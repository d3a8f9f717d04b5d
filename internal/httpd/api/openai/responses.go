package openai

import (
	"cmp"
	"encoding/json"
	"net/http"
	"slices"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
)

type responseRequest struct {
	settings
	toolbox
	Instructions    string                      `json:"instructions"`
	Input           input                       `json:"input"`
	Previous        string                      `json:"previous_response_id"`
	Store           engine.Optional[bool]       `json:"store"`
	MaxOutputTokens int                         `json:"max_output_tokens"`
	Text            struct{ Format format }     `json:"text"`
	Reasoning       struct{ Effort api.Effort } `json:"reasoning"`
}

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
	Type, ID, Role             string
	Content, Summary, Output   api.Text
	CallID                     string `json:"call_id"`
	Namespace, Name, Arguments string
}

// These are the types of item that a reply can contain.
const (
	itemMessage   = "message"
	itemReasoning = "reasoning"
	itemCall      = "function_call"
)

func (s *server) respond(c *api.Conn) error {
	var r responseRequest
	if err := c.Read(&r, harmless("include", "truncation", "client_metadata")...); err != nil {
		return err
	}
	items, err := s.responses.expand(r.Previous, r.Input)
	if err != nil {
		return err
	}
	t, err := r.turn(items)
	if err != nil {
		return err
	}
	answer := newResponse(c, r, func(id string, output []item) {
		if r.Store.Or(true) {
			s.responses.add(id, slices.Concat(items, output))
		}
	})
	if r.Stream {
		return c.Stream(s.backend, t, answer)
	}
	return c.Answer(s.backend, t, answer.whole)
}

func (r responseRequest) turn(items []item) (t api.Turn, err error) {
	t = r.settings.turn()
	t.MaxTokens = r.MaxOutputTokens
	t.Effort = engine.Effort(r.Reasoning.Effort)
	t.Messages, err = messagesOf(items)
	if err != nil {
		return t, err
	}
	if r.Instructions != "" {
		t.Messages = slices.Insert(t.Messages, 0, engine.Message{Role: "system", Content: r.Instructions})
	}
	t.Schema, err = r.Text.Format.schema()
	if err != nil {
		return t, err
	}
	err = r.offer(&t)
	return t, err
}

// messagesOf converts items into chat messages. It joins the items of each of the assistant's turns into one message.
func messagesOf(items []item) (messages []engine.Message, _ error) {
	assistant := func(p engine.Piece) {
		if len(messages) == 0 || messages[len(messages)-1].Role != "assistant" {
			messages = append(messages, engine.Message{Role: "assistant"})
		}
		messages[len(messages)-1].Append(p)
	}
	for _, it := range items {
		switch kind := cmp.Or(it.Type, itemMessage); {
		case kind == itemMessage && it.Role == "assistant":
			assistant(engine.Piece{Content: string(it.Content)})
		case kind == itemMessage:
			messages = append(messages, engine.Message{Role: it.Role, Content: string(it.Content)})
		case kind == itemReasoning:
			assistant(engine.Piece{Reasoning: string(cmp.Or(it.Content, it.Summary))})
		case kind == itemCall:
			assistant(engine.Piece{Call: &engine.Call{ID: it.CallID, Name: qualify(it.Namespace, it.Name), Arguments: it.Arguments}})
		case kind == "function_call_output":
			messages = append(messages, engine.Message{Role: "tool", CallID: it.CallID, Content: string(it.Output)})
		default:
			return nil, engine.Refuse("input of type %.30q is not supported", kind)
		}
	}
	return messages, nil
}

const storedResponses = 64

// A store keeps the latest responses in memory, since clients refer to earlier responses by id instead of sending them
// again.
type store struct {
	mu sync.Mutex
	// recent holds up to storedResponses responses, oldest first.
	recent []stored
}

type stored struct {
	id string
	// items is the whole conversation, up to and including this response.
	items []item
}

func (s *store) add(id string, items []item) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recent = append(s.recent[max(0, len(s.recent)+1-storedResponses):], stored{id, items})
}

// expand returns a request's whole conversation: that of the previous response, if one is named, followed by the input. It
// replaces each item_reference with the stored item.
func (s *store) expand(previous string, in input) (items []item, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if previous != "" {
		i := slices.IndexFunc(s.recent, func(r stored) bool { return r.id == previous })
		if i < 0 {
			return nil, forgotten(previous)
		}
		items = slices.Clone(s.recent[i].items)
	}
	for _, it := range in {
		if it.Type == "item_reference" {
			found, ok := s.item(it.ID)
			if !ok {
				return nil, forgotten(it.ID)
			}
			it = found
		}
		items = append(items, it)
	}
	return items, nil
}

func (s *store) item(id string) (item, bool) {
	for _, r := range slices.Backward(s.recent) {
		if i := slices.IndexFunc(r.items, func(it item) bool { return it.ID == id }); i >= 0 && id != "" {
			return r.items[i], true
		}
	}
	return item{}, false
}

func forgotten(id string) error {
	return api.Fail(http.StatusNotFound, "previous_response_not_found",
		"%.60q is not among the last %d responses since Kestrel started; send the whole conversation instead of its id", id, storedResponses)
}
