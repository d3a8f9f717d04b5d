package openai

import (
	"cmp"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
)

type chatRequest struct {
	settings
	toolbox
	Messages            []message            `json:"messages"`
	MaxCompletionTokens engine.Optional[int] `json:"max_completion_tokens"`
	Format              format               `json:"response_format"`
	Effort              api.Effort           `json:"reasoning_effort"`
	Template            template             `json:"chat_template_kwargs"`
	Verbosity           verbosity            `json:"verbosity"`
}

type message struct {
	Role             string   `json:"role"`
	Content          api.Text `json:"content"`
	Reasoning        string   `json:"reasoning"`
	ReasoningContent string   `json:"reasoning_content"`
	CallID           string   `json:"tool_call_id"`
	Name             string   `json:"name"`
	Calls            []struct {
		ID       string
		Function struct {
			Name, Arguments string
			_               api.Harmless `fields:"parsed_arguments"`
		}
		_ api.Harmless `fields:"type index extra_content provider_specific_fields"`
	} `json:"tool_calls"`
	_ api.Harmless `fields:"id refusal annotations parsed cache_control provider_specific_fields"`
}

// template is the field chat_template_kwargs, with which clients of llama-server and vLLM turn reasoning on and off.
type template struct {
	EnableThinking api.Effort `json:"enable_thinking"`
	Thinking       api.Effort `json:"thinking"`
	Effort         api.Effort `json:"reasoning_effort"`
}

func (r chatRequest) turn() (api.Turn, error) {
	t := r.settings.turn()
	toggle := cmp.Or(r.Template.EnableThinking, r.Template.Thinking)
	t.Effort = engine.Effort(cmp.Or(r.Effort, r.Template.Effort, toggle))
	if engine.Effort(toggle) == engine.EffortNone { // A level says only how much to reason if reasoning is on.
		t.Effort = engine.EffortNone
	}
	for _, m := range r.Messages {
		said := engine.Message{Role: m.Role, Name: m.Name, Content: string(m.Content), Reasoning: cmp.Or(m.ReasoningContent, m.Reasoning), CallID: m.CallID}
		for _, call := range m.Calls {
			said.Calls = append(said.Calls, engine.Call{ID: call.ID, Name: call.Function.Name, Arguments: call.Function.Arguments})
		}
		t.Messages = append(t.Messages, said)
	}
	limits := map[string]engine.Optional[int]{"max_tokens": r.MaxTokens, "max_completion_tokens": r.MaxCompletionTokens}
	err := cmp.Or(t.Limit(limits), t.RefusePrefill(), r.Format.demand(&t), r.Verbosity.instruct(&t), r.offer(&t))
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
