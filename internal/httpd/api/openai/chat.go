package openai

import (
	"cmp"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
)

type chatRequest struct {
	settings
	toolbox
	Messages            []message  `json:"messages"`
	MaxCompletionTokens int        `json:"max_completion_tokens"`
	Format              format     `json:"response_format"`
	Effort              api.Effort `json:"reasoning_effort"`
	Template            template   `json:"chat_template_kwargs"`
}

type message struct {
	Role             string   `json:"role"`
	Content          api.Text `json:"content"`
	Reasoning        string   `json:"reasoning"`
	ReasoningContent string   `json:"reasoning_content"`
	CallID           string   `json:"tool_call_id"`
	Calls            []struct {
		ID       string
		Function struct{ Name, Arguments string }
	} `json:"tool_calls"`
}

func (m *message) UnmarshalJSON(raw []byte) error {
	type plain message
	return api.Unmarshal(raw, (*plain)(m), "id", "name", "refusal", "annotations", "parsed", "cache_control")
}

// template is the field chat_template_kwargs, with which clients of llama-server and vLLM turn reasoning on and off.
type template struct {
	EnableThinking api.Effort `json:"enable_thinking"`
	Thinking       api.Effort `json:"thinking"`
	Effort         api.Effort `json:"reasoning_effort"`
}

func (t *template) UnmarshalJSON(raw []byte) error {
	type plain template
	return api.Unmarshal(raw, (*plain)(t))
}

func (r chatRequest) turn() (t api.Turn, err error) {
	t = r.settings.turn()
	t.MaxTokens = cmp.Or(r.MaxCompletionTokens, r.MaxTokens)
	t.Effort = engine.Effort(cmp.Or(r.Effort, r.Template.Effort, r.Template.EnableThinking, r.Template.Thinking))
	for _, m := range r.Messages {
		said := engine.Message{Role: m.Role, Content: string(m.Content), Reasoning: cmp.Or(m.ReasoningContent, m.Reasoning), CallID: m.CallID}
		for _, call := range m.Calls {
			said.Calls = append(said.Calls, engine.Call{ID: call.ID, Name: call.Function.Name, Arguments: call.Function.Arguments})
		}
		t.Messages = append(t.Messages, said)
	}
	t.Schema, err = r.Format.schema()
	if err != nil {
		return t, err
	}
	err = r.offer(&t)
	return t, err
}

func (s *server) chat(c *api.Conn) error {
	var r chatRequest
	if err := c.Read(&r, harmless()...); err != nil {
		return err
	}
	t, err := r.turn()
	if err != nil {
		return err
	}
	if r.Stream {
		return c.Stream(s.backend, t, &chatStream{completion: newCompletion(c, r.settings, "chat.completion.chunk")})
	}
	return c.Answer(s.backend, t, func(reply api.Reply) api.Object {
		message := api.Object{"role": "assistant", "content": reply.Content, "refusal": nil}
		if reply.Reasoning != "" {
			message["reasoning_content"] = reply.Reasoning
		}
		var calls []api.Object
		for _, call := range reply.Calls {
			calls = append(calls, toolCall(call))
		}
		if calls != nil {
			message["tool_calls"] = calls
		}
		return newCompletion(c, r.settings, "chat.completion").whole("message", message, reply)
	})
}

func toolCall(call engine.Call) api.Object {
	return api.Object{"id": call.ID, "type": "function", "function": api.Object{"name": call.Name, "arguments": call.Arguments}}
}

type chatStream struct {
	completion
	calls int
}

func (s *chatStream) Begin() { s.send("delta", api.Object{"role": "assistant", "content": ""}) }

func (s *chatStream) Piece(p engine.Piece) {
	switch {
	case p.Call != nil:
		call := toolCall(*p.Call)
		call["index"] = s.calls
		s.calls++
		s.send("delta", api.Object{"tool_calls": []api.Object{call}})
	case p.Reasoning != "":
		s.send("delta", api.Object{"reasoning_content": p.Reasoning})
	default:
		s.send("delta", api.Object{"content": p.Content})
	}
}

func (s *chatStream) End(reply api.Reply) { s.end("delta", api.Object{}, reply) }
