package openai

import (
	"cmp"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
)

type chatRequest struct {
	settings
	toolbox
	api.OddsFields
	Messages            []message            `json:"messages"`
	MaxCompletionTokens engine.Optional[int] `json:"max_completion_tokens"`
	Format              format               `json:"response_format"`
	Effort              api.Effort           `json:"reasoning_effort"`
	Reasoning           api.Thinking         `json:"reasoning"`
	Thinking            api.Thinking         `json:"thinking"`
	EnableThinking      api.Thinking         `json:"enable_thinking"`
	Template            template             `json:"chat_template_kwargs"`
	Verbosity           verbosity            `json:"verbosity"`
}

type message struct {
	Role             string   `json:"role"`
	Content          api.Text `json:"content"`
	Refusal          string   `json:"refusal"`
	Reasoning        string   `json:"reasoning"`
	ReasoningContent string   `json:"reasoning_content"`
	CallID           string   `json:"tool_call_id"`
	Name             string   `json:"name"`
	Calls            []struct {
		ID       string
		Function struct {
			Name      string
			Arguments api.Arguments
			_         api.Harmless `fields:"parsed_arguments"`
		}
		Custom struct{ Name, Input string }
		_      api.Harmless `fields:"type index extra_content"`
	} `json:"tool_calls"`
	// Details is OpenRouter's form of the reasoning, and Blocks is LiteLLM's.
	Details []thought    `json:"reasoning_details"`
	Blocks  []thought    `json:"thinking_blocks"`
	_       api.Harmless `fields:"id annotations parsed"`
}

// A thought is a part of a past reply's reasoning. Its data is encrypted for another server.
type thought struct {
	Text, Summary, Thinking string
	_                       api.Harmless `fields:"type id index format signature data"`
}

// reasoning returns the message's reasoning, which clients may repeat in several forms.
func (m message) reasoning() string {
	joined := func(parts []thought) string {
		var text strings.Builder
		for _, part := range parts {
			text.WriteString(cmp.Or(part.Text, part.Thinking, part.Summary))
		}
		return text.String()
	}
	return cmp.Or(m.ReasoningContent, m.Reasoning, joined(m.Details), joined(m.Blocks))
}

// effort returns the level of reasoning, from all the fields in which clients of different servers give it.
func (r chatRequest) effort() (level engine.Effort, err error) {
	level = engine.Effort(cmp.Or(r.Effort, r.Template.Effort))
	for _, field := range []api.Thinking{r.Reasoning, r.Thinking, r.EnableThinking, r.Template.EnableThinking, r.Template.Thinking} {
		if level, err = field.Effort(level); err != nil {
			return "", err
		}
	}
	return level, nil
}

func (r chatRequest) turn() (t api.Turn, err error) {
	t = r.settings.turn()
	t.Variables = r.Template.others
	if t.Effort, err = r.effort(); err != nil {
		return t, err
	}
	for _, m := range r.Messages {
		said := engine.Message{Role: m.Role, Name: m.Name, Reasoning: m.reasoning(), CallID: m.CallID}
		for _, call := range m.Calls {
			made := engine.Call{ID: call.ID, Name: call.Function.Name, Arguments: string(call.Function.Arguments)}
			if call.Custom.Name != "" {
				made = engine.Call{ID: call.ID, Name: call.Custom.Name, Arguments: customArguments(call.Custom.Input)}
			}
			said.Calls = append(said.Calls, made)
		}
		m.Content.Words += m.Refusal
		t.Add(said, m.Content)
	}
	limits := map[string]engine.Optional[int]{"max_tokens": r.MaxTokens, "max_completion_tokens": r.MaxCompletionTokens}
	err = cmp.Or(t.Limit(limits), t.RefusePrefill(), r.Format.demand(&t), r.Verbosity.instruct(&t), r.offer(&t), r.Ask(&t))
	return t, err
}

func (s *server) chat(c *api.Conn) error {
	var r chatRequest
	if err := c.Read(&r, harmless()...); err != nil {
		return err
	}
	if err := r.checkSize(); err != nil {
		return err
	}
	t, err := r.turn()
	if err != nil {
		return err
	}
	var odds oddsFormat
	if r.Logprobs {
		odds = chatOdds
	}
	if r.Stream {
		return c.Stream(s.backend, t, &chatStream{completion: newCompletion(c, r.settings, "chat.completion.chunk", odds), tools: r.index()})
	}
	return c.Answer(s.backend, t, func(reply api.Reply) api.Object {
		message := api.Object{"role": "assistant", "content": reply.Content, "refusal": nil}
		if reply.Reasoning != "" {
			message["reasoning_content"] = reply.Reasoning
		}
		var calls []api.Object
		tools := r.index()
		for _, call := range reply.Calls {
			calls = append(calls, toolCall(call, tools))
		}
		if calls != nil {
			message["tool_calls"] = calls
		}
		return newCompletion(c, r.settings, "chat.completion", odds).whole("message", message, reply)
	})
}

func toolCall(call engine.Call, tools toolIndex) api.Object {
	if tools[call.Name].Type == toolCustom {
		return api.Object{"id": call.ID, "type": toolCustom, "custom": api.Object{"name": call.Name, "input": customInput(call.Arguments)}}
	}
	return api.Object{"id": call.ID, "type": "function", "function": api.Object{"name": call.Name, "arguments": call.Arguments}}
}

type chatStream struct {
	completion
	tools toolIndex
	calls int
}

func (s *chatStream) Begin() { s.send("delta", api.Object{"role": "assistant", "content": ""}) }

func (s *chatStream) Piece(p engine.Piece) {
	switch {
	case p.Call != nil:
		call := toolCall(*p.Call, s.tools)
		call["index"] = s.calls
		s.calls++
		s.send("delta", api.Object{"tool_calls": []api.Object{call}})
	case p.Reasoning != "":
		s.send("delta", api.Object{"reasoning_content": p.Reasoning})
	default:
		s.send("delta", api.Object{"content": p.Content})
	}
}

func (s *chatStream) Idle() { s.idle("delta", api.Object{}) }

func (s *chatStream) End(reply api.Reply) { s.end("delta", api.Object{}, reply) }
