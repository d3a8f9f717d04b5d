package openai

import (
	"cmp"
	"encoding/json"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
)

type responseRequest struct {
	settings
	toolbox
	Instructions    string                `json:"instructions"`
	Input           input                 `json:"input"`
	Previous        string                `json:"previous_response_id"`
	Store           engine.Optional[bool] `json:"store"`
	Include         []string              `json:"include"`
	MaxOutputTokens engine.Optional[int]  `json:"max_output_tokens"`
	Text            struct {
		Format    format
		Verbosity verbosity
	} `json:"text"`
	Reasoning struct {
		Effort  api.Effort
		Context string
		_       api.Harmless `fields:"summary generate_summary"`
	} `json:"reasoning"`
}

// input is a request's input. In JSON it is a list of items, or a string that stands for one message from the user.
type input []item

func (in *input) UnmarshalJSON(raw []byte) error {
	if raw[0] != '"' {
		err := api.Unmarshal(raw, (*[]item)(in))
		for i, it := range *in {
			// A reference may leave out its type.
			if it.ID != "" && it == (item{ID: it.ID}) {
				(*in)[i].Type = itemReference
			}
		}
		return err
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
	_                          api.Harmless `fields:"status phase encrypted_content parsed_arguments created_by metadata caller provider_specific_fields"`
	// isOutput means that Kestrel has given the item its ID. Only then can it be referred to, since anyone could guess or
	// reuse an ID that a client has chosen.
	isOutput bool
	// wantsEncrypted means that the client has asked for the encrypted_content of reasoning.
	wantsEncrypted bool
}

// size returns about how many bytes the item takes in memory.
func (it item) size() int {
	size := int(reflect.TypeFor[item]().Size()) + len(it.Content) + len(it.Summary) + len(it.Output)
	for _, field := range []string{it.Type, it.ID, it.Role, it.CallID, it.Namespace, it.Name, it.Arguments} {
		size += len(field)
	}
	return size
}

// These are the types of item that a reply can contain.
const (
	itemMessage   = "message"
	itemReasoning = "reasoning"
	itemCall      = "function_call"
)

// itemReference is the type of an item that stands for a stored one.
const itemReference = "item_reference"

func (s *server) respond(c *api.Conn) error {
	var r responseRequest
	if err := c.Read(&r, harmless("truncation", "client_metadata")...); err != nil {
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
			s.responses.put(stored{id: id, input: items, output: slices.Clone(output)})
		}
	})
	if r.Stream {
		return c.Stream(s.backend, t, answer)
	}
	return c.Answer(s.backend, t, answer.whole)
}

func (r responseRequest) turn(items []item) (t api.Turn, err error) {
	if slices.Contains(r.Include, "message.output_text.logprobs") {
		return t, engine.Refuse("the field include asks for log probabilities, which Kestrel does not give")
	}
	t = r.settings.turn()
	t.Effort = engine.Effort(r.Reasoning.Effort)
	t.Messages, err = messagesOf(items)
	if err != nil {
		return t, err
	}
	if r.Instructions != "" {
		t.Messages = slices.Insert(t.Messages, 0, engine.Message{Role: "system", Content: r.Instructions})
	}
	limits := map[string]engine.Optional[int]{"max_tokens": r.MaxTokens, "max_output_tokens": r.MaxOutputTokens}
	err = cmp.Or(t.Limit(limits), r.Text.Format.demand(&t), r.Text.Verbosity.instruct(&t), limitReasoning(t.Messages, r.Reasoning.Context), r.offer(&t))
	return t, err
}

// limitReasoning applies reasoning.context, which says whose reasoning the chat template is given: that of all turns, or only
// that since the user last spoke.
func limitReasoning(messages []engine.Message, context string) error {
	if !slices.Contains([]string{"", "auto", "all_turns", "current_turn"}, context) {
		return engine.Refuse("the context %.20q of reasoning is not supported; use auto, current_turn or all_turns", context)
	}
	isEarlier := false
	for i, m := range slices.Backward(messages) {
		isEarlier = isEarlier || m.Role == "user"
		if isEarlier && context == "current_turn" {
			messages[i].Reasoning = ""
		}
	}
	return nil
}

// checkTexts refuses an item whose text is in a field that its type does not use.
func (it item) checkTexts() error {
	kind := cmp.Or(it.Type, itemMessage)
	own := map[string][]string{itemMessage: {"content"}, itemReasoning: {"content", "summary"}, itemCall: {"arguments"}, "function_call_output": {"output"}}[kind]
	if own == nil {
		return nil // It is refused for its type.
	}
	texts := map[string]string{"content": string(it.Content), "summary": string(it.Summary), "arguments": it.Arguments, "output": string(it.Output)}
	return api.RefuseMisplaced(kind, texts, own...)
}

// messagesOf converts items into chat messages. It joins the items of each of the assistant's turns into one message.
func messagesOf(items []item) (messages []engine.Message, _ error) {
	// These hold the text of the assistant's latest turn so far.
	var content, reasoning strings.Builder
	beginTurn := func() {
		messages = append(messages, engine.Message{Role: "assistant"})
		content.Reset()
		reasoning.Reset()
	}
	assistant := func(p engine.Piece) {
		if len(messages) == 0 || messages[len(messages)-1].Role != "assistant" {
			beginTurn()
		}
		content.WriteString(p.Content)
		reasoning.WriteString(p.Reasoning)
		m := &messages[len(messages)-1]
		m.Content = content.String()
		m.Reasoning = reasoning.String()
		m.Append(engine.Piece{Call: p.Call})
	}
	for _, it := range items {
		if err := it.checkTexts(); err != nil {
			return nil, err
		}
		switch kind := cmp.Or(it.Type, itemMessage); {
		case kind == itemMessage && it.Role == "assistant":
			followsText := len(messages) > 0 && messages[len(messages)-1].Role == "assistant" && content.Len() > 0
			switch {
			case followsText && it.Name != messages[len(messages)-1].Name:
				beginTurn()
			case followsText && it.Content != "" && !api.ContinuesReply(string(it.Content)):
				assistant(engine.Piece{Content: "\n\n"})
			}
			assistant(engine.Piece{Content: string(it.Content)})
			messages[len(messages)-1].Name = it.Name
		case kind == itemMessage:
			messages = append(messages, engine.Message{Role: it.Role, Name: it.Name, Content: string(it.Content)})
		case kind == itemReasoning:
			assistant(engine.Piece{Reasoning: string(cmp.Or(it.Content, it.Summary))})
		case kind == itemCall:
			assistant(engine.Piece{Call: &engine.Call{ID: it.CallID, Name: qualify(it.Namespace, it.Name), Arguments: it.Arguments}})
		case kind == "function_call_output":
			messages = append(messages, engine.Message{Role: "tool", Name: qualify(it.Namespace, it.Name), CallID: it.CallID, Content: string(it.Output)})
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
	// input is the whole conversation before this response, and output is the response so far.
	input, output []item
}

// put stores a response as the latest, in place of any earlier state of it.
func (s *store) put(response stored) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recent = slices.DeleteFunc(s.recent, func(r stored) bool { return r.id == response.id })
	s.recent = append(s.recent[max(0, len(s.recent)+1-storedResponses):], response)
}

// expand returns a request's whole conversation: that of the previous response, if one is named, followed by the input. It
// replaces each item_reference with the stored item. The whole is held to the limit on the size of a request.
func (s *store) expand(previous string, in input) (items []item, _ error) {
	s.mu.Lock()
	recent := slices.Clone(s.recent)
	s.mu.Unlock()
	if previous != "" {
		i := slices.IndexFunc(recent, func(r stored) bool { return r.id == previous })
		if i < 0 {
			return nil, forgotten(previous)
		}
		items = slices.Concat(recent[i].input, recent[i].output)
	}
	referred := referredTo(in, recent)
	for _, it := range in {
		if it.Type == itemReference {
			if referred[it.ID] == nil {
				return nil, forgotten(it.ID)
			}
			it = *referred[it.ID]
		}
		items = append(items, it)
	}
	size := 0
	for _, it := range items {
		if size += it.size(); size > api.MaxRequestBytes {
			return nil, api.Fail(http.StatusRequestEntityTooLarge, "too_large",
				"the request is too large with the items that it refers to; the limit is %d bytes", api.MaxRequestBytes)
		}
	}
	return items, nil
}

// referredTo returns the stored item of output for each id that the input refers to, or nil where there is none.
func referredTo(in input, recent []stored) map[string]*item {
	referred := make(map[string]*item)
	for _, it := range in {
		if it.Type == itemReference && it.ID != "" {
			referred[it.ID] = nil
		}
	}
	for _, r := range recent {
		for _, items := range [][]item{r.input, r.output} {
			for i, it := range items {
				if _, wanted := referred[it.ID]; wanted && it.isOutput {
					referred[it.ID] = &items[i]
				}
			}
		}
	}
	return referred
}

func forgotten(id string) error {
	return api.Fail(http.StatusNotFound, "previous_response_not_found",
		"%.60q is not among the last %d responses since Kestrel started; send the whole conversation instead of its id", id, storedResponses)
}
